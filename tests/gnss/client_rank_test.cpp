// How a parent counts a client that has a local reference. `drain` waits only for active clients.
#include <gtest/gtest-spi.h>

#include "tests/gnss/observed_run.hpp"

namespace synctree::lab {
namespace {

TEST(ClientRankTest, NodeIsAnActiveClientOnlyWithoutItsReference) {
  const ObservedRun run{R"(
duration_s = 150
node = [
  { name = "gm", role = "grandmaster", oscillator = "rubidium" },
  { name = "site", role = "relay", oscillator = "tcxo", link = "fibre", parents = ["gm"], gnss_error_ns = 100 },
  { name = "radio", role = "radio", oscillator = "tcxo", link = "fibre", parents = ["site"] },
]
event = [{ at_s = 60, duration_s = 40, action = "reference_loss", nodes = ["site"] }])"};
  run.expect_no_violation();
  for (const auto& [time_s, active_count] : {std::pair{55, 0}, {65, 1}, {140, 0}}) {
    SCOPED_TRACE(time_s);
    EXPECT_EQ(run.get_status("gm", time_s).server.active_client_count, active_count);
    EXPECT_EQ(run.get_status("gm", time_s).server.standby_client_count, 1 - active_count);
    EXPECT_GE(run.get_status("site", time_s).parents.at(0).rate_hz, 16);
  }
}

TEST(ClientRankTest, ReferenceOverTheBudgetDoesNotReplaceAUsableParent) {
  const ObservedRun run{R"(
duration_s = 150
node = [
  { name = "gm", role = "grandmaster", oscillator = "rubidium" },
  { name = "site", role = "relay", oscillator = "tcxo", link = "fibre", parents = ["gm"], gnss_error_ns = 20000 },
]
event = [{ at_s = 60, duration_s = 40, action = "crash", nodes = ["gm"] }])"};
  run.expect_no_violation();
  for (const int time_s : {55, 140}) {
    EXPECT_EQ(run.get_status("site", time_s).clock.state, ClockState::kLocked) << time_s;
    EXPECT_EQ(run.get_status("gm", time_s).server.active_client_count, 1) << time_s;
  }
}

TEST(ClientRankTest, KnownFailureReferenceJustWithinTheBudgetReplacesAUsableParent) {
  const ObservedRun run{R"(
duration_s = 70
phase_budget_ns = 10000
node = [
  { name = "gm", role = "grandmaster", oscillator = "rubidium" },
  { name = "site", role = "relay", oscillator = "tcxo", link = "fibre", parents = ["gm"], gnss_error_ns = 9999 },
])"};
  run.expect_no_violation();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(run.get_status("site", 60).parents.at(0).active), "active");
}

}  // namespace
}  // namespace synctree::lab
