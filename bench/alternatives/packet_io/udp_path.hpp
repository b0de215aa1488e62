// The baseline packet path: UDP sockets with recvmmsg and sendmmsg, as in the daemon.
#pragma once

#include <memory>

#include "linux/phc/oscillator.hpp"
#include "linux/udp/packet_buffers.hpp"
#include "linux/udp/port_sockets.hpp"
#include "linux/udp/transmit_timestamp_table.hpp"
#include "node/node.hpp"

namespace synctree::bench {

/// Each alternative overrides one part. All of them assume IPv4 and sends that do not fail.
class UdpPath : public PacketSink {
 public:
  explicit UdpPath(const RuntimeConfig& config);

  void send_packet(const OutgoingPacket& packet) override;
  virtual void flush_packets(Channel channel);
  /// Passes at most `kBatchCapacity` packets to `node`, and returns their number.
  virtual std::size_t receive_packets(Channel channel, Node& node);
  virtual void receive_timestamps(Node& node);

  Oscillator oscillator;

 protected:
  [[nodiscard]] SendBatch& get_batch(Channel channel) {
    return channel == Channel::kEvent ? buffers.event_batch : buffers.general_batch;
  }
  [[nodiscard]] virtual int get_send_socket(Channel channel) const {
    return sockets.get_descriptor(channel);
  }
  virtual void send_batch(Channel channel, SendBatch& batch);

  PortSockets sockets;
  PacketBuffers buffers;

 private:
  TransmitTimestampTable timestamp_table_{512};
};

using PathPointer = std::unique_ptr<UdpPath>;

/// One system call for each packet sent.
PathPointer create_unbatched_path(const RuntimeConfig& config);
/// No Follow_Up: each Sync carries a time that is read before it is sent.
PathPointer create_one_step_path(const RuntimeConfig& config);
/// Each Follow_Up waits for its client's next Delay_Resp, and both leave in one UDP_SEGMENT send.
PathPointer create_segmentation_path(const RuntimeConfig& config);
/// Multishot receives of event packets, and sends through the submission queue.
PathPointer create_io_uring_path(const RuntimeConfig& config);
/// Sends whole frames, with kernel timestamps. It bypasses routing and the firewall.
PathPointer create_af_packet_path(const RuntimeConfig& config);
/// The same, and receives requests from a PACKET_RX_RING without a system call.
PathPointer create_receive_ring_path(const RuntimeConfig& config);
/// Sends whole frames through an AF_XDP ring in copy mode, which stamps their completion.
PathPointer create_af_xdp_path(const RuntimeConfig& config);
/// A BPF program answers seven requests in eight, with software times. It needs the split topology,
/// because on plain veth it runs on the client's core.
PathPointer create_kernel_reply_path(const RuntimeConfig& config);

}  // namespace synctree::bench
