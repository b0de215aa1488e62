#include "estimation/envelope_fit.hpp"

#include <cmath>
#include <limits>

namespace synctree::estimation {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();
constexpr int kMaxIterationCount = 24;
constexpr double kConvergenceNs = 0.05;
/// Beyond this ratio of margins, the sharper direction alone should set the rate.
constexpr double kReweightingRatio = 4;

/// A tangent of the objective of `fit_rate`, which is concave and piecewise linear in the rate.
struct Tangent {
  double intercept_ns = 0;
  double slope_s = 0;

  [[nodiscard]] double evaluate_at(double rate_ppb) const {
    return intercept_ns + slope_s * rate_ppb;
  }
};

Tangent compute_tangent(const Window& window, PerDirection<double> weights, double midpoint_s,
                        double rate_ppb) {
  Tangent tangent;
  for (const Direction direction : kDirections) {
    if (weights[direction] == 0) continue;
    const double slope_ppb = get_sign(direction) * rate_ppb;
    double lowest_ns = kInfinity;
    Sample support;
    for (const Sample sample : window[direction]) {
      const double delay_ns = sample.delay_ns - slope_ppb * (sample.time_s - midpoint_s);
      if (delay_ns < lowest_ns) {
        lowest_ns = delay_ns;
        support = sample;
      }
    }
    const double weight = weights[direction] / (weights[kDownstream] + weights[kUpstream]);
    tangent.intercept_ns += weight * support.delay_ns;
    tangent.slope_s -= weight * get_sign(direction) * (support.time_s - midpoint_s);
  }
  return tangent;
}

}  // namespace

bool has_enough_samples(const Window& window) {
  return std::min(window[kDownstream].size(), window[kUpstream].size()) >= LowestDelays::kMinCount;
}

// The cutting-plane method: the next rate is where the tangents on both sides of the maximum meet.
double fit_rate(const Window& window, PerDirection<double> weights) {
  const auto samples = window[weights[kUpstream] > weights[kDownstream] ? kUpstream : kDownstream];
  const double midpoint_s = (samples.front().time_s + samples.back().time_s) / 2;
  Tangent rising = compute_tangent(window, weights, midpoint_s, -kMaxFaultyRatePpb);
  Tangent falling = compute_tangent(window, weights, midpoint_s, kMaxFaultyRatePpb);
  double rate_ppb = 0;
  if (rising.slope_s <= 0 || falling.slope_s >= 0) return rate_ppb;
  for (int iteration = 0; iteration < kMaxIterationCount; ++iteration) {
    rate_ppb = (falling.intercept_ns - rising.intercept_ns) / (rising.slope_s - falling.slope_s);
    const Tangent tangent = compute_tangent(window, weights, midpoint_s, rate_ppb);
    if (tangent.evaluate_at(rate_ppb) > rising.evaluate_at(rate_ppb) - kConvergenceNs) break;
    (tangent.slope_s > 0 ? rising : falling) = tangent;
  }
  return rate_ppb;
}

Envelope fit_envelope(const Window& window, Direction direction, const Trend& trend,
                      double noise_ns) {
  Envelope envelope{.delay_ns = kInfinity, .margin_ns = kInfinity};
  if (window[direction].empty()) return envelope;
  for (const Sample sample : window[direction]) {
    envelope.lowest.add_delay(trend.detrend_delay(direction, sample));
  }
  const auto delays = envelope.lowest.get_delays();
  envelope.delay_ns = delays.front();
  envelope.margin_ns = envelope.lowest.compute_margin(TailShape::kQuartic, noise_ns);
  const double threshold_ns = delays[std::min(delays.size(), LowestDelays::kMinCount) - 1];
  Interval period_s{kInfinity, -kInfinity};
  for (const Sample sample : window[direction]) {
    if (trend.detrend_delay(direction, sample) > threshold_ns) continue;
    period_s = period_s.compute_hull({sample.time_s, sample.time_s});
  }
  envelope.support_s = period_s;
  return envelope;
}

EnvelopeFit fit_envelopes(const Window& window, const Trend& trend, double noise_ns) {
  return {trend,
          std::min(window[kDownstream].front().time_s, window[kUpstream].front().time_s),
          {fit_envelope(window, kDownstream, trend, noise_ns),
           fit_envelope(window, kUpstream, trend, noise_ns)}};
}

EnvelopeFit fit_widest_envelopes(const Window& window, double time_s, double noise_ns) {
  return fit_envelopes(window, {time_s, fit_rate(window, {1, 1})}, noise_ns);
}

EnvelopeFit refine_rate(const Window& window, EnvelopeFit fit, Interval rate_range_ppb,
                        double noise_ns) {
  const double time_s = fit.trend.time_s;
  const auto fit_with_weights = [&](PerDirection<double> weights) {
    return fit_envelopes(window, {time_s, rate_range_ppb.clamp(fit_rate(window, weights))},
                         noise_ns);
  };
  if (!rate_range_ppb.contains(fit.trend.rate_ppb)) fit = fit_with_weights({1, 1});
  const double downstream_ns = fit.envelopes[kDownstream].margin_ns;
  const double upstream_ns = fit.envelopes[kUpstream].margin_ns;
  if (fit.get_margin_ns() < kReweightingRatio * std::min(downstream_ns, upstream_ns)) return fit;
  const EnvelopeFit weighted = fit_with_weights({1 / downstream_ns, 1 / upstream_ns});
  const bool is_sharper =
      weighted.envelopes[kDownstream].margin_ns * weighted.envelopes[kUpstream].margin_ns <
      downstream_ns * upstream_ns;
  return is_sharper ? weighted : fit;
}

}  // namespace synctree::estimation
