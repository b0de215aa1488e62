// Judges which of two disagreeing grandmasters has drifted, by the local oscillator. It guarantees
// nothing, so only the steering may depend on it. See journal/slow-spoof.md.
#pragma once

#include <algorithm>
#include <cmath>

#include "core/limits.hpp"
#include "core/time.hpp"

namespace synctree {

class DriftArbiter {
 public:
  /// The rate of a young or congested link is no evidence.
  static constexpr double kMaxRateSigmaPpb = 1;

  /// Takes the node's rate while all sources agree. It uses one value a second.
  void add_rate(OscillatorTime time, double rate_ppb) {
    if (time < next_sample_time_) return;
    next_sample_time_ = time + 1s;
    sample_count_ = std::min(sample_count_ + 1, kMaxSampleCount);
    mean_ppb_ = std::lerp(mean_ppb_, rate_ppb, 1.0 / sample_count_);
    deviation_ppb_ = std::lerp(deviation_ppb_, std::abs(rate_ppb - mean_ppb_), 1.0 / sample_count_);
  }

  /// Returns whether `rate_ppb` has left the earlier rates much farther than `other_rate_ppb` has,
  /// and farther than the oscillator used to move. A few minutes of rates do not show a slow
  /// temperature cycle, so the margin also scales with `limits`, those of the oscillator.
  [[nodiscard]] bool has_drifted(double rate_ppb, double other_rate_ppb,
                                 const OscillatorLimits& limits) const {
    const double margin_ppb =
        std::max({kMinMarginPpb, kDeviationCount * deviation_ppb_,
                  2 * limits.max_wander_ppb + kDriftDurationS * limits.max_drift_ppb_per_s});
    return sample_count_ > 0 &&
           std::abs(rate_ppb - mean_ppb_) > 2 * std::abs(other_rate_ppb - mean_ppb_) + margin_ppb;
  }

 private:
  static constexpr int kMaxSampleCount = 1000;
  static constexpr double kMinMarginPpb = 2;
  static constexpr double kDeviationCount = 3;
  static constexpr double kDriftDurationS = 30;

  OscillatorTime next_sample_time_ = OscillatorTime::min();
  int sample_count_ = 0;
  double mean_ppb_ = 0;
  double deviation_ppb_ = 0;  ///< The mean distance from `mean_ppb_`.
};

}  // namespace synctree
