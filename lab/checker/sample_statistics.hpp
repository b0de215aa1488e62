// Statistics over the samples of many radios. Each thread fills its own; merging is commutative.
#pragma once

#include <optional>
#include <vector>

#include "lab/checker/check_result.hpp"
#include "lab/checker/observations.hpp"

namespace synctree::lab {

class SampleStatistics {
 public:
  explicit SampleStatistics(const Scenario& scenario);

  void observe_sample(const ClockObservation& sample);
  void merge(const SampleStatistics& other);

  /// Covers the finite bounds after the warm-up. Rounds up, by at most 1 ns plus 0.1%.
  [[nodiscard]] std::optional<double> compute_bound_quantile_ns(double quantile) const;
  [[nodiscard]] Duration get_bucket_duration() const { return bucket_duration_; }
  [[nodiscard]] const std::vector<TimeBucket>& get_buckets() const { return buckets_; }

  void transfer_members(auto& archive) { archive.transfer_values(buckets_, bound_histogram_); }

 private:
  Duration warmup_;
  Duration bucket_duration_;
  std::vector<TimeBucket> buckets_;
  std::vector<std::uint64_t> bound_histogram_;
};

}  // namespace synctree::lab
