// A UDP socket or packet socket on a node's simulated network interface.
#pragma once

#include <linux/filter.h>
#include <linux/if_ether.h>
#include <sys/socket.h>

#include <mutex>

#include "lab/device/bundle_socket.hpp"
#include "lab/device/delay_queue.hpp"
#include "lab/device/device.hpp"
#include "lab/device/host_socket.hpp"
#include "lab/device/message_writer.hpp"

namespace synctree::lab {

struct SocketReadiness {
  std::int16_t events = 0;          ///< As in `pollfd::revents`.
  ScenarioTime next_time = kNever;  ///< When a held packet or timestamp adds an event.
};

/// Thread-safe. No method blocks. Those that return `int` do so as the system call does.
class SimulatedSocket {
 public:
  explicit SimulatedSocket(int descriptor) : descriptor_(descriptor) {}
  /// Creates a packet socket, with the arguments of socket(2).
  SimulatedSocket(int descriptor, int type, std::uint16_t protocol);
  SimulatedSocket(const SimulatedSocket&) = delete;
  SimulatedSocket& operator=(const SimulatedSocket&) = delete;
  ~SimulatedSocket();

  /// In a radio host, sends the queued packets of all sockets. Call it before the process blocks.
  static void send_bundles();
  /// In a radio host, receives the packets of all sockets. Call it before `poll_events`.
  static void receive_bundles();

  /// Returns false if the option is not simulated, and the kernel should apply it.
  [[nodiscard]] bool set_option(int level, int name, int value);

  /// Binds the socket to the address of `node`. `port` is in network byte order.
  int bind_to_node(SimulatedNode& node, in_port_t port);
  /// Restricts the socket to packets from `peer`. Valid before and after `bind_to_node`.
  int bind_to_link(NodeIndex peer);
  [[nodiscard]] bool is_bound() const { return node_ != nullptr; }

  [[nodiscard]] bool is_packet_socket() const { return ethernet_ != nullptr; }
  // These two require a packet socket. `address` is a `sockaddr_ll` of the interface of a link.
  int bind_to_interface(const void* address, socklen_t size, bool sets_protocol);
  int attach_filter(const sock_fprog& program);

  // The remaining methods require a bound socket.
  [[nodiscard]] sockaddr_in get_local_address() const { return local_address_; }
  /// Returns the descriptor that becomes readable when the kernel has a packet for this socket.
  [[nodiscard]] int get_host_descriptor() const {
    return uses_bundle_socket_ ? bundle_socket_.load()->get_descriptor() : descriptor_;
  }
  /// Without `address`, disconnects the socket.
  void connect_to_peer(const std::optional<sockaddr_in>& address);

  /// A packet to an address without a link is reported as sent, and lost.
  int send_messages(std::span<mmsghdr> messages);
  /// Honours MSG_ERRQUEUE, MSG_PEEK and MSG_TRUNC in `flags`.
  int receive_messages(std::span<mmsghdr> messages, int flags);
  [[nodiscard]] SocketReadiness poll_events(std::int16_t requested_events);
  [[nodiscard]] ScenarioTime get_next_arrival_time();

 private:
  struct HeldPacket {
    ScenarioTime ready_time;  ///< The arrival at the port.
    sockaddr_in source;
    std::uint32_t link_index;
    bool is_duplicate;
    std::vector<std::uint8_t> payload;
  };

  struct HeldTimestamp {
    ScenarioTime ready_time;
    ScenarioTime egress_time;
    std::uint32_t packet_id;
    unsigned timestamping_flags;
    std::vector<std::uint8_t> frame;  ///< Empty with SOF_TIMESTAMPING_OPT_TSONLY.
  };

  struct EthernetOptions {
    std::size_t hidden_header_size;  ///< The program does not see this prefix of a frame.
    std::uint16_t protocol;          ///< In network byte order.
    std::vector<sock_filter> filter;
  };

  [[nodiscard]] int join_bundle_socket(NodeIndex node);
  /// Returns the PTP message in a payload or frame of this socket.
  template <typename Byte>
  [[nodiscard]] std::span<Byte> get_message(std::span<Byte> packet) const {
    return packet.subspan(ethernet_ ? ETH_HLEN : 0);
  }

  int send_frames(std::span<mmsghdr> messages);
  int send_frame(mmsghdr& message);
  [[nodiscard]] bool accepts_frame(std::span<const std::uint8_t> frame) const;
  void write_link_address(MessageWriter& writer, std::span<const std::uint8_t> frame) const;

  /// Returns false if `datagram` would exceed `kMaxPayloadSize`.
  [[nodiscard]] static bool append_payload(const msghdr& message, Datagram& datagram);
  [[nodiscard]] unsigned select_timestamping_flags(msghdr& message) const;

  [[nodiscard]] std::optional<sockaddr_in> find_destination(const msghdr& message) const;
  void send_batch(std::span<Datagram> datagrams);
  void bundle_packet(Datagram& datagram, const sockaddr_in& destination);
  void queue_transmit_timestamp(const Datagram& datagram);

  void drain_host_socket();
  void drain_inbox();
  void hold_datagram(Datagram& datagram);
  void hold_bundled_packet(const BundledPacket& packet, ScenarioTime receive_time);
  /// The packet arrives when its link model says, but not before `earliest_time`.
  void hold_packet(const sockaddr_in& source, ScenarioTime egress_time, ScenarioTime earliest_time,
                   std::span<const std::uint8_t> payload);
  void deliver_packet(mmsghdr& message, int flags);
  void deliver_timestamp(mmsghdr& message);
  void write_packet_info(MessageWriter& writer) const;
  void write_timestamps(MessageWriter& writer, ScenarioTime time, bool software_generated,
                        bool hardware_generated);
  [[nodiscard]] bool has_timestamping(unsigned flags) const {
    return (timestamping_flags_ & flags) == flags;
  }

  /// Also guards the ports, which several sockets share.
  static inline std::mutex mutex_;
  /// Never destroyed, because exit handlers close sockets. Null except in a radio host, and in a
  /// process with a packet socket.
  static inline std::atomic<BundleSocket*> bundle_socket_ = nullptr;
  int descriptor_;
  bool uses_bundle_socket_ = false;
  std::unique_ptr<EthernetOptions> ethernet_;  ///< Null for a UDP socket.
  PacketInbox inbox_;
  ScenarioTime bind_time_{};
  unsigned timestamping_flags_ = 0;
  SimulatedNode* node_ = nullptr;
  DelayQueue<HeldPacket> packets_;
  std::vector<std::vector<std::uint8_t>> free_payloads_;  ///< Buffers of delivered packets.
  DelayQueue<HeldTimestamp> timestamps_;
  std::uint32_t next_packet_id_ = 0;
  int receive_timestamp_option_ = 0;  ///< SO_TIMESTAMP, SO_TIMESTAMPNS or 0.
  bool reports_packet_info_ = false;
  bool selects_error_queue_ = false;
  std::optional<NodeIndex> link_peer_;
  std::optional<sockaddr_in> connected_peer_;
  sockaddr_in local_address_{};
};

}  // namespace synctree::lab
