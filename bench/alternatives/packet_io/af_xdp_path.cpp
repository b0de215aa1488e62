#include <xdp/xsk.h>

#include <stdexcept>

#include "frame_builder.hpp"
#include "udp_path.hpp"

namespace synctree::bench {
namespace {

constexpr std::uint32_t kFrameCount = 256;
constexpr std::uint32_t kFrameSize = XSK_UMEM__DEFAULT_FRAME_SIZE;

class AfXdpPath final : public UdpPath {
 public:
  explicit AfXdpPath(const RuntimeConfig& config) : UdpPath(config), source_(config.bind_endpoint) {
    check_system_call(xsk_umem__create(&umem_, frames_.data(), sizeof(frames_), &fill_ring_,
                                       &completion_ring_, nullptr),
                      "xsk_umem__create");
    const xsk_socket_config socket_config{.tx_size = kFrameCount,
                                          .libxdp_flags = XSK_LIBXDP_FLAGS__INHIBIT_PROG_LOAD,
                                          .bind_flags = XDP_COPY};
    check_system_call(xsk_socket__create(&socket_, kInterfaceName, 0, umem_, nullptr,
                                         &transmit_ring_, &socket_config),
                      "xsk_socket__create");
  }
  ~AfXdpPath() override {
    xsk_socket__delete(socket_);
    xsk_umem__delete(umem_);
  }

  void send_packet(const OutgoingPacket& packet) override {
    std::uint32_t index = 0;
    if (xsk_ring_prod__reserve(&transmit_ring_, 1, &index) != 1)
      throw std::runtime_error("the AF_XDP transmit ring is full");
    const std::uint32_t frame_index = index % kFrameCount;
    const auto frame = build_frame(source_, packet, frames_[frame_index]);
    *xsk_ring_prod__tx_desc(&transmit_ring_, index) = {frame_index * kFrameSize,
                                                       static_cast<std::uint32_t>(frame.size())};
    xsk_ring_prod__submit(&transmit_ring_, 1);
    if (packet.token != 0) transmit_times_.emplace_back(packet.token, oscillator.read_time());
    if (++pending_count_ == kBatchCapacity) flush_packets(packet.channel);
  }

  void flush_packets(Channel /*channel*/) override {
    while (pending_count_ > 0) {
      const auto result = ::send(xsk_socket__fd(socket_), nullptr, 0, MSG_DONTWAIT);
      if (errno != EAGAIN) check_system_call(result, "AF_XDP send");
      std::uint32_t index = 0;
      const std::uint32_t count = xsk_ring_cons__peek(&completion_ring_, pending_count_, &index);
      xsk_ring_cons__release(&completion_ring_, count);
      pending_count_ -= count;
    }
  }

  void receive_timestamps(Node& node) override {
    // A Follow_Up has no token, so the node does not extend the vector.
    for (const auto& [token, time] : transmit_times_) node.handle_timestamp(token, time);
    transmit_times_.clear();
  }

 private:
  alignas(kFrameSize) std::array<std::array<std::uint8_t, kFrameSize>, kFrameCount> frames_{};
  Endpoint source_;
  xsk_umem* umem_ = nullptr;
  xsk_socket* socket_ = nullptr;
  xsk_ring_prod fill_ring_{};
  xsk_ring_cons completion_ring_{};
  xsk_ring_prod transmit_ring_{};
  std::uint32_t pending_count_ = 0;
  std::vector<std::pair<TimestampToken, OscillatorTime>> transmit_times_;
};

}  // namespace

PathPointer create_af_xdp_path(const RuntimeConfig& config) {
  return std::make_unique<AfXdpPath>(config);
}

}  // namespace synctree::bench
