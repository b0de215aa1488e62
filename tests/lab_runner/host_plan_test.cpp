#include "lab/runner/host_plan.hpp"

#include <gmock/gmock.h>

#include <set>

#include "lab/hosts/crossing_statistics.hpp"
#include "tests/lab_model/test_scenario.hpp"

namespace synctree::lab {
namespace {

using testing::HasSubstr;
using testing::Optional;

TEST(HostPlan, BalancesTheLoadAndKeepsRadiosWithTheirPreferredRelay) {
  Scenario scenario = TestScenario{.settings = "radio_scale = 1000"}.parse_text();
  for (NodeIndex node = kRadioNode; node < scenario.nodes.size(); node += 2) {
    std::ranges::reverse(scenario.nodes[node].parents);
  }
  const std::vector<HostIndex> hosts = assign_hosts(scenario, std::array{1U, 1U});
  EXPECT_NEAR(list_host_nodes(hosts, 0).size(), 500, 10);
  std::size_t separated_count = 0;
  for (NodeIndex node = kRadioNode; node < scenario.nodes.size(); ++node) {
    if (hosts[node] != hosts[scenario.nodes[node].parents.front().node]) ++separated_count;
  }
  EXPECT_LT(separated_count, 10);
}

TEST(HostPlan, GivesASlowHostLess) {
  const Scenario scenario = TestScenario{.settings = "radio_scale = 1000"}.parse_text();
  const std::vector<HostIndex> hosts = assign_hosts(scenario, std::array{400U, 100U, 500U});
  EXPECT_NEAR(list_host_nodes(hosts, 1).size(), 100, 5);
}

TEST(HostPlan, GivesAFastHostNoMoreThanTheMedianOne) {
  EXPECT_THAT(limit_capacities({0, 0, 900, 100, 400}), testing::ElementsAre(0, 0, 400, 100, 400));
  EXPECT_THROW(std::ignore = limit_capacities({0, 0}), InputError);
}

TEST(HostPlan, GivesAHostWithoutCapacityNoNode) {
  const Scenario scenario = TestScenario{.settings = "radio_scale = 1000"}.parse_text();
  const std::vector<HostIndex> hosts = assign_hosts(scenario, std::array{0U, 1U, 0U, 1U, 0U});
  EXPECT_THAT(std::set(hosts.begin(), hosts.end()), testing::ElementsAre(1, 3));
}

TEST(HostPlan, AssignsRelaysThatPreferEachOther) {
  Scenario scenario = TestScenario{}.parse_text();
  for (const NodeIndex node : {kFirstRelayNode, kSecondRelayNode}) {
    std::ranges::reverse(scenario.nodes[node].parents);
  }
  const std::vector<HostIndex> hosts = assign_hosts(scenario, std::vector(200, 1U));
  EXPECT_EQ(std::set(hosts.begin(), hosts.end()).size(), 4);
  EXPECT_LT(std::ranges::max(hosts), 200);
}

TEST(CrossingStatistics, VoidsARunOnlyPastALimit) {
  CrossingStatistics statistics{.slow_time = 1s, .max_clock_skew = 19ms, .late_packet_count = 19};
  for (int index = 0; index < 1000; ++index)
    statistics.latencies.add_latency(index < 19 ? 900ms : 2ms);
  EXPECT_EQ(statistics.find_void_reason(10s), std::nullopt);
  EXPECT_EQ(statistics.latencies.compute_quantile(0.5), 2100us);

  statistics.dropped_bundle_count = 1;
  EXPECT_THAT(statistics.find_void_reason(10s), Optional(HasSubstr("dropped 1 bundles")));
  statistics.late_packet_count += 5;
  EXPECT_THAT(statistics.find_void_reason(10s), Optional(HasSubstr("2.4% took over 62.5 ms")));
  statistics.slow_time = 2s;
  EXPECT_THAT(statistics.find_void_reason(10s), Optional(HasSubstr("took over 20 ms")));
  statistics.latencies.add_latency(1100ms);
  EXPECT_THAT(statistics.find_void_reason(10s), Optional(HasSubstr("took 1.1 s")));
}

}  // namespace
}  // namespace synctree::lab
