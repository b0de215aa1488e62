// A grandmaster, a relay and radios, without noise.
#pragma once

#include "lab/scenario_file/scenario_file.hpp"

namespace synctree::lab {

inline constexpr NodeIndex kRelay = 1;
inline constexpr NodeIndex kRadio = 2;

/// The relay's bound grows by 10 ns in each second of holdover, and the radio's by 100 ns.
inline Scenario make_chain(const std::string& events, int radio_count = 1) {
  return parse_scenario("event = [" + events + "]\nradio_scale = " + std::to_string(radio_count) +
                        R"(
duration_s = 240
warmup_s = 90
radio_rate_hz = 4
relay_rate_hz = 4
timestamp_quantum_ns = 1
timestamp_noise_ns = 0
node = [
  { name = "gm", role = "grandmaster", oscillator = "reference" },
  { name = "relay", role = "relay", oscillator = "relay", link = "fibre", parents = ["gm"] },
  { name = "radio", count = 1, role = "radio", oscillator = "radio", link = "fibre", parents = ["relay"] },
]
[oscillator]
reference.declared = { max_offset_ppb = 1, max_drift_ppb_per_s = 0, max_wander_ppb = 1, max_error_ns = 40 }
relay.declared = { max_offset_ppb = 1, max_drift_ppb_per_s = 1, max_wander_ppb = 9 }
radio.declared = { max_offset_ppb = 10, max_drift_ppb_per_s = 1, max_wander_ppb = 90 }
[link.fibre]
floor_ns = 50000
declared = { max_asymmetry_ns = 200, min_round_trip_ns = 100000 }
[burst.queue]
delay_ns = 100000
)");
}

}  // namespace synctree::lab
