// The text forms of addresses and clock identities.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "core/data_sets.hpp"
#include "core/packet.hpp"

namespace synctree {

/// Parses a numeric IPv4 or IPv6 address.
[[nodiscard]] std::optional<IpAddress> parse_address(const std::string& text);
/// Parses "ADDRESS/PREFIX_LENGTH", or a single address.
[[nodiscard]] std::optional<IpNetwork> parse_network(const std::string& text);
/// Parses 16 hexadecimal digits; '.', ':' and '-' are ignored.
[[nodiscard]] std::optional<ClockIdentity> parse_identity(std::string text);

[[nodiscard]] std::string format_address(const IpAddress& address);
/// Returns "192.0.2.1:319" or "[2001:db8::1]:319".
[[nodiscard]] std::string format_endpoint(const Endpoint& endpoint);
/// Returns the form that linuxptp prints, such as "001122.fffe.334455".
[[nodiscard]] std::string format_identity(ClockIdentity identity);

}  // namespace synctree
