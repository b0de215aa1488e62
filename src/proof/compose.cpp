#include "proof/compose.hpp"

namespace synctree {
namespace {

/// Returns (1 + first)(1 + second) - 1, which increases with both arguments.
double multiply_rates(double first_ppb, double second_ppb) {
  return first_ppb + second_ppb + first_ppb * second_ppb * 1e-9;
}

}  // namespace

TimeSet DisciplinedClock::compute_set(OscillatorTime time, Duration disciplined_duration) const {
  const OscillatorLimits rate_limits = compute_relative_limits(limits);
  // A bounded error over any window limits the mean rate, and with it the slow part.
  double window_s = to_seconds(disciplined_duration);
  if (rate_limits.max_drift_ppb_per_s > 0) {
    window_s =
        std::min(window_s, 2 * std::sqrt((max_error_ns + 1) / rate_limits.max_drift_ppb_per_s));
  }
  double max_rate_ppb = rate_limits.max_offset_ppb;
  if (window_s > 0) {
    max_rate_ppb = std::min(
        max_rate_ppb, (2 * max_error_ns + compute_growth_ns(rate_limits, window_s)) / window_s);
  }
  return {time, ReferenceTime{time.time_since_epoch() + tai_offset}, Interval{}.widen(max_error_ns),
          Interval{}.widen(max_rate_ppb), rate_limits};
}

TimeSet make_pulse_set(OscillatorTime local_time, ReferenceTime time, double max_error_ns,
                       const OscillatorLimits& limits) {
  constexpr double kRoundingErrorNs = 1;
  const OscillatorLimits rate_limits = compute_relative_limits(limits);
  return {local_time,
          time,
          Interval{}.widen(max_error_ns + kRoundingErrorNs),
          {-rate_limits.max_offset_ppb, rate_limits.max_offset_ppb},
          rate_limits};
}

TimeSet compute_holdover_set(const TimeSet& last, const OscillatorLimits& limits) {
  OscillatorLimits rate_limits = compute_relative_limits(limits);
  rate_limits.max_drift_ppb_per_s = 0;
  const ReferenceTime origin = last.compute_midpoint().time;
  return {last.get_anchor(), origin, last.compute_error_ns(origin),
          Interval{}.widen(rate_limits.max_offset_ppb), rate_limits};
}

TimeSet compute_holdover_set(const TimeSet& announced, const std::optional<TimeSet>& last_locked,
                             const OscillatorLimits& limits) {
  const TimeSet time = compute_holdover_set(announced, limits);
  return time.intersect(compute_holdover_set(last_locked.value_or(time), limits)).value_or(time);
}

OscillatorLimits add_steering(OscillatorLimits limits, double max_steering_ppb) {
  limits.max_wander_ppb += limits.max_offset_ppb + max_steering_ppb;
  return limits;
}

TimeSet compose_sets(const LinkSet& link, const TimeSet& parent,
                     const OscillatorLimits& local_limits) {
  const RemoteTime remote_time = link.compute_midpoint().time;
  const Interval link_error_ns = link.compute_error_ns(remote_time);
  const TimeSet upstream = parent.extrapolate(OscillatorTime{remote_time.time_since_epoch()});
  const ReferenceTime origin = upstream.compute_midpoint().time;
  // The parent's set also ages over the link's error.
  const double age_s = link_error_ns.get_magnitude() * 1e-9;
  const double ageing_ns =
      compute_phase_change_ns(upstream.get_rate_ppb(), parent.get_limits(), age_s).get_magnitude();
  const Interval rate_ppb =
      upstream.get_rate_ppb().widen(parent.get_limits().max_drift_ppb_per_s * age_s);
  return {link.get_anchor(),
          origin,
          (link_error_ns + upstream.compute_error_ns(origin)).widen(ageing_ns),
          {multiply_rates(link.get_rate_ppb().low, rate_ppb.low),
           multiply_rates(link.get_rate_ppb().high, rate_ppb.high)},
          compute_relative_limits(local_limits),
          std::min(link.get_assurance(), parent.get_assurance())};
}

}  // namespace synctree
