#include "estimation/change_classifier.hpp"

#include <cmath>

namespace synctree::estimation {
namespace {

/// An envelope is rarely further above its floor than this fraction of its margin.
constexpr double kToleranceFraction = 0.25;
/// A frequency ramp bends the envelopes, which lowers the fitted round trip slightly. A phase
/// shift of this multiple of the round trip's change is therefore still an oscillator fault.
constexpr double kDominanceRatio = 20;
/// With a margin under this multiple of the sample error, more samples add no resolution.
constexpr double kResolvedMarginFactor = 4;
/// After this long, a change is minor unless a burst still hides one direction.
constexpr double kDecisionTimeoutS = 12;
constexpr double kBurstTimeoutS = 40;
/// A direction is in a burst if its margin exceeds the other's by this ratio.
constexpr double kBurstMarginRatio = 10;
/// `find_possible_phase_shift` uses this period, so that it follows a fault that is undone.
constexpr double kRecentPeriodS = 6;
constexpr int kMaxWindowCount = 8;

/// Returns the sharpest fit among the windows that end now and halve in length. A later window
/// leaves out a ramp, or samples from before the change.
template <typename FitFunction>
std::optional<EnvelopeFit> find_sharpest_fit(const ChangeEvidence& evidence,
                                             const FitFunction& fit_window) {
  std::optional<EnvelopeFit> best;
  double start_s = evidence.onset_s;
  for (int index = 0; index < kMaxWindowCount; ++index) {
    const Window window = get_window(evidence.history, start_s);
    if (!has_enough_samples(window)) break;
    const EnvelopeFit fit = fit_window(window);
    if (!best || fit.get_margin_ns() < best->get_margin_ns()) best = fit;
    start_s = (fit.start_s + evidence.now_s) / 2;
  }
  return best;
}

bool is_decision_due(const ChangeEvidence& evidence, const EnvelopeFit& fit) {
  if (fit.get_margin_ns() <= kResolvedMarginFactor * evidence.noise_ns) return true;
  const double sharper_ns =
      std::min(fit.envelopes[kDownstream].margin_ns, fit.envelopes[kUpstream].margin_ns);
  const bool is_in_burst = fit.get_margin_ns() > kBurstMarginRatio * sharper_ns;
  return evidence.now_s - evidence.onset_s > (is_in_burst ? kBurstTimeoutS : kDecisionTimeoutS);
}

/// Returns the range of (floor now - held envelope) in `direction`.
Interval measure_displacement(const ChangeEvidence& evidence, Direction direction, double start_s) {
  const Window window = get_window(evidence.history, start_s);
  Envelope envelope = fit_envelope(
      window, direction, evidence.held_filter.compute_trend(evidence.now_s), evidence.noise_ns);
  const double held_rate_margin_ns = envelope.margin_ns;
  envelope.margin_ns = envelope.lowest.compute_margin(TailShape::kLinear, evidence.noise_ns);
  if (window[direction].size() >= LowestDelays::kMinCount) {
    PerDirection<double> weights{};
    weights[direction] = 1;
    const Envelope sloped = fit_envelope(
        window, direction, {evidence.now_s, fit_rate(window, weights)}, evidence.noise_ns);
    if (sloped.margin_ns < held_rate_margin_ns / 2) envelope = sloped;
  }
  const double displacement_ns =
      envelope.delay_ns - evidence.held_filter.compute_envelope(direction, evidence.now_s);
  if (std::isinf(envelope.margin_ns)) return {-envelope.margin_ns, displacement_ns};
  return Interval{displacement_ns - envelope.margin_ns, displacement_ns}.widen(evidence.noise_ns);
}

}  // namespace

std::optional<Change> classify_change(const ChangeEvidence& evidence) {
  const std::optional<Interval>& floor_ns = evidence.floor.get_range_ns();
  const auto fit = find_sharpest_fit(evidence, [&](const Window& window) {
    return fit_envelopes(window, {evidence.now_s, fit_rate(window, {1, 1})}, evidence.noise_ns);
  });
  if (!fit || !floor_ns) return {};
  const double floor_shift_ns = std::abs(fit->get_round_trip_ns() - floor_ns->high);
  const double phase_shift_ns =
      std::abs(fit->get_center_ns() - evidence.held_filter.compute_center(evidence.now_s));
  const double tolerance_ns =
      kToleranceFraction * (fit->get_margin_ns() + floor_ns->get_width()) + evidence.noise_ns;
  const bool has_floor_moved = evidence.floor.is_above(*fit) || evidence.floor.is_below(*fit);
  if (phase_shift_ns > (has_floor_moved ? kDominanceRatio : 1) * (floor_shift_ns + tolerance_ns)) {
    return Change{ChangeKind::kOscillator, *fit};
  }
  const bool is_due = is_decision_due(evidence, *fit);
  if (has_floor_moved) {
    const Trend trend = evidence.held_filter.compute_trend(evidence.now_s);
    const auto held_fit = find_sharpest_fit(evidence, [&](const Window& window) {
      return fit_envelopes(window, trend, evidence.noise_ns);
    });
    if (held_fit && (is_due || held_fit->get_margin_ns() < floor_shift_ns / 2)) {
      return Change{ChangeKind::kRoute, *held_fit};
    }
  }
  if (!is_due) return {};
  return Change{ChangeKind::kMinor, *fit};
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
  if (shift_ns.contains(0) || first_ns - second_ns > shift_ns.get_magnitude() * 3 / 4) return {};
  // A direction without samples leaves one end open.
  if (std::isinf(shift_ns.high)) shift_ns.high = 2 * shift_ns.low;
  if (std::isinf(shift_ns.low)) shift_ns.low = 2 * shift_ns.high;
  return shift_ns;
}

}  // namespace synctree::estimation
