// Converts between frames and messages for one G.8275.1 port of either role.
#pragma once

#include "ptp/multicast/port_config.hpp"

namespace synctree {

class FramePort final : private PacketSink {
 public:
  /// `sink` must outlive the port. Call `reconfigure` before any other method.
  FramePort(std::uint16_t port_number, FrameSink& sink, std::uint64_t random_seed);

  /// `node_port` gives the clock identity and the minor version.
  void reconfigure(std::size_t port_index, const EthernetPortConfig& config,
                   const PortConfig& node_port);
  /// A port without a link sends nothing.
  void set_link_state(bool has_link) { has_link_ = has_link; }

  /// Like `MessagePort::receive_message`. It also applies the ingress latency to `frame`.
  [[nodiscard]] bool receive_message(IncomingFrame& frame, Message& message);
  /// Sends `message`, without padding or extension, to the port's multicast address.
  void send_message(Message message, TimestampToken token = 0);
  /// Likewise, to the result of `make_frame_endpoint`.
  void send_unicast(const Endpoint& destination, Message message, TimestampToken token);
  /// Returns the time at which a frame that the NIC stamped at `transmit_time` reached the wire.
  [[nodiscard]] OscillatorTime apply_egress_latency(OscillatorTime transmit_time) const {
    return transmit_time + config_.egress_latency;
  }
  /// See `MessagePort::expire_peers`.
  void expire_peers(MonotonicTime now) { message_port_.expire_peers(now); }

  [[nodiscard]] const EthernetPortConfig& get_config() const { return config_; }
  [[nodiscard]] PortIdentity get_identity() const { return message_port_.get_identity(); }
  [[nodiscard]] bool has_link() const { return has_link_; }
  /// Leaves the members of the role at their defaults.
  [[nodiscard]] EthernetPortStatus get_status() const;

 private:
  void transmit_message(const MacAddress& destination, Message message, TimestampToken token);
  void send_packet(const OutgoingPacket& packet) override;

  FrameSink& sink_;
  std::uint16_t port_number_;
  std::size_t port_index_ = 0;
  bool has_link_ = true;
  EthernetPortConfig config_;
  MessagePort message_port_;
  MessageTypeCounts received_counts_{};
  MessageTypeCounts sent_counts_{};
};

}  // namespace synctree
