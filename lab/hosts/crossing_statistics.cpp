#include "lab/hosts/crossing_statistics.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace synctree::lab {
namespace {

/// As for a stall of one host, a longer delay approaches the nodes' lease.
constexpr Duration kMaxLatency = 1s;
/// With more, a relay's reply arrives after its next request. A skew adds to the latency.
constexpr Duration kMaxMedianLatency = 20ms;
constexpr Duration kMaxClockSkew = 20ms;
/// One exchange period of a radio.
constexpr Duration kMaxTailLatency = 62'500us;
constexpr double kTailQuantile = 0.98;
constexpr double kMaxDroppedShare = 1e-4;

double to_milliseconds(Duration duration) { return to_seconds(duration) * 1e3; }

}  // namespace

void LatencyHistogram::add_latency(Duration latency) {
  ++bins_[std::clamp<std::int64_t>(latency / kBinWidth, 0, std::ssize(bins_) - 1)];
  ++count_;
  maximum_ = std::max(maximum_, latency);
}

void LatencyHistogram::merge(const LatencyHistogram& other) {
  std::ranges::transform(bins_, other.bins_, bins_.begin(), std::plus{});
  count_ += other.count_;
  maximum_ = std::max(maximum_, other.maximum_);
}

Duration LatencyHistogram::compute_quantile(double quantile) const {
  std::uint64_t count = 0;
  for (std::int64_t index = 0; index + 1 < std::ssize(bins_); ++index) {
    count += bins_[index];
    if (count >= quantile * count_) return std::min((index + 1) * kBinWidth, maximum_);
  }
  return maximum_;
}

void CrossingStatistics::merge(const CrossingStatistics& other) {
  latencies.merge(other.latencies);
  max_median_latency = std::max(max_median_latency, other.max_median_latency);
  max_clock_skew = std::max(max_clock_skew, other.max_clock_skew);
  max_status_delay = std::max(max_status_delay, other.max_status_delay);
  sent_packet_count += other.sent_packet_count;
  sent_byte_count += other.sent_byte_count;
  dropped_bundle_count += other.dropped_bundle_count;
  retransmission_count += other.retransmission_count;
  cpu_time += other.cpu_time;
}

std::optional<std::string> CrossingStatistics::find_void_reason() const {
  if (const Duration delay = std::max(latencies.get_maximum(), max_status_delay);
      delay > kMaxLatency) {
    return fmt::format("a message from another host took {:.1f} s", to_seconds(delay));
  }
  if (max_clock_skew > kMaxClockSkew) {
    return fmt::format("the clock was {:.1f} ms from that of another host",
                       to_milliseconds(max_clock_skew));
  }
  if (max_median_latency > kMaxMedianLatency) {
    return fmt::format("for 5 s, half of the packets from other hosts took {:.1f} ms or more",
                       to_milliseconds(max_median_latency));
  }
  if (latencies.compute_quantile(kTailQuantile) > kMaxTailLatency) {
    return fmt::format("over {:.0f}% of the packets from other hosts took over {:g} ms",
                       100 * (1 - kTailQuantile), to_milliseconds(kMaxTailLatency));
  }
  if (dropped_bundle_count > kMaxDroppedShare * sent_packet_count) {
    return fmt::format("the kernel dropped {} bundles for other hosts; raise net.core.rmem_max",
                       dropped_bundle_count);
  }
  return std::nullopt;
}

}  // namespace synctree::lab
