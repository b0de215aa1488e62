// A calibrated link behind four switches with 12 µs frames at 60% load, in a GNSS outage.
#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "tests/gnss/observed_run.hpp"

namespace synctree::lab {
namespace {

constexpr int kSeedCount = 10;

struct LoadedRouteResult {
  int false_bound_count = 0;
  double mean_locked_ratio = 0;
  double min_locked_ratio = 1;
};

struct LoadedRouteScenario {
  std::string floor = "floor_window_s = 60";
  std::string oscillator = "drifting_tcxo";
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
  {{ name = "radio", role = "radio", oscillator = "{2}", link = "leased", parents = ["gm"], gnss_error_ns = 100 }},
]
event = [{{ at_s = 200, action = "reference_loss", nodes = ["radio"] }}, {3}]
oscillator.stable_rubidium.declared = {{ max_offset_ppb = 1, max_drift_ppb_per_s = 0, max_wander_ppb = 0.1, max_error_ns = 40 }}
oscillator.drifting_tcxo = {{ offset_ppb = 4600, random_walk_ppb = 0.1, declared = {{ max_offset_ppb = 5000, max_drift_ppb_per_s = 5, max_wander_ppb = 2 }} }}
oscillator.crystal = {{ offset_ppb = 4600, declared = {{ max_offset_ppb = 100000, max_drift_ppb_per_s = 20, max_wander_ppb = 100 }} }}
link.leased = {{ floor_ns = 50000, jitter_down = {5}, jitter_up = {5}, declared = {{ max_asymmetry_change_ns = 20, {4} }} }}
link.saturated = {{ floor_ns = 50000, jitter_down = {6}, jitter_up = {6}, declared = {{ max_asymmetry_change_ns = 20, {4} }} }}
)",
        seed, rate_hz, oscillator, events, floor,
        R"({ model = "fifo", switches = 4, frame_ns = 12000, load = 0.6 })",
        R"({ model = "fifo", switches = 5, frame_ns = 12000, load = 0.8 })")};
  }

  [[nodiscard]] LoadedRouteResult simulate_seeds() const {
    LoadedRouteResult result;
    for (int seed = 1; seed <= kSeedCount; ++seed) {
      const auto metrics = simulate_seed(seed).result.metrics;
      const double locked_ratio = metrics.locked_ratio.value();
      result.false_bound_count += metrics.min_bound_slack_ns.value().value < 0 ? 1 : 0;
      result.mean_locked_ratio += locked_ratio / kSeedCount;
      result.min_locked_ratio = std::min(result.min_locked_ratio, locked_ratio);
    }
    return result;
  }
};

TEST(LoadedRouteTest, BoundHoldsIfARestartHidesARouteWithinTheScatter) {
  const LoadedRouteScenario scenario{.events = R"(
{ at_s = 304.5, duration_s = 1, action = "crash", nodes = ["radio"] },
{ at_s = 305, action = "shift_delay", down_ns = -8000, up_ns = 8300, nodes = ["radio"] })"};
  EXPECT_EQ(scenario.simulate_seeds().false_bound_count, 0);
}

TEST(LoadedRouteTest, KnownFailureSteadyLoadInterruptsTheLockOfACrystal) {
  const LoadedRouteResult result = LoadedRouteScenario{.oscillator = "crystal"}.simulate_seeds();
  EXPECT_EQ(result.false_bound_count, 0);
  EXPECT_GT(result.mean_locked_ratio, 0.65);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(result.min_locked_ratio, 0.9), "min_locked_ratio");
}

TEST(LoadedRouteTest, RecentCalibrationMatchesNeitherALongerNorAShorterRoute) {
  for (const int up_ns : {15'300, 14'700}) {
    const LoadedRouteScenario scenario{.floor = "min_round_trip_ns = 99700",
                                       .rate_hz = 4,
                                       .events = fmt::format(R"(
{{ at_s = 215, duration_s = 145, action = "set_link", link = "saturated", nodes = ["radio"] }},
{{ at_s = 305, action = "shift_delay", down_ns = -15000, up_ns = {}, nodes = ["radio"] }})",
                                                             up_ns)};
    EXPECT_EQ(scenario.simulate_seeds().false_bound_count, 0) << up_ns;
  }
}

}  // namespace
}  // namespace synctree::lab
