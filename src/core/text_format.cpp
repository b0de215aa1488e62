#include "core/text_format.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>

namespace synctree {
namespace {

constexpr std::string_view kMappedPrefix = "::ffff:";
constexpr unsigned kMappedPrefixBitCount = 96;
constexpr unsigned kAddressBitCount = 128;

bool is_ipv4_text(std::string_view text) { return text.find(':') == std::string_view::npos; }

}  // namespace

std::optional<IpAddress> parse_address(const std::string& text) {
  const std::string ipv6_text = is_ipv4_text(text) ? std::string(kMappedPrefix) + text : text;
  IpAddress address{};
  if (text.find_first_of(".:") == std::string::npos) return std::nullopt;
  if (inet_pton(AF_INET6, ipv6_text.c_str(), address.data()) != 1) return std::nullopt;
  return address;
}

std::optional<IpNetwork> parse_network(const std::string& text) {
  const std::size_t slash_index = text.find('/');
  const auto address = parse_address(text.substr(0, slash_index));
  if (!address) return std::nullopt;
  if (slash_index == std::string::npos) return IpNetwork{*address};
  const auto length = parse_integer<std::uint8_t>(text.substr(slash_index + 1), 10);
  if (!length) return std::nullopt;
  const unsigned bit_count = *length + (is_ipv4_text(text) ? kMappedPrefixBitCount : 0);
  if (bit_count > kAddressBitCount) return std::nullopt;
  return IpNetwork{*address, static_cast<std::uint8_t>(bit_count)};
}

std::optional<ClockIdentity> parse_identity(std::string text) {
  for (const char separator : {'.', ':', '-'}) std::erase(text, separator);
  if (text.size() != 2 * sizeof(ClockIdentity)) return std::nullopt;
  return parse_integer<ClockIdentity>(text, 16);
}

std::string format_address(const IpAddress& address) {
  std::array<char, INET6_ADDRSTRLEN> buffer{};
  std::string_view text = inet_ntop(AF_INET6, address.data(), buffer.data(), buffer.size());
  if (text.starts_with(kMappedPrefix) && text.find('.') != std::string_view::npos) {
    text.remove_prefix(kMappedPrefix.size());
  }
  return std::string(text);
}

std::optional<MacAddress> parse_mac_address(std::string_view text) {
  MacAddress address{};
  if (text.size() != 3 * address.size() - 1) return std::nullopt;
  for (std::size_t index = 0; index < address.size(); ++index) {
    const auto octet = parse_integer<std::uint8_t>(text.substr(3 * index, 2), 16);
    const char separator = index == 0 ? ':' : text[3 * index - 1];
    if (!octet || (separator != ':' && separator != '-')) return std::nullopt;
    address[index] = *octet;
  }
  return address;
}

std::string format_mac_address(const MacAddress& address) {
  return fmt::format("{:02X}", fmt::join(address, ":"));
}

std::string format_endpoint(const Endpoint& endpoint) {
  const std::string address = format_address(endpoint.address);
  return is_ipv4_text(address) ? fmt::format("{}:{}", address, endpoint.event_port)
                               : fmt::format("[{}]:{}", address, endpoint.event_port);
}

std::string format_identity(ClockIdentity identity) {
  return fmt::format("{:06x}.{:04x}.{:06x}", identity >> 40, (identity >> 24) & 0xFFFF,
                     identity & 0xFFFFFF);
}

}  // namespace synctree
