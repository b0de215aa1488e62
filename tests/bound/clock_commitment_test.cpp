// A clock and its PHC keep to their commitments, which delay only a fast slew, and only briefly.
#include <gtest/gtest.h>

#include "clock/phc_steering.hpp"
#include "clock/slew_policy.hpp"
#include "tests/clock/clock_harness.hpp"

namespace synctree {
namespace {

class ClockCommitmentTest : public testing::Test, public ClockHarness, public PhcDevice {
 protected:
  ClockCommitmentTest() { run_until_locked(10s); }

  PhcTime read_time() override {
    return PhcTime{now.time_since_epoch() + phc_offset + round_to_duration(phc_gain_ns)};
  }
  double read_adjustment_ppb() override { return adjustment_ppb; }
  void set_adjustment(double new_adjustment_ppb) override { adjustment_ppb = new_adjustment_ppb; }
  void step_time(Duration /*step*/) override { FAIL() << "a locked PHC must not step"; }
  void commit_output(ClockCommitment& commitment) override {
    if (steering) steering->commit_output(commitment);
  }

  /// Starts with a PHC that is `deviation` ahead of the published time.
  void start_steering(Duration deviation, const PhcLimits& phc_limits = {}) {
    phc_offset = read_clock().time.time_since_epoch() - now.time_since_epoch() + deviation;
    adjustment_ppb = true_rate_ppb;
    log.begin_adjustment();
    log.commit_adjustment(
        {.start = read_time(), .raw_start = now, .adjustment_ppb = adjustment_ppb});
    steering.emplace(*this, log, limits, clock.get_record(), phc_limits);
  }

  void commit_clock() { commitments.push_back(clock.commit_clock(now).value()); }

  void expect_kept(Duration clock_time) const {
    for (const ClockCommitment& commitment : commitments) {
      if (now > commitment.expiry) continue;
      const Duration elapsed = now - commitment.time;
      const Interval permitted_ns =
          commitment.offset_ns + commitment.rates_ppb.scale(to_seconds(elapsed));
      const Duration offset = clock_time - commitment.clock_time.time_since_epoch() - elapsed;
      EXPECT_TRUE(permitted_ns.contains(to_nanoseconds(offset))) << offset.count() << " ns";
    }
  }

  void run_for(Duration duration, bool commits) {
    for (const OscillatorTime end_time = now + duration; now < end_time;) {
      if (commits) commit_clock();
      if (steering) steering->update(clock.get_record());
      apply_target(make_target());
      phc_gain_ns += adjustment_ppb * to_seconds(kUpdatePeriod);
      expect_kept(read_clock().time.time_since_epoch());
      if (steering) expect_kept(read_time().time_since_epoch());
    }
  }

  /// A coarse correction would overshoot while the process is paused.
  void pause_after_phc_update() {
    steering.value().update(clock.get_record());
    now += 1s;
    phc_gain_ns += adjustment_ppb;
    expect_kept(read_time().time_since_epoch());
  }

  std::vector<ClockCommitment> commitments;
  Duration phc_offset{};
  double phc_gain_ns = 0;
  double adjustment_ppb = 0;
  AdjustmentLog log;
  std::optional<PhcSteering> steering;
};

TEST_F(ClockCommitmentTest, FastSlewWaitsOnlyForTheCommitmentsThatPrecedeItsCause) {
  run_for(1s, true);
  true_offset += 50us;
  run_for(kCommitmentDuration + 1s, true);
  EXPECT_LT(std::abs(compute_error_ns()), 300);
}

TEST_F(ClockCommitmentTest, BriefSlewInHoldoverWidensThemOnlyByItsSize) {
  commit_clock();
  true_offset += 600ns;
  for (int index = 0; index < 64; ++index) {
    ClockTarget target = make_target(10'000);
    target.lock_expiry.reset();
    apply_target(target);
    expect_kept(read_clock().time.time_since_epoch());
    commit_clock();
    ASSERT_LT(commitments.back().rates_ppb.get_width(), 700);
  }
  EXPECT_LT(std::abs(compute_error_ns()), 300);
}

TEST_F(ClockCommitmentTest, RestartedProcessKeepsThem) {
  commit_clock();
  restart_clock();
  clock.resume_commitments();
  true_offset += 50us;
  run_for(kCommitmentDuration + 1s, false);
  EXPECT_LT(std::abs(compute_error_ns()), 300);
}

TEST_F(ClockCommitmentTest, SlewInProgressIsPermitted) {
  true_offset += 500us;
  run_for(500ms, false);
  run_for(7s, true);
  EXPECT_LT(std::abs(compute_error_ns()), 300);
}

TEST_F(ClockCommitmentTest, PendingRecordGivesNoCommitment) {
  ASSERT_TRUE(clock.update(now, make_target()));
  EXPECT_FALSE(clock.commit_clock(now));
  clock.reset();
  EXPECT_FALSE(clock.commit_clock(now + kUpdatePeriod));
}

TEST_F(ClockCommitmentTest, TransmittingRadioIsNeverRestricted) {
  ClockHarness free_radio;
  free_radio.run_until_locked(10s);
  for (int index = 0; index < 400; ++index) {
    const double sign = index / 7 % 2 == 0 ? 1 : -1;
    const TimeEstimate estimate{now, compute_true_time(now) + round_to_duration(sign * 700),
                                true_rate_ppb + sign * 20};
    const ClockTarget target = make_target(estimate, Interval{-500, 500}.shift(-sign * 700),
                                           {true_rate_ppb - 20, true_rate_ppb + 20}, limits);
    commit_clock();
    apply_target(target);
    free_radio.apply_target(target);
    ASSERT_TRUE(can_transmit(read_clock()));
    ASSERT_EQ(read_clock().frequency_ppb, free_radio.read_clock().frequency_ppb);
  }
}

TEST_F(ClockCommitmentTest, CoarseCorrectionOfThePhcWaitsAndThenCompletes) {
  start_steering(20us);
  run_for(kCommitmentDuration + 1s, true);
  EXPECT_LT(abs(read_time().time_since_epoch() - read_clock().time.time_since_epoch()), 300ns);
}

TEST_F(ClockCommitmentTest, PausedSteeringKeepsThem) {
  start_steering(20us);
  commit_clock();
  pause_after_phc_update();
}

TEST_F(ClockCommitmentTest, RestartedSteeringKeepsThem) {
  start_steering(20us);
  commit_clock();
  steering.emplace(*this, log, limits, clock.get_record());
  steering->resume_commitments(clock.get_record());
  pause_after_phc_update();
}

TEST_F(ClockCommitmentTest, DriverMayClearTheAdjustment) {
  start_steering(0ns, {.lifetime = AdjustmentLifetime::kClearable});
  // The driver has cleared it already.
  now += 100ms;
  commit_clock();
  now += 1s;
  expect_kept(read_time().time_since_epoch());
}

}  // namespace
}  // namespace synctree
