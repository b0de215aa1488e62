// Screens one direction's samples against the estimated envelope, and groups them.
#pragma once

#include <cmath>
#include <optional>
#include <utility>

#include "estimation/sample.hpp"

namespace synctree::estimation {

/// The uncertainties of the residual of a sample that met no queue.
struct ResidualLimits {
  static constexpr double kOutlierSigmas = 6;

  double sigma_ns = 0;   ///< Standard deviation according to the filter.
  double noise_ns = 0;   ///< Limit on the timestamp error.
  double margin_ns = 0;  ///< How far the floor may be below the envelope.

  [[nodiscard]] bool is_outlier(double residual_ns) const {
    return residual_ns < -(kOutlierSigmas * sigma_ns + noise_ns + margin_ns);
  }
  [[nodiscard]] double get_least_likely_ns() const { return -(4 * sigma_ns + margin_ns); }
  [[nodiscard]] bool is_confirmation(double residual_ns) const {
    return residual_ns < 3 * sigma_ns + noise_ns;
  }
};

class SampleGate {
 public:
  SampleGate() = default;
  explicit SampleGate(double now_s) : confirmation_s_(now_s) {}

  /// Adds a sample that is no outlier. Returns the lowest sample of a group that it completes.
  std::optional<Sample> add_sample(Sample sample, double residual_ns,
                                   const ResidualLimits& limits) {
    if (limits.is_confirmation(residual_ns)) {
      confirmation_s_ = std::max(confirmation_s_, sample.time_s);
      if (probation_count_ > 0) --probation_count_;
    }
    if (limits.is_confirmation(residual_ns - kConfirmationSlackNs)) ++confirmation_count_;
    // A single sample that is almost an outlier must not drag the polygon or the filter.
    const double excess_ns = limits.get_least_likely_ns() - residual_ns;
    if (excess_ns > 0) confirmation_count_ = 0;
    if (excess_ns > 0 &&
        std::abs(sample.time_s - std::exchange(unlikely_s_, sample.time_s)) > kIsolationS) {
      sample.delay_ns += excess_ns;
    }
    if (group_size_++ == 0 || residual_ns < lowest_residual_ns_) {
      lowest_ = sample;
      lowest_residual_ns_ = residual_ns;
    }
    if (group_size_ < kGroupSize) return {};
    group_size_ = 0;
    return lowest_;
  }

  /// Records an outlier. Returns true if it follows another too closely to be a bad timestamp.
  bool add_outlier() {
    confirmation_count_ = 0;
    return std::exchange(probation_count_, kProbationCount) > 0;
  }

  /// Returns the time of the last sample near the envelope.
  [[nodiscard]] double get_confirmation_s() const { return confirmation_s_; }
  /// Returns true if enough such samples have followed the last low sample or reset.
  [[nodiscard]] bool is_confirmed() const { return confirmation_count_ >= kMinConfirmationCount; }
  void reset_confirmation_count() { confirmation_count_ = 0; }

 private:
  /// The other samples of a group add no accuracy; see journal/phase-filter.md.
  static constexpr int kGroupSize = 4;
  /// An outlier was isolated once this many confirmations have followed it.
  static constexpr int kProbationCount = 10;
  /// Over a fallen floor, fewer samples can all land near the envelope by chance.
  static constexpr int kMinConfirmationCount = 5;
  /// A sample this far above the envelope still shows that the floor has not fallen much. On a path
  /// that is never idle, closer samples are too rare to keep a checkpoint recent.
  static constexpr double kConfirmationSlackNs = 250;
  static constexpr double kIsolationS = 3;

  int group_size_ = 0;
  int probation_count_ = 0;
  int confirmation_count_ = 0;
  Sample lowest_;
  double lowest_residual_ns_ = 0;
  double unlikely_s_ = 0;  ///< The time of the last sample that was almost an outlier.
  double confirmation_s_ = 0;
};

}  // namespace synctree::estimation
