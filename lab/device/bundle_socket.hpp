// The one UDP socket through which all radios of a radio host, or all packet sockets of a
// process, send and receive.
#pragma once

#include <vector>

#include "lab/device/host_socket.hpp"

namespace synctree::lab {

/// For each packet, its receive time in the host's kernel and then its bytes in the bundle.
using PacketInbox = std::vector<std::uint8_t>;

/// Returns the process's writer. Like the rest of this file, it needs the mutex of the sockets.
[[nodiscard]] BundleWriter& get_bundle_writer();

class BundleSocket {
 public:
  /// Binds to the address of `primary_node`. Returns as bind(2) does.
  [[nodiscard]] int open_socket(NodeIndex primary_node);
  [[nodiscard]] int get_descriptor() const { return descriptor_; }

  /// `inbox` receives the packets for `port` of `node` until `remove_inbox`. With `kFramePort`, it
  /// receives the frames from `node`.
  void add_inbox(NodeIndex node, in_port_t port, PacketInbox& inbox);
  void remove_inbox(const PacketInbox& inbox);

  /// The packet leaves with the next `send_packets`, or within a few milliseconds of other traffic.
  void queue_packet(const PacketHeader& header, std::span<const std::uint8_t> payload);
  void send_packets() const;
  /// Moves the packets from the kernel to their inboxes.
  void receive_packets(ScenarioTime now);
  /// Like `receive_packets`, unless that ran just before.
  void poll_packets(ScenarioTime now);

 private:
  using InboxKey = std::pair<NodeIndex, in_port_t>;

  struct InboxEntry {
    InboxKey key;
    PacketInbox* inbox;
  };

  void store_packet(const BundledPacket& packet, ScenarioTime receive_time);

  int descriptor_ = -1;
  ScenarioTime receive_time_{};
  ScenarioTime oldest_egress_time_{};  ///< Of the queued packets.
  std::vector<InboxEntry> inboxes_;    ///< Ascending.
};

}  // namespace synctree::lab
