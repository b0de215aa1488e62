// The learned distribution of one direction's delay above its envelope.
#pragma once

#include <array>
#include <span>

namespace synctree::estimation {

/// Derivatives of the negative log-likelihood with respect to the residual.
struct Score {
  double gradient = 0;
  double curvature = 0;
};

/// Gaussian noise plus queueing. Queueing is a mixture of zero and of exponentials whose means
/// rise geometrically; online expectation-maximisation learns the weights and the noise.
class DelayModel {
 public:
  static constexpr std::size_t kComponentCount = 13;

  /// Starts from the histogram of `residuals_ns`.
  void initialize(std::span<const double> residuals_ns, double noise_sigma_ns);

  /// Learns from `residual_ns`, which is relative to an envelope with error variance
  /// `envelope_variance`, and returns its score.
  Score observe_residual(double residual_ns, double envelope_variance);

  [[nodiscard]] double get_noise_variance() const { return noise_variance_; }

 private:
  std::array<float, kComponentCount> weights_{};
  float observation_count_ = 0;
  double noise_variance_ = 0;
};

}  // namespace synctree::estimation
