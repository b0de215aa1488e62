#include "lab/checker/trace_writer.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "tests/checker/scripted_network.hpp"

namespace synctree::lab {
namespace {

TEST(TraceWriter, MergesTheSpilledRunsOfSeveralThreadsInTimeOrder) {
  constexpr int kRowsPerNode = 2000;
  const Scenario scenario = make_test_scenario();
  const std::string path = fmt::format("{}trace-{}.csv", testing::TempDir(), getpid());
  TraceWriter writer(scenario, path, 700);
  const auto add_rows = [&](TraceRow row) {
    for (int index = 0; index < kRowsPerNode; ++index, row.time += 2ns) writer.add_row(row);
  };
  {
    const std::jthread radio_thread(
        add_rows,
        TraceRow{
            1ns, ReferenceTime{7ns}, 99.2, kRadio, {ClockState::kLocked, kRelayA, kGrandmasterA}});
    add_rows({0ns, ReferenceTime{5ns}, INFINITY, kRelayB, {ClockState::kFreeRunning}});
  }
  writer.write_file();

  std::ifstream file(path);
  std::filesystem::remove(path);
  std::vector<std::string> lines;
  for (std::string line; std::getline(file, line);) lines.push_back(line);
  ASSERT_EQ(lines.size(), 1 + 2 * kRowsPerNode);
  EXPECT_EQ(lines[0], "true_time_ns,node,time_ns,bound_ns,state,parent,grandmaster");
  EXPECT_EQ(lines[1], "1800000000000000000,relay-b,5,,free-running,,");
  EXPECT_EQ(lines[2], "1800000000000000001,radio,7,100,locked,relay-a,gm-a");
  EXPECT_EQ(std::adjacent_find(lines.begin() + 1, lines.end(), std::greater_equal{}), lines.end());
}

TEST(TraceWriter, FailsBeforeTheRunIfTheDirectoryIsMissing) {
  const Scenario scenario = make_test_scenario();
  EXPECT_THROW(TraceWriter(scenario, testing::TempDir() + "missing-directory/trace.csv"),
               std::system_error);
}

}  // namespace
}  // namespace synctree::lab
