#include "lab/hosts/host_list.hpp"

#include <fmt/format.h>
#include <netdb.h>

#include <boost/algorithm/string.hpp>
#include <cstring>

#include "core/text_format.hpp"
#include "util/input_file.hpp"

namespace synctree::lab {
namespace {

bool is_wildcard(const sockaddr_storage& address) {
  if (address.ss_family == AF_INET) {
    return reinterpret_cast<const sockaddr_in&>(address).sin_addr.s_addr == INADDR_ANY;
  }
  return IN6_IS_ADDR_UNSPECIFIED(&reinterpret_cast<const sockaddr_in6&>(address).sin6_addr);
}

HostAddress parse_host(const std::string& text) {
  const std::size_t separator = text.rfind(':');
  std::string name = text.substr(0, separator);
  const std::string port = separator == std::string::npos ? "" : text.substr(separator + 1);
  const bool has_brackets = name.starts_with('[') && name.ends_with(']');
  if (has_brackets) name = name.substr(1, name.size() - 2);
  if (name.empty() || (!has_brackets && name.find(':') != std::string::npos) ||
      parse_integer<std::uint16_t>(port).value_or(0) == 0) {
    throw InputError(fmt::format(
        "--hosts entry {:?} must be ADDRESS:PORT, with a port from 1 to 65535 and an IPv6 address "
        "in brackets",
        text));
  }
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  if (const int error = ::getaddrinfo(name.c_str(), port.c_str(), &hints, &results); error != 0) {
    throw InputError(
        fmt::format("--hosts entry {:?} cannot be resolved: {}", text, ::gai_strerror(error)));
  }
  HostAddress host{.text = text, .size = results->ai_addrlen};
  std::memcpy(&host.storage, results->ai_addr, host.size);
  ::freeaddrinfo(results);
  if (is_wildcard(host.storage)) {
    throw InputError(fmt::format("--hosts entry {:?} must name one host, not a wildcard", text));
  }
  return host;
}

}  // namespace

bool HostAddress::is_equal(const sockaddr_storage& other) const {
  return std::memcmp(&storage, &other, size) == 0;
}

std::string HostAddress::format_numeric_address() const {
  std::array<char, NI_MAXHOST> buffer{};
  ::getnameinfo(get_address(), size, buffer.data(), buffer.size(), nullptr, 0, NI_NUMERICHOST);
  return buffer.data();
}

std::vector<HostAddress> parse_host_list(const std::string& text) {
  std::vector<std::string> entries;
  boost::split(entries, text, [](char character) { return character == ','; });
  if (entries.size() > kMaxHostCount) {
    throw InputError(
        fmt::format("--hosts has {} entries, but at most {}", entries.size(), kMaxHostCount));
  }
  std::vector<HostAddress> hosts;
  for (const std::string& entry : entries) {
    const HostAddress host = parse_host(boost::trim_copy(entry));
    for (const HostAddress& other : hosts) {
      if (other.storage.ss_family != host.storage.ss_family) {
        throw InputError(
            fmt::format("--hosts mixes IPv4 and IPv6: {:?} and {:?}", other.text, host.text));
      }
      if (host.is_equal(other.storage)) {
        throw InputError(fmt::format("--hosts names {:?} twice", host.text));
      }
    }
    hosts.push_back(host);
  }
  return hosts;
}

std::string describe_host(const std::vector<HostAddress>& hosts, HostIndex index) {
  return fmt::format("host {} ({})", index, hosts[index].text);
}

}  // namespace synctree::lab
