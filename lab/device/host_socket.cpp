#include "lab/device/host_socket.hpp"

#include <linux/net_tstamp.h>
#include <sys/socket.h>

#include <cstring>

#include "lab/device/device.hpp"
#include "lab/device/host_calls.hpp"

namespace synctree::lab {
namespace {

constexpr std::size_t kTrailerSize = sizeof(ScenarioTime);

/// Holds SCM_TIMESTAMPING and IP_RECVERR.
struct alignas(cmsghdr) ControlBuffer {
  std::array<std::uint8_t, 128> bytes;
};

bool is_hardware_mode() {
  return get_device().get_state().get_run_settings().timestamping == Timestamping::kHardware;
}

std::optional<ScenarioTime> find_kernel_timestamp(msghdr& message) {
  for (cmsghdr* control = CMSG_FIRSTHDR(&message); control != nullptr;
       control = CMSG_NXTHDR(&message, control)) {
    if (control->cmsg_level != SOL_SOCKET || control->cmsg_type != SCM_TIMESTAMPING) continue;
    timespec timestamp{};
    std::memcpy(&timestamp, CMSG_DATA(control), sizeof timestamp);
    return get_device().get_state().convert_kernel_timestamp(to_duration(timestamp));
  }
  return std::nullopt;
}

msghdr make_header(Datagram& datagram, iovec& buffer) {
  return {.msg_name = &datagram.address,
          .msg_namelen = sizeof datagram.address,
          .msg_iov = &buffer,
          .msg_iovlen = 1};
}

void send_with_trailers(int descriptor, std::span<Datagram> datagrams) {
  std::array<iovec, kMaxBatchSize> buffers;
  std::array<mmsghdr, kMaxBatchSize> messages;
  for (std::size_t index = 0; index < datagrams.size(); ++index) {
    Datagram& datagram = datagrams[index];
    buffers[index] = {datagram.bytes.data(), datagram.size + kTrailerSize};
    messages[index] = {make_header(datagram, buffers[index])};
    datagram.egress_time = get_device().read_true_time();
    std::memcpy(&datagram.bytes[datagram.size], &datagram.egress_time, kTrailerSize);
  }
  if (datagrams.size() > 1) {
    SYNCTREE_HOST(sendmmsg)(descriptor, messages.data(), datagrams.size(), MSG_DONTWAIT);
    return;
  }
  // The kernel copies no headers for this call, which saves 0.3 us.
  const msghdr& header = messages[0].msg_hdr;
  SYNCTREE_HOST(sendto)
  (descriptor, buffers[0].iov_base, buffers[0].iov_len, MSG_DONTWAIT,
   static_cast<const sockaddr*>(header.msg_name), header.msg_namelen);
}

/// The loopback driver queues the transmit timestamp before sendmsg returns.
void send_with_kernel_timestamp(int descriptor, Datagram& datagram) {
  iovec buffer{datagram.bytes.data(), datagram.size};
  const msghdr message = make_header(datagram, buffer);
  ControlBuffer control;
  msghdr report{.msg_control = &control, .msg_controllen = sizeof control};
  const bool stamped = SYNCTREE_HOST(sendmsg)(descriptor, &message, MSG_DONTWAIT) >= 0 &&
                       SYNCTREE_HOST(recvmsg)(descriptor, &report, MSG_ERRQUEUE) >= 0;
  datagram.egress_time = stamped ? find_kernel_timestamp(report).value_or(kNever) : kNever;
}

}  // namespace

std::span<Datagram, kMaxBatchSize> get_datagram_buffers() {
  static std::array<Datagram, kMaxBatchSize> buffers;
  return buffers;
}

int enable_kernel_timestamps(int descriptor) {
  int flags = SOF_TIMESTAMPING_SOFTWARE | SOF_TIMESTAMPING_RX_SOFTWARE;
  if (!is_hardware_mode()) flags |= SOF_TIMESTAMPING_TX_SOFTWARE | SOF_TIMESTAMPING_OPT_TSONLY;
  return SYNCTREE_HOST(setsockopt)(descriptor, SOL_SOCKET, SO_TIMESTAMPING, &flags, sizeof flags);
}

void send_datagrams(int descriptor, std::span<Datagram> datagrams) {
  if (is_hardware_mode()) return send_with_trailers(descriptor, datagrams);
  // With cold caches, the kernel takes microseconds between its two timestamps. An empty datagram,
  // which the receiver discards, warms them. See journal/live-kernel-timestamps.md.
  Datagram warmup{.address = datagrams.front().address};
  send_with_kernel_timestamp(descriptor, warmup);
  for (Datagram& datagram : datagrams) send_with_kernel_timestamp(descriptor, datagram);
}

std::span<Datagram> receive_datagrams(int descriptor, std::span<Datagram> datagrams) {
  std::array<iovec, kMaxBatchSize> buffers;
  std::array<ControlBuffer, kMaxBatchSize> controls;
  std::array<mmsghdr, kMaxBatchSize> messages;
  for (std::size_t index = 0; index < datagrams.size(); ++index) {
    buffers[index] = {datagrams[index].bytes.data(), datagrams[index].bytes.size()};
    messages[index] = {make_header(datagrams[index], buffers[index])};
    messages[index].msg_hdr.msg_control = &controls[index];
    messages[index].msg_hdr.msg_controllen = sizeof(ControlBuffer);
  }
  const int count =
      SYNCTREE_HOST(recvmmsg)(descriptor, messages.data(), datagrams.size(), MSG_DONTWAIT, nullptr);
  if (count <= 0) return {};
  const ScenarioTime now = get_device().read_true_time();
  for (int index = 0; index < count; ++index) {
    Datagram& datagram = datagrams[index];
    datagram.size = messages[index].msg_len;
    // The kernel starts to stamp packets a moment after the first socket asks for it. Around a step
    // of the host's CLOCK_REALTIME, a timestamp is early or late by that step.
    datagram.host_receive_time =
        std::min(find_kernel_timestamp(messages[index].msg_hdr).value_or(now), now);
  }
  return datagrams.first(count);
}

void read_egress_time(Datagram& datagram) {
  datagram.egress_time = datagram.host_receive_time;
  if (!is_hardware_mode() || datagram.size < kTrailerSize) return;
  datagram.size -= kTrailerSize;
  Duration::rep egress_ns = 0;
  std::memcpy(&egress_ns, &datagram.bytes[datagram.size], kTrailerSize);
  datagram.egress_time = Duration{egress_ns};
  if (datagram.egress_time >= 0ns && datagram.egress_time <= datagram.host_receive_time) return;
  // A program without the device has sent the datagram, or CLOCK_REALTIME was stepped.
  datagram.egress_time = std::clamp(datagram.egress_time, 0ns, get_device().read_true_time());
}

}  // namespace synctree::lab
