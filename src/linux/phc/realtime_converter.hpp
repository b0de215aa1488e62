// Converts the kernel's software timestamps from CLOCK_REALTIME to CLOCK_MONOTONIC_RAW.
#pragma once

#include <boost/circular_buffer.hpp>
#include <optional>

#include "core/time.hpp"

namespace synctree {

/// CLOCK_REALTIME read `realtime` within `uncertainty` of `raw_time`.
struct CrossTimestamp {
  Duration realtime{};
  OscillatorTime raw_time;
  Duration uncertainty{};
};

/// Reads both clocks.
[[nodiscard]] CrossTimestamp read_cross_timestamp();

/// Interpolates between cross-timestamps. The host may step, slew or change the frequency of
/// CLOCK_REALTIME between two of them. The interpolation is then wrong by at most the amount by
/// which the later one deviates from the earlier trend, so that amount is the uncertainty.
/// Adjustments that cancel each other between two cross-timestamps are not detected.
class RealtimeConverter {
 public:
  void add_sample(const CrossTimestamp& sample);

  /// Add a sample after receiving `realtime` and before this call. Returns nothing if `realtime`
  /// is outside the samples kept, or may be from before a large step.
  [[nodiscard]] std::optional<CrossTimestamp> convert_timestamp(Duration realtime) const;

 private:
  struct Sample : CrossTimestamp {
    Duration deviation{};  ///< From the extrapolation of the two samples before it.
  };

  static constexpr std::size_t kHistoryCapacity = 32;

  boost::circular_buffer<Sample> history_{kHistoryCapacity};
  Duration min_realtime_ = Duration::min();
};

}  // namespace synctree
