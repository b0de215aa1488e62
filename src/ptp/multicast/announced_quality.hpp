// Derives the clock properties that serving ports announce from the node's state and bound.
#pragma once

#include "ptp/responder/service_snapshot.hpp"

namespace synctree {

class AnnouncedQuality {
 public:
  /// A finer clockAccuracy is announced once the bound has been within it for this time. Otherwise
  /// a bound near a threshold would move a client with two servers back and forth.
  static constexpr Duration kImprovementDelay = 16s;

  /// `grandmaster` is the node's own data set at `now`, and may be newer than `snapshot`.
  [[nodiscard]] GrandmasterData update_data(Instant now, const ServiceSnapshot& snapshot,
                                            GrandmasterData grandmaster,
                                            ClockIdentity own_identity);

 private:
  [[nodiscard]] std::uint8_t update_accuracy(MonotonicTime now, std::uint8_t required_accuracy);

  std::uint8_t accuracy_ = 0;
  std::uint8_t pending_accuracy_ = 0;  ///< The coarsest that was required in this delay.
  MonotonicTime improvement_time_;
};

}  // namespace synctree
