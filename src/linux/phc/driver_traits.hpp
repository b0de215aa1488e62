// What the kernel does not report about a PHC, and the daemon cannot measure. See docs/nics.md.
#pragma once

#include <cstdint>
#include <string_view>

namespace synctree {

/// The defaults are for a driver that is not known.
struct DriverTraits {
  /// Limit on the rounding of a frequency adjustment. The default covers a multiplier of 23 bits
  /// after a truncation to whole ppb, as in mlx5.
  double resolution_ppb = 121;
  bool stamps_one_step_sync = true;
  /// No link change clears the frequency adjustment without also resetting the time.
  bool keeps_adjustment = false;
};

[[nodiscard]] DriverTraits get_driver_traits(std::string_view name,
                                             std::int32_t max_adjustment_ppb);

/// Identifies the driver through the PHC, because a VLAN or bond hides that of its port.
[[nodiscard]] DriverTraits find_driver_traits(int phc_index, std::int32_t max_adjustment_ppb);

}  // namespace synctree
