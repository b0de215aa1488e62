#include "estimation/change_evidence.hpp"

#include <cmath>
#include <numeric>

namespace synctree::estimation {
namespace {

/// Each window of a search is this fraction of the length of the previous one.
constexpr double kWindowRatio = 0.7;
constexpr std::size_t kMaxWindowCount = 14;
/// A fit is not used while a rejected one is this many times sharper.
constexpr double kMaxSharpnessLoss = 8;
/// The difference of the two floors' slopes over their sum is 0 if symmetric and 1 if one-way.
constexpr double kMaxRampImbalance = 0.33;
/// The error of the held rate can make a slower one-way ramp look symmetric.
constexpr double kMinRampSlopePpb = 15;
/// A displacement within this many of the held filter's deviations has no sign.
constexpr double kDisplacementSigmas = 3;
/// A burst spreads the lowest few samples further than this.
constexpr double kMaxDenseSpreadNs = 2500;
/// A frequency step has raised the earliest samples too, unlike a slope that jitter causes.
constexpr double kMaxRiseRatio = 5;

/// Returns the starts of the windows that end now, from the longest to the shortest. A shorter
/// window leaves out a ramp, or samples from before a change.
auto list_window_starts(const ChangeEvidence& evidence) {
  boost::container::static_vector<double, kMaxWindowCount> starts_s;
  double start_s = evidence.onset_s;
  while (starts_s.size() < kMaxWindowCount) {
    const Window window = get_window(evidence.history, start_s);
    if (!has_enough_samples(window)) break;
    starts_s.push_back(std::min(window[kDownstream][0].time_s, window[kUpstream][0].time_s));
    start_s = std::lerp(evidence.now_s, starts_s.back(), kWindowRatio);
  }
  return starts_s;
}

/// Returns the period of the samples near the envelope of `direction`, without `trimmed_share` of
/// them, and at least one, at each end.
Interval find_trimmed_period(const Window& window, const EnvelopeFit& fit, Direction direction,
                             double trimmed_share) {
  const Envelope& envelope = fit.envelopes[direction];
  const double limit_ns = std::max(envelope.lowest.get_delays()[LowestDelays::kMinCount - 1],
                                   envelope.delay_ns + fit.get_tolerance_ns() / 2);
  boost::container::static_vector<double, SampleHistory::kCapacity> times_s;
  for (const Sample sample : window[direction]) {
    if (fit.trend.detrend_delay(direction, sample) <= limit_ns) times_s.push_back(sample.time_s);
  }
  const auto trimmed_count =
      static_cast<std::size_t>(std::max(1.0, trimmed_share * static_cast<double>(times_s.size())));
  return {times_s[trimmed_count], times_s[times_s.size() - 1 - trimmed_count]};
}

/// Returns true if both envelopes were touched in one period, and at least one of them recently.
bool is_current_route(const Window& window, const EnvelopeFit& fit) {
  const Interval downstream_s = find_contact_period(window, fit, kDownstream);
  const Interval upstream_s = find_contact_period(window, fit, kUpstream);
  return downstream_s.overlaps(upstream_s) &&
         std::max(downstream_s.high, upstream_s.high) >
             std::lerp(fit.start_s, fit.trend.time_s, kWindowRatio);
}

/// Fits only the envelope of `direction`, with its own slope.
EnvelopeFit fit_own_slope(const ChangeEvidence& evidence, const Window& window,
                          Direction direction) {
  PerDirection<double> weights{};
  weights[direction] = 1;
  EnvelopeFit fit{{evidence.now_s, fit_rate(window, weights)}};
  fit.envelopes[direction] = fit_envelope(window, direction, fit.trend, evidence.noise_ns);
  return fit;
}

std::optional<Ramp> fit_ramp(const ChangeEvidence& evidence, const Window& window) {
  const EnvelopeFit downstream = fit_own_slope(evidence, window, kDownstream);
  const EnvelopeFit upstream = fit_own_slope(evidence, window, kUpstream);
  const Interval downstream_s = find_contact_period(window, downstream, kDownstream);
  const Interval upstream_s = find_contact_period(window, upstream, kUpstream);
  if (!downstream_s.overlaps(upstream_s)) return {};

  const double time_s = downstream_s.clamp(upstream_s).get_midpoint();
  const double rate_ppb = std::midpoint(upstream.trend.rate_ppb, downstream.trend.rate_ppb);
  EnvelopeFit fit{{time_s, rate_ppb},
                  time_s,
                  {downstream.envelopes[kDownstream], upstream.envelopes[kUpstream]}};
  const double center_ns = fit.get_center_ns() - fit.trend.compute_phase_change(evidence.now_s);
  for (const Direction direction : kDirections) {
    fit.envelopes[direction].delay_ns =
        evidence.held_filter.get_half_round_trip_ns() + get_sign(direction) * center_ns;
  }
  const double rate_change_ppb = rate_ppb - evidence.held_filter.compute_trend(time_s).rate_ppb;
  const double slope_ppb = upstream.trend.rate_ppb - rate_ppb;
  return Ramp{fit, evidence.held_rate_ppb.contains(rate_ppb) &&
                       std::abs(slope_ppb) > kMinRampSlopePpb &&
                       std::abs(rate_change_ppb) < kMaxRampImbalance * std::abs(slope_ppb)};
}

/// Returns 1 if the floor of `direction` was last seen above the held envelope, -1 if below, and 0
/// if no window shows either.
int find_displacement_sign(const ChangeEvidence& evidence, Direction direction) {
  const double sigma_ns =
      std::sqrt(evidence.held_filter.compute_envelope_variance(direction, evidence.now_s));
  const double slack_ns = evidence.floor.get_range_ns().value_or(Interval{}).get_width() / 4 +
                          kDisplacementSigmas * sigma_ns;
  for (auto starts_s = list_window_starts(evidence); !starts_s.empty(); starts_s.pop_back()) {
    const Interval displacement_ns = measure_displacement(evidence, direction, starts_s.back());
    if (displacement_ns.low > slack_ns) return 1;
    if (displacement_ns.high < -slack_ns) return -1;
  }
  return 0;
}

}  // namespace

Interval find_contact_period(const Window& window, const EnvelopeFit& fit, Direction direction) {
  return find_trimmed_period(window, fit, direction, 0);
}

Interval find_dense_contact_period(const Window& window, const EnvelopeFit& fit,
                                   Direction direction) {
  const Interval central_s = find_trimmed_period(window, fit, direction, 0.25);
  return central_s.widen(central_s.get_width()).clamp(find_contact_period(window, fit, direction));
}

bool is_round_trip_measured(const Window& window, const EnvelopeFit& fit) {
  const Interval downstream_s = find_contact_period(window, fit, kDownstream);
  const Interval upstream_s = find_contact_period(window, fit, kUpstream);
  const double gap_s =
      std::max(downstream_s.low - upstream_s.high, upstream_s.low - downstream_s.high);
  return gap_s <= std::max(downstream_s.get_width(), upstream_s.get_width());
}

std::optional<EnvelopeFit> find_sharpest_fit(const ChangeEvidence& evidence, FitRate rate) {
  const Trend held_trend = evidence.held_filter.compute_trend(evidence.now_s);
  std::optional<EnvelopeFit> best;
  double least_margin_ns = std::numeric_limits<double>::infinity();
  for (const double start_s : list_window_starts(evidence)) {
    const Window window = get_window(evidence.history, start_s);
    const EnvelopeFit fit = rate == FitRate::kHeld
                                ? fit_envelopes(window, held_trend, evidence.noise_ns)
                                : fit_widest_envelopes(window, evidence.now_s, evidence.noise_ns);
    least_margin_ns = std::min(least_margin_ns, fit.get_margin_ns());
    if (best && fit.get_margin_ns() >= best->get_margin_ns()) continue;
    if (!evidence.floor.has_moved(fit) || is_current_route(window, fit)) best = fit;
  }
  if (best && best->get_margin_ns() > kMaxSharpnessLoss * least_margin_ns) return {};
  return best;
}

std::optional<Ramp> find_sharpest_ramp(const ChangeEvidence& evidence) {
  std::optional<Ramp> best;
  for (const double start_s : list_window_starts(evidence)) {
    const std::optional<Ramp> ramp = fit_ramp(evidence, get_window(evidence.history, start_s));
    if (ramp && (!best || ramp->fit.get_margin_ns() < best->fit.get_margin_ns())) best = ramp;
  }
  return best;
}

Interval measure_displacement(const ChangeEvidence& evidence, Direction direction, double start_s) {
  const Window window = get_window(evidence.history, start_s);
  const double held_ns = evidence.held_filter.compute_envelope(direction, evidence.now_s);
  const Envelope level = fit_envelope(
      window, direction, evidence.held_filter.compute_trend(evidence.now_s), evidence.noise_ns);
  if (std::isinf(level.margin_ns)) return {-level.margin_ns, level.delay_ns - held_ns};

  const Envelope sloped = fit_own_slope(evidence, window, direction).envelopes[direction];
  const double sloped_ns = sloped.delay_ns - held_ns;
  if (sloped.margin_ns < std::min(level.margin_ns / 2, std::abs(sloped_ns))) {
    return Interval{sloped_ns, sloped_ns}.widen(sloped.get_tolerance_ns());
  }
  const double margin_ns = level.lowest.compute_margin(TailShape::kLinear, evidence.noise_ns);
  return Interval{-margin_ns, 0}.shift(level.delay_ns - held_ns).widen(evidence.noise_ns);
}

std::optional<double> find_dense_displacement(const ChangeEvidence& evidence, Direction direction,
                                              double start_s, FitRate rate) {
  const Window window = get_window(evidence.history, start_s);
  if (window[direction].size() < LowestDelays::kMinCount) return {};
  const EnvelopeFilter& held = evidence.held_filter;
  const Envelope level =
      fit_envelope(window, direction, held.compute_trend(evidence.now_s), evidence.noise_ns);
  const Envelope envelope = rate == FitRate::kHeld
                                ? level
                                : fit_own_slope(evidence, window, direction).envelopes[direction];
  const double spread_ns =
      envelope.lowest.get_delays()[LowestDelays::kMinCount - 1] - envelope.delay_ns;
  if (spread_ns >= std::min(evidence.floor.get_least_margin_ns(direction), kMaxDenseSpreadNs))
    return {};
  const double held_ns = held.compute_envelope(direction, evidence.now_s);
  return std::min(envelope.delay_ns - held_ns, kMaxRiseRatio * (level.delay_ns - held_ns));
}

bool have_floors_moved_together(const ChangeEvidence& evidence) {
  const int sign = find_displacement_sign(evidence, kDownstream);
  return sign != 0 && sign == find_displacement_sign(evidence, kUpstream);
}

}  // namespace synctree::estimation
