#include <linux/filter.h>
#include <linux/if_packet.h>
#include <net/ethernet.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <netinet/udp.h>

#include <atomic>

#include "frames.hpp"
#include "linux/udp/frame_header.hpp"
#include "linux/udp/socket_option.hpp"
#include "udp_path.hpp"

namespace synctree::bench {
namespace {

/// The socket receives the frames of `ether_type`, or none if that is 0.
FileDescriptor open_packet_socket(const RuntimeConfig& config, std::uint16_t ether_type = 0) {
  FileDescriptor socket(check_system_call(::socket(AF_PACKET, SOCK_RAW, 0), "AF_PACKET socket"));
  const sockaddr_ll address{AF_PACKET, htons(ether_type),
                            static_cast<int>(if_nametoindex(config.interface_name.c_str()))};
  check_system_call(
      ::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)), "bind");
  set_socket_option(socket.get(), SOL_PACKET, PACKET_QDISC_BYPASS, 1, "PACKET_QDISC_BYPASS");
  return socket;
}

class AfPacketPath : public UdpPath {
 public:
  explicit AfPacketPath(const RuntimeConfig& config)
      : UdpPath(config),
        source_(config.bind_endpoint),
        event_socket_(open_packet_socket(config)),
        general_socket_(open_packet_socket(config)) {
    set_timestamping_flags(event_socket_.get(),
                           compute_timestamping_flags(TimestampMode::kSoftware));
  }

  void send_packet(const OutgoingPacket& packet) override {
    std::array<std::uint8_t, kMaxDatagramSize> frame;
    UdpPath::send_packet(
        {packet.destination, packet.channel, build_frame(source_, packet, frame), packet.token});
    SendBatch& batch = get_batch(packet.channel);
    batch.get_header(batch.size() - 1).msg_namelen = 0;
  }

 private:
  [[nodiscard]] int get_send_socket(Channel channel) const override {
    return (channel == Channel::kEvent ? event_socket_ : general_socket_).get();
  }

  Endpoint source_;
  FileDescriptor event_socket_;
  FileDescriptor general_socket_;
};

class ReceiveRingPath final : public AfPacketPath {
 public:
  explicit ReceiveRingPath(const RuntimeConfig& config)
      : AfPacketPath(config), socket_(open_packet_socket(config, ETHERTYPE_IP)) {
    constexpr unsigned kBlockSize = 4096;
    constexpr unsigned kRingSize = kSlotCount * kSlotSize;
    const tpacket_req request{kBlockSize, kRingSize / kBlockSize, kSlotSize, kSlotCount};
    set_socket_option(socket_.get(), SOL_PACKET, PACKET_VERSION, TPACKET_V2, "PACKET_VERSION");
    set_socket_option(socket_.get(), SOL_PACKET, PACKET_RX_RING, request, "PACKET_RX_RING");
    ring_ = map_ring(socket_.get(), kRingSize, 0);
    // The UDP socket drops its copy of each request.
    std::array<sock_filter, 4> filter{{BPF_STMT(BPF_LD | BPF_B | BPF_ABS, sizeof(udphdr)),
                                       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kRequestType, 0, 1),
                                       BPF_STMT(BPF_RET, 0), BPF_STMT(BPF_RET, kMaxDatagramSize)}};
    set_socket_option(sockets.get_descriptor(Channel::kEvent), SOL_SOCKET, SO_ATTACH_FILTER,
                      sock_fprog{filter.size(), filter.data()}, "SO_ATTACH_FILTER");
  }

  std::size_t receive_packets(Channel channel, Node& node) override {
    const std::size_t udp_count = UdpPath::receive_packets(channel, node);
    if (channel == Channel::kGeneral) return udp_count;
    std::size_t count = 0;
    while (count < kBatchCapacity &&
           (std::atomic_ref(get_slot(count).tp_status) & TP_STATUS_USER) != 0) {
      ++count;
    }
    oscillator.prepare_conversion();
    const Instant now = oscillator.read_instant();
    for (std::size_t index = 0; index < count; ++index) {
      handle_frame(get_slot(index), now, node);
      std::atomic_ref(get_slot(index).tp_status).store(TP_STATUS_KERNEL, std::memory_order_release);
    }
    read_count_ += count;
    return count;
  }

 private:
  static constexpr unsigned kSlotCount = 4096;
  static constexpr unsigned kSlotSize = 512;
  static constexpr auto kRequestType = static_cast<std::uint8_t>(MessageType::kDelayReq);

  tpacket2_hdr& get_slot(std::size_t index) {
    return *reinterpret_cast<tpacket2_hdr*>(ring_ + (read_count_ + index) % kSlotCount * kSlotSize);
  }

  void handle_frame(const tpacket2_hdr& slot, Instant now, Node& node) {
    constexpr std::size_t kHeaderSize = ETH_HLEN + sizeof(iphdr) + sizeof(udphdr);
    const std::span frame(reinterpret_cast<const std::uint8_t*>(&slot) + slot.tp_mac,
                          slot.tp_snaplen);
    const auto header = parse_frame_header(frame);
    if (!header || frame.size() <= kHeaderSize || frame[kHeaderSize] != kRequestType) return;
    const Duration timestamp = slot.tp_sec * 1s + slot.tp_nsec * 1ns;
    node.handle_packet(now, {{header->source_address, header->source_port},
                             Channel::kEvent,
                             frame.subspan(kHeaderSize),
                             oscillator.convert_timestamp(timestamp, PacketDirection::kReceive)});
  }

  FileDescriptor socket_;
  std::uint8_t* ring_ = nullptr;
  std::size_t read_count_ = 0;
};

}  // namespace

PathPointer create_receive_ring_path(const RuntimeConfig& config) {
  return std::make_unique<ReceiveRingPath>(config);
}

PathPointer create_af_packet_path(const RuntimeConfig& config) {
  return std::make_unique<AfPacketPath>(config);
}

}  // namespace synctree::bench
