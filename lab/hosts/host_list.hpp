// The hosts of a run, as `--hosts` names them.
#pragma once

#include <sys/socket.h>

#include <cstdint>
#include <string>
#include <vector>

namespace synctree::lab {

using HostIndex = std::uint32_t;

/// Each host keeps a connection to every other, within the usual limit of 1,024 open files.
inline constexpr std::size_t kMaxHostCount = 256;

struct HostAddress {
  std::string text;  ///< As the user wrote it.
  sockaddr_storage storage{};
  socklen_t size = 0;

  [[nodiscard]] const sockaddr* get_address() const {
    return reinterpret_cast<const sockaddr*>(&storage);
  }
  [[nodiscard]] bool is_equal(const sockaddr_storage& other) const;
  /// Without the port.
  [[nodiscard]] std::string format_numeric_address() const;
};

/// Parses "ADDRESS:PORT,...", where an address is IPv4, IPv6 in brackets or a host name. Throws
/// `InputError` for a malformed, unresolvable, wildcard or repeated entry.
[[nodiscard]] std::vector<HostAddress> parse_host_list(const std::string& text);

/// Returns a name for messages, such as "host 2 (192.0.2.7:7000)".
[[nodiscard]] std::string describe_host(const std::vector<HostAddress>& hosts, HostIndex index);

}  // namespace synctree::lab
