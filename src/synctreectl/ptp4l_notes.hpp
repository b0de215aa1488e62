// Explains why an option of ptp4l has no key in synctreed.toml.
#pragma once

#include <string_view>

namespace synctree {

[[nodiscard]] std::string_view explain_unused_option(std::string_view name);

}  // namespace synctree
