#include "estimation/delay_model.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace synctree::estimation {
namespace {

/// Component 0 is an idle path. The others' means are 15 ns to 2.7 ms.
constexpr auto kMeansNs = [] {
  std::array<double, DelayModel::kComponentCount> means_ns{0, 15};
  for (std::size_t index = 2; index < means_ns.size(); ++index) {
    means_ns[index] = 3 * means_ns[index - 1];
  }
  return means_ns;
}();

/// The initial histogram counts as this many observations.
constexpr double kInitialCount = 12;
/// The weights follow a change of load over about this many observations.
constexpr double kMemoryCount = 1000;
/// Keeps an unused component able to return.
constexpr double kMinWeight = 1e-4;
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

/// Evaluates the convolution of `gaussian`, of deviation `sigma_ns`, with an exponential.
Density evaluate_component(double residual_ns, double sigma_ns, double mean_ns,
                           const Density& gaussian) {
  if (mean_ns == 0) return gaussian;
  const double decay = 1 / mean_ns;
  const double ratio = sigma_ns * decay;
  if (ratio > kTailSigmas) {
    return evaluate_gaussian(residual_ns - mean_ns, sigma_ns * sigma_ns + mean_ns * mean_ns);
  }
  const double exponent = residual_ns * decay - ratio * ratio / 2;
  if (exponent > kTailSigmas * kTailSigmas) return {};
  const double distance = residual_ns / sigma_ns - ratio;
  double value = decay * std::exp(-exponent);
  if (distance < kTailSigmas) value *= std::erfc(-distance / std::numbers::sqrt2) / 2;
  const double first = (gaussian.value - value) * decay;
  return {value, first, (gaussian.first - first) * decay};
}

}  // namespace

void DelayModel::initialize(std::span<const double> residuals_ns, double noise_sigma_ns) {
  noise_variance_ = std::max(noise_sigma_ns * noise_sigma_ns, kMinNoiseVariance);
  observation_count_ = static_cast<float>(kInitialCount);
  const float share = 1 / static_cast<float>(residuals_ns.size() + 1);
  weights_.fill(share / kComponentCount);
  for (const double residual_ns : residuals_ns) {
    std::size_t index = 0;
    if (residual_ns > 4 * noise_sigma_ns) {
      while (index + 1 < kComponentCount && kMeansNs[index] < residual_ns / 2) ++index;
    }
    weights_[index] += share;
  }
}

Score DelayModel::observe_residual(double residual_ns, double envelope_variance) {
  const double variance = envelope_variance + noise_variance_;
  const double sigma_ns = std::sqrt(variance);
  residual_ns = std::max(residual_ns, -kTailSigmas * sigma_ns);
  const Density gaussian = evaluate_gaussian(residual_ns, variance);
  Density total;
  std::array<double, kComponentCount> shares{};
  for (std::size_t index = 0; index < kComponentCount; ++index) {
    const Density density = evaluate_component(residual_ns, sigma_ns, kMeansNs[index], gaussian);
    const double weight = std::max<double>(weights_[index], kMinWeight);
    shares[index] = weight * density.value;
    total.value += shares[index];
    total.first += weight * density.first;
    total.second += weight * density.second;
  }
  if (total.value <= 0) return {};  // Beyond the widest component.

  observation_count_ = std::min(observation_count_ + 1, static_cast<float>(kMemoryCount));
  const double gain = 2.0 / observation_count_;
  for (std::size_t index = 0; index < kComponentCount; ++index) {
    weights_[index] += static_cast<float>(gain * (shares[index] / total.value - weights_[index]));
  }
  // By the heat equation, d(density)/d(variance) is half of the density's second derivative.
  const double noise_step = std::clamp(noise_variance_ * total.second / total.value, -1.0, 8.0);
  noise_variance_ =
      std::max(noise_variance_ * (1 + kNoiseGain * gain * noise_step), kMinNoiseVariance);

  const double gradient = -total.first / total.value;
  const double curvature = gradient * gradient - total.second / total.value;
  return {gradient, std::clamp(curvature, -1 / variance, 1 / variance)};
}

}  // namespace synctree::estimation
