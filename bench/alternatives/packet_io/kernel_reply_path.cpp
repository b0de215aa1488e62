#include <bpf/libbpf.h>

#include <atomic>
#include <boost/endian/conversion.hpp>
#include <cstring>

#include "kernel_reply_layout.h"
#include "linux/network_interface.hpp"
#include "linux/phc/realtime_converter.hpp"
#include "linux/posix_clock.hpp"
#include "linux/udp/shared_mapping.hpp"
#include "ptp/wire/codec.hpp"
#include "udp_path.hpp"

namespace synctree::bench {
namespace {

constexpr Duration kKernelLeaseDuration = 250ms;
constexpr Duration kClientLifetime = 2s;

using BpfObject = std::unique_ptr<bpf_object, void (*)(bpf_object*)>;

BpfObject load_program() {
  BpfObject object(bpf_object__open_file(SYNCTREE_KERNEL_REPLY_OBJECT, nullptr), bpf_object__close);
  check_system_call(object ? bpf_object__load(object.get()) : -1,
                    "cannot load " SYNCTREE_KERNEL_REPLY_OBJECT);
  return object;
}

/// The filter outlives the process, and passes every packet once the lease has expired.
class KernelReplyPath final : public UdpPath {
 public:
  explicit KernelReplyPath(const RuntimeConfig& config)
      : UdpPath(config),
        object_(load_program()),
        mapping_(bpf_object__find_map_fd_by_name(object_.get(), "state"), sizeof(KernelReplyState)),
        state_(mapping_.get_value<KernelReplyState>()) {
    bpf_tc_hook hook{.sz = sizeof(hook),
                     .ifindex = static_cast<int>(find_interface_index(config.interface_name)),
                     .attach_point = BPF_TC_INGRESS};
    bpf_tc_hook_create(&hook);  // It may exist.
    bpf_tc_opts options;
    std::memset(&options, 0, sizeof(options));
    options.sz = sizeof(options);
    options.prog_fd = bpf_program__fd(bpf_object__next_program(object_.get(), nullptr));
    options.flags = BPF_TC_F_REPLACE;
    options.handle = options.priority = 1;
    check_system_call(bpf_tc_attach(&hook, &options), "cannot attach the BPF program");
  }

  void send_packet(const OutgoingPacket& packet) override {
    UdpPath::send_packet(packet);
    Message message;
    if (packet.payload.size() != kReplySize || !decode_message(packet.payload, message) ||
        !message.reply || !message.status) {
      return;
    }
    const auto address =
        boost::endian::load_big_u32(&packet.destination.address[kIpv4MappedPrefix.size()]);
    KernelClient& client = state_.clients[address % kClientCapacity];
    client.address = boost::endian::native_to_big(address);
    client.generation = message.reply->generation;
    client.expiry = (poll_time_ + kClientLifetime).time_since_epoch().count();
    if (std::exchange(needs_template_, false)) store_template(packet.payload);
  }

  std::size_t receive_packets(Channel channel, Node& node) override {
    poll_time_ = read_monotonic_time();
    needs_template_ = true;
    return UdpPath::receive_packets(channel, node);
  }

 private:
  void store_template(std::span<const std::uint8_t> reply) {
    const CrossTimestamp now = read_cross_timestamp();
    const Duration raw_time = now.raw_time.time_since_epoch();
    state_.raw_minus_realtime = (raw_time - now.realtime).count();
    // The monotonic clock is read last, so transmit times are early, which only widens a bound.
    state_.raw_minus_monotonic = (raw_time - read_monotonic_time().time_since_epoch()).count();
    const __u64 index = 1 - state_.template_index;
    std::ranges::copy(reply, state_.templates[index]);
    std::atomic_ref(state_.template_index).store(index, std::memory_order_release);
    state_.lease_expiry = (poll_time_ + kKernelLeaseDuration).time_since_epoch().count();
  }

  BpfObject object_;
  SharedMapping mapping_;
  KernelReplyState& state_;
  MonotonicTime poll_time_;
  bool needs_template_ = true;
};

}  // namespace

PathPointer create_kernel_reply_path(const RuntimeConfig& config) {
  return std::make_unique<KernelReplyPath>(config);
}

}  // namespace synctree::bench
