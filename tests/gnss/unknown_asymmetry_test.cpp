// Radios whose two links have far more asymmetry than they declare.
#include <fmt/format.h>

#include "tests/gnss/observed_run.hpp"

namespace synctree::lab {
namespace {

void expect_alarm_and_cover(int second_parent_start_s, ClockState expected_state) {
  const ObservedRun run{fmt::format(R"(
duration_s = 100
warmup_s = 50
node = [
  {{ name = "gm", role = "grandmaster", oscillator = "rubidium" }},
  {{ name = "a", role = "relay", oscillator = "tcxo", link = "fibre", parents = ["gm"] }},
  {{ name = "b", role = "relay", oscillator = "tcxo", link = "fibre", parents = ["gm"], start_s = {} }},
  {{ name = "cell", count = 20, role = "radio", oscillator = "tcxo", link = "leased", parents = ["a", "b"] }},
]
link.leased = {{ floor_ns = 25000, asymmetry_ns = [-2000, 2000], declared = {{ max_asymmetry_ns = 100, min_round_trip_ns = 50000 }} }}
)",
                                    second_parent_start_s)};
  int disjoint_count = 0;
  int expected_state_count = 0;
  for (int index = 0; index < 20; ++index) {
    SCOPED_TRACE(index);
    const NodeStatus& status = run.get_status(fmt::format("cell-{}", index), 95);
    std::vector<Interval> sets_ns;
    for (const ParentStatus& parent : status.parents) sets_ns.push_back(parent.error_ns.value());
    if (sets_ns.at(0).overlaps(sets_ns.at(1))) continue;
    ++disjoint_count;
    if (status.clock.state == expected_state) ++expected_state_count;
    EXPECT_TRUE(status.disputed);
    EXPECT_GE(status.clock.bound_ns, sets_ns[0].compute_hull(sets_ns[1]).get_magnitude());
  }
  EXPECT_GE(disjoint_count, 10);
  EXPECT_GE(expected_state_count, 10);
}

TEST(UnknownAsymmetryTest, DisjointParentsPreventAFirstLock) {
  expect_alarm_and_cover(0, ClockState::kFreeRunning);
}

TEST(UnknownAsymmetryTest, LockedRadioCoversAParentThatAppearsLater) {
  expect_alarm_and_cover(40, ClockState::kLocked);
}

}  // namespace
}  // namespace synctree::lab
