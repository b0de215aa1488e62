#include "daemon/metrics/steered_status.hpp"

#include <gtest/gtest.h>

namespace synctree {
namespace {

constexpr Duration kPhcTime = 100s;
constexpr double kNodeBoundNs = 100 + ClockRecord::kRoundingMarginNs;

/// Returns the status of a node whose published time is `deviation` ahead of its PHC.
NodeStatus compute_status(Duration deviation, ClockState node_state, SourceCondition reason) {
  const ClockRecord record{.activation_time = OscillatorTime{kPhcTime},
                           .base_time = ReferenceTime{kPhcTime + deviation},
                           .error_ns = {-100, 100},
                           .lock_expiry = OscillatorTime{kPhcTime + 1s},
                           .phase_budget_ns = 5000,
                           .has_locked = true};
  ClockPage page;
  EXPECT_TRUE(page.records.publish_record(record, [] { return OscillatorTime{kPhcTime - 15ms}; }));
  NodeStatus status{.clock = record.compute_reading(record.activation_time), .reason = reason};
  status.clock.state = node_state;
  const auto read_phc = [] { return PhcTime{kPhcTime}; };
  include_phc_deviation(page, read_phc, status);
  return status;
}

TEST(SteeredStatus, BoundIncludesTheDeviation) {
  const NodeStatus status = compute_status(-300ns, ClockState::kLocked, SourceCondition::kUsable);
  EXPECT_EQ(status.clock.bound_ns, kNodeBoundNs + 300);
  EXPECT_EQ(status.clock.state, ClockState::kLocked);
  EXPECT_EQ(status.reason, SourceCondition::kUsable);
}

TEST(SteeredStatus, DeviationOverTheBudgetEndsTheLock) {
  const NodeStatus status = compute_status(6us, ClockState::kLocked, SourceCondition::kUsable);
  EXPECT_EQ(status.clock.state, ClockState::kHoldover);
  EXPECT_EQ(status.reason, SourceCondition::kBoundOverBudget);
}

TEST(SteeredStatus, LockOfAPreviousProcessIsNotReported) {
  const NodeStatus status = compute_status(0s, ClockState::kHoldover, SourceCondition::kNoResponse);
  EXPECT_EQ(status.clock.state, ClockState::kHoldover);
  EXPECT_EQ(status.reason, SourceCondition::kNoResponse);
}

}  // namespace
}  // namespace synctree
