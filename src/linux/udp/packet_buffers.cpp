#include "linux/udp/packet_buffers.hpp"

#include <linux/errqueue.h>
#include <linux/if_packet.h>
#include <linux/net_tstamp.h>
#include <netinet/udp.h>

#include <bit>

#include "linux/posix_clock.hpp"

namespace synctree {
namespace {

void append_packet_info(msghdr& header, sa_family_t family, const LocalAddress& origin) {
  const SocketAddress source = SocketAddress::create(family, {origin.address}, Channel::kEvent);
  if (family == AF_INET) {
    append_control_message(
        header, SOL_IP, IP_PKTINFO,
        in_pktinfo{static_cast<int>(origin.interface_index), source.ipv4.sin_addr});
  } else {
    append_control_message(header, SOL_IPV6, IPV6_PKTINFO,
                           in6_pktinfo{source.ipv6.sin6_addr, origin.interface_index});
  }
}

Duration select_timestamp(const scm_timestamping& timestamps, TimestampMode mode) {
  return to_duration(timestamps.ts[mode == TimestampMode::kHardware ? 2 : 0]);
}

const sock_extended_err* get_extended_error(const cmsghdr& control) {
  const int type = control.cmsg_level == SOL_PACKET ? PACKET_TX_TIMESTAMP
                   : control.cmsg_level == SOL_IP   ? IP_RECVERR
                                                    : IPV6_RECVERR;
  return control.cmsg_level == SOL_SOCKET
             ? nullptr
             : get_control_value<sock_extended_err>(control, control.cmsg_level, type);
}

}  // namespace

ReceiveBatch::ReceiveBatch() {
  for (std::size_t index = 0; index < kBatchCapacity; ++index) {
    Entry& entry = entries_[index];
    entry.vector = {payloads_[index].data(), kMaxDatagramSize};
    headers_[index].msg_hdr = {.msg_name = &entry.source,
                               .msg_iov = &entry.vector,
                               .msg_iovlen = 1,
                               .msg_control = entry.control.data()};
  }
}

std::size_t ReceiveBatch::receive_messages(int descriptor, int flags) {
  select_fields(Fields::kAll);
  return receive_fields(descriptor, flags);
}

std::size_t ReceiveBatch::receive_reports(int descriptor, bool needs_payloads) {
  select_fields(needs_payloads ? Fields::kAll : Fields::kControl);
  return receive_fields(descriptor, MSG_ERRQUEUE);
}

void ReceiveBatch::select_fields(Fields fields) {
  if (std::exchange(fields_, fields) == fields) return;
  for (std::size_t index = 0; index < kBatchCapacity; ++index) {
    headers_[index].msg_hdr.msg_name = fields == Fields::kAll ? &entries_[index].source : nullptr;
    headers_[index].msg_hdr.msg_iovlen = fields == Fields::kAll ? 1 : 0;
  }
  size_ = kBatchCapacity;
}

std::size_t ReceiveBatch::receive_fields(int descriptor, int flags) {
  for (mmsghdr& header : std::span(headers_).first(size_)) {
    header.msg_hdr.msg_namelen = sizeof(Entry::source);
    header.msg_hdr.msg_controllen = sizeof(Entry::control);
  }
  const int result =
      ::recvmmsg(descriptor, headers_.data(), kBatchCapacity, flags | MSG_DONTWAIT, nullptr);
  size_ = static_cast<std::size_t>(std::max(result, 0));
  return size_;
}

std::optional<Duration> ReceiveBatch::find_timestamp(std::size_t index, TimestampMode mode) {
  const auto* timestamps =
      find_control_message<scm_timestamping>(index, SOL_SOCKET, SCM_TIMESTAMPING);
  if (timestamps == nullptr) return std::nullopt;
  const Duration timestamp = select_timestamp(*timestamps, mode);
  if (timestamp == 0ns) return std::nullopt;
  return timestamp;
}

std::optional<LocalAddress> ReceiveBatch::find_local_address(std::size_t index) {
  if (const auto* info = find_control_message<in6_pktinfo>(index, SOL_IPV6, IPV6_PKTINFO)) {
    return LocalAddress{std::bit_cast<IpAddress>(info->ipi6_addr), info->ipi6_ifindex};
  }
  const auto* info = find_control_message<in_pktinfo>(index, SOL_IP, IP_PKTINFO);
  if (info == nullptr) return std::nullopt;
  const SocketAddress local{.ipv4 = {.sin_family = AF_INET, .sin_addr = info->ipi_spec_dst}};
  return LocalAddress{local.get_ip_address(), static_cast<std::uint32_t>(info->ipi_ifindex)};
}

TransmitReport ReceiveBatch::parse_transmit_report(std::size_t index, TimestampMode mode) {
  TransmitReport report;
  msghdr& header = headers_[index].msg_hdr;
  for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr;
       control = CMSG_NXTHDR(&header, control)) {
    if (const auto* timestamps =
            get_control_value<scm_timestamping>(*control, SOL_SOCKET, SCM_TIMESTAMPING)) {
      report.timestamp = select_timestamp(*timestamps, mode);
    } else if (const auto* error = get_extended_error(*control);
               error != nullptr && error->ee_origin == SO_EE_ORIGIN_TIMESTAMPING) {
      report.id = error->ee_data;
      report.kind = error->ee_info == SCM_TSTAMP_SCHED ? TransmitReport::Kind::kProbe
                                                       : TransmitReport::Kind::kPacket;
    }
  }
  return report;
}

