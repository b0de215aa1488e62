// Queries the management socket of synce4l.
#pragma once

#include <cstdint>
#include <string>

#include "core/time.hpp"

namespace synctree {

/// synce4l rejects a longer device name.
inline constexpr std::size_t kMaxSynce4lNameLength = 15;

/// Returns the SSM code of the input that the DPLL of `device_name` is locked to. Without one,
/// synce4l answers with "do not use", 0xF. `timeout` limits each system call. Throws
/// std::runtime_error with the cause.
[[nodiscard]] std::uint8_t query_quality_level(const std::string& socket_path,
                                               const std::string& device_name, Duration timeout);

}  // namespace synctree
