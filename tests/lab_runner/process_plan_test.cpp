#include "lab/runner/process_plan.hpp"

#include <gmock/gmock.h>

#include "tests/lab_model/test_scenario.hpp"

namespace synctree::lab {
namespace {

using testing::ElementsAre;

constexpr std::size_t kServerCount = 3;

struct PlanSummary {
  std::size_t daemon_count = 0;
  std::vector<std::size_t> host_sizes;
};

std::vector<NodeIndex> list_nodes(const Scenario& scenario) { return scenario.match_nodes({"*"}); }

PlanSummary summarize_plan(const TestScenario& test_scenario, std::uint32_t core_count,
                           std::size_t max_open_file_count = SIZE_MAX) {
  const Scenario scenario = test_scenario.parse_text();
  PlanSummary summary;
  for (const PlannedProcess& process :
       plan_processes(scenario, list_nodes(scenario), {core_count, max_open_file_count})) {
    if (process.is_radio_host) {
      summary.host_sizes.push_back(process.nodes.size());
    } else {
      EXPECT_EQ(process.nodes.size(), 1);
      ++summary.daemon_count;
    }
  }
  return summary;
}

TEST(ProcessPlan, RadiosShareHostsOnlyPastTheLimitOfTheMachine) {
  const TestScenario scenario{.settings = "radio_scale = 600"};
  EXPECT_EQ(summarize_plan(scenario, 32).daemon_count, kServerCount + 600);
  const PlanSummary small_machine = summarize_plan(scenario, 2);
  EXPECT_EQ(small_machine.daemon_count, kServerCount);
  EXPECT_THAT(small_machine.host_sizes, ElementsAre(500, 100));
}

TEST(ProcessPlan, OtherLoadLowersTheProcessLimit) {
  Scenario scenario = TestScenario{.settings = "radio_scale = 1000"}.parse_text();
  const auto has_hosts = [&] {
    return plan_processes(scenario, list_nodes(scenario), {8}).back().is_radio_host;
  };
  EXPECT_FALSE(has_hosts());
  scenario.radio_rate_hz = 64;
  EXPECT_TRUE(has_hosts());
  scenario.radio_rate_hz = 16;
  scenario.nodes.resize(scenario.nodes.size() + 400, {.role = Role::kRelay});
  EXPECT_TRUE(has_hosts());
}

TEST(ProcessPlan, HostsShrinkAtHigherRates) {
  const TestScenario scenario{.settings = "radio_scale = 300\nradio_rate_hz = 32"};
  EXPECT_THAT(summarize_plan(scenario, 2).host_sizes, ElementsAre(250, 50));
}

TEST(ProcessPlan, HostsShrinkToTheLimitOnOpenFiles) {
  const TestScenario scenario{.settings = "radio_scale = 300"};
  EXPECT_THAT(summarize_plan(scenario, 2, 1024).host_sizes, ElementsAre(128, 128, 44));
}

TEST(ProcessPlan, PollIntervalGrowsWithServersPerCoreWithinTheExchangePeriods) {
  Scenario scenario = TestScenario{}.parse_text();
  EXPECT_EQ(plan_poll_interval(scenario, list_nodes(scenario), 2), 4ms);
  scenario.nodes.resize(81, {.role = Role::kRelay});
  EXPECT_EQ(plan_poll_interval(scenario, list_nodes(scenario), 10), 10ms);
  scenario.nodes.resize(401, {.role = Role::kRelay});
  EXPECT_EQ(plan_poll_interval(scenario, list_nodes(scenario), 50), 10ms);
  scenario.nodes.resize(8000, {.role = Role::kRadio});
  EXPECT_EQ(plan_poll_interval(scenario, list_nodes(scenario), 50), 15'625us);
  scenario.nodes.resize(401);
  EXPECT_EQ(plan_poll_interval(scenario, list_nodes(scenario), 2), 15'625us);
  scenario.radio_rate_hz = 128;
  EXPECT_EQ(plan_poll_interval(scenario, list_nodes(scenario), 2), 4ms);
}

TEST(ProcessPlan, HundredsOfFaultedRadiosShareHostsIfTheOthersDo) {
  TestScenario scenario{
      .settings = "radio_scale = 3400",
      .events = "{ at_s = 5, action = 'crash', nodes = ['radio-[1-8][0-9][0-9]'] }"};
  const PlanSummary summary = summarize_plan(scenario, 8);
  EXPECT_EQ(summary.daemon_count, kServerCount);
  EXPECT_THAT(summary.host_sizes, ElementsAre(500, 500, 500, 500, 500, 100, 500, 300));
  scenario.settings = "radio_scale = 1000";
  EXPECT_EQ(summarize_plan(scenario, 8).daemon_count, kServerCount + 1000);
}

TEST(ProcessPlan, FaultedRadiosNeverShareAHostWithOthers) {
  TestScenario scenario{.settings = "radio_scale = 300",
                        .events =
                            "{ at_s = 5, action = 'crash', nodes = ['radio-?'] },"
                            "{ at_s = 9, action = 'pause', nodes = ['radio-1[12]'] }"};
  const PlanSummary own_processes = summarize_plan(scenario, 2);
  EXPECT_EQ(own_processes.daemon_count, kServerCount + 12);
  EXPECT_THAT(own_processes.host_sizes, ElementsAre(288));

  scenario.settings += "\nmax_radio_processes = 11";
  EXPECT_THAT(summarize_plan(scenario, 2).host_sizes, ElementsAre(288, 10, 2));
}

}  // namespace
}  // namespace synctree::lab
