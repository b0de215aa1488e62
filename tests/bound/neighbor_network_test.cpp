// The relative bound between simulated nodes.
#include <gtest/gtest.h>

#include "lab/scenario_file/scenario_file.hpp"
#include "lab/simulator/simulator.hpp"

namespace synctree::lab {
namespace {

/// The two radios' first common relay is two links above each.
constexpr std::string_view kNetwork = R"(
duration_s = 40
warmup_s = 20
neighbor_pairs = 1
node = [
  { name = "gm", role = "grandmaster", oscillator = "gm" },
  { name = "top", role = "relay", oscillator = "local", link = "wide", parents = ["gm"] },
  { name = "left", role = "relay", oscillator = "local", link = "fibre", parents = ["top"] },
  { name = "right", role = "relay", oscillator = "local", link = "fibre", parents = ["top"] },
  { name = "a", role = "radio", oscillator = "local", link = "fibre", parents = ["left"] },
  { name = "b", role = "radio", oscillator = "local", link = "fibre", parents = ["right"] },
]
oscillator.gm.declared = { max_offset_ppb = 10, max_drift_ppb_per_s = 0, max_wander_ppb = 1, max_error_ns = 40 }
oscillator.local.offset_ppb = 900
oscillator.local.declared = { max_offset_ppb = 1000, max_drift_ppb_per_s = 0.1, max_wander_ppb = 0.1 }
link.fibre = { floor_ns = 50000, declared = { max_asymmetry_ns = 30, min_round_trip_ns = 99950 } }
link.wide = { floor_ns = 50000, declared = { max_asymmetry_ns = 1000, min_round_trip_ns = 99950 } }
)";

CheckResult simulate_network(const std::string& keys) {
  CheckResult result = simulate_scenario(parse_scenario(keys + std::string(kNetwork)));
  for (const Failure& failure : result.get_promise(Promise::kRelativeBound).first_violations)
    ADD_FAILURE() << to_seconds(failure.time) << " s: " << failure.detail;
  return result;
}

TEST(NeighborNetworkTest, LinksAboveTheCommonRelayCancel) {
  const Metrics metrics = simulate_network("authentication = true").metrics;
  EXPECT_GT(metrics.bound_p50_ns.value(), 1000);
  EXPECT_LT(metrics.max_relative_bound_ns.value().value, 500);
}

TEST(NeighborNetworkTest, TableOfARelayEndsWithItsOscillator) {
  simulate_network(
      R"(event = [{ at_s = 25, action = "crash", nodes = ["left"], duration_s = 0.1, power_cycle = true }])");
}

}  // namespace
}  // namespace synctree::lab
