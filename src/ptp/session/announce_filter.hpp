// Separates a parent's new Announce messages from late copies. An Announce has no time or nonce,
// and its sequenceId restarts with the parent and with some grants.
#pragma once

#include <cstdint>
#include <optional>

#include "ptp/wire/message.hpp"

namespace synctree {

class AnnounceFilter {
 public:
  struct Context {
    Duration period{};           ///< The granted interval between Announce messages.
    MonotonicTime lease_expiry;  ///< Of the last accepted one.
    bool is_synctree = false;    ///< Such a parent reports its health in its replies instead.
    /// Without earlier time from the parent, a lock takes many Announce messages anyway.
    bool has_time = true;
  };

  /// Call it for each reply to a recent request.
  void record_reply() { has_new_reply_ = true; }
  /// Returns false if `announce` may be older than the last accepted one.
  [[nodiscard]] bool accept_announce(MonotonicTime now, const Message& announce,
                                     const Context& context);

 private:
  struct Arrival {
    MonotonicTime time;
    std::uint16_t sequence_id = 0;
    std::uint8_t clock_class = 0;
    bool is_uncertain = false;

    [[nodiscard]] bool offers_time() const {
      return !is_uncertain && clock_class <= kClassGrandmasterHoldover;
    }
    [[nodiscard]] bool is_better_than(const Arrival& other) const {
      return clock_class < other.clock_class || (other.is_uncertain && !is_uncertain);
    }
  };

  /// Returns whether a sequenceId that is `increment` ahead of `previous_` continues its counter.
  bool update_increment(std::uint16_t increment);
  /// Returns whether the parent has replied for some time without announcing another quality.
  bool update_qualification(const Arrival& arrival, Duration period);
  [[nodiscard]] bool needs_qualification(const Arrival& arrival, const Context& context) const;

  std::optional<Arrival> accepted_;
  std::optional<Arrival> previous_;  ///< Accepted or not.
  int increment_ = 1;                ///< From the Announce before `previous_`, or 1 if backward.
  MonotonicTime qualification_start_;
  int qualifying_count_ = 0;       ///< Announce messages of one quality that each followed a reply.
  bool has_offered_time_ = false;  ///< In any accepted Announce.
  bool has_new_reply_ = false;     ///< Since `previous_`.
};

}  // namespace synctree
