// An encoded short-exchange reply, in which only the fields of one exchange remain to be written.
#pragma once

#include <array>
#include <cstdint>

#include "ptp/wire/event_format.hpp"

namespace synctree {

/// Made by `MessagePort::encode_template`, and valid until that port is reconfigured.
struct ReplyTemplate {
  std::array<std::uint8_t, kEventMessageSize> bytes{};
  std::size_t size = 0;              ///< Without the AUTHENTICATION TLV.
  std::size_t freshness_offset = 0;  ///< Used only if the port has keys.
  std::uint64_t config_version = 0;  ///< Zero in an empty template.
  bool has_version_2 = true;
};

}  // namespace synctree
