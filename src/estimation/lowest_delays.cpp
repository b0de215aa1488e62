#include "estimation/lowest_delays.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>

namespace synctree::estimation {
namespace {

/// The probability that one rank's margin is too small, for the worst distribution of a shape.
constexpr double kMissProbability = 1e-6;
/// The timestamp quantum is taken to be at most this fraction of the limit on a sample's error.
constexpr double kResolutionFraction = 0.25;

using FactorTable = std::array<double, LowestDelays::kCapacity>;

// With x(k) the k-th lowest queueing delay, (x(1) / x(k))^exponent is Beta(1, k - 1) at any scale.
// So P(x(1) > factor * (x(k) - x(1))) = (1 - (factor / (1 + factor))^exponent)^(k - 1).
// One more rank is discounted because a fitted rate can make the lowest two delays equal.
FactorTable compute_factors(double exponent) {
  FactorTable factors{};
  for (std::size_t index = LowestDelays::kMinCount - 1; index < factors.size(); ++index) {
    const auto freedom = static_cast<double>(index - 1);
    const double ratio = std::pow(1 - std::pow(kMissProbability, 1 / freedom), 1 / exponent);
    factors[index] = ratio / (1 - ratio);
  }
  return factors;
}

const FactorTable& get_factors(TailShape shape) {
  static const std::array tables{compute_factors(1), compute_factors(2), compute_factors(4)};
  return tables[static_cast<std::size_t>(shape)];
}

}  // namespace

void LowestDelays::add_delay(double delay_ns) {
  if (delays_ns_.size() < kCapacity) {
    delays_ns_.push_back(delay_ns);
  } else if (delay_ns >= delays_ns_.back()) {
    return;
  }
  std::size_t index = delays_ns_.size() - 1;
  for (; index > 0 && delays_ns_[index - 1] > delay_ns; --index) {
    delays_ns_[index] = delays_ns_[index - 1];
  }
  delays_ns_[index] = delay_ns;
}

double LowestDelays::compute_margin(TailShape shape, double noise_ns) const {
  const double resolution_ns = kResolutionFraction * noise_ns;
  const FactorTable& factors = get_factors(shape);
  double margin_ns = std::numeric_limits<double>::infinity();
  for (std::size_t index = kMinCount - 1; index < delays_ns_.size(); ++index) {
    const double spread_ns = std::max(delays_ns_[index] - delays_ns_.front(), resolution_ns);
    margin_ns = std::min(margin_ns, factors[index] * spread_ns);
  }
  return margin_ns;
}

}  // namespace synctree::estimation
