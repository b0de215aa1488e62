#include "linux/phc/driver_traits.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <filesystem>

namespace synctree {
namespace {

std::string read_driver_name(int phc_index) {
  // The parent of a PHC is a bus device, or the network interface of one.
  for (const char* link : {"device/driver", "device/device/driver"}) {
    const std::string path = fmt::format("/sys/class/ptp/ptp{}/{}", phc_index, link);
    std::array<char, PATH_MAX> target{};
    if (::readlink(path.c_str(), target.data(), target.size() - 1) > 0) {
      return std::filesystem::path(target.data()).filename();
    }
  }
  return {};
}

}  // namespace

DriverTraits get_driver_traits(std::string_view name, std::int32_t max_adjustment_ppb) {
  // igb reports this for all of its devices but the 82576, whose multiplier has 23 bits.
  constexpr std::int32_t kFineIgbMaxAdjustmentPpb = 62'499'999;
  if (name == "ice" || (name == "igb" && max_adjustment_ppb == kFineIgbMaxAdjustmentPpb)) {
    return {.resolution_ppb = 1, .keeps_adjustment = true};
  }
  if (name == "i40e") return {.resolution_ppb = 1};
  return {.stamps_one_step_sync = name != "macb",
          .keeps_adjustment = name == "mlx5_core" || name == "bnxt_en" || name == "macb"};
}

DriverTraits find_driver_traits(int phc_index, std::int32_t max_adjustment_ppb) {
  return get_driver_traits(read_driver_name(phc_index), max_adjustment_ppb);
}

}  // namespace synctree
