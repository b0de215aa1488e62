// One node's network port: its incoming links and its transmit timestamp unit.
#pragma once

#include <optional>
#include <vector>

#include "lab/checker/class_claims.hpp"
#include "lab/checker/service_detector.hpp"
#include "lab/device/host_socket.hpp"
#include "lab/shared_state/shared_state.hpp"

namespace synctree::lab {

struct TimestampOutcome {
  bool has_slot = false;                   ///< The driver accepted the request.
  std::optional<ScenarioTime> ready_time;  ///< When the timestamp can be read, unless it is lost.
};

/// Not thread-safe. A link index is a position in the node's `ScenarioNode::links`.
class NodePort {
 public:
  NodePort(const SharedState& state, NodeIndex node, std::vector<PathDescription> incoming_paths,
           std::uint64_t seed);

  [[nodiscard]] std::optional<std::uint32_t> find_link(NodeIndex peer) const;
  void prefetch_counters() const;
  /// Loads the models of the links on which `datagrams` arrived, with overlapping cache misses.
  void prefetch_links(std::span<const Datagram> datagrams) const;
  void prefetch_links(std::span<const std::uint8_t> bundle) const;
  /// Returns the link's incoming delay floor, without route changes.
  [[nodiscard]] Duration get_floor(std::uint32_t link_index) const;
  [[nodiscard]] Transit draw_transit(std::uint32_t link_index, ScenarioTime egress_time,
                                     std::span<const std::uint8_t> payload);

  [[nodiscard]] TimestampOutcome request_transmit_timestamp(ScenarioTime egress_time,
                                                            std::span<const std::uint8_t> payload);

  void record_sent_packet(NodeIndex peer, std::span<const std::uint8_t> payload);
  // For the `message` in an Ethernet frame, call these in addition.
  void record_sent_frame(NodeIndex peer, ScenarioTime time, std::span<const std::uint8_t> message);
  void record_delivered_frame(std::uint32_t link_index, ScenarioTime time,
                              std::span<const std::uint8_t> message);
  /// `host_delay` is the receive time in the host's kernel minus the modelled arrival time.
  void record_received_packet(Duration host_delay);
  void record_delivered_packet(std::uint32_t link_index, std::span<const std::uint8_t> payload);

 private:
  void prefetch_paths(std::span<const NodeIndex> peers) const;

  /// Consecutive peers. A relay's radios form a few of these, so a search reads few cache lines.
  struct PeerRange {
    NodeIndex first_peer;
    NodeIndex last_peer;
    std::uint32_t first_link_index;
  };

  std::vector<PeerRange> peer_ranges_;  ///< Ascending.
  std::vector<Path> paths_;
  WireCounters& counters_;
  std::span<std::atomic<std::uint32_t>> exchange_counts_;
  const TransmitTimestampModel& timestamp_model_;
  const NicProfile& nic_;
  ScenarioTime last_ready_time_{};
  RandomStream timestamp_random_;
  std::vector<ScenarioTime> slot_release_times_;
  std::uint64_t packet_count_ = 0;
  ServiceDetector service_detector_;  ///< By link index.
  ClassClaims sent_claims_;
  ClassClaims received_claims_;
};

}  // namespace synctree::lab
