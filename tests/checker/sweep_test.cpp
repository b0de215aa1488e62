#include "lab/sweep/sweep.hpp"

#include <gmock/gmock.h>

#include <set>

#include "lab/model/declared_limits.hpp"
#include "lab/simulator/simulator.hpp"
#include "tests/checker/broken_node.hpp"
#include "tests/checker/scripted_network.hpp"

namespace synctree::lab {
namespace {

TEST(Sweep, GeneratesEachScenarioFromItsSeedAndIndex) {
  EXPECT_EQ(generate_scenario(1, 2), generate_scenario(1, 2));
  EXPECT_NE(generate_scenario(1, 2), generate_scenario(1, 3));
  EXPECT_NE(generate_scenario(1, 2), generate_scenario(2, 2));
}

TEST(Sweep, CoversEveryActionAndModelWithinTheDeclaredLimits) {
  std::set<EventAction> actions;
  std::set<JitterModel> jitter_models;
  std::size_t node_count = 0;
  std::size_t required_count = 0;
  std::size_t mutual_link_count = 0;
  for (std::uint64_t index = 0; index < 300; ++index) {
    const Scenario scenario = parse_scenario(generate_scenario(1, index));
    EXPECT_TRUE(find_broken_limits(scenario).empty()) << index;
    for (const ScenarioEvent& event : scenario.events) actions.insert(event.action);
    for (const ScenarioLink& link : scenario.links) {
      jitter_models.insert(scenario.link_classes[link.link_class].jitter_down.model);
    }
    node_count += scenario.nodes.size();
    required_count += std::ranges::count(scenario.nodes, true, &ScenarioNode::lock_required);
    mutual_link_count += std::ranges::count(scenario.links, true, &ScenarioLink::mutual);
  }
  EXPECT_EQ(actions.size(), 11);
  EXPECT_EQ(jitter_models.size(), 5);
  EXPECT_GT(mutual_link_count, 300);
  EXPECT_GT(required_count, 0.85 * node_count);
  EXPECT_LT(required_count, node_count);
}

TEST(Sweep, SavesEachFailureAsAScenarioThatReproducesIt) {
  const Defect wrong_grandmaster{[](ClockRecord& record) { record.base_time += 1ms; }};
  std::vector<std::string> lines;
  const SweepOptions options{
      .count = 2,
      .seed = 7,
      .thread_count = 2,
      .output_directory = fmt::format("{}sweep-{}", testing::TempDir(), getpid()),
      .process_factory = break_node(0, wrong_grandmaster),
      .print_line = [&](const std::string& line) { lines.push_back(line); }};
  std::filesystem::create_directories(options.output_directory);
  EXPECT_EQ(run_sweep(options), 2);
  EXPECT_THAT(lines.back(), testing::StartsWith("FAIL: 2 of 2 schedules"));

  const Scenario saved = load_scenario(options.output_directory / "sweep-7-1.toml");
  EXPECT_THAT(
      count_violations(simulate_scenario(saved, {.process_factory = options.process_factory})),
      testing::Contains(testing::Key("bound")));
  std::filesystem::remove_all(options.output_directory);
}

}  // namespace
}  // namespace synctree::lab
