#include "linux/udp/frame_header.hpp"

#include <net/ethernet.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/udp.h>

#include "linux/udp/socket_address.hpp"

namespace synctree {
namespace {

constexpr std::uint16_t kIpv4VersionAndLength = 0x4500;
constexpr unsigned kIpv4DscpShift = 2;
constexpr std::uint32_t kIpv6Version = 0x6000'0000;
constexpr unsigned kIpv6DscpShift = 22;
constexpr unsigned kDscpMask = 0x3F;

std::uint32_t sum_words(std::span<const std::uint8_t> bytes) {
  std::uint32_t sum = 0;
  for (std::size_t index = 0; index + 1 < bytes.size(); index += 2)
    sum += boost::endian::load_big_u16(&bytes[index]);
  return bytes.size() % 2 == 0 ? sum : sum + (bytes.back() << 8U);
}

/// Reduces `sum` to the one's complement sum of RFC 1071.
std::uint16_t fold_sum(std::uint32_t sum) {
  sum = (sum & 0xFFFFU) + (sum >> 16U);
  return static_cast<std::uint16_t>(sum + (sum >> 16U));
}

/// Writes the fields before the addresses.
void write_ipv4_fields(ByteWriter& writer, unsigned dscp, std::uint16_t udp_size,
                       std::uint32_t address_sum) {
  std::uint32_t sum = address_sum;
  const auto write_word = [&](std::uint16_t word) {
    writer.write(word);
    sum += word;
  };
  write_word(kIpv4VersionAndLength | dscp << kIpv4DscpShift);
  write_word(sizeof(iphdr) + udp_size);
  write_word(0);  // A packet that cannot be fragmented needs no identification.
  write_word(IP_DF);
  write_word(IPDEFTTL << 8U | IPPROTO_UDP);
  writer.write<std::uint16_t>(~fold_sum(sum));
}

void write_ipv6_fields(ByteWriter& writer, unsigned dscp, std::uint16_t udp_size) {
  writer.write(kIpv6Version | dscp << kIpv6DscpShift);
  writer.write(udp_size);
  writer.write<std::uint8_t>(IPPROTO_UDP);
  writer.write<std::uint8_t>(IPDEFTTL);
}

void read_field(ByteReader& reader, std::span<std::uint8_t> field) {
  std::ranges::copy(reader.read_bytes(field.size()), field.begin());
}

void read_ipv4_header(ByteReader& reader, FrameHeader& header) {
  const unsigned first_word = reader.read<std::uint16_t>();
  reader.require((first_word & 0xFF00U) == kIpv4VersionAndLength);
  header.dscp = first_word >> kIpv4DscpShift & kDscpMask;
  reader.read_bytes(offsetof(iphdr, protocol) - offsetof(iphdr, tot_len));
  reader.require(reader.read<std::uint8_t>() == IPPROTO_UDP);
  reader.read<std::uint16_t>();  // Checksum.
  for (IpAddress* address : {&header.source_address, &header.destination_address}) {
    *address = kIpv4AnyAddress;
    read_field(reader, std::span(*address).last(sizeof(in_addr)));
  }
}

void read_ipv6_header(ByteReader& reader, FrameHeader& header) {
  header.dscp = reader.read<std::uint32_t>() >> kIpv6DscpShift & kDscpMask;
  reader.read<std::uint16_t>();  // Payload length.
  reader.require(reader.read<std::uint8_t>() == IPPROTO_UDP);
  reader.read<std::uint8_t>();  // Hop limit.
  read_field(reader, header.source_address);
  read_field(reader, header.destination_address);
}

/// With a constant `kAddressSize`, every offset is constant.
template <std::size_t kAddressSize>
[[gnu::flatten]] void write_headers(ByteWriter& frame_writer, const FrameHeader& header,
                                    std::size_t payload_size) {
  constexpr bool kIsIpv4 = kAddressSize == sizeof(in_addr);
  constexpr std::size_t kSize =
      ETH_HLEN + (kIsIpv4 ? sizeof(iphdr) : sizeof(ip6_hdr)) + sizeof(udphdr);
  ByteWriter writer(frame_writer.reserve_bytes(kSize));
  const auto source = std::span(header.source_address).template last<kAddressSize>();
  const auto destination = std::span(header.destination_address).template last<kAddressSize>();
  const std::uint32_t address_sum = sum_words(source) + sum_words(destination);
  const auto udp_size = static_cast<std::uint16_t>(sizeof(udphdr) + payload_size);
  writer.write_bytes(header.destination_mac);
  writer.write_bytes(header.source_mac);
  if constexpr (kIsIpv4) {
    writer.write<std::uint16_t>(ETHERTYPE_IP);
    write_ipv4_fields(writer, header.dscp, udp_size, address_sum);
  } else {
    writer.write<std::uint16_t>(ETHERTYPE_IPV6);
    write_ipv6_fields(writer, header.dscp, udp_size);
  }
  writer.write_bytes(source);
  writer.write_bytes(destination);
  writer.write(header.source_port);
  writer.write(header.destination_port);
  writer.write(udp_size);
  writer.write(fold_sum(address_sum + IPPROTO_UDP + udp_size));
}

}  // namespace

void write_frame_header(ByteWriter& writer, const FrameHeader& header, std::size_t payload_size) {
  if (get_address_family(header.source_address) == AF_INET) {
    write_headers<sizeof(in_addr)>(writer, header, payload_size);
  } else {
    write_headers<sizeof(in6_addr)>(writer, header, payload_size);
  }
}

std::optional<FrameHeader> parse_frame_header(std::span<const std::uint8_t> frame) {
  ByteReader reader(frame);
  std::optional<FrameHeader> result(std::in_place);  // A copy would stall on its recent stores.
  FrameHeader& header = *result;
  read_field(reader, header.destination_mac);
  read_field(reader, header.source_mac);
  if (const auto ether_type = reader.read<std::uint16_t>(); ether_type == ETHERTYPE_IP) {
    read_ipv4_header(reader, header);
  } else {
    reader.require(ether_type == ETHERTYPE_IPV6);
    read_ipv6_header(reader, header);
  }
  header.source_port = reader.read<std::uint16_t>();
  header.destination_port = reader.read<std::uint16_t>();
  if (!reader.is_valid()) result.reset();
  return result;
}

std::span<const std::uint8_t> extract_udp_payload(std::span<const std::uint8_t> frame,
                                                  const FrameHeader& header,
                                                  bool is_udp_checksum_verified) {
  constexpr std::uint16_t kValidSum = 0xFFFF;
  using boost::endian::load_big_u16;
  const bool is_ipv4 = load_big_u16(&frame[offsetof(ether_header, ether_type)]) == ETHERTYPE_IP;
  const auto ip_header = frame.subspan(ETH_HLEN, is_ipv4 ? sizeof(iphdr) : sizeof(ip6_hdr));
  const auto datagram = frame.subspan(ETH_HLEN + ip_header.size());
  const std::size_t size = load_big_u16(&datagram[offsetof(udphdr, len)]);
  const bool has_valid_ip_header =
      is_ipv4 ? load_big_u16(&ip_header[offsetof(iphdr, tot_len)]) == sizeof(iphdr) + size &&
                    fold_sum(sum_words(ip_header)) == kValidSum
              : load_big_u16(&ip_header[offsetof(ip6_hdr, ip6_plen)]) == size &&
                    get_address_family(header.source_address) == AF_INET6;
  if (!has_valid_ip_header || size < sizeof(udphdr) || size > datagram.size()) return {};
  const auto addresses = ip_header.last(2 * (is_ipv4 ? sizeof(in_addr) : sizeof(in6_addr)));
  const std::uint16_t checksum = load_big_u16(&datagram[offsetof(udphdr, check)]);
  const std::uint32_t pseudo_header_sum = sum_words(addresses) + IPPROTO_UDP + size;
  // A packet from this host, as over veth, has only the sum that checksum offload would complete.
  const bool has_checksum = (!is_ipv4 || checksum != 0) && checksum != fold_sum(pseudo_header_sum);
  if (has_checksum && !is_udp_checksum_verified &&
      fold_sum(pseudo_header_sum + sum_words(datagram.first(size))) != kValidSum) {
    return {};
  }
  return datagram.first(size).subspan(sizeof(udphdr));
}

}  // namespace synctree
