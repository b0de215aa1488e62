#include "daemon/config/default_identity.hpp"

#include <fmt/format.h>
#include <ifaddrs.h>
#include <net/if_arp.h>
#include <netpacket/packet.h>

#include <fstream>
#include <functional>
#include <map>
#include <memory>

#include "core/text_format.hpp"
#include "util/file_descriptor.hpp"

namespace synctree {
namespace {

constexpr ClockIdentity kGroupBit = ClockIdentity{1} << 56;
constexpr ClockIdentity kLocallyAdministeredBit = ClockIdentity{1} << 57;

/// Returns an empty string if the file does not exist.
std::string read_first_line(const std::string& path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line;
}

/// Returns the MAC address of `interface_name`, or else of the Ethernet interface with the lowest
/// index. Cloned hosts differ in it, and a rename changes neither the address nor the index.
std::string read_mac_address(const std::string& interface_name) {
  ifaddrs* list = nullptr;
  check_system_call(getifaddrs(&list), "cannot list the interfaces for the default clock_identity");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(list, freeifaddrs);
  std::map<int, std::string> addresses_by_index;
  for (const ifaddrs* entry = list; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != AF_PACKET) continue;
    const auto* link = reinterpret_cast<const sockaddr_ll*>(entry->ifa_addr);
    if (link->sll_hatype != ARPHRD_ETHER) continue;
    std::string address(link->sll_addr, link->sll_addr + link->sll_halen);
    if (entry->ifa_name == interface_name) return address;
    addresses_by_index[link->sll_ifindex] = std::move(address);
  }
  return addresses_by_index.empty() ? "" : addresses_by_index.begin()->second;
}

}  // namespace

ClockIdentity derive_identity(const RuntimeConfig& config) {
  const std::string key =
      fmt::format("{} {} {} {}", read_first_line("/etc/machine-id"),
                  read_first_line("/proc/sys/kernel/hostname"),
                  read_mac_address(config.interface_name), format_endpoint(config.bind_endpoint));
  return (std::hash<std::string>{}(key) | kLocallyAdministeredBit) & ~kGroupBit;
}

}  // namespace synctree
