// Measures one node's time error behind the 0.1 Hz low-pass filter of the ITU-T network limits.
#pragma once

#include <optional>
#include <vector>

#include "lab/checker/check_result.hpp"

namespace synctree::lab {

/// Samples have random phase. Metrics over fixed intervals use the error interpolated at this rate.
inline constexpr std::size_t kGridRateHz = 16;
inline constexpr Duration kGridPeriod = Duration{1s} / std::int64_t{kGridRateHz};

class WanderMonitor {
 public:
  explicit WanderMonitor(NodeIndex node) : node_(node) {}

  /// `time` is the multiple of `kGridPeriod` that follows the previous one, unless a series begins.
  void observe_error(ScenarioTime time, double error_ns);
  /// Call when the node has no time. No observation interval spans the gap.
  void end_series();

  [[nodiscard]] const std::optional<Extremum>& get_max_abs_error_ns() const {
    return max_abs_error_ns_;
  }
  /// Returns MTIE and TDEV of one sample a second, for intervals of up to 1,024 s.
  [[nodiscard]] std::vector<StabilityPoint> compute_wander() const;

  void transfer_members(auto& archive) {
    archive.transfer_values(max_abs_error_ns_, series_ns_, earlier_wander_);
  }

 private:
  NodeIndex node_;
  std::optional<double> filtered_error_ns_;
  std::optional<Extremum> max_abs_error_ns_;
  std::vector<float> series_ns_;
  std::vector<StabilityPoint> earlier_wander_;  ///< Of the samples that left `series_ns_`.
};

}  // namespace synctree::lab
