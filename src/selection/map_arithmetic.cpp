#include "selection/map_arithmetic.hpp"

namespace synctree {
namespace {

constexpr double kPpb = 1e-9;
/// With the steepest assumed tail, a link's unseen queueing is 0.2 of its margin on average, and
/// each further link raises the sum's 1e-6 quantile by at most this. See journal/chain-bound.md.
constexpr double kSharedMarginFraction = 0.34;

/// Returns (1 + first)(1 + second) - 1, which increases with both arguments.
double multiply_rates(double first_ppb, double second_ppb) {
  return first_ppb + second_ppb + first_ppb * second_ppb * kPpb;
}

bool have_overlapping_intervals(const TimeMap& base, const TimeMap& aligned) {
  return base.error_ns.overlaps(aligned.error_ns) &&
         base.slow_rate_ppb.overlaps(aligned.slow_rate_ppb);
}

/// Returns the weight of the estimate in `own` against the one in `other`. Both widths include the
/// same upstream limits, which understates their ratio, so the exponent is 4 rather than 2.
double compute_weight(Interval own, Interval other) {
  constexpr double kMinWidth = 1e-3;
  const double ratio = (own.get_width() + kMinWidth) / (other.get_width() + kMinWidth);
  return 1 / (1 + ratio * ratio * ratio * ratio);
}

}  // namespace

TimeMap compose_maps(const LinkMap& link, const TimeMap& parent,
                     const OscillatorLimits& local_limits) {
  const TimeMap upstream = parent.extrapolate(OscillatorTime{link.estimate.time_since_epoch()});
  // The link's error is in the parent's oscillator units, which differ slightly from TAI's.
  const double scale_error_ns = link.error_ns.get_magnitude() * kPpb *
                                (upstream.slow_rate_ppb.get_magnitude() + upstream.max_wander_ppb);
  return {.anchor = link.anchor,
          .estimate = upstream.estimate,
          .rate_ppb = multiply_rates(link.rate_ppb, upstream.rate_ppb),
          .error_ns = (link.error_ns + upstream.error_ns).widen(scale_error_ns),
          .slow_rate_ppb = {multiply_rates(link.slow_rate_ppb.low, upstream.slow_rate_ppb.low),
                            multiply_rates(link.slow_rate_ppb.high, upstream.slow_rate_ppb.high)},
          .max_drift_ppb_per_s = local_limits.max_drift_ppb_per_s,
          .max_wander_ppb = local_limits.max_wander_ppb};
}

Interval share_floor_margins(Interval error_ns, double link_margin_ns, double chain_margin_ns) {
  const double excess_ns = (1 - kSharedMarginFraction) * std::min(link_margin_ns, chain_margin_ns);
  return {std::min(error_ns.low + excess_ns, 0.0), std::max(error_ns.high - excess_ns, 0.0)};
}

double compute_offset_ns(const TimeMap& map, const TimeMap& reference) {
  return to_nanoseconds(map.estimate - reference.compute_estimate(map.anchor));
}

bool are_consistent(const TimeMap& first, const TimeMap& second) {
  return have_overlapping_intervals(first, align_map(first, second));
}

bool contains_estimate(const TimeMap& map, const TimeMap& other) {
  return align_map(other, map).error_ns.contains(0);
}

bool are_distinct(const TimeMap& first, const TimeMap& second) {
  const TimeMap aligned = align_map(first, second);
  const double offset_ns = -compute_offset_ns(first, second);
  return !have_overlapping_intervals(first, aligned) ||
         (!aligned.error_ns.contains(0) && !first.error_ns.contains(offset_ns));
}

TimeMap compute_hull(const TimeMap& base, const TimeMap& other) {
  const TimeMap aligned = align_map(base, other);
  TimeMap result = base;
  result.error_ns = base.error_ns.compute_hull(aligned.error_ns);
  result.slow_rate_ppb = base.slow_rate_ppb.compute_hull(aligned.slow_rate_ppb);
  return result;
}

TimeMap merge_maps(const TimeMap& base, const TimeMap& other) {
  const TimeMap aligned = align_map(base, other);
  if (!have_overlapping_intervals(base, aligned)) return compute_hull(base, other);
  const Interval error_ns = base.error_ns.intersect(aligned.error_ns);
  const double offset_ns = -compute_offset_ns(base, other);
  const Duration correction = round_to_duration(
      error_ns.clamp(offset_ns * compute_weight(aligned.error_ns, base.error_ns)));
  TimeMap result = base;
  result.estimate += correction;
  result.error_ns = error_ns.shift(-to_nanoseconds(correction));
  result.slow_rate_ppb = base.slow_rate_ppb.intersect(aligned.slow_rate_ppb);
  result.rate_ppb = result.slow_rate_ppb.clamp(std::lerp(
      base.rate_ppb, other.rate_ppb, compute_weight(aligned.slow_rate_ppb, base.slow_rate_ppb)));
  return result;
}

}  // namespace synctree
