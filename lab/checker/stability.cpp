#include "lab/checker/stability.hpp"

#include <cmath>
#include <numeric>

namespace synctree::lab {
namespace {

/// `sums[i]` is the sum of the first `i` errors.
double compute_tdev_ns(const std::vector<double>& sums, std::size_t lag) {
  const std::size_t window_count = sums.size() - 3 * lag;
  double squared_sum = 0;
  for (std::size_t index = 0; index < window_count; ++index) {
    const double second_difference_sum =
        sums[index + 3 * lag] - 3 * sums[index + 2 * lag] + 3 * sums[index + lag] - sums[index];
    squared_sum += second_difference_sum * second_difference_sum;
  }
  return std::sqrt(squared_sum / (6 * static_cast<double>(window_count))) /
         static_cast<double>(lag);
}

}  // namespace

std::vector<StabilityPoint> compute_stability(const std::vector<double>& errors_ns,
                                              Duration period) {
  std::vector<double> sums(errors_ns.size() + 1);
  std::partial_sum(errors_ns.begin(), errors_ns.end(), sums.begin() + 1);
  // After the pass for `lag`, `ranges[i]` is the hull of the errors from `i` to `i + lag`.
  std::vector<Interval> ranges;
  ranges.reserve(errors_ns.size());
  for (const double error_ns : errors_ns) ranges.push_back({error_ns, error_ns});

  std::vector<StabilityPoint> points;
  for (std::size_t lag = 1; 3 * lag <= errors_ns.size(); lag *= 2) {
    double mtie_ns = 0;
    for (std::size_t index = 0; index + lag < ranges.size(); ++index) {
      ranges[index] = ranges[index].compute_hull(ranges[index + (lag + 1) / 2]);
      mtie_ns = std::max(mtie_ns, ranges[index].get_width());
    }
    points.push_back(
        {to_seconds(period) * static_cast<double>(lag), mtie_ns, compute_tdev_ns(sums, lag)});
  }
  return points;
}

void merge_stability(const std::vector<StabilityPoint>& points, NodeIndex node,
                     std::vector<StabilityPoint>& worst) {
  for (std::size_t index = 0; index < points.size(); ++index) {
    const StabilityPoint& point = points[index];
    if (index == worst.size()) worst.push_back({.interval_s = point.interval_s, .mtie_node = node});
    if (point.mtie_ns > worst[index].mtie_ns) {
      worst[index].mtie_ns = point.mtie_ns;
      worst[index].mtie_node = node;
    }
    worst[index].tdev_ns = std::max(worst[index].tdev_ns, point.tdev_ns);
  }
}

}  // namespace synctree::lab
