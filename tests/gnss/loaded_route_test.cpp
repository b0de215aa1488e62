// A calibrated link behind four switches with 12 µs frames at 60% load, in a GNSS outage.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "tests/gnss/observed_run.hpp"

namespace synctree::lab {
namespace {

constexpr int kSeedCount = 10;

struct LoadedRouteScenario {
  std::string floor = "floor_window_s = 60";
  int rate_hz = 16;
  std::string events;

  [[nodiscard]] ObservedRun simulate_seed(int seed) const {
    return ObservedRun{fmt::format(
        R"(
duration_s = 600
warmup_s = 190
seed = {0}
radio_rate_hz = {1}
node = [
  {{ name = "gm", role = "grandmaster", oscillator = "stable_rubidium" }},
  {{ name = "radio", role = "radio", oscillator = "drifting_tcxo", link = "leased", parents = ["gm"], gnss_error_ns = 100 }},
]
event = [{{ at_s = 200, action = "reference_loss", nodes = ["radio"] }}, {2}]
oscillator.stable_rubidium.declared = {{ max_offset_ppb = 1, max_drift_ppb_per_s = 0, max_wander_ppb = 0.1, max_error_ns = 40 }}
oscillator.drifting_tcxo = {{ offset_ppb = 4600, random_walk_ppb = 0.1, declared = {{ max_offset_ppb = 5000, max_drift_ppb_per_s = 5, max_wander_ppb = 2 }} }}
link.leased = {{ floor_ns = 50000, jitter_down = {4}, jitter_up = {4}, declared = {{ max_asymmetry_change_ns = 20, {3} }} }}
link.saturated = {{ floor_ns = 50000, jitter_down = {5}, jitter_up = {5}, declared = {{ max_asymmetry_change_ns = 20, {3} }} }}
)",
        seed, rate_hz, events, floor,
        R"({ model = "fifo", switches = 4, frame_ns = 12000, load = 0.6 })",
        R"({ model = "fifo", switches = 5, frame_ns = 12000, load = 0.8 })")};
  }

  [[nodiscard]] int count_false_bounds() const {
    int false_bound_count = 0;
    for (int seed = 1; seed <= kSeedCount; ++seed) {
      if (simulate_seed(seed).result.metrics.min_bound_slack_ns.value().value < 0)
        ++false_bound_count;
    }
    return false_bound_count;
  }
};

TEST(LoadedRouteTest, BoundHoldsIfARestartHidesARouteWithinTheScatter) {
  const LoadedRouteScenario scenario{.events = R"(
{ at_s = 304.5, duration_s = 1, action = "crash", nodes = ["radio"] },
{ at_s = 305, action = "shift_delay", down_ns = -8000, up_ns = 8300, nodes = ["radio"] })"};
  EXPECT_EQ(scenario.count_false_bounds(), 0);
}

TEST(LoadedRouteTest, RecentCalibrationMatchesNeitherALongerNorAShorterRoute) {
  for (const int up_ns : {15'300, 14'700}) {
    const LoadedRouteScenario scenario{.floor = "min_round_trip_ns = 99700",
                                       .rate_hz = 4,
                                       .events = fmt::format(R"(
{{ at_s = 215, duration_s = 145, action = "set_link", link = "saturated", nodes = ["radio"] }},
{{ at_s = 305, action = "shift_delay", down_ns = -15000, up_ns = {}, nodes = ["radio"] }})",
                                                             up_ns)};
    EXPECT_EQ(scenario.count_false_bounds(), 0) << up_ns;
  }
}

}  // namespace
}  // namespace synctree::lab
