// The oscillator, link and burst classes of the link catalogue.
#pragma once

#include <string_view>

namespace synctree::bench {

// Asymmetries reach their declared limits, so that no slack hides a wrong bound.
inline constexpr std::string_view kClasses = R"(
[oscillator.ocxo]
offset_ppb = 1000
white_fm_ppb = 0.01
random_walk_ppb = 0.01
wobble_ppb = 1
wobble_period_s = [100, 600]
declared = { max_offset_ppb = 1111, max_drift_ppb_per_s = 0.073, max_wander_ppb = 0.13 }

[oscillator.tcxo]
offset_ppb = 4600
white_fm_ppb = 0.3
random_walk_ppb = 0.1
temperature_ppb_per_c = 10
ambient_swing_c = 1
declared = { max_offset_ppb = 5270, max_drift_ppb_per_s = 0.351, max_wander_ppb = 1.9 }

[oscillator.wobbling]
offset_ppb = 4600
wobble_ppb = 10
wobble_period_s = [100, 600]
random_walk_ppb = 0.1
declared = { max_offset_ppb = 5080, max_drift_ppb_per_s = 0.729, max_wander_ppb = 1.0 }

[oscillator.crystal]
offset_ppb = 95000
white_fm_ppb = 5
random_walk_ppb = 2
temperature_ppb_per_c = 200
ambient_swing_c = 2
declared = { max_offset_ppb = 100000, max_drift_ppb_per_s = 13, max_wander_ppb = 15 }

[oscillator.loose]
offset_ppb = 1000
random_walk_ppb = 0.01
wobble_ppb = 1
wobble_period_s = [100, 600]
declared = { max_offset_ppb = 100000, max_drift_ppb_per_s = 20, max_wander_ppb = 100 }

[oscillator.constant]
offset_ppb = 1000
declared = { max_offset_ppb = 1000, max_drift_ppb_per_s = 0, max_wander_ppb = 0 }

[oscillator.tight]
wobble_ppb = 10
wobble_period_s = [30, 30]
declared = { max_offset_ppb = 10, max_drift_ppb_per_s = 2.095, max_wander_ppb = 0 }

[link.fibre]
floor_ns = [100000, 100000]
asymmetry_ns = [-30, 30]
jitter_down = { model = "fifo", switches = 2, frame_ns = 1200, load = 0.6 }
jitter_up = { model = "fifo", switches = 2, frame_ns = 1200, load = 0.3 }
declared = { max_asymmetry_ns = 30 }

[link.microwave]
floor_ns = [100000, 100000]
asymmetry_ns = [-60, 60]
jitter_down = { model = "exponential", mean_ns = 1500 }
jitter_up = { model = "exponential", mean_ns = 1500 }
declared = { max_asymmetry_ns = 60 }

[link.access]
floor_ns = [100000, 100000]
asymmetry_ns = [-100, 100]
jitter_down = { model = "fifo", switches = 2, frame_ns = 12000, load = 0.6 }
jitter_up = { model = "fifo", switches = 2, frame_ns = 12000, load = 0.3 }
declared = { max_asymmetry_ns = 100 }

[link.shared]
floor_ns = [100000, 100000]
asymmetry_ns = [-10, 10]
jitter_down = { model = "exponential", mean_ns = 10000 }
jitter_up = { model = "exponential", mean_ns = 10000 }
declared = { max_asymmetry_ns = 10 }

[link.congested]
floor_ns = [100000, 100000]
asymmetry_ns = [-100, 100]
jitter_down = { model = "exponential", mean_ns = 50000 }
jitter_up = { model = "exponential", mean_ns = 5000 }
declared = { max_asymmetry_ns = 100 }

[link.gamma2]
floor_ns = [100000, 100000]
asymmetry_ns = [-100, 100]
jitter_down = { model = "gamma", shape = 2, scale_ns = 2000 }
jitter_up = { model = "gamma", shape = 2, scale_ns = 1000 }
declared = { max_asymmetry_ns = 100 }

[link.gamma4]
floor_ns = [100000, 100000]
asymmetry_ns = [-100, 100]
jitter_down = { model = "gamma", shape = 4, scale_ns = 1000 }
jitter_up = { model = "fifo", switches = 1, frame_ns = 1200, load = 0.1 }
declared = { max_asymmetry_ns = 100 }

[link.gamma8]
floor_ns = [100000, 100000]
asymmetry_ns = [-100, 100]
jitter_down = { model = "gamma", shape = 8, scale_ns = 500 }
jitter_up = { model = "fifo", switches = 1, frame_ns = 1200, load = 0.1 }
declared = { max_asymmetry_ns = 100 }

[link.mixed]
floor_ns = [100000, 100000]
asymmetry_ns = [-10, 10]
jitter_down = { model = "gamma", shape = 1.5, scale_ns = 8000 }
jitter_up = { model = "exponential", mean_ns = 20000 }
declared = { max_asymmetry_ns = 10 }

[link.mixed-steep]
floor_ns = [100000, 100000]
asymmetry_ns = [-10, 10]
jitter_down = { model = "gamma", shape = 3, scale_ns = 8000 }
jitter_up = { model = "exponential", mean_ns = 20000 }
declared = { max_asymmetry_ns = 10 }

[link.uniform]
floor_ns = [100000, 100000]
asymmetry_ns = [-100, 100]
jitter_down = { model = "uniform", range_ns = [0, 20000] }
jitter_up = { model = "uniform", range_ns = [0, 2000] }
declared = { max_asymmetry_ns = 100 }

[link.priority8]
floor_ns = [100000, 100000]
asymmetry_ns = [-100, 100]
jitter_down = { model = "priority", switches = 8, frame_ns = 1200, load = 0.8 }
jitter_up = { model = "priority", switches = 8, frame_ns = 1200, load = 0.2 }
declared = { max_asymmetry_ns = 100 }

[link.priority5]
floor_ns = [100000, 100000]
asymmetry_ns = [-100, 100]
jitter_down = { model = "priority", switches = 5, frame_ns = 12000, load = 0.6 }
jitter_up = { model = "priority", switches = 5, frame_ns = 12000, load = 0.6 }
declared = { max_asymmetry_ns = 100 }

[link.fifo8]
floor_ns = [100000, 100000]
asymmetry_ns = [-100, 100]
jitter_down = { model = "fifo", switches = 8, frame_ns = 1200, load = 0.8 }
jitter_up = { model = "fifo", switches = 8, frame_ns = 1200, load = 0.5 }
declared = { max_asymmetry_ns = 100 }

[link.fifo5]
floor_ns = [100000, 100000]
asymmetry_ns = [-100, 100]
jitter_down = { model = "fifo", switches = 5, frame_ns = 12000, load = 0.6 }
jitter_up = { model = "fifo", switches = 5, frame_ns = 12000, load = 0.4 }
declared = { max_asymmetry_ns = 100 }

[link.undeclared]
floor_ns = [100000, 100000]
asymmetry_ns = [-5000, 5000]
jitter_down = { model = "fifo", switches = 2, frame_ns = 12000, load = 0.6 }
jitter_up = { model = "fifo", switches = 2, frame_ns = 12000, load = 0.3 }

[link.declared]
floor_ns = [100000, 100000]
asymmetry_ns = [-100, 100]
jitter_down = { model = "fifo", switches = 2, frame_ns = 12000, load = 0.6 }
jitter_up = { model = "fifo", switches = 2, frame_ns = 12000, load = 0.3 }
declared = { max_asymmetry_ns = 100, min_round_trip_ns = 200000 }

[burst.cross]
delay_ns = [0, 2000000]
on_s = { model = "exponential", mean = 2, max = 15 }
off_s = { model = "exponential", mean = 4, min = 0.5 }

[burst.long]
delay_ns = [0, 2000000]
on_s = { model = "exponential", mean = 5 }
off_s = { model = "exponential", mean = 5 }

[burst.pareto]
delay_ns = [0, 2000000]
on_s = { model = "pareto", min = 1, shape = 1.2, max = 60 }
off_s = { model = "exponential", mean = 4, min = 0.2 }

[burst.narrow]
delay_ns = [50000, 60000]
on_s = { model = "exponential", mean = 5 }
off_s = { model = "exponential", mean = 5 }

[burst.constant]
delay_ns = [0, 2000000]

[burst.standing]
delay_ns = [200000, 201000]
)";

}  // namespace synctree::bench
