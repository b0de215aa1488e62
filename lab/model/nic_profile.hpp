// The behaviour of Linux NIC drivers that the lab reproduces. docs/nics.md gives the sources.
#pragma once

#include <array>
#include <cstdint>

#include "core/interval.hpp"
#include "core/time.hpp"

namespace synctree::lab {

enum class NicModel : std::uint8_t { kIdeal, kIgb, kI40e, kIce, kMlx5, kBnxt, kMacb };

struct NicProfile {
  const char* name = "ideal";       ///< In a scenario file.
  const char* driver_name = "lab";  ///< As in sysfs.

  std::uint32_t timestamp_slot_count = 0;  ///< Pending transmit timestamps; 0 is unlimited.
  Interval timestamp_delay_ns;             ///< From egress until the timestamp can be read.
  Duration min_timestamp_interval{};       ///< Between two transmit timestamps becoming readable.
  /// Before Linux 6.1.72, only a packet that requests a software timestamp gets an OPT_ID.
  bool numbers_hardware_timestamps = false;
  bool stamps_one_step_sync = true;
  /// The driver claims a packet only after its software timestamp, so the socket gets both.
  bool reports_both_timestamps = false;

  std::int32_t max_adjustment_ppb = 1'000'000;
  double adjustment_step_ppb = 0;  ///< An adjustment is truncated to a multiple of this.
  Duration adjustment_latency{};
  double adjustment_failure_probability = 0;  ///< Of EIO, which leaves the frequency unchanged.
  Duration step_loss{};  ///< What a step by read-modify-write takes from the PHC.

  bool link_flap_resets_phc = false;
  bool link_change_clears_adjustment = false;
};

/// Indexed by `NicModel`.
inline constexpr std::array kNicProfiles{NicProfile{.numbers_hardware_timestamps = true},
                                         NicProfile{.name = "igb",
                                                    .driver_name = "igb",
                                                    .timestamp_slot_count = 1,
                                                    .timestamp_delay_ns = {20e3, 100e3},
                                                    .max_adjustment_ppb = 62'499'999,
                                                    .adjustment_step_ppb = 1e9 / 0x1p35,
                                                    .step_loss = 4us,
                                                    .link_flap_resets_phc = true},
                                         NicProfile{.name = "i40e",
                                                    .driver_name = "i40e",
                                                    .timestamp_slot_count = 1,
                                                    .timestamp_delay_ns = {20e3, 60e3},
                                                    .max_adjustment_ppb = 999'999'999,
                                                    .adjustment_step_ppb = 1e9 / 0x199999999,
                                                    .link_change_clears_adjustment = true},
                                         NicProfile{.name = "ice",
                                                    .driver_name = "ice",
                                                    .timestamp_slot_count = 64,
                                                    .timestamp_delay_ns = {600e3, 600e3},
                                                    .min_timestamp_interval = 600us,
                                                    .max_adjustment_ppb = 100'000'000,
                                                    .adjustment_step_ppb = 1e9 / 0x13b13b13b,
                                                    .adjustment_latency = 400us,
                                                    .adjustment_failure_probability = 0.01},
                                         NicProfile{.name = "mlx5",
                                                    .driver_name = "mlx5_core",
                                                    .timestamp_delay_ns = {5e3, 30e3},
                                                    .max_adjustment_ppb = 50'000'000,
                                                    .adjustment_step_ppb = 1e9 / 0x1p23},
                                         NicProfile{.name = "bnxt",
                                                    .driver_name = "bnxt_en",
                                                    .timestamp_slot_count = 1,
                                                    .timestamp_delay_ns = {100e3, 500e3},
                                                    .max_adjustment_ppb = 31'000'000,
                                                    .adjustment_step_ppb = 1,
                                                    .adjustment_latency = 100us},
                                         NicProfile{.name = "macb",
                                                    .driver_name = "macb",
                                                    .timestamp_delay_ns = {20e3, 100e3},
                                                    .stamps_one_step_sync = false,
                                                    .reports_both_timestamps = true,
                                                    .max_adjustment_ppb = 64'000'000,
                                                    .adjustment_step_ppb = 1e9 / 0x1p26}};

[[nodiscard]] constexpr const NicProfile& get_nic_profile(NicModel model) {
  return kNicProfiles.at(static_cast<std::size_t>(model));
}

[[nodiscard]] constexpr const char* to_string(NicModel model) {
  return get_nic_profile(model).name;
}

}  // namespace synctree::lab
