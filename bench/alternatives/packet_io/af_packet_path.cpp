#include <linux/if_packet.h>
#include <linux/net_tstamp.h>
#include <net/if.h>

#include "frame_builder.hpp"
#include "linux/socket_option.hpp"
#include "udp_path.hpp"

namespace synctree::bench {
namespace {

FileDescriptor open_packet_socket(int timestamping_flags) {
  FileDescriptor socket(check_system_call(::socket(AF_PACKET, SOCK_RAW, 0), "AF_PACKET socket"));
  const sockaddr_ll address{.sll_family = AF_PACKET,
                            .sll_ifindex = static_cast<int>(if_nametoindex(kInterfaceName))};
  check_system_call(
      ::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)), "bind");
  set_socket_option(socket.get(), SOL_PACKET, PACKET_QDISC_BYPASS, 1, "PACKET_QDISC_BYPASS");
  set_socket_option(socket.get(), SOL_SOCKET, SO_TIMESTAMPING, timestamping_flags,
                    "SO_TIMESTAMPING");
  return socket;
}

class AfPacketPath final : public UdpPath {
 public:
  explicit AfPacketPath(const RuntimeConfig& config)
      : UdpPath(config), source_(config.bind_endpoint) {}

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
  FileDescriptor event_socket_ =
      open_packet_socket(SOF_TIMESTAMPING_TX_SOFTWARE | SOF_TIMESTAMPING_SOFTWARE |
                         SOF_TIMESTAMPING_OPT_ID | SOF_TIMESTAMPING_OPT_TSONLY);
  FileDescriptor general_socket_ = open_packet_socket(0);
};

}  // namespace

PathPointer create_af_packet_path(const RuntimeConfig& config) {
  return std::make_unique<AfPacketPath>(config);
}

}  // namespace synctree::bench
