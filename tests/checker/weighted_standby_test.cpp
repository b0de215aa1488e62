// loop and traceability on the edges to weighted standbys.
#include <gtest/gtest.h>

#include "tests/checker/scripted_network.hpp"

namespace synctree::lab {
namespace {

constexpr ParentMask kSecondParent = 0b10;

/// Runs `script` on a network in which relay-b follows relay-a.
Counts check_below_one_grandmaster(const Script& script) {
  return count_violations(run_script(make_test_scenario(), [&](ScriptedRead& read) {
    if (read.node == kRelayB) {
      read.parent = kRelayA;
      read.grandmaster = kGrandmasterA;
    }
    script(read);
  }));
}

TEST(WeightedStandby, ClosesALoop) {
  const Counts counts = check_below_one_grandmaster([](ScriptedRead& read) {
    if (read.matches(kRelayA, 50s, 51s)) read.weighted_standbys = kSecondParent;
  });
  EXPECT_EQ(counts, (Counts{{"loop", 1}}));
}

TEST(WeightedStandby, MayTraceToAnotherGrandmasterForTwoSeconds) {
  const auto check_weight_until = [](ScenarioTime end) {
    return check_below_one_grandmaster([&](ScriptedRead& read) {
      if (read.matches(kRadio, 10s, end)) read.weighted_standbys = kSecondParent;
      if (read.matches(kRelayB, 50s)) read.parent = read.grandmaster = kGrandmasterB;
    });
  };
  EXPECT_EQ(check_weight_until(52s), Counts{});
  EXPECT_EQ(check_weight_until(52050ms), (Counts{{"traceability", 1}}));
}

TEST(WeightedStandby, NeedsExchangesOnTheWire) {
  const Counts counts = check_below_one_grandmaster([](ScriptedRead& read) {
    if (read.matches(kRadio, 10s, 53s)) read.weighted_standbys = kSecondParent;
    if (read.matches(kRadio, 50s)) read.standby_exchange_count = 0;
  });
  EXPECT_TRUE(counts.contains("traceability"));
}

TEST(WeightedStandby, HasTheRestOfTheWindowOfAChainThatItJoinedLate) {
  Scenario scenario = make_test_scenario(R"({ at_s = 50, action = "crash", nodes = ["relay-a"] })");
  scenario.nodes[kRadio].parents.push_back(scenario.nodes[kRelayA].parents.front());
  const auto check_weight_until = [&](ScenarioTime end) {
    return count_violations(run_script(scenario, [&](ScriptedRead& read) {
      if (read.node == kRadio) read.parent = kGrandmasterA;
      if (read.matches(kRelayB, 50050ms, 53s)) {
        read.parent = kRelayA;
        read.grandmaster = kGrandmasterA;
      }
      if (read.matches(kRelayB, 52s, 53s)) read.state = ClockState::kHoldover;
      if (read.matches(kRadio, 50100ms, end)) read.weighted_standbys = 0b10;
    }));
  };
  EXPECT_EQ(check_weight_until(52s), Counts{});
  EXPECT_EQ(check_weight_until(52050ms), (Counts{{"traceability", 1}}));
}

}  // namespace
}  // namespace synctree::lab
