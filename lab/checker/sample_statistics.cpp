#include "lab/checker/sample_statistics.hpp"

#include <bit>
#include <cmath>
#include <numeric>

#include "lab/checker/clock_monitor.hpp"

#include "lab/checker/error_monitor.hpp"

namespace synctree::lab {
namespace {

/// About one bucket for each pixel of a chart.
constexpr std::int64_t kMaxBucketCount = 800;
/// Every radio has a sample in a bucket of this duration.
constexpr Duration kMinBucketDuration = 250ms;
/// Larger values, above 18 minutes, are clipped.
constexpr double kMaxValueNs = 0x1p40;
/// A histogram bin keeps this many bits below a value's leading bit.
constexpr unsigned kPrecisionBits = 10;

std::uint64_t round_up(double value_ns) {
  const double clipped_ns = value_ns < kMaxValueNs ? std::max(value_ns, 0.0) : kMaxValueNs;
  const auto truncated_ns = static_cast<std::int64_t>(clipped_ns);
  return truncated_ns + (static_cast<double>(truncated_ns) < clipped_ns ? 1 : 0);
}

std::size_t to_bin_index(std::uint64_t value) {
  const std::size_t shift = std::bit_width(value >> (kPrecisionBits + 1));
  return (shift << kPrecisionBits) + (value >> shift);
}

std::uint64_t get_bin_maximum(std::size_t index) {
  const std::size_t shift = std::max<std::size_t>(index >> kPrecisionBits, 1) - 1;
  return ((index - (shift << kPrecisionBits) + 1) << shift) - 1;
}

}  // namespace

SampleStatistics::SampleStatistics(const Scenario& scenario)
    : warmup_(scenario.warmup),
      bucket_duration_(std::max(kMinBucketDuration, scenario.duration / kMaxBucketCount)),
      buckets_(std::max<std::int64_t>(1, scenario.duration / bucket_duration_)),
      bound_histogram_(to_bin_index(round_up(kMaxValueNs)) + 1) {}

void SampleStatistics::observe_sample(const ClockObservation& sample) {
  const auto bucket_index = static_cast<std::size_t>(std::max(sample.time, 0ns) / bucket_duration_);
  TimeBucket& bucket = buckets_[std::min(bucket_index, buckets_.size() - 1)];
  ++bucket.sample_count;
  if (!sample.reading || sample.reading->state == ClockState::kFreeRunning) return;
  const std::uint64_t error_ns = round_up(std::abs(compute_error_ns(*sample.reading, sample.time)));
  const std::uint64_t bound_ns = round_up(sample.reading->bound_ns);
  if (sample.reading->state == ClockState::kLocked) ++bucket.locked_count;
  if (can_transmit(*sample.reading, sample.time)) ++bucket.transmit_count;
  ++bucket.bounded_count;
  bucket.abs_error_sum_ns += error_ns;
  bucket.bound_sum_ns += bound_ns;
  bucket.max_abs_error_ns = std::max(bucket.max_abs_error_ns, error_ns);
  bucket.max_bound_ns = std::max(bucket.max_bound_ns, bound_ns);
  if (sample.time >= warmup_) ++bound_histogram_[to_bin_index(bound_ns)];
}

void SampleStatistics::merge(const SampleStatistics& other) {
  for (std::size_t index = 0; index < buckets_.size(); ++index) {
    TimeBucket& bucket = buckets_[index];
    const TimeBucket& addend = other.buckets_[index];
    bucket.sample_count += addend.sample_count;
    bucket.locked_count += addend.locked_count;
    bucket.transmit_count += addend.transmit_count;
    bucket.bounded_count += addend.bounded_count;
    bucket.abs_error_sum_ns += addend.abs_error_sum_ns;
    bucket.bound_sum_ns += addend.bound_sum_ns;
    bucket.max_abs_error_ns = std::max(bucket.max_abs_error_ns, addend.max_abs_error_ns);
    bucket.max_bound_ns = std::max(bucket.max_bound_ns, addend.max_bound_ns);
  }
  std::ranges::transform(bound_histogram_, other.bound_histogram_, bound_histogram_.begin(),
                         std::plus{});
}

std::optional<double> SampleStatistics::compute_bound_quantile_ns(double quantile) const {
  std::vector<std::uint64_t> cumulative_counts(bound_histogram_.size());
  std::partial_sum(bound_histogram_.begin(), bound_histogram_.end(), cumulative_counts.begin());
  if (cumulative_counts.back() == 0) return std::nullopt;
  const auto rank = static_cast<std::uint64_t>(
      std::ceil(quantile * static_cast<double>(cumulative_counts.back())));
  const auto bin = std::ranges::lower_bound(cumulative_counts, rank);
  return static_cast<double>(get_bin_maximum(bin - cumulative_counts.begin()));
}

}  // namespace synctree::lab
