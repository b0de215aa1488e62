#include "estimation/envelope_fit.hpp"

#include <cmath>
#include <limits>

namespace synctree::estimation {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();
/// A faulty oscillator may exceed its declared offset, so rates up to 1% are considered.
constexpr double kMaxRatePpb = 1e7;
constexpr int kMaxIterationCount = 24;
constexpr double kConvergenceNs = 0.05;
/// Chance alone makes one rate's envelopes up to this much sharper than another's.
constexpr double kMinImprovement = 4;

/// The ranks of the order statistics that estimate an envelope's error.
constexpr std::size_t kMinRank = 4;
constexpr std::size_t kMaxRank = 16;
/// One rank's estimate of that error is `kMissSigmas` times too small with `kMissProbability`.
constexpr double kMissProbability = 1e-3;
constexpr double kMissSigmas = 7;
/// The timestamp quantum is taken to be at most this fraction of the limit on a sample's error.
constexpr double kResolutionFraction = 0.25;

// Let P(queueing < x) be proportional to x^2, and x(k) be the k-th lowest queueing delay. Then
// (x(1) / x(k))^2 is Beta(1, k - 1) at any scale, which limits x(1) by a factor of x(k) - x(1).
// One more rank is discounted because a fitted rate can make the lowest two delays equal.
const auto kSpreadFactors = [] {
  std::array<double, kMaxRank + 1> factors{};
  for (std::size_t rank = kMinRank; rank <= kMaxRank; ++rank) {
    const double ratio = std::sqrt(1 - std::pow(kMissProbability, 1.0 / (rank - 2)));
    factors[rank] = ratio / (1 - ratio) / kMissSigmas;
  }
  return factors;
}();

/// A tangent of the objective of `fit_rate`, which is concave and piecewise linear in the rate.
struct Tangent {
  double intercept_ns = 0;
  double slope_s = 0;

  [[nodiscard]] double evaluate_at(double rate_ppb) const {
    return intercept_ns + slope_s * rate_ppb;
  }
};

using Hull = boost::container::static_vector<DelaySample, kMaxWindowSize>;

/// Returns the samples that can be the lowest at some rate: the lower convex hull, and those that
/// rounding could put below it.
Hull find_lower_hull(const Window& window, Direction direction, Trend trend) {
  trend.rate_ppb = 0;
  Hull hull;
  std::array<double, kMaxWindowSize> delays_ns{};
  for (const DelaySample sample : window[direction]) {
    const double delay_ns = trend.detrend_delay(direction, sample);
    for (std::size_t size = hull.size(); size >= 2; --size) {
      const double before_s = hull[size - 1].time_s - hull[size - 2].time_s;
      const double after_s = sample.time_s - hull[size - 1].time_s;
      if ((delays_ns[size - 1] - kRoundingError) * (before_s + after_s) <=
          delays_ns[size - 2] * after_s + delay_ns * before_s) {
        break;
      }
      hull.pop_back();
    }
    delays_ns[hull.size()] = delay_ns;
    hull.push_back(sample);
  }
  return hull;
}

/// Holds the lower hulls of the directions of a window that have a weight.
struct WindowHulls {
  WindowHulls(const Window& window, const Trend& trend, PerDirection<double> weights = {1, 1}) {
    for (const Direction direction : kDirections) {
      if (weights[direction] != 0) hulls[direction] = find_lower_hull(window, direction, trend);
    }
  }

  PerDirection<Hull> hulls;
};

Tangent compute_tangent(const WindowHulls& window, Trend trend, PerDirection<double> weights,
                        double midpoint_s, double rate_ppb) {
  Tangent tangent;
  trend.rate_ppb = rate_ppb;
  for (const Direction direction : kDirections) {
    if (weights[direction] == 0) continue;
    double lowest_ns = kInfinity;
    DelaySample support;
    for (const DelaySample sample : window.hulls[direction]) {
      const double delay_ns = trend.detrend_delay(direction, sample);
      if (delay_ns < lowest_ns) {
        lowest_ns = delay_ns;
        support = sample;
      }
    }
    const double weight = weights[direction] / (weights[kDownstream] + weights[kUpstream]);
    tangent.intercept_ns +=
        weight * Trend{trend.time_s, 0, trend.drift_ppb_per_s}.detrend_delay(direction, support);
    tangent.slope_s -= weight * get_sign(direction) * (support.time_s - midpoint_s);
  }
  return tangent;
}

// Returns the rate that maximises the weighted sum of both envelopes at the window's midpoint: the
// maximum likelihood for exponential queueing with means 1 / `weights`.
// The cutting-plane method: the next rate is where the tangents on both sides of the maximum meet.
double fit_rate(const WindowHulls& window, const Trend& trend, PerDirection<double> weights) {
  const Hull& samples =
      window.hulls[weights[kUpstream] > weights[kDownstream] ? kUpstream : kDownstream];
  const double midpoint_s = (samples.front().time_s + samples.back().time_s) / 2;
  Tangent rising = compute_tangent(window, trend, weights, midpoint_s, -kMaxRatePpb);
  Tangent falling = compute_tangent(window, trend, weights, midpoint_s, kMaxRatePpb);
  double rate_ppb = 0;
  if (rising.slope_s <= 0 || falling.slope_s >= 0) return rate_ppb;
  for (int iteration = 0; iteration < kMaxIterationCount; ++iteration) {
    rate_ppb = (falling.intercept_ns - rising.intercept_ns) / (rising.slope_s - falling.slope_s);
    const Tangent tangent = compute_tangent(window, trend, weights, midpoint_s, rate_ppb);
    if (tangent.evaluate_at(rate_ppb) > rising.evaluate_at(rate_ppb) - kConvergenceNs) break;
    (tangent.slope_s > 0 ? rising : falling) = tangent;
  }
  return rate_ppb;
}

/// Returns the typical queueing in the first of the `sorted` delays; infinity if they are too few.
double estimate_queueing_ns(const auto& sorted, double noise_ns) {
  double sigma_ns = kInfinity;
  for (std::size_t rank = kMinRank; rank <= sorted.size(); ++rank) {
    const double spread_ns = sorted[rank - 1] - sorted[0];
    sigma_ns = std::min(sigma_ns,
                        kSpreadFactors[rank] * std::max(spread_ns, kResolutionFraction * noise_ns));
  }
  return sigma_ns;
}

}  // namespace

