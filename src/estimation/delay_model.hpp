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

/// Gaussian noise plus queueing. Queueing is a mixture of zero and of Erlang distributions whose
/// scales rise geometrically; online expectation-maximisation learns the weights and the noise.
class DelayModel {
 public:
  static constexpr std::size_t kScaleCount = 12;
  static constexpr std::array<std::size_t, 3> kShapes{1, 2, 4};
  /// Component 0 is an idle path; the others follow by scale, then by shape.
  static constexpr std::size_t kComponentCount = 1 + kScaleCount * kShapes.size();

  /// Starts from the histogram of `residuals_ns`. Without `max_noise_sigma_ns`, the learned noise
  /// would explain away any error of the envelope.
  void initialize_weights(std::span<const double> residuals_ns, double noise_sigma_ns,
                          double max_noise_sigma_ns);

  /// Learns from `residual_ns`, which is relative to an envelope with error variance
  /// `envelope_variance`, and returns its score.
  Score observe_residual(double residual_ns, double envelope_variance);

  [[nodiscard]] double get_noise_variance() const { return noise_variance_; }

 private:
  std::array<float, kComponentCount> weights_{};
  float observation_count_ = 0;
  double noise_variance_ = 0;
  double max_noise_variance_ = 0;
};

}  // namespace synctree::estimation
