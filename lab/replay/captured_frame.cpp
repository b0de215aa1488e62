#include "lab/replay/captured_frame.hpp"

#include <linux/if_ether.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/udp.h>

#include <bit>

#include "ptp/wire/byte_stream.hpp"
#include "ptp/wire/layout.hpp"

namespace synctree::lab {
namespace {

template <typename Header>
Header read_header(ByteReader& reader) {
  std::array<std::uint8_t, sizeof(Header)> bytes{};
  std::ranges::copy(reader.read_bytes(bytes.size()), bytes.begin());
  return std::bit_cast<Header>(bytes);
}

IpAddress map_ipv4_address(std::uint32_t network_order_address) {
  return std::bit_cast<IpAddress>(std::array{0U, 0U, htonl(0xFFFF), network_order_address});
}

/// Advances `reader` to the UDP header, or invalidates it.
void read_ip_header(ByteReader& reader, std::uint16_t ether_type, CapturedMessage& message) {
  if (ether_type == ETH_P_IPV6) {
    const auto header = read_header<ip6_hdr>(reader);
    reader.require(header.ip6_nxt == IPPROTO_UDP);
    message = {std::bit_cast<IpAddress>(header.ip6_src), std::bit_cast<IpAddress>(header.ip6_dst)};
    message.padding_size = 2;
    return;
  }
  const auto header = read_header<iphdr>(reader);
  reader.require(ether_type == ETH_P_IP && header.protocol == IPPROTO_UDP &&
                 (ntohs(header.frag_off) & IP_OFFMASK) == 0);
  reader.read_bytes(header.ihl * sizeof(std::uint32_t) - sizeof(header));  // Options.
  message = {map_ipv4_address(header.saddr), map_ipv4_address(header.daddr)};
}

}  // namespace

void CapturedMessage::skip_message() {
  ByteReader reader(payload);
  reader.read_bytes(layout::kLengthOffset);
  const std::size_t size = reader.read<std::uint16_t>() + padding_size;
  const bool has_next_message = size >= layout::kHeaderSize && size < payload.size();
  payload = payload.subspan(has_next_message ? size : payload.size());
}

std::optional<CapturedMessage> find_ptp_message(std::span<const std::uint8_t> frame,
                                                LinkLayer link_layer) {
  if (frame.size() < link_layer.header_size) return std::nullopt;
  auto ether_type = ByteReader(frame.subspan(link_layer.ether_type_offset)).read<std::uint16_t>();
  ByteReader reader(frame.subspan(link_layer.header_size));
  while (ether_type == ETH_P_8021Q || ether_type == ETH_P_8021AD) {
    reader.read<std::uint16_t>();  // The priority and VLAN identifier.
    ether_type = reader.read<std::uint16_t>();
  }
  CapturedMessage message;
  if (ether_type != ETH_P_1588) {
    constexpr std::uint16_t kEventPort = Endpoint{}.event_port;
    read_ip_header(reader, ether_type, message);
    const std::uint16_t port = ntohs(read_header<udphdr>(reader).dest);
    reader.require(port == kEventPort || port == kEventPort + 1);
  }
  message.payload = reader.read_bytes(reader.get_remaining_size());
  return reader.is_valid() ? std::optional(message) : std::nullopt;
}

}  // namespace synctree::lab
