// IP addresses and prefixes in the configuration file.
#pragma once

#include "core/packet.hpp"

namespace synctree {

class TomlValue;

/// Both throw `InputError` with the file, line and key.
[[nodiscard]] IpAddress to_address(const TomlValue& value);
[[nodiscard]] IpNetwork to_network(const TomlValue& value);
[[nodiscard]] bool is_multicast(const IpAddress& address);

}  // namespace synctree
