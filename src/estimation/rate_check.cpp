#include "estimation/rate_check.hpp"

#include <limits>

namespace synctree::estimation {
namespace {

/// At the true rate, the lowest delays are level and far apart in time. At a wrong rate, they
/// gather at one end of the window.
constexpr std::size_t kLowestSampleCount = 3;
/// Queueing rarely hides a slope of this many times that of the lowest delays. See
/// journal/storm.md.
constexpr double kSlopeFactor = 20;
/// Quantized timestamps can be equal, so no spread counts as less than this share of the noise.
constexpr double kResolutionFraction = 0.25;

double compute_direction_error_ppb(const Window& window, Direction direction, double rate_ppb,
                                   double noise_ns) {
  if (window[direction].size() < kLowestSampleCount) return std::numeric_limits<double>::infinity();
  const Trend trend{window[direction].back().time_s, rate_ppb};
  const auto detrend_delay = [&](Sample sample) { return trend.detrend_delay(direction, sample); };
  std::array<Sample, kLowestSampleCount> lowest;
  std::ranges::partial_sort_copy(window[direction], lowest, {}, detrend_delay, detrend_delay);
  const double spread_ns = std::max(detrend_delay(lowest.back()) - detrend_delay(lowest.front()),
                                    kResolutionFraction * noise_ns);
  const auto [first, last] = std::ranges::minmax(lowest, {}, &Sample::time_s);
  return kSlopeFactor * spread_ns / (last.time_s - first.time_s);
}

}  // namespace

double compute_rate_error_ppb(const Window& window, double rate_ppb, double noise_ns) {
  return std::min(compute_direction_error_ppb(window, kDownstream, rate_ppb, noise_ns),
                  compute_direction_error_ppb(window, kUpstream, rate_ppb, noise_ns));
}

}  // namespace synctree::estimation
