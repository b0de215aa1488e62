// The on/off state of cross traffic as a deterministic function of true time.
#pragma once

#include <cstdint>

#include "lab/model/scenario.hpp"

namespace synctree::lab {

/// Trivially copyable. Copies agree at every time, whatever the order of the calls.
class BurstProcess {
 public:
  BurstProcess() = default;
  /// The process starts an off period at `origin`.
  BurstProcess(const BurstParameters& parameters, std::uint64_t seed, ScenarioTime origin);

  /// Costs one draw for each period between `time` and that of the previous call.
  [[nodiscard]] bool is_on(ScenarioTime time);
  [[nodiscard]] Interval get_delay_ns() const { return parameters_.delay_ns; }

 private:
  [[nodiscard]] Duration draw_period(std::uint64_t period_index) const;

  TimeSpan period_;
  std::uint64_t period_index_ = 0;  ///< Even periods are off.
  std::uint64_t seed_ = 0;
  BurstParameters parameters_;
};

}  // namespace synctree::lab
