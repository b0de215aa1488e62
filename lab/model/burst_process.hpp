// The on/off state and the delay of cross traffic as deterministic functions of true time.
#pragma once

#include <cstdint>

#include "lab/model/random_stream.hpp"
#include "lab/model/scenario.hpp"

namespace synctree::lab {

/// Trivially copyable. Copies agree at every time, whatever the order of the calls.
class BurstProcess {
 public:
  BurstProcess() = default;
  /// The process starts an off period at `origin`. An alternating process acts in the odd intervals
  /// if `is_upstream`, and otherwise in the even ones.
  BurstProcess(const BurstParameters& parameters, std::uint64_t seed, ScenarioTime origin,
               bool is_upstream = false);

  /// Costs one draw for each period between `time` and that of the previous call.
  [[nodiscard]] bool is_on(ScenarioTime time);
  /// Returns a time after `time` until which `is_on` does not change.
  [[nodiscard]] ScenarioTime find_next_change(ScenarioTime time);
  /// Returns the delay that a packet gains at `time`. `random` is the stream of that packet.
  [[nodiscard]] double draw_delay_ns(ScenarioTime time, RandomStream& random);

 private:
  void seek_period(ScenarioTime time);
  [[nodiscard]] Duration draw_period(std::uint64_t period_index) const;

  TimeSpan period_;
  std::uint64_t period_index_ = 0;  ///< Even periods are off.
  std::uint64_t seed_ = 0;
  ScenarioTime origin_{};
  bool is_upstream_ = false;
  BurstParameters parameters_;
};

}  // namespace synctree::lab
