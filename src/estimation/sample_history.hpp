// The recent samples of one direction.
#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <limits>
#include <optional>

#include "core/working_set.hpp"
#include "estimation/envelope_fit.hpp"

namespace synctree::estimation {

inline constexpr double kWindowS = 18;

/// Keeps the sample with the lowest delay of each time slot, sorted by time. Queued samples add
/// no accuracy; see journal/phase-filter.md.
class SampleHistory {
 public:
  /// Returns the lowest sample of the open slot if `sample` makes that slot `slot_s` long.
  /// `slope_ppb` is the rate at which the phase changes this direction's apparent delay.
  /// Samples within `tolerance_ns` of the lowest are averaged. Their minimum would select timestamp
  /// noise, and more so in the direction with less load.
  std::optional<DelaySample> add_sample(DelaySample sample, double slot_s, double slope_ppb,
                                        double tolerance_ns) {
    if (sample.time_s <= slot_start_s_) return std::nullopt;
    if (sample.time_s - slot_start_s_ > kWindowS) *this = {};  // No trend spans such a gap.
    const double height_ns =
        sample.delay_ns - lowest_.delay_ns - slope_ppb * (sample.time_s - lowest_.time_s);
    if (lowest_count_ == 0 || height_ns < -tolerance_ns) {
      lowest_ = sample;
      lowest_count_ = 1;
    } else if (height_ns < tolerance_ns) {
      ++lowest_count_;
      lowest_.time_s += (sample.time_s - lowest_.time_s) / lowest_count_;
      lowest_.delay_ns += (sample.delay_ns - lowest_.delay_ns) / lowest_count_;
    }
    if (sample.time_s - slot_start_s_ < slot_s) return std::nullopt;
    slot_start_s_ = sample.time_s;
    if (samples_.size() == kMaxWindowSize) {
      samples_.erase(samples_.begin(), samples_.begin() + kEvictionCount);
    }
    samples_.push_back(lowest_);
    lowest_count_ = 0;
    return lowest_;
  }

  /// Returns whether `add_sample` would keep all samples, and ignore its slope and its tolerance.
  [[nodiscard]] bool can_append_sample(DelaySample sample) const {
    return lowest_count_ == 0 && samples_.size() < kMaxWindowSize &&
           sample.time_s - slot_start_s_ <= kWindowS;
  }

  /// Returns the samples of the last `kWindowS`. At a low rate, earlier ones complete the window.
  [[nodiscard]] std::span<const DelaySample> get_recent_samples(double now_s) const {
    if (now_s - slot_start_s_ > kWindowS) return {};
    const std::span<const DelaySample> all{samples_.data(), samples_.size()};
    const auto older = all.first(all.size() - std::min(all.size(), 2 * kMinWindowSize));
    return {std::ranges::lower_bound(older, now_s - kWindowS, {}, &DelaySample::time_s), all.end()};
  }

  void describe_working_set(WorkingSet& working_set) const {
    working_set.add_range(this, &samples_);
    working_set.add_last_line(samples_);
  }

 private:
  /// Evicting in batches keeps the samples contiguous at an amortised constant cost.
  static constexpr std::ptrdiff_t kEvictionCount = 8;

  double slot_start_s_ = -std::numeric_limits<double>::infinity();
  DelaySample lowest_;
  int lowest_count_ = 0;  ///< The number of samples of the open slot whose mean is `lowest_`.
  boost::container::static_vector<DelaySample, kMaxWindowSize> samples_;
};

}  // namespace synctree::estimation
