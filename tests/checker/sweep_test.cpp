#include "lab/sweep/sweep.hpp"

#include <gmock/gmock.h>

#include <set>
#include <sstream>

#include "lab/model/declared_limits.hpp"
#include "lab/model/timeline.hpp"
#include "lab/simulator/simulator.hpp"
#include "tests/checker/broken_node.hpp"
#include "tests/checker/scripted_network.hpp"

namespace synctree::lab {
namespace {

TEST(Sweep, GeneratesEachScenarioFromItsSeedAndIndex) {
  EXPECT_EQ(generate_scenario(1, 2).text, generate_scenario(1, 2).text);
  EXPECT_NE(generate_scenario(1, 2).text, generate_scenario(1, 4).text);
  EXPECT_NE(generate_scenario(1, 2).text, generate_scenario(2, 2).text);
}

bool breaks_a_limit(const Scenario& scenario) {
  return !find_broken_limits(scenario).empty() ||
         std::ranges::any_of(scenario.events, is_silent_fault, &ScenarioEvent::action);
}

TEST(Sweep, CoversEveryActionAndModelWithinTheDeclaredLimits) {
  for (const LinkSelection links : {LinkSelection::kProven, LinkSelection::kSurveyed}) {
    std::string texts;
    for (std::uint64_t index = 0; index < 200; ++index) {
      const std::string text =
          generate_scenario(1, index, {.links = links, .omits_operations = true}).text;
      EXPECT_FALSE(breaks_a_limit(parse_scenario(text))) << text;
      texts += text;
    }
    std::istringstream words(
        "crash pause partition set_link set_burst shift_delay temperature_ramp reference_loss "
        "power_cycle stale corrupt exponential gamma uniform priority fifo slotted pareto pinned "
        "growing sawtooth steps alternate_s ecmp_ns ns_per_byte transparent_clock third_party "
        "authentication short_exchange square_drift_ppb_per_s timestamp_bias_ns max_clients");
    for (std::string word; words >> word;) EXPECT_NE(texts.find(word), std::string::npos) << word;
    EXPECT_EQ(texts.find("floor_window_s") == std::string::npos, links == LinkSelection::kProven);
    EXPECT_EQ(texts.find("max_exchange_rate_hz") != std::string::npos,
              links == LinkSelection::kProven);
  }
}

TEST(Sweep, RequiresTheLockOfTheOnlyRadioOfALimitedServer) {
  std::set<std::ptrdiff_t> exempt_counts;
  for (std::uint64_t index = 0; index < 200; ++index) {
    const std::string text = generate_scenario(1, index).text;
    if (text.find("max_clients") == std::string::npos) continue;
    exempt_counts.insert(
        std::ranges::count(parse_scenario(text).nodes, false, &ScenarioNode::lock_required));
  }
  EXPECT_TRUE(exempt_counts.contains(0));
  EXPECT_FALSE(exempt_counts.contains(1));
}

TEST(Sweep, CoversEveryOperationAndBreaksALimitOnlyByAnEdit) {
  std::string texts;
  int false_edit_count = 0;
  std::set<std::pair<bool, bool>> reset_states;
  for (std::uint64_t index = 0; index < 200; ++index) {
    const std::string text = generate_scenario(1, index).text;
    texts += text;
    const Scenario scenario = parse_scenario(text);
    for (const BrokenLimit& limit : find_broken_limits(scenario)) {
      EXPECT_THAT(limit.cause, testing::StartsWith("reconfigure")) << text;
      ++false_edit_count;
    }
    for (const ScenarioEvent& event : scenario.events) {
      if (event.action != EventAction::kLinkFlap) continue;
      const NodeTimeline timeline = build_node_timeline(scenario, event.nodes.front());
      reset_states.emplace(timeline.is_running(event.span.start),
                           timeline.is_paused(event.span.start));
    }
  }
  EXPECT_GT(false_edit_count, 20);
  EXPECT_EQ(reset_states.size(), 3) << "running, paused and down";
  std::istringstream words(
      "remove orderly delete_files restore_files checkpoint page local_priority scale "
      "max_timestamp_error_ns delay_asymmetry_ns shared_asymmetry_ns duplicate_delay_s snapshot "
      "healthy_holdover_ns");
  for (std::string word; words >> word;) EXPECT_NE(texts.find(word), std::string::npos) << word;
}

TEST(Sweep, BreaksALimitInEveryScheduleOnRequest) {
  std::set<std::string> fault_kinds;
  for (std::uint64_t index = 0; index < 300; ++index) {
    const GeneratedScenario generated = generate_scenario(1, index, {.breaks_limits = true});
    EXPECT_TRUE(breaks_a_limit(parse_scenario(generated.text))) << generated.text;
    fault_kinds.insert(generated.fault_kind);
  }
  EXPECT_THAT(fault_kinds,
              testing::IsSupersetOf({"phase_step", "small_phase_step", "frequency_step",
                                     "frequency_ramp", "one_way_route", "shorter_route",
                                     "false_asymmetry", "false_round_trip", "false_floor_window",
                                     "false_oscillator_limit", "several"}));
}

TEST(Sweep, SavesEachFailureAsAScenarioThatReproducesIt) {
  const Defect wrong_grandmaster{[](ClockRecord& record) { record.base_time += 1ms; }};
  std::vector<std::string> lines;
  const SweepOptions options{
      .count = 2,
      .seed = 7,
      .generator = {.uses_basic_keys = true},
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
