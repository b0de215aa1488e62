// The recent samples of one direction.
#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <span>

#include "core/prefetch.hpp"
#include "estimation/sample.hpp"

namespace synctree::estimation {

/// Keeps the sample with the lowest delay of each time slot, sorted by time.
class SampleHistory {
 public:
  static constexpr std::size_t kCapacity = 80;
  /// A full history covers at least this period.
  static constexpr double kMinSpanS = 22;

  /// `sample` competes with the newest entry if that entry's slot is under `slot_s` old.
  /// `slope_ppb` is the rate at which the phase changes this direction's apparent delay.
  void add_sample(Sample sample, double slot_s, double slope_ppb) {
    if (!samples_.empty() && sample.time_s < slot_start_s_) return;  // Its slot is closed.
    if (!samples_.empty() && sample.time_s - slot_start_s_ < slot_s) {
      Sample& newest = samples_.back();
      if (sample.delay_ns - newest.delay_ns < slope_ppb * (sample.time_s - newest.time_s)) {
        newest = sample;
      }
      return;
    }
    if (samples_.size() == kCapacity) evict_samples();
    samples_.push_back(sample);
    slot_start_s_ = sample.time_s;
  }

  [[nodiscard]] std::span<const Sample> get_samples_since(double start_s) const {
    const std::span<const Sample> all{samples_.data(), samples_.size()};
    return {std::ranges::lower_bound(all, start_s, {}, &Sample::time_s), all.end()};
  }

  [[nodiscard]] bool has_samples_since(double start_s, std::size_t count) const {
    return samples_.size() >= count && samples_[samples_.size() - count].time_s >= start_s;
  }

  [[nodiscard]] bool empty() const { return samples_.empty(); }
  void clear() { samples_.clear(); }

  void describe_working_set(WorkingSet& working_set) const {
    working_set.add_range(this, samples_.data() + 1);
    if (!samples_.empty()) working_set.add_object(samples_.back());
    working_set.add_range(samples_.data() + kCapacity, this + 1);
  }

 private:
  /// Removes the oldest entries, or else the entry that says least about the lower envelope.
  void evict_samples();

  double slot_start_s_ = 0;
  boost::container::static_vector<Sample, kCapacity> samples_;
};

using LinkHistory = PerDirection<SampleHistory>;
/// The samples of both directions over one period.
using Window = PerDirection<std::span<const Sample>>;

[[nodiscard]] inline Window get_window(const LinkHistory& history, double start_s) {
  return {history[kDownstream].get_samples_since(start_s),
          history[kUpstream].get_samples_since(start_s)};
}

}  // namespace synctree::estimation
