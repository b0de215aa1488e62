// How late the packets from other hosts were, and whether that voids the run.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>

#include "lab/hosts/host_list.hpp"
#include "lab/hosts/loss_tracker.hpp"
#include "lab/model/scenario_time.hpp"

namespace synctree::lab {

/// One exchange period of a radio.
inline constexpr Duration kMaxTailLatency = 62'500us;
inline constexpr Duration kLatencyWindow = 1s;

/// Counts the times from a packet's egress on its host until this host passes it to its node.
class LatencyHistogram {
 public:
  void add_latency(Duration latency);
  void merge(const LatencyHistogram& other);
  /// Rounds up to a multiple of 100 us. Past 100 ms, it returns the maximum.
  [[nodiscard]] Duration compute_quantile(double quantile) const;
  [[nodiscard]] Duration get_maximum() const { return maximum_; }
  [[nodiscard]] std::uint64_t get_count() const { return count_; }

 private:
  static constexpr Duration kBinWidth = 100us;

  std::array<std::uint64_t, 1001> bins_{};
  std::uint64_t count_ = 0;
  Duration maximum_{};
};

/// What this host sent to the others with UDP, statuses and retransmissions included.
struct ChannelCounters {
  std::uint64_t datagram_count = 0;
  std::uint64_t byte_count = 0;
  std::uint64_t retransmission_count = 0;
};

struct CrossingStatistics {
  LatencyHistogram latencies;
  Duration slow_time{};    ///< In windows whose median latency was over the limit.
  Duration slow_streak{};  ///< Of those, the last consecutive ones.
  Duration max_slow_streak{};
  Duration max_clock_skew{};  ///< Against any other host.
  Duration max_status_age{};  ///< Of the newest status from any host. It shows a partition.
  std::uint64_t sent_packet_count = 0;
  ChannelCounters channel;
  std::uint64_t dropped_bundle_count = 0;  ///< By this host's kernel, before the gateway read them.
  std::uint64_t lost_packet_count = 0;     ///< On their way to this host.
  std::uint64_t late_packet_count = 0;     ///< Received after over `kMaxTailLatency`.
  std::optional<HostIndex> worst_sender;   ///< It sent most of the lost and late packets.
  /// A host that lost too many packets to this one, however small its share of the traffic.
  std::optional<HostIndex> lossy_sender;
  Duration cpu_time{};

  /// Takes the latencies of one `kLatencyWindow`.
  void add_window(const LatencyHistogram& window);
  /// Call once for each other host.
  void add_sender(HostIndex host, const LossTracker& losses);
  void merge(const CrossingStatistics& other);
  /// Returns the share of the packets for this host that `packet_count` is.
  [[nodiscard]] double compute_ratio(std::uint64_t packet_count) const;
  [[nodiscard]] std::optional<std::string> find_void_reason(Duration duration) const;
};

}  // namespace synctree::lab
