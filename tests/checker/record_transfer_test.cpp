// A checker that imports the records of others judges as if it had observed their nodes.
#include <gtest/gtest.h>

#include "lab/report/json_report.hpp"
#include "lab/simulator/simulator.hpp"
#include "tests/checker/scripted_network.hpp"
#include "util/input_file.hpp"

namespace synctree::lab {
namespace {

void transfer_records(Checker& source, Checker& destination) {
  source.export_records([&](auto chunk) { destination.import_records(chunk); });
}

Json build_full_report(const Scenario& scenario, const CheckResult& result) {
  return {build_report(scenario, {.mode = "simulate"}, result), build_chart_data(scenario, result)};
}

// A failure here means that a monitor's `transfer_members` lacks a member.
TEST(RecordTransfer, KeepsTheWholeReportAndTrace) {
  const Scenario scenario = make_test_scenario(R"(
{ at_s = 40, action = "crash", nodes = ["relay-a"], duration_s = 20, power_cycle = true },
{ at_s = 80, action = "reconfigure", nodes = ["radio"], add = { max_asymmetry_ns = 10 } },
{ at_s = 100, action = "partition", nodes = ["radio"], duration_s = 60 },
{ at_s = 150, action = "frequency_step", nodes = ["radio"], step_ppb = 900, duration_s = 20 })");
  const std::string path = testing::TempDir() + std::to_string(::getpid());
  Checker importer(scenario, {{"r*"}, path + "-imported.csv"});
  const CheckResult expected = simulate_scenario(
      scenario,
      {.trace_patterns = {"r*"},
       .trace_path = path + "-observed.csv",
       .inspect_checker = [&](Checker& checker) { transfer_records(checker, importer); }});
  const CheckResult imported = importer.finish_checks(scenario.duration);

  EXPECT_FALSE(count_excused(expected).empty());
  EXPECT_EQ(
      Json::diff(build_full_report(scenario, expected), build_full_report(scenario, imported)),
      Json::array());
  const std::string trace = read_input_file(path + "-observed.csv", 1 << 24);
  EXPECT_GT(trace.size(), 100'000);
  EXPECT_TRUE(trace == read_input_file(path + "-imported.csv", 1 << 24));
  for (const char* suffix : {"-imported.csv", "-observed.csv"})
    std::filesystem::remove(path + suffix);
}

TEST(RecordTransfer, FindsALoopThatSpansHosts) {
  const Scenario scenario = make_test_scenario();
  const Script script = [](ScriptedRead& read) {
    if (read.matches(kRelayA, 50s, 51s)) read.parent = kRelayB;
    if (read.matches(kRelayB, 50s, 51s)) read.parent = kRelayA;
  };
  Checker merged(scenario, {});
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    Checker share(scenario, {.nodes = std::vector{node}});
    feed_node(scenario, node, script, share);
    transfer_records(share, merged);
  }
  EXPECT_EQ(count_violations(merged.finish_checks(scenario.duration))["loop"], 1);
}

TEST(RecordTransfer, RefusesATruncatedChunk) {
  const Scenario scenario = make_test_scenario();
  Checker destination(scenario, {});
  Checker(scenario, {}).export_records([&](auto chunk) {
    EXPECT_THROW(destination.import_records(chunk.first(chunk.size() - 1)), std::runtime_error);
  });
}

}  // namespace
}  // namespace synctree::lab
