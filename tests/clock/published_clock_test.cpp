#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "clock/slew_policy.hpp"
#include "tests/clock/clock_harness.hpp"

namespace synctree {
namespace {

class PublishedClockTest : public testing::Test, public ClockHarness {};

TEST_F(PublishedClockTest, StaysFreeRunningWithoutALeaseOrOverBudget) {
  ClockTarget target = make_target();
  target.lock_expiry.reset();
  apply_target(target);
  apply_target(make_target(kBudgetNs + 1));
  EXPECT_EQ(read_clock().state, ClockState::kFreeRunning);
  EXPECT_EQ(read_clock().time.time_since_epoch(), now.time_since_epoch());
  EXPECT_FALSE(clock.has_locked());
}

TEST_F(PublishedClockTest, FirstLockStepsToTheTarget) {
  apply_target(make_target());
  EXPECT_EQ(read_clock().state, ClockState::kLocked);
  EXPECT_NEAR(compute_error_ns(), 0, 1);
  EXPECT_NEAR(read_clock().bound_ns, 503, 2);
  EXPECT_EQ(read_clock().frequency_ppb, true_rate_ppb);
  EXPECT_EQ(read_clock().parent, 7);
  EXPECT_EQ(read_clock().grandmaster, 9);
}

TEST_F(PublishedClockTest, RecordKeepsTheOscillatorEpochAndTheAssurance) {
  ClockTarget target = make_target();
  target.oscillator_epoch = UINT32_MAX;
  apply_target(target);
  EXPECT_EQ(clock.get_record().oscillator_epoch, UINT32_MAX);
  EXPECT_EQ(read_clock().assurance, Assurance::kProven);
}

TEST_F(PublishedClockTest, LongHoldoverWithDefaultLimitsKeepsTheMeasuredRate) {
  limits = OscillatorLimits{};
  restart_clock();
  apply_target(make_target());
  for (int minute = 0; minute < 360; ++minute) {
    now += 1min;
    apply_target({});
  }
  EXPECT_NEAR(compute_error_ns(), 0, 2);
}

TEST_F(PublishedClockTest, RecordLosesParentAndLockWithoutUpdates) {
  apply_target(make_target());
  now = kStartTime + 1s;
  EXPECT_EQ(read_clock().parent, 0);
  EXPECT_EQ(read_clock().state, ClockState::kLocked);
  now = kStartTime + 1500ms;
  EXPECT_EQ(read_clock().state, ClockState::kHoldover);
  now = kStartTime + 100s;
  EXPECT_NEAR(read_clock().bound_ns, 500 + 21 * 100 + 0.35 * 100 * 100, 5);
}

TEST_F(PublishedClockTest, RecordLosesLockWhenItsBoundPassesTheBudget) {
  ClockTarget target = make_target();
  target.lock_expiry = now + 1h;
  apply_target(target);
  now += 100s;
  EXPECT_EQ(read_clock().state, ClockState::kHoldover);
}

TEST_F(PublishedClockTest, RadioLeavesItsRateToTransmitButStaysNearItsEstimate) {
  const auto count_transmissions = [&](bool may_center, int update_count) {
    int transmit_count = 0;
    for (int index = 0; index < update_count; ++index) {
      ClockTarget target = make_target({now, compute_true_time(now), true_rate_ppb}, {-500, 500},
                                       {true_rate_ppb - 40, true_rate_ppb + 110}, limits);
      target.may_center = may_center;
      apply_target(target);
      transmit_count += can_transmit(read_clock()) ? 1 : 0;
      EXPECT_LT(std::abs(compute_error_ns()), 260);
    }
    return transmit_count;
  };
  EXPECT_EQ(count_transmissions(false, 40), 0);
  EXPECT_EQ(count_transmissions(true, 40), 40);
  // It leaves its estimate at 11 ppb while it transmits, and returns at 38 ppb.
  const int transmit_count = count_transmissions(true, 10'000);
  EXPECT_GT(transmit_count, 7500);
  EXPECT_LT(transmit_count, 8000);
}

TEST_F(PublishedClockTest, SlewEndsWithoutAnotherUpdate) {
  apply_target(make_target());
  true_offset = 1ms;
  apply_target(make_target());
  EXPECT_GT(read_clock().frequency_ppb, 90'000);
  now += 60s;
  EXPECT_NEAR(compute_error_ns(), 0, 2);
  EXPECT_EQ(read_clock().frequency_ppb, true_rate_ppb);
}

TEST_F(PublishedClockTest, LocksWithinTheBudgetWhenAnUncertainRateLeavesNoSafeSlew) {
  // An uncompensated crystal below eight hops of software timestamps.
  constexpr double kWideBudgetNs = 20e6;
  constexpr double kWideBoundNs = 4e6;
  limits = OscillatorLimits{};
  clock = PublishedClock{kWideBudgetNs, limits, std::nullopt, *this};
  apply_target(make_target(kWideBoundNs));
  now += 2s;
  ASSERT_EQ(read_clock().state, ClockState::kHoldover);

  true_offset = 2ms;
  apply_target(make_target({now, compute_true_time(now), true_rate_ppb},
                           {-kWideBoundNs, kWideBoundNs}, {-90'000, 90'000}, limits));
  EXPECT_EQ(read_clock().state, ClockState::kLocked);
  EXPECT_GE(read_clock().bound_ns, kWideBoundNs + to_nanoseconds(true_offset));
}

TEST_F(PublishedClockTest, UpdateFailsBeforeActivationAndWhenThePublisherRefuses) {
  ASSERT_TRUE(clock.update(now, make_target()));
  EXPECT_FALSE(clock.update(now + kActivationDelay - 1ns, make_target()));
  accepts_records = false;
  EXPECT_FALSE(clock.update(now + 1s, make_target()));
  EXPECT_EQ(clock.get_record().activation_time, now + kActivationDelay);
}

TEST_F(PublishedClockTest, UpdatesContinueAfterTheOscillatorStepsBack) {
  apply_target(make_target());
  now -= 1s;
  EXPECT_TRUE(clock.update(now, make_target()));
}

TEST_F(PublishedClockTest, LockedClockRemovesAMicrosecondWithin50Ppb) {
  apply_target(make_target());
  true_offset = 1us;
  for (int second = 0; second < 70; ++second) {
    const double previous_error_ns = compute_error_ns();
    for (int index = 0; index < 16; ++index) apply_target(make_target());
    ASSERT_EQ(read_clock().state, ClockState::kLocked);
    ASSERT_NEAR(compute_error_ns(), previous_error_ns, previous_error_ns < -200 ? 50 : 16);
  }
  EXPECT_NEAR(compute_error_ns(), 0, 20);
}

TEST_F(PublishedClockTest, HoldoverUpdatesAddNoErrorOrBound) {
  apply_target(make_target());
  const ClockRecord first_record = clock.get_record();
  for (int index = 0; index < 10'000; ++index) apply_target({});
  EXPECT_NEAR(compute_error_ns(), 0, 2);
  EXPECT_NEAR(read_clock().bound_ns, first_record.compute_bound_ns(now), 2);
}

TEST_F(PublishedClockTest, BoundThatOscillatesAroundTheBudgetDoesNotRelock) {
  apply_target(make_target());
  for (int cycle = 0; cycle < 10; ++cycle) {
    apply_target(make_target(5100));
    EXPECT_EQ(run_until_locked(3s, 4900), 3s);
  }
  EXPECT_EQ(run_until_locked(3s, 4000), kUpdatePeriod);
}

TEST_F(PublishedClockTest, SteadyBoundNearTheBudgetLocks) {
  EXPECT_LE(run_until_locked(60s, 4990), 11s);
}

TEST_F(PublishedClockTest, LockNeedsRoomForThePeakOfTheOutputError) {
  output_error_ns = 3000;
  EXPECT_EQ(run_until_locked(60s, 2500), kUpdatePeriod) << "the first lock is exempt";
  EXPECT_EQ(run_until_locked(60s, 2500), 60s);
  EXPECT_EQ(read_clock().state, ClockState::kHoldover);
  EXPECT_NEAR(to_seconds(run_until_locked(60s, 1990)), 10, 1);
  apply_target(make_target(2010));
  EXPECT_EQ(read_clock().state, ClockState::kHoldover);
}

// See docs/known-issues.md: 72 ppm of a steered oscillator take the whole default budget.
TEST_F(PublishedClockTest, KnownFailureOutputErrorKeepsANarrowBoundInHoldover) {
  output_error_ns = 72 * 70;
  EXPECT_EQ(run_until_locked(60s, 500), kUpdatePeriod);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(run_until_locked(60s, 500), 30s), "run_until_locked");
  EXPECT_EQ(read_clock().state, ClockState::kHoldover);
}

TEST_F(PublishedClockTest, OutputErrorDoesNotKeepABoundNearTheBudgetFreeRunning) {
  output_error_ns = 1000;
  std::ignore = run_until_locked(11s, 4900);
  EXPECT_NE(read_clock().state, ClockState::kFreeRunning);
}

TEST_F(PublishedClockTest, RestartContinuesTheSlewInHoldover) {
  apply_target(make_target());
  true_offset = 100us;
  apply_target(make_target());
  restart_clock();
  for (int index = 0; index < 16 * 30; ++index) apply_target({});
  EXPECT_EQ(read_clock().state, ClockState::kHoldover);
  EXPECT_NEAR(compute_error_ns(), 0, 3);
}

TEST_F(PublishedClockTest, ResetStartsAFreeRunningEpochThatMayStep) {
  apply_target(make_target());
  true_offset = -37s;
  clock.reset();
  apply_target(make_target());
  EXPECT_EQ(read_clock().state, ClockState::kFreeRunning);
  apply_target(make_target());
  EXPECT_EQ(clock.get_record().epoch, 1);
  EXPECT_EQ(read_clock().state, ClockState::kLocked);
  EXPECT_NEAR(compute_error_ns(), 0, 1);
}

TEST_F(PublishedClockTest, FrequencyBoundIncludesTheSlewAndGrowsWithAge) {
  EXPECT_TRUE(std::isinf(read_clock().frequency_bound_ppb));
  apply_target(make_target());
  true_offset = 160ns;
  apply_target(make_target());
  EXPECT_NEAR(read_clock().frequency_bound_ppb, 20 + 1 + 10, 0.2);
  now += 100s;
  EXPECT_NEAR(read_clock().frequency_bound_ppb, 20 + 1 + 70, 0.2);
}

TEST_F(PublishedClockTest, CorrectionNeverMutesARadioThatCanTransmit) {
  apply_target(make_target(900));
  now += 2s;
  ASSERT_EQ(read_clock().state, ClockState::kHoldover);
  true_offset = 800ns;
  for (int index = 0; index < 16 * 120; ++index) {
    const TimeEstimate truth{now, compute_true_time(now), true_rate_ppb};
    apply_target(make_target(truth, {-300, 300}, {true_rate_ppb - 80, true_rate_ppb + 80}, limits));
    const ClockRecord& record = clock.get_record();
    ASSERT_TRUE(can_transmit(record.compute_reading(record.activation_time)));
  }
  EXPECT_NEAR(compute_error_ns(), 0, 20);
}

TEST_F(PublishedClockTest, TransmitGateStaysClosedUntilAFastSlewEnds) {
  apply_target(make_target());
  now += 600s;
  true_offset = 100us;
  for (int millisecond = 0; millisecond < 2000; ++millisecond) {
    if (millisecond % 62 == 0) clock.update(now, make_target());
    const bool was_open = can_transmit(read_clock());
    const double previous_error_ns = compute_error_ns();
    now += 1ms;
    ASSERT_TRUE(!was_open || std::abs(compute_error_ns() - previous_error_ns) <= 2);
  }
  EXPECT_TRUE(can_transmit(read_clock()));
}

using RelockParameters = std::tuple<double, double, std::int64_t>;
class RelockTest : public testing::TestWithParam<RelockParameters>, public ClockHarness {};

TEST_P(RelockTest, TakesAtMost25SecondsMoreThanASlewOf100Ppm) {
  const auto [max_offset_ppb, rate_share, offset_ns] = GetParam();
  limits.max_offset_ppb = max_offset_ppb;
  true_rate_ppb = max_offset_ppb * rate_share;
  restart_clock();
  apply_target(make_target());
  true_offset = Duration{offset_ns};
  const Duration timeout = abs(true_offset) * 10'000 + 25s;
  EXPECT_LT(run_until_locked(timeout), timeout);
  EXPECT_NEAR(compute_error_ns(), 0, 250);
}

INSTANTIATE_TEST_SUITE_P(Oscillators, RelockTest,
                         testing::Combine(testing::Values(5000, 100'000),
                                          testing::Values(-0.99, 0.99),
                                          testing::Values(-20'000, 3'000'000, -100'000'000)));

}  // namespace
}  // namespace synctree
