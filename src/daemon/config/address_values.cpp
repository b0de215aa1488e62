#include "daemon/config/address_values.hpp"

#include <fmt/format.h>

#include "core/text_format.hpp"
#include "linux/udp/socket_address.hpp"
#include "util/toml/toml_reader.hpp"

namespace synctree {

IpAddress to_address(const TomlValue& value) {
  const std::string text = value.to_string();
  const auto address = parse_address(text);
  if (!address) {
    value.throw_error(fmt::format("must be a numeric IPv4 or IPv6 address, got {:?}", text));
  }
  return *address;
}

IpNetwork to_network(const TomlValue& value) {
  const std::string text = value.to_string();
  const auto network = parse_network(text);
  if (!network) {
    value.throw_error(fmt::format("must be an IP address or a CIDR prefix, got {:?}", text));
  }
  IpAddress first_address = network->address;
  for (std::size_t bit = network->prefix_length; bit < 8 * first_address.size(); ++bit) {
    first_address[bit / 8] &= ~(0x80U >> bit % 8);
  }
  if (first_address != network->address) {
    value.throw_error(
        fmt::format("must have no host bits set, got {:?}, a prefix that starts at {}", text,
                    format_address(first_address)));
  }
  return *network;
}

bool is_multicast(const IpAddress& address) {
  constexpr std::uint8_t kIpv4MulticastPrefix = 0xE;
  constexpr std::uint8_t kIpv6MulticastOctet = 0xFF;
  return get_address_family(address) == AF_INET
             ? address[kIpv4MappedPrefix.size()] >> 4 == kIpv4MulticastPrefix
             : address[0] == kIpv6MulticastOctet;
}

}  // namespace synctree
