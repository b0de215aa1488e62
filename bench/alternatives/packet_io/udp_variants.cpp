// Alternatives that keep the UDP sockets.
#include <netinet/udp.h>

#include <boost/container_hash/hash.hpp>
#include <unordered_map>

#include "linux/udp/socket_option.hpp"
#include "ptp/wire/codec.hpp"
#include "udp_path.hpp"

namespace synctree::bench {
namespace {

constexpr std::size_t kSyncSize = 44;
constexpr std::size_t kDelayRespSize = 54;

bool is_standard_message(const OutgoingPacket& packet, MessageType type, std::size_t size) {
  return packet.payload.size() == size && has_message_type(packet.payload, type);
}

class UnbatchedPath final : public UdpPath {
 public:
  using UdpPath::UdpPath;

  void send_packet(const OutgoingPacket& packet) override {
    UdpPath::send_packet(packet);
    flush_packets(packet.channel);
  }
};

class OneStepPath final : public UdpPath {
 public:
  using UdpPath::UdpPath;

  void send_packet(const OutgoingPacket& packet) override {
    if (is_standard_message(packet, MessageType::kSync, kSyncSize)) {
      tokens_.push_back(packet.token);
    } else if (is_standard_message(packet, MessageType::kFollowUp, kSyncSize)) {
      std::array<std::uint8_t, kSyncSize> sync{};
      std::ranges::copy(packet.payload, sync.begin());
      sync[0] = static_cast<std::uint8_t>(MessageType::kSync);
      sync_batch_.append_message(
          SocketAddress::create(AF_INET, packet.destination, Channel::kEvent), sync);
      // An SO_TIMESTAMPING control message of zero turns the packet's transmit timestamp off.
      append_control_message(sync_batch_.get_header(0), SOL_SOCKET, SO_TIMESTAMPING, 0U);
      // Batching would age the time in the packet by up to the duration of the batch.
      check_system_call(sync_batch_.send_messages(get_send_socket(Channel::kEvent), 0), "sendmmsg");
      sync_batch_.clear();
    } else {
      UdpPath::send_packet(packet);
    }
  }

  void receive_timestamps(Node& node) override {
    UdpPath::receive_timestamps(node);
    for (const TimestampToken token : tokens_) node.handle_timestamp(token, oscillator.read_time());
    tokens_.clear();
  }

 private:
  SendBatch sync_batch_;
  std::vector<TimestampToken> tokens_;
};

class SegmentationPath final : public UdpPath {
 public:
  using UdpPath::UdpPath;

  void send_packet(const OutgoingPacket& packet) override {
    if (is_standard_message(packet, MessageType::kFollowUp, kSyncSize)) {
      auto& held = follow_ups_[packet.destination.address];
      if (held) UdpPath::send_packet({packet.destination, packet.channel, *held});
      std::ranges::copy(packet.payload, held.emplace().begin());
      return;
    }
    if (!is_standard_message(packet, MessageType::kDelayResp, kDelayRespSize)) {
      return UdpPath::send_packet(packet);
    }
    const auto held = std::exchange(follow_ups_[packet.destination.address], std::nullopt);
    if (!held) return UdpPath::send_packet(packet);
    std::array<std::uint8_t, kDelayRespSize + kSyncSize> segments{};
    std::ranges::copy(*held, std::ranges::copy(packet.payload, segments.begin()).out);
    UdpPath::send_packet({packet.destination, packet.channel, segments});
    append_control_message(buffers.general_batch.get_header(buffers.general_batch.size() - 1),
                           SOL_UDP, UDP_SEGMENT, std::uint16_t{kDelayRespSize});
  }

 private:
  std::unordered_map<IpAddress, std::optional<std::array<std::uint8_t, kSyncSize>>,
                     boost::hash<IpAddress>>
      follow_ups_;
};

}  // namespace

PathPointer create_unbatched_path(const RuntimeConfig& config) {
  return std::make_unique<UnbatchedPath>(config);
}

PathPointer create_one_step_path(const RuntimeConfig& config) {
  return std::make_unique<OneStepPath>(config);
}

PathPointer create_segmentation_path(const RuntimeConfig& config) {
  return std::make_unique<SegmentationPath>(config);
}

}  // namespace synctree::bench
