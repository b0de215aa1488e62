#include "daemon/config/address_values.hpp"

#include <fmt/format.h>

#include "core/text_format.hpp"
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

}  // namespace synctree
