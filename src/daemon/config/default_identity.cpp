#include "daemon/config/default_identity.hpp"

#include <fmt/format.h>

#include <fstream>
#include <functional>

#include "core/text_format.hpp"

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

}  // namespace

ClockIdentity derive_identity(const RuntimeConfig& config) {
  const std::string key =
      fmt::format("{} {} {} {} {}", read_first_line("/etc/machine-id"),
                  read_first_line("/proc/sys/kernel/hostname"), config.interface_name,
                  read_first_line(fmt::format("/sys/class/net/{}/address", config.interface_name)),
                  format_endpoint(config.bind_endpoint));
  return (std::hash<std::string>{}(key) | kLocallyAdministeredBit) & ~kGroupBit;
}

}  // namespace synctree
