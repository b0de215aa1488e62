// Whole nodes, with every error of a chain at its limit and of one sign.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include "lab/model/declared_limits.hpp"
#include "lab/scenario_file/scenario_file.hpp"
#include "lab/simulator/simulator.hpp"

namespace synctree::lab {
namespace {

constexpr const char* kChain = R"(
duration_s = 40
warmup_s = 20
timestamp_quantum_ns = 1
timestamp_noise_ns = 0
node = [
  { name = "gm", role = "grandmaster", oscillator = "reference" },
  { name = "relay", role = "relay", oscillator = "local", link = "fibre", parents = ["gm"] },
  { name = "radio", role = "radio", oscillator = "local", link = "fibre", parents = ["relay"] },
]
oscillator.reference.timestamp_bias_ns = { transmit = 50, receive = -50 }
oscillator.reference.declared.max_drift_ppb_per_s = 0
oscillator.reference.declared.max_wander_ppb = 0.01
oscillator.reference.declared.max_error_ns = 400
oscillator.local.timestamp_bias_ns = { transmit = 50, receive = -50 }
oscillator.local.offset_ppb = 1000
oscillator.local.declared = { max_offset_ppb = 1000, max_drift_ppb_per_s = 0.001, max_wander_ppb = 0.01 }
link.fibre.floor_ns = 25000
link.fibre.declared = { max_asymmetry_ns = 300, min_round_trip_ns = 50000 }
)";

/// `max_offset_ppb` limits the drift of the grandmaster, which can begin just after a pulse.
void expect_bound_is_reached(const std::string& settings, double max_offset_ppb = 501,
                             double max_mean_slack_ns = 11) {
  for (const int sign : {-1, 1}) {
    Scenario scenario = parse_scenario(fmt::format(
        "{}\n{}oscillator.reference.phase_offset_ns = {}\nlink.fibre.asymmetry_ns = {}\n"
        "oscillator.reference.declared.max_offset_ppb = {}\n",
        settings, kChain, sign * -400, sign * 300, max_offset_ppb));
    // The slack includes the drift since the last exchange, so one seed's varies by 2 to 3 ns.
    constexpr std::uint64_t kSeedCount = 16;
    double slack_sum_ns = 0;
    for (scenario.seed = 1; scenario.seed <= kSeedCount; ++scenario.seed) {
      EXPECT_TRUE(find_broken_limits(scenario).empty());
      const CheckResult result = simulate_scenario(scenario);
      EXPECT_FALSE(result.has_violations());
      EXPECT_TRUE(result.metrics.all_locked_s);
      slack_sum_ns += result.metrics.min_bound_slack_ns.value().value;
    }
    EXPECT_LT(slack_sum_ns / kSeedCount, max_mean_slack_ns);
  }
}

TEST(ChainLimitsTest, ShortExchange) { expect_bound_is_reached(""); }

TEST(ChainLimitsTest, StandardExchange) {
  expect_bound_is_reached("short_exchange = false", 0.01, 7);
  expect_bound_is_reached("short_exchange = false", 501, 11.5);
}

TEST(ChainLimitsTest, PausedGrandmasterLosesItsReference) {
  expect_bound_is_reached(R"(event = [
  { at_s = 25, action = "pause", nodes = ["gm"] },
  { at_s = 25.01, action = "reference_loss", nodes = ["gm"], step_ppb = 500 },
])",
                          501, 12.5);
}

// The slack includes the possible drift from a pulse until the next exchange.
TEST(ChainLimitsTest, GrandmasterDriftsAtItsLimitAndIsSteeredBack) {
  for (const char* step_ppb : {"-501", "501"}) {
    expect_bound_is_reached(
        fmt::format(
            R"(event = [{{ at_s = 22, duration_s = 6, action = "reference_loss", nodes = ["gm"], step_ppb = {} }}])",
            step_ppb),
        501, 13);
  }
}

}  // namespace
}  // namespace synctree::lab