// User-provided, so that value initialization leaves `payloads_` untouched.
SendBatch::SendBatch() = default;

void SendBatch::append_message(const SocketAddress& destination,
                               std::span<const std::uint8_t> payload, TimestampToken token,
                               std::size_t padding_size,
                               const std::optional<LocalAddress>& origin) {
  Entry& entry = entries_[size_];
  tokens_[size_] = token;
  entry = {{copy_payload(payload, padding_size)}, destination};
  origins_[size_] = origin;
  msghdr& header = get_header(size_++);
  header = {.msg_name = &entry.destination,
            .msg_namelen = destination.get_size(),
            .msg_iov = entry.segments.data(),
            .msg_iovlen = 1,
            .msg_control = entry.control.data()};
  if (origin) append_packet_info(header, destination.generic.sa_family, *origin);
}

bool SendBatch::append_segment(const SocketAddress& destination,
                               std::span<const std::uint8_t> payload,
                               const std::optional<LocalAddress>& origin) {
  for (std::size_t offset = 0; offset < size_; ++offset) {
    const std::size_t index = (segment_search_index_ + offset) % size_;
    Entry& entry = entries_[index];
    const std::size_t first_size = entry.segments[0].iov_len;
    if (get_segments(index).size() == kMaxSegmentCount || first_size < payload.size() ||
        first_size + payload.size() > kMaxDatagramSize || origins_[index] != origin ||
        std::memcmp(&entry.destination, &destination, destination.get_size()) != 0) {
      continue;
    }
    entry.segments[1] = copy_payload(payload, 0);
    append_control_message(get_header(index), SOL_UDP, UDP_SEGMENT,
                           static_cast<std::uint16_t>(first_size));
    get_header(index).msg_iovlen = entry.segments.size();
    segment_search_index_ = index + 1;
    return true;
  }
  return false;
}

iovec SendBatch::copy_payload(std::span<const std::uint8_t> payload, std::size_t padding_size) {
  std::uint8_t* const start = &payloads_[payload_size_];
  std::fill_n(std::ranges::copy(payload, start).out, padding_size, 0);
  payload_size_ += payload.size() + padding_size;
  return {start, payload.size() + padding_size};
}

bool SendBatch::send_unsegmented(int descriptor, std::size_t index) const {
  msghdr header = headers_[index].msg_hdr;
  if (header.msg_iovlen > 1) header.msg_controllen -= CMSG_SPACE(sizeof(std::uint16_t));
  header.msg_iovlen = 1;
  return std::ranges::all_of(get_segments(index), [&](const iovec& segment) {
    header.msg_iov = const_cast<iovec*>(&segment);
    return ::sendmsg(descriptor, &header, MSG_DONTWAIT) >= 0;
  });
}

int SendBatch::send_messages(int descriptor, std::size_t first_index) {
  return ::sendmmsg(descriptor, &headers_[first_index], size_ - first_index, MSG_DONTWAIT);
}

bool send_counter_probe(int descriptor, SocketAddress destination) {
  constexpr std::uint32_t kLoopbackIndex = 1;
  alignas(cmsghdr) SendControlBuffer control{};
  msghdr header{.msg_name = &destination,
                .msg_namelen = destination.get_size(),
                .msg_control = control.data()};
  if (const IpAddress address = destination.get_ip_address();
      get_address_family(address) == AF_INET) {
    // Overrides SO_BINDTODEVICE, which IPv6 does not allow.
    append_packet_info(header, destination.generic.sa_family, {address, kLoopbackIndex});
  }
  append_control_message(header, SOL_SOCKET, SO_TIMESTAMPING,
                         std::uint32_t{SOF_TIMESTAMPING_TX_SCHED});
  return ::sendmsg(descriptor, &header, MSG_DONTWAIT) == 0;
}

}  // namespace synctree
