#include "estimation/change_classifier.hpp"

#include <cmath>

namespace synctree::estimation {
namespace {

/// A phase shift of this multiple of the round trip's change is still an oscillator fault.
constexpr double kDominanceRatio = 20;
/// One more free slope is needed if it makes a fit this many times sharper.
constexpr double kSlopeMarginRatio = 4;
/// Floors with unequal slopes are moving if those slopes make a fit this many times sharper.
constexpr double kRampMarginRatio = 2;
/// With a margin under this multiple of the sample error, more samples add no resolution.
constexpr double kResolvedMarginFactor = 4;
/// After this long, a change is minor unless a burst still hides one direction.
constexpr double kDecisionTimeoutS = 12;
constexpr double kBurstTimeoutS = 40;
/// A window is in a burst if its margin exceeds the route's usual margin by this ratio.
constexpr double kBurstMarginRatio = 4;
/// Waiting for a sharper fit does not pay once the held interval is this many margins wide.
constexpr double kMaxHoldoverRatio = 4;
/// Within minutes, pooling narrows the margin of one window by at most this ratio.
constexpr double kMaxPoolingGain = 20;
/// A decision waits for the end of a ramp until the held interval has grown by this much.
constexpr double kMaxRampHoldoverNs = 6000;
/// A burst may hide up to two thirds of a lowered envelope's shift.
constexpr double kUnseenShiftFraction = 0.5;
/// A step must be covered within 10 s. This leaves time for the next check.
constexpr double kExclusionPeriodS = 7.5;

bool is_in_burst(const ChangeEvidence& evidence, const EnvelopeFit& fit) {
  return fit.get_margin_ns() > kBurstMarginRatio * evidence.floor.get_window_margin_ns();
}

bool is_decision_due(const ChangeEvidence& evidence, const EnvelopeFit& fit) {
  if (fit.get_margin_ns() <= kResolvedMarginFactor * evidence.noise_ns) return true;
  if (kMaxHoldoverRatio * std::max(fit.get_margin_ns(), kSharpMarginNs) < evidence.holdover_ns)
    return true;
  return evidence.now_s - evidence.onset_s >
         (is_in_burst(evidence, fit) ? kBurstTimeoutS : kDecisionTimeoutS);
}

/// The held interval is valid on any route, so a new floor replaces it only once it is as good.
bool is_as_good_as_holdover(const ChangeEvidence& evidence, const EnvelopeFit& fit) {
  return fit.get_margin_ns() <= std::max(kSharpMarginNs, evidence.holdover_ns);
}

bool is_route_resolved(const ChangeEvidence& evidence, const EnvelopeFit& fit, double shift_ns) {
  if (!is_as_good_as_holdover(evidence, fit)) {
    // Pooled windows may still reach a margin that no single window does. But a window that
    // includes a step or curve of the phase has a wide margin too, and a shorter round trip.
    const bool may_include_fault = is_in_burst(evidence, fit) && evidence.floor.is_above(fit);
    const double timeout_s =
        evidence.holdover_ns > kMaxUsableMarginNs ? kDecisionTimeoutS : kBurstTimeoutS;
    return evidence.now_s - evidence.onset_s > timeout_s && !may_include_fault &&
           fit.get_margin_ns() < kMaxPoolingGain * evidence.holdover_ns;
  }
  // If the floor is still moving, it has made this share of its shift within the window.
  const double share = (evidence.now_s - fit.start_s) /
                       (evidence.now_s - std::min(evidence.confirmation_s, fit.start_s));
  return fit.get_margin_ns() < share * shift_ns || is_decision_due(evidence, fit);
}

/// Returns true if moving floors explain the samples better than `fit` does.
bool is_ramp_in_progress(const ChangeEvidence& evidence, const EnvelopeFit& fit) {
  const std::optional<Ramp> ramp = find_sharpest_ramp(evidence);
  if (!ramp) return false;
  const double ratio = ramp->is_symmetric ? 1 : kRampMarginRatio;
  return ratio * ramp->fit.get_margin_ns() < fit.get_margin_ns();
}

/// A fit across a moving floor has a longer round trip, at a rate that the limits rule out.
bool has_impossible_rate(const ChangeEvidence& evidence, const EnvelopeFit& fit) {
  if (evidence.is_oscillator_faulty || evidence.floor.compute_shift(fit) < kSharpMarginNs)
    return false;
  const double excess_ppb = fit.trend.rate_ppb - evidence.held_rate_ppb.clamp(fit.trend.rate_ppb);
  return std::abs(excess_ppb) * (evidence.now_s - fit.start_s) > fit.get_margin_ns() / 2;
}

/// Returns how far an envelope of `fit` is from the held one, but no further than its samples are.
/// The fitted rate is wrong during a delay ramp, and if bursts hide the two directions in turn.
double compute_supported_displacement(const ChangeEvidence& evidence, const EnvelopeFit& fit,
                                      Direction direction) {
  const EnvelopeFilter& held = evidence.held_filter;
  const auto find_lowest_residual = [&](double start_s) {
    double lowest_ns = std::numeric_limits<double>::infinity();
    for (const auto [time_s, delay_ns] : evidence.history[direction].get_samples_since(start_s)) {
      lowest_ns = std::min(lowest_ns, delay_ns - held.compute_envelope(direction, time_s));
    }
    return lowest_ns;
  };
  const double recent_ns = find_lowest_residual(fit.envelopes[direction].support_s.get_midpoint());
  const Interval supported_ns{find_lowest_residual(fit.start_s), std::max(recent_ns, 0.0)};
  return supported_ns.clamp(held.compute_displacement(fit, direction));
}

/// How far both envelopes have moved in opposite directions, as an oscillator fault moves them.
struct PhaseShift {
  double size_ns = 0;
  double tolerance_ns = 0;
};

PhaseShift measure_phase_shift(const ChangeEvidence& evidence, const EnvelopeFit& fit,
                               Interval floor_ns) {
  const double downstream_ns = compute_supported_displacement(evidence, fit, kDownstream);
  const double upstream_ns = compute_supported_displacement(evidence, fit, kUpstream);
  // Queueing can imitate only the raised envelope.
  const Envelope& raised = fit.envelopes[upstream_ns > downstream_ns ? kUpstream : kDownstream];
  double tolerance_ns = raised.get_tolerance_ns();
  if (evidence.floor.has_flat_tail()) {
    tolerance_ns =
        std::min(tolerance_ns, raised.lowest.compute_margin(TailShape::kLinear, evidence.noise_ns));
  }
  return {std::min(-std::min(downstream_ns, upstream_ns), std::max(downstream_ns, upstream_ns)),
          tolerance_ns + floor_ns.get_width() / 4 + evidence.noise_ns};
}

std::optional<Change> classify_unmoved_floor(const ChangeEvidence& evidence, const EnvelopeFit& fit,
                                             Interval floor_ns) {
  bool is_minor = false;
  if (have_floors_moved_together(evidence)) {
    is_minor = is_as_good_as_holdover(evidence, fit) && is_decision_due(evidence, fit);
  } else {
    const double floor_shift_ns = std::abs(evidence.floor.compute_shift(fit));
    const PhaseShift shift = measure_phase_shift(evidence, fit, floor_ns);
    if (shift.size_ns > kUnseenShiftFraction * floor_shift_ns + shift.tolerance_ns) {
      return Change{ChangeKind::kOscillator, fit};
    }
    is_minor = is_decision_due(evidence, fit) ||
               (floor_shift_ns < std::max(floor_ns.get_width(), kSharpMarginNs) / 2 &&
                fit.get_margin_ns() < evidence.holdover_ns &&
                evidence.held_rate_ppb.contains(fit.trend.rate_ppb) &&
                (!evidence.is_oscillator_faulty || shift.size_ns <= 0));
  }
  if (!is_minor || has_impossible_rate(evidence, fit) || is_ramp_in_progress(evidence, fit))
    return {};
  return Change{ChangeKind::kMinor, fit};
}

std::optional<Change> classify_moved_floor(const ChangeEvidence& evidence, const EnvelopeFit& fit,
                                           Interval floor_ns) {
  const std::optional<EnvelopeFit> held_fit = find_sharpest_fit(evidence, FitRate::kHeld);
  const bool has_rate_changed =
      !held_fit || held_fit->get_margin_ns() > kSlopeMarginRatio * fit.get_margin_ns();
  // A frequency ramp curves the phase, which also shortens the round trip of a linear fit.
  const bool may_be_curved = has_rate_changed || evidence.is_oscillator_faulty;
  const double floor_shift_ns = std::abs(evidence.floor.compute_shift(fit));
  PhaseShift shift = have_floors_moved_together(evidence)
                         ? PhaseShift{}
                         : measure_phase_shift(evidence, fit, floor_ns);
  // The filter's own error is a phase shift too, but it stays within the held interval.
  if (!evidence.is_oscillator_faulty) shift.size_ns -= evidence.holdover_ns / 2;
  const Change fault{ChangeKind::kOscillator, fit};
  if (shift.size_ns >
      (may_be_curved ? 1 : kDominanceRatio) * (floor_shift_ns + shift.tolerance_ns)) {
    return fault;
  }
  if (evidence.holdover_ns < kMaxRampHoldoverNs && is_ramp_in_progress(evidence, fit)) return {};
  // The held rate is only an estimate, and a poor one soon after acquisition.
  if (has_rate_changed && (held_fit || evidence.holdover_ns > kMaxRampHoldoverNs) &&
      !evidence.is_oscillator_faulty && evidence.held_rate_ppb.contains(fit.trend.rate_ppb) &&
      is_route_resolved(evidence, fit, floor_shift_ns)) {
    return Change{ChangeKind::kRoute, fit};
  }
  if (!held_fit || !is_route_resolved(evidence, *held_fit, floor_shift_ns)) return {};
  if (may_be_curved && shift.size_ns > floor_shift_ns) return fault;
  if (evidence.is_oscillator_faulty &&
      held_fit->get_margin_ns() >= std::max(floor_shift_ns, kSharpMarginNs))
    return fault;
  return Change{ChangeKind::kRoute, *held_fit, FitRate::kHeld};
}

}  // namespace

std::optional<Change> classify_change(const ChangeEvidence& evidence) {
  const std::optional<Interval>& floor_ns = evidence.floor.get_range_ns();
  const std::optional<EnvelopeFit> fit = find_sharpest_fit(evidence, FitRate::kFree);
  if (!fit || !floor_ns) return {};
  return evidence.floor.has_moved(*fit) ? classify_moved_floor(evidence, *fit, *floor_ns)
                                        : classify_unmoved_floor(evidence, *fit, *floor_ns);
}

std::optional<Change> find_route_at_held_rate(const ChangeEvidence& evidence) {
  const std::optional<EnvelopeFit> fit = find_sharpest_fit(evidence, FitRate::kHeld);
  if (!fit || !is_as_good_as_holdover(evidence, *fit)) return {};
  return Change{ChangeKind::kRoute, *fit, FitRate::kHeld};
}

std::optional<Interval> find_possible_phase_shift(const ChangeEvidence& evidence, double period_s) {
  const double start_s = std::max(evidence.onset_s, evidence.now_s - period_s);
  const Interval upstream_ns = measure_displacement(evidence, kUpstream, start_s);
  const Interval downstream_ns = measure_displacement(evidence, kDownstream, start_s);
  // Both envelopes are extrapolated to now, so they may cross by a fraction of the shift.
  const double first_ns = std::max(upstream_ns.low, -downstream_ns.high);
  const double second_ns = std::min(upstream_ns.high, -downstream_ns.low);
  Interval shift_ns{std::min(first_ns, second_ns), std::max(first_ns, second_ns)};
  if (first_ns - second_ns > shift_ns.get_magnitude() * 3 / 4) return {};
  // A direction without samples leaves one end open.
  if (std::isinf(shift_ns.high) && std::isinf(shift_ns.low)) return {};
  if (std::isinf(shift_ns.high)) shift_ns.high = std::max(2 * shift_ns.low, 0.0);
  if (std::isinf(shift_ns.low)) shift_ns.low = std::min(2 * shift_ns.high, 0.0);
  return shift_ns;
}

Interval find_unexcluded_shift(const ChangeEvidence& evidence, FitRate rate) {
  const double start_s = evidence.now_s - kExclusionPeriodS;
  if (start_s < evidence.onset_s) return {};
  const std::optional<double> upstream_ns =
      find_dense_displacement(evidence, kUpstream, start_s, rate);
  const std::optional<double> downstream_ns =
      find_dense_displacement(evidence, kDownstream, start_s, rate);
  if (upstream_ns.has_value() == downstream_ns.has_value()) return {};
  const Direction raised = upstream_ns ? kUpstream : kDownstream;
  const double rise_ns = upstream_ns.value_or(0) + downstream_ns.value_or(0);
  const double max_fall_ns = -measure_displacement(evidence, get_opposite(raised), start_s).low;
  if (!Interval{0, max_fall_ns}.contains(rise_ns)) return {};
  return Interval{}.shift(get_sign(raised) * (rise_ns + evidence.noise_ns)).compute_hull({});
}

}  // namespace synctree::estimation
