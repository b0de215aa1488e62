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
/// In this time, nodes can lose their locks to such a latency.
constexpr Duration kMinHarmfulStreak = 5s;
/// Of the run's time, and of its packets. A host's own stalls have the same limit.
constexpr double kMaxImpairedShare = 0.02;
/// One datagram can carry this many packets, which are a large share of a sender with few.
constexpr double kSenderLossAllowance = 32;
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

void CrossingStatistics::add_window(const LatencyHistogram& window) {
  latencies.merge(window);
  const bool is_slow = window.compute_quantile(0.5) > kMaxMedianLatency;
  if (is_slow) slow_time += kLatencyWindow;
  slow_streak = is_slow ? slow_streak + kLatencyWindow : 0s;
  max_slow_streak = std::max(max_slow_streak, slow_streak);
}

void CrossingStatistics::add_sender(HostIndex host, const LossTracker& losses) {
  const std::uint64_t lost_count = losses.get_lost_count();
  lost_packet_count += lost_count;
  const double max_lost_count =
      kSenderLossAllowance + kMaxImpairedShare * (losses.get_received_count() + lost_count);
  if (lost_count > max_lost_count || losses.get_max_outage_duration() > kMaxLatency)
    lossy_sender = host;
}

double CrossingStatistics::compute_ratio(std::uint64_t packet_count) const {
  return packet_count / std::max<double>(latencies.get_count() + lost_packet_count, 1);
}

void CrossingStatistics::merge(const CrossingStatistics& other) {
  latencies.merge(other.latencies);
  slow_time = std::max(slow_time, other.slow_time);
  max_clock_skew = std::max(max_clock_skew, other.max_clock_skew);
  max_status_age = std::max(max_status_age, other.max_status_age);
  sent_packet_count += other.sent_packet_count;
  channel.datagram_count += other.channel.datagram_count;
  channel.byte_count += other.channel.byte_count;
  channel.retransmission_count += other.channel.retransmission_count;
  dropped_bundle_count += other.dropped_bundle_count;
  lost_packet_count += other.lost_packet_count;
  late_packet_count += other.late_packet_count;
  cpu_time += other.cpu_time;
}

std::optional<std::string> CrossingStatistics::find_void_reason(Duration duration) const {
  if (const Duration delay = std::max(latencies.get_maximum(), max_status_age);
      delay > kMaxLatency) {
    return fmt::format("a message from another host took {:.1f} s", to_seconds(delay));
  }
  if (max_clock_skew > kMaxClockSkew) {
    return fmt::format("the clock was {:.1f} ms from that of another host",
                       to_milliseconds(max_clock_skew));
  }
  if (slow_time > kLatencyWindow + kMaxImpairedShare * duration ||
      max_slow_streak >= kMinHarmfulStreak) {
    return fmt::format("for {:.0f} s, half of the packets from other hosts took over {:g} ms",
                       to_seconds(slow_time), to_milliseconds(kMaxMedianLatency));
  }
  if (compute_ratio(lost_packet_count + late_packet_count) > kMaxImpairedShare) {
    return fmt::format(
        "{:.1f}% of the packets from other hosts were lost and {:.1f}% took over {:g} ms, most "
        "from host {}",
        100 * compute_ratio(lost_packet_count), 100 * compute_ratio(late_packet_count),
        to_milliseconds(kMaxTailLatency), worst_sender.value_or(0));
  }
  if (lossy_sender) {
    return fmt::format("over {:g}% of the packets from host {} were lost, or most for over {} s",
                       100 * kMaxImpairedShare, *lossy_sender, kMaxLatency / 1s);
  }
  if (dropped_bundle_count > kMaxDroppedShare * sent_packet_count) {
    return fmt::format("the kernel dropped {} bundles for other hosts; raise net.core.rmem_max",
                       dropped_bundle_count);
  }
  return std::nullopt;
}

}  // namespace synctree::lab
