// The least queued recent samples of one link, which a restarted process applies again.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "core/data_sets.hpp"
#include "core/limits.hpp"
#include "core/sample.hpp"

namespace synctree {

/// The members of a `Sample` that enter a bound, apart from its direction.
struct ArchivedSample {
  OscillatorTime local_time;
  RemoteTime remote_time;
  std::int64_t residence_time_ns = 0;
  float steering_error_ns = 0;

  friend bool operator==(const ArchivedSample&, const ArchivedSample&) = default;
};

/// Samples apply only to the remote oscillator and the floor with which they were taken.
struct LinkSamples {
  ClockIdentity parent = 0;
  std::uint16_t port_number = 0;
  std::uint32_t oscillator_epoch = 0;
  OscillatorLimits remote_oscillator;
  double max_sample_error_ns = 0;
  double floor_ns = 0;
  std::vector<ArchivedSample> downstream;  ///< The oldest first.
  std::vector<ArchivedSample> upstream;

  /// Returns the samples of both directions, the oldest first.
  [[nodiscard]] std::vector<Sample> merge_samples() const;

  friend bool operator==(const LinkSamples&, const LinkSamples&) = default;
};

/// By `format_source_address`.
using SamplesByAddress = std::map<std::string, LinkSamples>;

class SampleArchive {
 public:
  /// Keeps `sample` if it has the least delay of its direction in its block of time.
  void add_sample(const Sample& sample);
  /// Sets the link's rate, with which the delays within a block are compared.
  void set_rate(double rate_ppb) { rate_ppb_ = rate_ppb; }
  void clear() { blocks_ = {}; }

  [[nodiscard]] const std::vector<ArchivedSample>& get_samples(Direction direction) const {
    return blocks_[direction];
  }

 private:
  double rate_ppb_ = 0;
  PerDirection<std::vector<ArchivedSample>> blocks_;  ///< One sample a block, the oldest first.
};

}  // namespace synctree
