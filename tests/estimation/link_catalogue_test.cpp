// Seeded trials on the lab's oscillator, jitter and burst models.
#include <gtest/gtest.h>

#include "bench/estimation/link_cases.hpp"
#include "bench/estimation/link_trial.hpp"
#include "bench/estimation/random_routes.hpp"
#include "lab/scenario_file/scenario_file.hpp"

namespace synctree::bench {
namespace {

constexpr std::uint64_t kSeedCount = 12;

std::vector<std::string> list_cases(std::string_view prefix) {
  std::vector<std::string> names;
  for (const LinkCase& link_case : get_link_cases()) {
    if (link_case.name.starts_with(prefix)) names.emplace_back(link_case.name);
  }
  return names;
}

std::string format_name(const testing::TestParamInfo<std::string>& info) {
  std::string name = info.param.substr(info.param.find('/') + 1);
  std::ranges::replace(name, '-', '_');
  return name;
}

/// Expects the truth inside the interval on every seed, and passes each result to `check_result`.
template <typename Check>
void check_trials(const LinkCase& link_case, const Check& check_result) {
  const lab::Scenario scenario = make_scenario(link_case);
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    SCOPED_TRACE(testing::Message() << link_case.name << ", seed " << seed);
    const TrialResult result = run_trial(scenario, seed);
    EXPECT_LE(result.max_excess_ns, 0);
    check_result(result);
  }
}

using HealthyLink = testing::TestWithParam<std::string>;

TEST_P(HealthyLink, ContainsTruthAndRaisesNoAlarm) {
  check_trials(find_link_case(GetParam()), [](const TrialResult& result) {
    EXPECT_EQ(result.oscillator_fault_count, 0);
    EXPECT_EQ(result.route_change_count, 0);
  });
}
INSTANTIATE_TEST_SUITE_P(Steady, HealthyLink, testing::ValuesIn(list_cases("steady/")),
                         format_name);
INSTANTIATE_TEST_SUITE_P(Load, HealthyLink, testing::ValuesIn(list_cases("load/")), format_name);

using RouteChange = testing::TestWithParam<std::string>;

TEST_P(RouteChange, KeepsTheTimeAndRecoversTheBound) {
  check_trials(find_link_case(GetParam()), [](const TrialResult& result) {
    EXPECT_EQ(result.oscillator_fault_count, 0);
    EXPECT_GE(result.route_change_count, 2);
    EXPECT_LT(result.max_error_ns, 500);
    EXPECT_LT(result.final_bound_ns, 1000);
  });
}
INSTANTIATE_TEST_SUITE_P(Catalogue, RouteChange,
                         testing::Values("route/standing-queue", "route/one-way-longer",
                                         "route/one-way-shorter", "route/one-way-small",
                                         "route/one-way-ramp", "route/both-ramp",
                                         "route/both-small", "route/both-longer",
                                         "route/both-shorter", "route/unequal", "route/declared"),
                         format_name);

TEST(RandomRoutes, ContainTruthAndCountNoFault) {
  for (std::uint64_t seed = 1; seed <= 1500; ++seed) {
    const TrialResult result = run_trial(lab::parse_scenario(generate_route_scenario(seed)), seed);
    EXPECT_LE(result.max_excess_ns, 0) << "seed " << seed;
    EXPECT_EQ(result.oscillator_fault_count, 0) << "seed " << seed;
  }
}

// In each trial, the two directions are first idle at different times.
TEST(RandomRoutes, FloorsSeenInTurnDoNotGiveARoundTrip) {
  for (const std::uint64_t seed : {33'066, 34'688, 49'128}) {
    const std::string text = generate_route_scenario(seed, {.is_start_up_only = true});
    EXPECT_LE(run_trial(lab::parse_scenario(text), seed).max_excess_ns, 0) << "seed " << seed;
  }
}

// A longer route ends while a ramp begins, so a fit with a wrong rate has the previous round trip.
TEST(RandomRoutes, ImpossibleRateDoesNotHideAFallenFloor) {
  constexpr std::uint64_t kSeed = 166'845;
  const std::string text = generate_route_scenario(kSeed, {.first_event_s = 45});
  EXPECT_LE(run_trial(lab::parse_scenario(text), kSeed).max_excess_ns, 0);
}

using OscillatorFault = testing::TestWithParam<std::string>;

TEST_P(OscillatorFault, IsCountedWithItsUndoThroughBursts) {
  check_trials(find_link_case(GetParam()), [](const TrialResult& result) {
    EXPECT_GE(result.oscillator_fault_count, 2);
    EXPECT_EQ(result.route_change_count, 0);
  });
}
INSTANTIATE_TEST_SUITE_P(Catalogue, OscillatorFault,
                         testing::Values("fault/phase", "fault/phase-small", "fault/phase-second",
                                         "fault/phase-37-seconds", "fault/phase-shared",
                                         "fault/phase-undeclared", "fault/frequency",
                                         "fault/frequency-large", "fault/ramp"),
                         format_name);

TEST(LinkCatalogue, PhaseStepIsCountedQuicklyWithoutBursts) {
  check_trials(find_link_case("fault/phase-no-bursts"), [](const TrialResult& result) {
    EXPECT_GT(result.detection_s, 0);
    EXPECT_LT(result.detection_s, 1.5);
  });
}

// In each trial, a queued packet of the old route lies just below the new floor.
TEST(LinkCatalogue, PacketOfTheOldRouteDoesNotSetTheNewFloor) {
  for (const auto& [name, seed] :
       {std::pair{"route/unequal", 62}, {"route/unequal", 153}, {"route/shared-both", 10054}}) {
    const TrialResult result = run_trial(make_scenario(find_link_case(name)), seed);
    EXPECT_LE(result.max_excess_ns, 0) << name << ", seed " << seed;
    EXPECT_EQ(result.oscillator_fault_count, 0) << name << ", seed " << seed;
  }
}

TEST(LinkCatalogue, EstimateIsFarBelowTheJitter) {
  for (const auto& [name, limit] : {std::pair{"steady/access", 20},
                                    {"steady/chain-relay", 200},
                                    {"steady/undeclared", 20},
                                    {"steady/loose-limits", 60}}) {
    check_trials(find_link_case(name), [limit_ns = limit](const TrialResult& result) {
      EXPECT_LT(result.max_error_ns, limit_ns);
    });
  }
}

}  // namespace
}  // namespace synctree::bench
