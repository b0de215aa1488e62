// How late the packets from other hosts were, and whether that voids the run.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>

#include "lab/model/scenario_time.hpp"

namespace synctree::lab {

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

struct CrossingStatistics {
  LatencyHistogram latencies;
  Duration max_median_latency{};  ///< Of any 5 s.
  Duration max_clock_skew{};      ///< Against any other host.
  Duration max_status_delay{};    ///< Shows a stall of a connection that carries no packets.
  std::uint64_t sent_packet_count = 0;
  std::uint64_t sent_byte_count = 0;
  std::uint64_t dropped_bundle_count = 0;  ///< By this host's kernel, before the gateway read them.
  std::uint64_t retransmission_count = 0;
  Duration cpu_time{};

  void merge(const CrossingStatistics& other);
  [[nodiscard]] std::optional<std::string> find_void_reason() const;
};

}  // namespace synctree::lab
