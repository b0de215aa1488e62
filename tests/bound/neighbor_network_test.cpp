// The relative bound between simulated nodes.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "lab/scenario_file/scenario_file.hpp"
#include "lab/simulator/simulator.hpp"

namespace synctree::lab {
namespace {

/// The two radios' first common relay is two links above each.
constexpr std::string_view kNodes = R"(
warmup_s = 20
node = [
  { name = "gm", role = "grandmaster", oscillator = "gm" },
  { name = "top", role = "relay", oscillator = "local", link = "wide", parents = ["gm"] },
  { name = "left", role = "relay", oscillator = "local", link = "fibre", parents = ["top"] },
  { name = "right", role = "relay", oscillator = "local", link = "fibre", parents = ["top"] },
  { name = "a", role = "radio", oscillator = "local", link = "fibre", parents = ["left"] },
  { name = "b", role = "radio", oscillator = "local", link = "fibre", parents = ["right"] },
]
)";
constexpr std::string_view kSettings = R"(
duration_s = 40
neighbor_pairs = 1
oscillator.gm.declared = { max_offset_ppb = 10, max_drift_ppb_per_s = 0, max_wander_ppb = 1, max_error_ns = 40 }
oscillator.local.offset_ppb = 900
oscillator.local.declared = { max_offset_ppb = 1000, max_drift_ppb_per_s = 0.1, max_wander_ppb = 0.1 }
link.fibre = { floor_ns = 50000, declared = { max_asymmetry_ns = 30, min_round_trip_ns = 99950 } }
link.wide = { floor_ns = 50000, declared = { max_asymmetry_ns = 1000, min_round_trip_ns = 99950 } }
)";

CheckResult simulate_network(std::string_view keys, std::string_view nodes = kNodes) {
  CheckResult result =
      simulate_scenario(parse_scenario(fmt::format("{}{}{}", keys, nodes, kSettings)));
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

TEST(NeighborNetworkTest, StoppedRadioKeepsACommitmentMadeUnderAFalseLimit) {
  const CheckResult result = simulate_network(R"(event = [
    { at_s = 0, action = "reconfigure", nodes = ["a"], duration_s = 25.7, add = { delay_asymmetry_ns = 9000 } },
    { at_s = 25.6, action = "crash", nodes = ["b"], duration_s = 5 },
  ])");
  EXPECT_GT(result.get_promise(Promise::kRelativeBound).excused_count, 0);
}

// Each node fails over to its second parent, so 35 relays are on mixtures of the two chains.
TEST(NeighborNetworkTest, FullTableKeepsTheChainOfFirstParents) {
  constexpr int kLevelCount = 7;
  std::string events = "event = [\n";
  std::string nodes = R"(
warmup_s = 30
node = [
  { name = "gm", role = "grandmaster", oscillator = "gm" },
  { name = "r1", role = "relay", oscillator = "local", link = "wide", parents = ["gm"], count = 8 },
  { name = "top", role = "radio", oscillator = "local", link = "fibre", parents = ["r1-0"] },
)";
  for (int level = 2; level <= kLevelCount + 1; ++level) {
    for (int index = 0; index <= kLevelCount + 1 - level; ++index) {
      nodes +=
          fmt::format(R"({{ name = "r{0}-{2}", role = "{4}", parents = ["r{1}-{2}", "r{1}-{3}"], )"
                      R"(oscillator = "local", link = "fibre" }},)",
                      level, level - 1, index, index + 1, level > kLevelCount ? "radio" : "relay");
      events += fmt::format(
          R"({{ at_s = 18, action = "partition", nodes = ["r{0}-{2}"], peers = ["r{1}-{2}"], )"
          R"(duration_s = 4 }},)",
          level, level - 1, index);
    }
  }
  const Metrics metrics = simulate_network(events + "]", nodes + "]").metrics;
  // True time would give more than the 2,000 ns of the two wide links.
  EXPECT_LT(metrics.max_relative_bound_ns.value().value, 1500);
}

}  // namespace
}  // namespace synctree::lab
