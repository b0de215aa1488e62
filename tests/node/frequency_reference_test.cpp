// A radio on a frequency reference, below a grandmaster with a fault.
#include <gtest/gtest.h>

#include "tests/node/test_network.hpp"

namespace synctree::test {
namespace {

TEST(FrequencyReferenceNodeTest, GrandmasterThatDriftsAndReturnsLeavesNoFalseBound) {
  TestNetwork network;
  auto& grandmaster = network.add_host(Role::kGrandmaster);
  auto& radio = network.add_host(Role::kRadio, {0});
  radio.frequency_ppb = 0;
  radio.config.frequency_reference = {{0.01, 0, 0.01}, 1};
  radio.start_node();
  const MonotonicTime start = radio.read_clocks().monotonic;
  const auto run_seconds = [&](int duration_s, Duration drift_per_s = {}) {
    for (int second = 0; second < duration_s; ++second) {
      grandmaster.phase += drift_per_s;
      network.run_for(1s);
      const Instant now = radio.read_clocks();
      radio.node->add_frequency_report(now, {start, now.monotonic});
    }
  };
  run_seconds(60);
  // The radio's sets from before the drift and from its peak still overlap.
  const double initial_bound_ns = radio.read_page().bound_ns;
  const auto drift_duration_s = static_cast<int>(1.7 * initial_bound_ns);
  run_seconds(drift_duration_s, 1ns);
  run_seconds(drift_duration_s, -1ns);
  run_seconds(60);
  EXPECT_EQ(radio.get_status().frequency_reference, FrequencyReferenceState::kConfirmed);
  EXPECT_LE(std::abs(radio.get_error_ns()), radio.read_page().bound_ns);

  grandmaster.node.reset();
  run_seconds(300);
  EXPECT_LE(std::abs(radio.get_error_ns()), radio.read_page().bound_ns);
  EXPECT_LT(radio.read_page().bound_ns, 4 * initial_bound_ns);
}

}  // namespace
}  // namespace synctree::test
