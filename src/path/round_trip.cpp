#include "path/round_trip.hpp"

#include <algorithm>
#include <cmath>

namespace synctree {
namespace {

/// The sum of one packet's delay in each direction, as a function of the assumed rate.
struct DelaySum {
  double intercept_ns = 0;
  double slope_s = 0;
  double correction_error_ns = 0;

  [[nodiscard]] double evaluate_at(double rate_ppb) const {
    return intercept_ns + slope_s * rate_ppb;
  }
};

DelaySum find_lowest_sum(std::span<const Exchange> block, double rate_ppb) {
  DelaySum sum;
  for (const Direction direction : kDirections) {
    const double sign = get_sign(direction);
    const DelaySample lowest = std::ranges::min(block, {}, [&](const Exchange& exchange) {
      return compute_delay_ns(exchange, direction, rate_ppb);
    })[direction];
    sum.intercept_ns += lowest.delay_ns;
    sum.slope_s -= sign * lowest.time_s;
    sum.correction_error_ns += lowest.correction_error_ns;
  }
  return sum;
}

/// Returns how far the phase can leave a straight line between the two ends of `block`.
double compute_max_curvature_ns(std::span<const Exchange> block, const OscillatorLimits& limits) {
  const auto [start_s, end_s] =
      std::minmax({block.front()[kDownstream].time_s, block.front()[kUpstream].time_s,
                   block.back()[kDownstream].time_s, block.back()[kUpstream].time_s});
  const double span_s = end_s - start_s;
  return (limits.max_wander_ppb / 2 + limits.max_drift_ppb_per_s * span_s / 8) * span_s;
}

}  // namespace

double compute_correction_error_ns(const Sample& sample, const PathLimits& path) {
  const double ratio = path.max_correction_error_ppm * 1e-6;
  return to_nanoseconds(sample.residence_time) * ratio / (1 - ratio);
}

Exchange make_exchange(const PerDirection<Sample>& samples, const Sample& origin,
                       const PathLimits& path) {
  Exchange exchange;
  for (const Sample& sample : samples) {
    const Duration elapsed = sample.local_time - origin.local_time;
    const double phase_ns = to_nanoseconds(sample.remote_time - origin.remote_time - elapsed);
    const double error_ns = compute_correction_error_ns(sample, path);
    exchange[sample.direction] = {to_seconds(elapsed),
                                  get_sign(sample.direction) * phase_ns + error_ns, error_ns};
  }
  return exchange;
}

// The lowest sum is concave in the rate. Each step intersects a rising and a falling tangent.
RoundTrip fit_round_trip(std::span<const Exchange> block, const OscillatorLimits& limits) {
  constexpr double kToleranceNs = 0.01;
  const double max_rate_ppb = limits.max_offset_ppb + limits.max_wander_ppb;
  DelaySum rising = find_lowest_sum(block, -max_rate_ppb);
  DelaySum falling = find_lowest_sum(block, max_rate_ppb);
  double rate_ppb = std::copysign(max_rate_ppb, falling.slope_s);
  for (std::size_t step = 0; step < 2 * block.size() && rising.slope_s > 0 && falling.slope_s < 0;
       ++step) {
    rate_ppb = (falling.intercept_ns - rising.intercept_ns) / (rising.slope_s - falling.slope_s);
    const DelaySum lowest = find_lowest_sum(block, rate_ppb);
    if (lowest.evaluate_at(rate_ppb) > rising.evaluate_at(rate_ppb) - kToleranceNs) break;
    (lowest.slope_s > 0 ? rising : falling) = lowest;
  }
  const double max_curvature_ns = compute_max_curvature_ns(block, limits);
  // One exchange cannot show the rate.
  const double rate_error_ns = block.size() == 1 ? max_rate_ppb * std::abs(rising.slope_s) : 0;
  return {.gap_ns = std::min(rising.evaluate_at(rate_ppb), falling.evaluate_at(rate_ppb)) +
                    max_curvature_ns,
          .bias_ns = 2 * (max_curvature_ns + rate_error_ns +
                          std::max(rising.correction_error_ns, falling.correction_error_ns)),
          .rate_ppb = rate_ppb,
          .max_curvature_ns = max_curvature_ns};
}

}  // namespace synctree
