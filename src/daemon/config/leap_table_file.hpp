// Reads files in the format of tzdata's leap-seconds.list.
#pragma once

#include <optional>
#include <string>

#include "core/timescale.hpp"

namespace synctree {

/// Returns the table in the file, or the built-in one if that ends later. Throws `InputError` if
/// the file is unreadable or damaged.
[[nodiscard]] LeapTable read_leap_table(const std::string& path);

/// Returns the offset that a release up to 0.7.0 stored at `path`; empty without a file. Throws
/// like `read_leap_table`.
[[nodiscard]] std::optional<std::int16_t> read_stored_utc_offset(const std::string& path);

}  // namespace synctree
