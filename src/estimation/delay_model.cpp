#include "estimation/delay_model.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace synctree::estimation {
namespace {

/// 15 ns to 2.7 ms.
constexpr auto kScalesNs = [] {
  std::array<double, DelayModel::kScaleCount> scales_ns{15};
  for (std::size_t index = 1; index < scales_ns.size(); ++index) {
    scales_ns[index] = 3 * scales_ns[index - 1];
  }
  return scales_ns;
}();

/// The initial weight of each shape above 1, relative to the exponential of the same scale.
constexpr double kInitialShapeRatio = 0.1;
/// The initial histogram counts as this many observations.
constexpr double kInitialCount = 12;
/// The weights follow a change of load over about this many observations.
constexpr double kMemoryCount = 70;
/// Keeps an unused component able to return.
constexpr double kMinWeight = 5e-4;

/// Few observations are near the floor, so the noise learns faster than the weights.
constexpr double kNoiseGain = 2;
constexpr double kMinNoiseVariance = 1;
/// Beyond this many standard deviations, the normal distribution function is 0 or 1.
constexpr double kTailSigmas = 6;

/// A probability density and its first two derivatives.
struct Density {
  double value = 0;
  double first = 0;
  double second = 0;
};

Density evaluate_gaussian(double residual_ns, double variance) {
  const double slope = residual_ns / variance;
  const double exponent = residual_ns * slope / 2;
  if (exponent > 2 * kTailSigmas * kTailSigmas) return {};
  const double value = std::exp(-exponent) / std::sqrt(2 * std::numbers::pi * variance);
  return {value, -slope * value, (slope * slope - 1 / variance) * value};
}

/// Indexed by Erlang shape.
using ErlangDensities = std::array<Density, DelayModel::kShapes.back() + 1>;

/// Evaluates the convolutions of `gaussian`, of deviation `sigma_ns`, with Erlang distributions.
/// Returns false if they are all negligible.
bool evaluate_scale(double residual_ns, double sigma_ns, double scale_ns, const Density& gaussian,
                    ErlangDensities& densities) {
  const double decay = 1 / scale_ns;
  const double ratio = sigma_ns * decay;
  if (ratio > kTailSigmas) {
    for (const std::size_t shape : DelayModel::kShapes) {
      densities[shape] = evaluate_gaussian(residual_ns - shape * scale_ns,
                                           sigma_ns * sigma_ns + shape * scale_ns * scale_ns);
    }
    return true;
  }
  const double exponent = residual_ns * decay - ratio * ratio / 2;
  if (exponent > kTailSigmas * kTailSigmas) return false;
  const double distance = residual_ns / sigma_ns - ratio;
  double value = decay * std::exp(-exponent);
  if (distance < kTailSigmas) value *= std::erfc(-distance / std::numbers::sqrt2) / 2;
  densities[0] = gaussian;
  for (std::size_t shape = 1; shape < densities.size(); ++shape) {
    const Density& lower = densities[shape - 1];
    const double first = (lower.value - value) * decay;
    densities[shape] = {value, first, (lower.first - first) * decay};
    value = ratio * (distance * value + ratio * lower.value) * (1.0 / shape);
  }
  return true;
}

}  // namespace

void DelayModel::initialize_weights(std::span<const double> residuals_ns, double noise_sigma_ns,
                                    double max_noise_sigma_ns) {
  max_noise_variance_ = max_noise_sigma_ns * max_noise_sigma_ns;
  noise_variance_ = std::max(noise_sigma_ns * noise_sigma_ns, kMinNoiseVariance);
  observation_count_ = static_cast<float>(kInitialCount);
  const float share = 1 / static_cast<float>(residuals_ns.size() + 1);
  weights_.fill(share / kComponentCount);
  for (const double residual_ns : residuals_ns) {
    if (residual_ns <= 4 * noise_sigma_ns) {
      weights_[0] += share;
      continue;
    }
    const auto scale =
        std::ranges::lower_bound(kScalesNs.begin(), kScalesNs.end() - 1, residual_ns / 2) -
        kScalesNs.begin();
    for (std::size_t shape = 0; shape < kShapes.size(); ++shape) {
      weights_[1 + scale * kShapes.size() + shape] +=
          share * static_cast<float>(shape == 0 ? 1 : kInitialShapeRatio);
    }
  }
}

Score DelayModel::observe_residual(double residual_ns, double envelope_variance) {
  const double variance = envelope_variance + noise_variance_;
  const double sigma_ns = std::sqrt(variance);
  residual_ns = std::max(residual_ns, -kTailSigmas * sigma_ns);
  const Density gaussian = evaluate_gaussian(residual_ns, variance);
  Density total;
  std::array<double, kComponentCount> shares{};
  const auto add_component = [&](std::size_t index, const Density& density) {
    const double weight = std::max<double>(weights_[index], kMinWeight);
    shares[index] = weight * density.value;
    total.value += shares[index];
    total.first += weight * density.first;
    total.second += weight * density.second;
  };
  add_component(0, gaussian);
  ErlangDensities densities;
  for (std::size_t scale = 0; scale < kScaleCount; ++scale) {
    if (!evaluate_scale(residual_ns, sigma_ns, kScalesNs[scale], gaussian, densities)) continue;
    for (std::size_t shape = 0; shape < kShapes.size(); ++shape) {
      add_component(1 + scale * kShapes.size() + shape, densities[kShapes[shape]]);
    }
  }
  if (total.value <= 0) return {};  // Beyond the widest component.

  observation_count_ = std::min(observation_count_ + 1, static_cast<float>(kMemoryCount));
  const double gain = 2.0 / observation_count_;
  for (std::size_t index = 0; index < kComponentCount; ++index) {
    weights_[index] += static_cast<float>(gain * (shares[index] / total.value - weights_[index]));
  }
  // By the heat equation, d(density)/d(variance) is half of the density's second derivative.
  const double noise_step = std::clamp(noise_variance_ * total.second / total.value, -1.0, 8.0);
  noise_variance_ = std::max(
      std::min(noise_variance_ * (1 + kNoiseGain * gain * noise_step), max_noise_variance_),
      kMinNoiseVariance);

  const double gradient = -total.first / total.value;
  const double curvature = gradient * gradient - total.second / total.value;
  return {gradient, std::clamp(curvature, -1 / variance, 1 / variance)};
}

}  // namespace synctree::estimation
