#include "linux/udp/request_ring.hpp"

#include <fmt/format.h>
#include <linux/if_ether.h>
#include <linux/net_tstamp.h>
#include <net/if_arp.h>

#include "core/prefetch.hpp"
#include "linux/network_interface.hpp"
#include "linux/udp/frame_header.hpp"
#include "linux/udp/steering_program.hpp"

namespace synctree {
namespace {

constexpr unsigned kSlotSize = 512;
// The requests that a full core receives in about `kMaxBacklogAge`.
constexpr unsigned kSlotCount = 16'384;
// The kernel aligns the IP header to 16 bytes.
static_assert(TPACKET2_HDRLEN + 16 + FrameHeader::kMaxSize + kMaxRawRequestSize <= kSlotSize);

}  // namespace

RequestRing::RequestRing(const RuntimeConfig& config, std::uint32_t worker_index, int event_socket)
    : endpoint_(config.bind_endpoint),
      interface_index_(find_interface_index(config.interface_name)),
      worker_index_(worker_index),
      socket_(create_packet_socket()),
      ring_(socket_.get(), PACKET_RX_RING, kSlotSize, kSlotCount) {
  if (config.timestamp_mode == TimestampMode::kHardware) {
    set_socket_option(socket_.get(), SOL_PACKET, PACKET_TIMESTAMP,
                      int{SOF_TIMESTAMPING_RAW_HARDWARE}, "PACKET_TIMESTAMP");
  }
  attach_steering_program(build_steering_program(config.worker_count, {}));
  attach_socket_filter(event_socket, SO_ATTACH_FILTER, build_udp_filter(endpoint_));
  link_ =
      bind_packet_socket(socket_.get(), config.interface_name,
                         get_address_family(endpoint_.address) == AF_INET ? ETH_P_IP : ETH_P_IPV6);
  if (link_.sll_hatype != ARPHRD_ETHER && link_.sll_hatype != ARPHRD_LOOPBACK) {
    throw std::runtime_error(
        fmt::format("server.raw_requests requires an Ethernet interface, but {:?} has link type {}",
                    config.interface_name, link_.sll_hatype));
  }
}

void RequestRing::restore_binding() {
  // This has no effect while the socket is bound, and fails while the interface is absent.
  std::ignore = ::bind(socket_.get(), reinterpret_cast<const sockaddr*>(&link_), sizeof(link_));
}

void RequestRing::attach_steering_program(std::span<const sock_filter> program) {
  attach_socket_filter(socket_.get(), SO_ATTACH_FILTER,
                       build_ring_filter(endpoint_, interface_index_, program, worker_index_));
}

std::size_t RequestRing::receive_requests() {
  for (std::size_t index = 0; index < size_; ++index) ring_.store_status(index, TP_STATUS_KERNEL);
  ring_.advance(size_);
  for (size_ = 0; size_ < kBatchCapacity && (ring_.load_status(size_) & TP_STATUS_USER) != 0;) {
    prefetch_bytes(std::as_bytes(ring_.get_slot(size_++).first(3 * kCacheLineSize)));
  }
  for (std::size_t index = 0; index < size_; ++index) packets_[index] = parse_slot(index);
  return size_;
}

IncomingPacket RequestRing::parse_slot(std::size_t index) const {
  const tpacket2_hdr& slot = ring_.get_header(index);
  const auto frame = ring_.get_slot(index).subspan(slot.tp_mac, slot.tp_snaplen);
  const auto header = parse_frame_header(frame);
  if (!header) return {};
  // A packet from this host has no checksum yet.
  const bool is_verified = (slot.tp_status & (TP_STATUS_CSUM_VALID | TP_STATUS_CSUMNOTREADY)) != 0;
  return {{.address = header->source_address,
           .event_port = header->source_port,
           .interface_index = is_link_local(header->source_address) ? interface_index_ : 0},
          Channel::kEvent,
          extract_udp_payload(frame, *header, is_verified),
          std::nullopt,
          true};
}

std::optional<Duration> RequestRing::find_timestamp(std::size_t index, TimestampMode mode) const {
  const tpacket2_hdr& slot = ring_.get_header(index);
  const std::uint32_t flag =
      mode == TimestampMode::kHardware ? TP_STATUS_TS_RAW_HARDWARE : TP_STATUS_TS_SOFTWARE;
  if ((slot.tp_status & flag) == 0) return std::nullopt;
  return slot.tp_sec * 1s + slot.tp_nsec * 1ns;
}

}  // namespace synctree
