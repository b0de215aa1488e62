#include "frame_builder.hpp"

#include <bit>
#include <numeric>

#include "linux/socket_address.hpp"

namespace synctree::bench {
namespace {

constexpr std::array<std::uint8_t, ETH_HLEN> kEthernetHeader{2, 0, 0, 0, 0, 1,    2,
                                                             0, 0, 0, 0, 2, 0x08, 0x00};

struct Headers {
  iphdr ip;
  udphdr udp;
};

std::uint16_t compute_checksum(const iphdr& header) {
  const auto words = std::bit_cast<std::array<std::uint16_t, sizeof(header) / 2>>(header);
  std::uint32_t sum = std::accumulate(words.begin(), words.end(), 0U);
  sum = (sum & 0xFFFF) + (sum >> 16);
  return ~(sum + (sum >> 16));
}

}  // namespace

std::span<std::uint8_t> build_frame(const Endpoint& source, const OutgoingPacket& packet,
                                    std::span<std::uint8_t> buffer) {
  const sockaddr_in from = SocketAddress::create(AF_INET, source, packet.channel).ipv4;
  const sockaddr_in to = SocketAddress::create(AF_INET, packet.destination, packet.channel).ipv4;
  const std::size_t ip_size = sizeof(Headers) + packet.payload.size();
  Headers headers{.ip = {.ihl = 5,
                         .version = 4,
                         .tot_len = htons(ip_size),
                         .frag_off = htons(IP_DF),
                         .ttl = IPDEFTTL,
                         .protocol = IPPROTO_UDP,
                         .saddr = from.sin_addr.s_addr,
                         .daddr = to.sin_addr.s_addr}};
  headers.ip.check = compute_checksum(headers.ip);
  headers.udp.source = from.sin_port;
  headers.udp.dest = to.sin_port;
  headers.udp.len = htons(ip_size - sizeof(iphdr));
  std::ranges::copy(kEthernetHeader, buffer.begin());
  std::memcpy(&buffer[ETH_HLEN], &headers, sizeof(headers));
  std::ranges::copy(packet.payload, &buffer[ETH_HLEN + sizeof(headers)]);
  return buffer.first(ETH_HLEN + ip_size);
}

std::optional<IncomingPacket> parse_frame(const Endpoint& destination,
                                          std::span<const std::uint8_t> frame) {
  Headers headers{};
  if (frame.size() < ETH_HLEN + sizeof(headers) || frame[12] != 0x08 || frame[13] != 0x00)
    return std::nullopt;
  std::memcpy(&headers, &frame[ETH_HLEN], sizeof(headers));
  const unsigned channel_index = ntohs(headers.udp.dest) - destination.event_port;
  if (headers.ip.protocol != IPPROTO_UDP || channel_index > 1) return std::nullopt;
  const SocketAddress source{.ipv4 = {AF_INET, headers.udp.source, {headers.ip.saddr}}};
  return IncomingPacket{
      {source.get_ip_address(), static_cast<std::uint16_t>(source.get_port() - channel_index)},
      static_cast<Channel>(channel_index),
      frame.subspan(ETH_HLEN + sizeof(headers))};
}

}  // namespace synctree::bench
