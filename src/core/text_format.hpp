// The text forms of integers, addresses and clock identities.
#pragma once

#include <charconv>
#include <optional>
#include <string>
#include <string_view>

#include "core/data_sets.hpp"
#include "core/frame.hpp"

namespace synctree {

/// Empty unless all of `text` is a value of `Integer`.
template <typename Integer>
[[nodiscard]] std::optional<Integer> parse_integer(std::string_view text, int base = 10) {
  Integer value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, base);
  return error == std::errc{} && end == text.end() ? std::optional(value) : std::nullopt;
}

/// Parses a numeric IPv4 or IPv6 address.
[[nodiscard]] std::optional<IpAddress> parse_address(const std::string& text);
/// Parses "ADDRESS/PREFIX_LENGTH", or a single address.
[[nodiscard]] std::optional<IpNetwork> parse_network(const std::string& text);
/// Parses six pairs of hexadecimal digits, separated by ':' or '-'.
[[nodiscard]] std::optional<MacAddress> parse_mac_address(std::string_view text);
/// Parses 16 hexadecimal digits; '.', ':' and '-' are ignored.
[[nodiscard]] std::optional<ClockIdentity> parse_identity(std::string text);

[[nodiscard]] std::string format_address(const IpAddress& address);
[[nodiscard]] std::string format_mac_address(const MacAddress& address);
/// Returns "192.0.2.1:319" or "[2001:db8::1]:319".
[[nodiscard]] std::string format_endpoint(const Endpoint& endpoint);
/// Returns the form that linuxptp prints, such as "001122.fffe.334455".
[[nodiscard]] std::string format_identity(ClockIdentity identity);

}  // namespace synctree
