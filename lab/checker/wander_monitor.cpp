#include "lab/checker/wander_monitor.hpp"

#include <cmath>
#include <numbers>

#include "lab/checker/stability.hpp"

namespace synctree::lab {
namespace {

constexpr double kBandwidthHz = 0.1;
constexpr std::ptrdiff_t kMaxIntervalSampleCount = 1024;

}  // namespace

void WanderMonitor::observe_error(ScenarioTime time, double error_ns) {
  const double gain = 1 - std::exp(-2 * std::numbers::pi * kBandwidthHz / kGridRateHz);
  const double previous_ns = filtered_error_ns_.value_or(error_ns);
  const double filtered_ns = previous_ns + gain * (error_ns - previous_ns);
  filtered_error_ns_ = filtered_ns;
  update_maximum(max_abs_error_ns_, Extremum{std::abs(filtered_ns), node_, time});
  if (time % 1s != 0ns) return;
  series_ns_.push_back(static_cast<float>(filtered_ns));
  if (std::ssize(series_ns_) < 3 * kMaxIntervalSampleCount) return;
  earlier_wander_ = compute_wander();
  series_ns_.erase(series_ns_.begin(), series_ns_.end() - kMaxIntervalSampleCount);
}

void WanderMonitor::end_series() {
  if (!filtered_error_ns_) return;
  earlier_wander_ = compute_wander();
  series_ns_.clear();
  filtered_error_ns_.reset();
}

std::vector<StabilityPoint> WanderMonitor::compute_wander() const {
  std::vector<StabilityPoint> worst = earlier_wander_;
  merge_stability(compute_stability({series_ns_.begin(), series_ns_.end()}, 1s), node_, worst);
  return worst;
}

}  // namespace synctree::lab
