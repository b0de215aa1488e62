// Accumulates one node's time error metrics from the samples after the warm-up.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "lab/checker/check_result.hpp"
#include "lab/checker/observations.hpp"
#include "lab/checker/wander_monitor.hpp"

namespace synctree::lab {

/// Returns whether `reading`, taken at `time`, is within the limits of `transmit_ratio`.
[[nodiscard]] bool can_transmit(const ClockReading& reading, ScenarioTime time);

struct ErrorTotals {
  Duration observed_time{};
  Duration locked_time{};
  Duration usable_time{};
  Duration transmit_time{};
  std::uint64_t bounded_sample_count = 0;
  double squared_error_sum = 0;
  std::uint64_t locked_sample_count = 0;
  double locked_bound_sum_ns = 0;
  double max_locked_bound_ns = 0;
  std::optional<Extremum> max_bound_ns;
  std::optional<Extremum> max_abs_error_ns;
  std::optional<Extremum> max_frequency_error_ppb;
};

class ErrorMonitor {
 public:
  explicit ErrorMonitor(NodeIndex node) : node_(node), wander_(node) {}

  /// Keeps the first uninterrupted series of errors on the grid, for MTIE and TDEV.
  void enable_series() { records_series_ = true; }

  /// `elapsed` is the time since the node's previous sample.
  void observe_sample(const ClockObservation& sample, Duration elapsed);

  [[nodiscard]] const ErrorTotals& get_totals() const { return totals_; }
  [[nodiscard]] const std::vector<double>& get_series() const { return series_ns_; }
  [[nodiscard]] const WanderMonitor& get_wander() const { return wander_; }

  void transfer_members(auto& archive) { archive.transfer_values(totals_, series_ns_, wander_); }

 private:
  void observe_grid_point(ScenarioTime time, double error_ns, bool locked);

  NodeIndex node_;
  ClockState previous_state_ = ClockState::kFreeRunning;
  bool records_series_ = false;
  ScenarioTime previous_time_{};
  double previous_error_ns_ = 0;
  ErrorTotals totals_;
  std::size_t locked_point_count_ = 0;  ///< Consecutive grid points while locked.
  std::array<float, kGridRateHz> last_second_ns_{};
  std::vector<double> series_ns_;
  WanderMonitor wander_;
};

}  // namespace synctree::lab
