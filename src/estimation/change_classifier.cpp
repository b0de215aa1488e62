#include "estimation/change_classifier.hpp"

#include <cmath>

namespace synctree::estimation {
namespace {

/// A phase shift of this multiple of the round trip's change is still an oscillator fault.
constexpr double kDominanceRatio = 20;
/// The rate has changed if a fit with a free rate is this many times sharper than one without.
constexpr double kRateChangeMarginRatio = 4;
/// With a margin under this multiple of the sample error, more samples add no resolution.
constexpr double kResolvedMarginFactor = 4;
/// After this long, a change is minor unless a burst still hides one direction.
constexpr double kDecisionTimeoutS = 12;
constexpr double kBurstTimeoutS = 40;
/// A window is in a burst if its margin exceeds the route's usual margin by this ratio.
constexpr double kBurstMarginRatio = 4;
/// `find_possible_phase_shift` uses this period, so that it follows a fault that is undone.
constexpr double kRecentPeriodS = 4;
constexpr int kMaxWindowCount = 8;
/// A burst may hide up to two thirds of a lowered envelope's shift.
constexpr double kUnseenShiftFraction = 0.5;
/// A window that may hold queued packets of the previous route must be this much sharper.
constexpr double kUncertainOnsetMarginRatio = 4;
/// An envelope is still in place if a later sample is within this fraction of the floor's shift.
constexpr double kConcurrencySlackFraction = 0.125;
/// A fit is not used while a rejected one is this many times sharper.
constexpr double kMaxSharpnessLoss = 8;

/// Returns false if one envelope may rest on samples from before the other's change.
bool are_envelopes_concurrent(const ChangeEvidence& evidence, const EnvelopeFit& fit) {
  const double slack_ns = kConcurrencySlackFraction * std::abs(evidence.floor.compute_shift(fit));
  return std::ranges::all_of(kDirections, [&](Direction direction) {
    const auto delays_ns = fit.envelopes[direction].lowest.get_delays();
    const double limit_ns =
        std::max(delays_ns[LowestDelays::kMinCount - 1], delays_ns[0] + slack_ns);
    const double start_s = fit.envelopes[get_opposite(direction)].median_support_s;
    return std::ranges::any_of(
        evidence.history[direction].get_samples_since(start_s),
        [&](Sample sample) { return fit.trend.detrend_delay(direction, sample) <= limit_ns; });
  });
}

/// Returns the sharpest fit among the windows that end now and halve in length. A later window
/// leaves out a ramp, or samples from before the change.
template <typename FitFunction>
std::optional<EnvelopeFit> find_sharpest_fit(const ChangeEvidence& evidence,
                                             const FitFunction& fit_window) {
  std::optional<EnvelopeFit> best;
  double least_margin_ns = std::numeric_limits<double>::infinity();
  double start_s = evidence.onset_s;
  for (int index = 0; index < kMaxWindowCount; ++index) {
    const Window window = get_window(evidence.history, start_s);
    if (!has_enough_samples(window)) break;
    EnvelopeFit fit = fit_window(window);
    start_s = (fit.start_s + evidence.now_s) / 2;
    if (!evidence.is_change_certain) {
      // The earliest of the lowest samples may be a queued packet of the previous route.
      const double earliest_s = std::max(fit.envelopes[kDownstream].support_s.low,
                                         fit.envelopes[kUpstream].support_s.low);
      const Window later = get_window(evidence.history, std::nextafter(earliest_s, evidence.now_s));
      if (!has_enough_samples(later)) continue;
      fit = fit_window(later);
    }
    least_margin_ns = std::min(least_margin_ns, fit.get_margin_ns());
    if (evidence.floor.has_moved(fit) && !are_envelopes_concurrent(evidence, fit)) continue;
    if (!best || fit.get_margin_ns() < best->get_margin_ns()) best = fit;
  }
  if (best && best->get_margin_ns() > kMaxSharpnessLoss * least_margin_ns) return {};
  return best;
}

bool is_decision_due(const ChangeEvidence& evidence, const EnvelopeFit& fit) {
  if (fit.get_margin_ns() <= kResolvedMarginFactor * evidence.noise_ns) return true;
  const bool is_in_burst =
      fit.get_margin_ns() > kBurstMarginRatio * evidence.floor.get_window_margin_ns();
  return evidence.now_s - evidence.onset_s > (is_in_burst ? kBurstTimeoutS : kDecisionTimeoutS);
}

bool is_route_resolved(const ChangeEvidence& evidence, const EnvelopeFit& fit, double shift_ns) {
  const double margin_ratio = evidence.is_change_certain ? 1 : kUncertainOnsetMarginRatio;
  return margin_ratio * fit.get_margin_ns() < shift_ns || is_decision_due(evidence, fit);
}

/// How far both envelopes have moved in opposite directions, as an oscillator fault moves them.
struct PhaseShift {
  double size_ns = 0;
  double tolerance_ns = 0;
};

PhaseShift measure_phase_shift(const ChangeEvidence& evidence, const EnvelopeFit& fit,
                               Interval floor_ns) {
  const double downstream_ns = evidence.held_filter.compute_displacement(fit, kDownstream);
  const double upstream_ns = evidence.held_filter.compute_displacement(fit, kUpstream);
  // Queueing can imitate only the raised envelope.
  const Envelope& raised = fit.envelopes[upstream_ns > downstream_ns ? kUpstream : kDownstream];
  return {std::min(-std::min(downstream_ns, upstream_ns), std::max(downstream_ns, upstream_ns)),
          raised.get_tolerance_ns() + floor_ns.get_width() / 4 + evidence.noise_ns};
}

/// Returns the range of (floor now - held envelope) in `direction`.
Interval measure_displacement(const ChangeEvidence& evidence, Direction direction, double start_s) {
  const Window window = get_window(evidence.history, start_s);
  const double held_ns = evidence.held_filter.compute_envelope(direction, evidence.now_s);
  const Envelope level = fit_envelope(
      window, direction, evidence.held_filter.compute_trend(evidence.now_s), evidence.noise_ns);
  if (std::isinf(level.margin_ns)) return {-level.margin_ns, level.delay_ns - held_ns};

  PerDirection<double> weights{};
  weights[direction] = 1;
  const Envelope sloped = fit_envelope(
      window, direction, {evidence.now_s, fit_rate(window, weights)}, evidence.noise_ns);
  const double sloped_ns = sloped.delay_ns - held_ns;
  if (sloped.margin_ns < std::min(level.margin_ns / 2, std::abs(sloped_ns))) {
    return Interval{sloped_ns, sloped_ns}.widen(sloped.get_tolerance_ns());
  }
  const double margin_ns = level.lowest.compute_margin(TailShape::kLinear, evidence.noise_ns);
  return Interval{-margin_ns, 0}.shift(level.delay_ns - held_ns).widen(evidence.noise_ns);
}

}  // namespace

std::optional<Change> classify_change(const ChangeEvidence& evidence) {
  const std::optional<Interval>& floor_ns = evidence.floor.get_range_ns();
  const Trend held_trend = evidence.held_filter.compute_trend(evidence.now_s);
  const auto free_fit = find_sharpest_fit(evidence, [&](const Window& window) {
    return fit_widest_envelopes(window, evidence.now_s, evidence.noise_ns);
  });
  const auto held_fit = find_sharpest_fit(evidence, [&](const Window& window) {
    return fit_envelopes(window, held_trend, evidence.noise_ns);
  });
  if (!free_fit || !floor_ns) return {};
  const bool has_floor_moved = evidence.floor.has_moved(*free_fit);
  const bool has_rate_changed =
      !held_fit || held_fit->get_margin_ns() > kRateChangeMarginRatio * free_fit->get_margin_ns();
  // A frequency ramp curves the phase, which also shortens the round trip of a linear fit.
  const bool may_be_curved = has_rate_changed || evidence.is_oscillator_faulty;
  const double floor_shift_ns = std::abs(evidence.floor.compute_shift(*free_fit));
  const auto [phase_shift_ns, tolerance_ns] = measure_phase_shift(evidence, *free_fit, *floor_ns);
  const Change fault{ChangeKind::kOscillator, *free_fit};

  if (!has_floor_moved) {
    if (phase_shift_ns > kUnseenShiftFraction * floor_shift_ns + tolerance_ns) return fault;
    if (!is_decision_due(evidence, *free_fit)) return {};
    return Change{ChangeKind::kMinor, *free_fit};
  }
  if (phase_shift_ns > (may_be_curved ? 1 : kDominanceRatio) * (floor_shift_ns + tolerance_ns)) {
    return fault;
  }
  if (!held_fit || !is_route_resolved(evidence, *held_fit, floor_shift_ns)) return {};
  if (may_be_curved && phase_shift_ns > floor_shift_ns) return fault;
  if (evidence.is_oscillator_faulty && held_fit->get_margin_ns() >= floor_shift_ns) return fault;
  return Change{ChangeKind::kRoute, *held_fit};
}

bool has_raised_floor(const ChangeEvidence& evidence, Direction direction) {
  return measure_displacement(evidence, direction, (evidence.onset_s + evidence.now_s) / 2).low > 0;
}

std::optional<Interval> find_possible_phase_shift(const ChangeEvidence& evidence) {
  const double start_s = std::max(evidence.onset_s, evidence.now_s - kRecentPeriodS);
  const Interval upstream_ns = measure_displacement(evidence, kUpstream, start_s);
  const Interval downstream_ns = measure_displacement(evidence, kDownstream, start_s);
  // Both envelopes are extrapolated to now, so they may cross by a fraction of the shift.
  const double first_ns = std::max(upstream_ns.low, -downstream_ns.high);
  const double second_ns = std::min(upstream_ns.high, -downstream_ns.low);
  Interval shift_ns{std::min(first_ns, second_ns), std::max(first_ns, second_ns)};
  if (shift_ns.contains(0) && !evidence.is_change_certain) return {};
  if (first_ns - second_ns > shift_ns.get_magnitude() * 3 / 4) return {};
  // A direction without samples leaves one end open.
  if (std::isinf(shift_ns.high) && std::isinf(shift_ns.low)) return {};
  if (std::isinf(shift_ns.high)) shift_ns.high = std::max(2 * shift_ns.low, 0.0);
  if (std::isinf(shift_ns.low)) shift_ns.low = std::min(2 * shift_ns.high, 0.0);
  return shift_ns;
}

}  // namespace synctree::estimation
