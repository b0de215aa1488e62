#include "source/sample_archive.hpp"

#include <algorithm>

namespace synctree {
namespace {

/// The blocks span about a minute, beyond which the oscillators' drift limits the rate.
constexpr Duration kBlockDuration = 10s;
constexpr std::size_t kMaxBlockCount = 6;

auto compute_block_index(OscillatorTime time) { return time.time_since_epoch() / kBlockDuration; }

}  // namespace

std::vector<Sample> LinkSamples::merge_samples() const {
  std::vector<Sample> samples;
  for (const Direction direction : kDirections) {
    for (const ArchivedSample& sample : direction == kDownstream ? downstream : upstream) {
      samples.push_back({.direction = direction,
                         .local_time = sample.local_time,
                         .remote_time = sample.remote_time,
                         .residence_time = Duration{sample.residence_time_ns},
                         .steering_error_ns = sample.steering_error_ns});
    }
  }
  std::ranges::sort(samples, {}, &Sample::local_time);
  return samples;
}

void SampleArchive::add_sample(const Sample& sample) {
  std::vector<ArchivedSample>& blocks = blocks_[sample.direction];
  const ArchivedSample archived{sample.local_time, sample.remote_time,
                                sample.residence_time.count(), sample.steering_error_ns};
  if (blocks.empty() ||
      compute_block_index(sample.local_time) > compute_block_index(blocks.back().local_time)) {
    if (blocks.size() == kMaxBlockCount) blocks.erase(blocks.begin());
    return blocks.push_back(archived);
  }
  ArchivedSample& lowest = blocks.back();
  const Duration elapsed = sample.local_time - lowest.local_time;
  const double offset_change_ns =
      to_nanoseconds(sample.remote_time - lowest.remote_time - elapsed) -
      rate_ppb_ * to_seconds(elapsed);
  if (get_sign(sample.direction) * offset_change_ns <= 0) lowest = archived;
}

}  // namespace synctree
