#include <liburing.h>

#include "linux/posix_clock.hpp"
#include "udp_path.hpp"

namespace synctree::bench {
namespace {

constexpr unsigned kBufferCount = 256;

void check_result(int result, std::string_view description) {
  errno = -result;
  check_system_call(result, description);
}

struct Ring : io_uring {
  Ring() : io_uring{} {
    check_result(io_uring_queue_init(kBufferCount, this,
                                     IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN),
                 "io_uring_queue_init");
  }
  Ring(const Ring&) = delete;
  Ring& operator=(const Ring&) = delete;
  ~Ring() { io_uring_queue_exit(this); }
};

class IoUringPath final : public UdpPath {
 public:
  explicit IoUringPath(const RuntimeConfig& config) : UdpPath(config) {
    io_uring_buf_reg registration{
        .ring_addr = reinterpret_cast<std::uintptr_t>(buffer_ring_.data()),
        .ring_entries = kBufferCount};
    check_result(io_uring_register_buf_ring(&receive_ring_, &registration, 0),
                 "io_uring_register_buf_ring");
    for (unsigned id = 0; id < kBufferCount; ++id) provide_buffer(id);
    start_receive();
  }

  std::size_t receive_packets(Channel channel, Node& node) override {
    if (channel == Channel::kGeneral) return UdpPath::receive_packets(channel, node);
    std::size_t count = 0;
    while (count < kBatchCapacity) {
      if (io_uring_cq_ready(&receive_ring_) == 0) io_uring_submit_and_get_events(&receive_ring_);
      std::array<io_uring_cqe*, kBatchCapacity> completions;
      const unsigned ready_count =
          io_uring_peek_batch_cqe(&receive_ring_, completions.data(), kBatchCapacity - count);
      if (ready_count == 0) break;
      oscillator.prepare_conversion();
      const Instant now = oscillator.read_instant();
      for (const io_uring_cqe* completion : std::span(completions).first(ready_count)) {
        handle_completion(*completion, now, node);
      }
      io_uring_cq_advance(&receive_ring_, ready_count);
      count += ready_count;
    }
    return count;
  }

 private:
  void send_batch(Channel channel, SendBatch& batch) override {
    for (std::size_t index = 0; index < batch.size(); ++index) {
      io_uring_sqe* entry = io_uring_get_sqe(&send_ring_);
      io_uring_prep_sendmsg(entry, get_send_socket(channel), &batch.get_header(index),
                            MSG_DONTWAIT);
      entry->flags |= IOSQE_CQE_SKIP_SUCCESS;
    }
    check_result(io_uring_submit(&send_ring_), "io_uring_submit");
  }

  void start_receive() {
    io_uring_sqe* entry = io_uring_get_sqe(&receive_ring_);
    io_uring_prep_recvmsg_multishot(entry, sockets.get_descriptor(Channel::kEvent), &layout_, 0);
    entry->flags |= IOSQE_BUFFER_SELECT;
    entry->buf_group = 0;
  }

  void provide_buffer(unsigned id) {
    io_uring_buf& entry = buffer_ring_[buffer_tail_++ % kBufferCount];
    entry.addr = reinterpret_cast<std::uintptr_t>(receive_buffers_[id].data());
    entry.len = receive_buffers_[id].size();
    entry.bid = id;
    buffer_ring_[0].resv = buffer_tail_;  // The kernel reads the ring's tail from this field.
  }

  void handle_completion(const io_uring_cqe& completion, Instant now, Node& node) {
    if ((completion.flags & IORING_CQE_F_MORE) == 0) start_receive();
    if (completion.res == -ENOBUFS) return;
    check_result(completion.res, "multishot recvmsg");
    const unsigned id = completion.flags >> IORING_CQE_BUFFER_SHIFT;
    auto* message =
        io_uring_recvmsg_validate(receive_buffers_[id].data(), completion.res, &layout_);
    const auto* source = static_cast<SocketAddress*>(io_uring_recvmsg_name(message));
    IncomingPacket packet{{source->get_ip_address(), source->get_port()},
                          Channel::kEvent,
                          {static_cast<std::uint8_t*>(io_uring_recvmsg_payload(message, &layout_)),
                           io_uring_recvmsg_payload_length(message, completion.res, &layout_)}};
    if (cmsghdr* control = io_uring_recvmsg_cmsg_firsthdr(message, &layout_)) {
      const Duration timestamp = to_duration(*reinterpret_cast<timespec*>(CMSG_DATA(control)));
      packet.receive_time = oscillator.convert_timestamp(timestamp, PacketDirection::kReceive);
    }
    node.handle_packet(now, packet);
    provide_buffer(id);
  }

  alignas(4096) std::array<io_uring_buf, kBufferCount> buffer_ring_{};
  std::array<std::array<std::uint8_t, 576>, kBufferCount> receive_buffers_{};
  std::uint16_t buffer_tail_ = 0;
  msghdr layout_{.msg_namelen = sizeof(sockaddr_in),
                 .msg_controllen = CMSG_SPACE(3 * sizeof(timespec))};
  Ring receive_ring_;
  Ring send_ring_;
};

}  // namespace

PathPointer create_io_uring_path(const RuntimeConfig& config) {
  return std::make_unique<IoUringPath>(config);
}

}  // namespace synctree::bench