void LowestRoundTrips::add_window(Measurement round_trip, double noise_ns) {
  sorted_ns_.insert(std::ranges::upper_bound(sorted_ns_, round_trip.value), round_trip.value);
  if (sorted_ns_.size() == sorted_ns_.capacity()) sorted_ns_.pop_back();
  // On a link that has reached its floor, a spread of the windows is a change of the route.
  has_sharp_window_ |= round_trip.sigma < noise_ns;
  sigma_ns_ = has_sharp_window_ || sorted_ns_.size() < kMinRank
                  ? 0
                  : estimate_queueing_ns(sorted_ns_, noise_ns);
}

EnvelopePair fit_envelopes(const Window& window, const Trend& trend, double noise_ns) {
  return {fit_envelope(window, kDownstream, trend, noise_ns),
          fit_envelope(window, kUpstream, trend, noise_ns)};
}

Envelope fit_envelope(const Window& window, Direction direction, const Trend& trend,
                      double noise_ns) {
  const auto samples = window[direction];
  std::array<double, kMaxWindowSize> delays_ns{};
  std::array<double, kMaxRank> sorted_ns{};
  sorted_ns.fill(kInfinity);
  for (std::size_t index = 0; index < samples.size(); ++index) {
    // An insertion without branches, because random delays mispredict those of a sort.
    double delay_ns = delays_ns[index] = trend.detrend_delay(direction, samples[index]);
    for (double& lower_ns : sorted_ns) {
      const double higher_ns = std::max(lower_ns, delay_ns);
      lower_ns = std::min(lower_ns, delay_ns);
      delay_ns = higher_ns;
    }
  }

  const double limit_ns = sorted_ns[kMinWindowSize - 1];
  auto tie_count = std::ranges::count(std::span(sorted_ns).first(kMinWindowSize), limit_ns);
  Interval support_s{kInfinity, -kInfinity};
  for (std::size_t index = 0; index < samples.size(); ++index) {
    if (delays_ns[index] > limit_ns || (delays_ns[index] == limit_ns && tie_count-- <= 0)) continue;
    support_s = {std::min(support_s.low, samples[index].time_s),
                 std::max(support_s.high, samples[index].time_s)};
  }
  const std::size_t max_rank = std::min(samples.size(), kMaxRank);
  return {trend, sorted_ns[0], estimate_queueing_ns(std::span(sorted_ns).first(max_rank), noise_ns),
          support_s};
}

// A ramp that starts in the newer half of a window needs a shorter one.
std::optional<Envelope> fit_ramp(const Window& window, Direction direction,
                                 const Envelope& envelope, double noise_ns) {
  PerDirection<double> weights{};
  weights[direction] = 1;
  std::optional<Envelope> best;
  Window recent = window;
  for (auto& samples = recent[direction]; samples.size() >= kMinWindowSize;
       samples = samples.last(samples.size() / 2)) {
    Trend trend = envelope.trend;
    trend.rate_ppb = fit_rate({recent, trend, weights}, trend, weights);
    const Envelope ramp = fit_envelope(recent, direction, trend, noise_ns);
    // A line across a step is sharper too, but has few samples near it.
    const double interval_s = (samples.back().time_s - samples.front().time_s) / samples.size();
    const double rise_ns = std::abs(trend.rate_ppb - envelope.trend.rate_ppb) * interval_s;
    if (kMinImprovement * ramp.sigma_ns < std::min(best.value_or(envelope).sigma_ns, 2 * rise_ns))
      best = ramp;
  }
  return best;
}

EnvelopePair fit_widest_envelopes(const Window& window, Trend trend, double noise_ns) {
  trend.rate_ppb = fit_rate({window, trend}, trend, {1, 1});
  return fit_envelopes(window, trend, noise_ns);
}

EnvelopePair fit_likeliest_envelopes(const Window& window, double time_s, Interval rate_range_ppb,
                                     double noise_ns) {
  const WindowHulls hulls(window, {time_s});
  const auto fit_with_weights = [&](PerDirection<double> weights) {
    return fit_envelopes(window, {time_s, rate_range_ppb.clamp(fit_rate(hulls, {time_s}, weights))},
                         noise_ns);
  };
  const EnvelopePair widest = fit_with_weights({1, 1});
  const EnvelopePair weighted =
      fit_with_weights({1 / widest[kDownstream].sigma_ns, 1 / widest[kUpstream].sigma_ns});
  return std::ranges::min(widest, weighted, {}, [](const EnvelopePair& envelopes) {
    return envelopes[kDownstream].sigma_ns * envelopes[kUpstream].sigma_ns;
  });
}

}  // namespace synctree::estimation
