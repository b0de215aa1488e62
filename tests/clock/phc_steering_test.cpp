#include "clock/phc_steering.hpp"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <functional>
#include <stdexcept>

#include "clock/slew_policy.hpp"

namespace synctree {
namespace {

constexpr Duration kTaiAtStart = 20'000 * 24h;
constexpr double kTrueRatePpb = 3000;
constexpr OscillatorLimits kLimits{5000, 0, 1};

/// A PHC whose oscillator has a constant frequency error. Each call takes a microsecond.
class PhcSteeringTest : public testing::Test, public PhcDevice {
 protected:
  PhcTime read_time() override {
    advance_time(1us);
    return PhcTime{raw_time + total_step + round_to_duration(gain_ns)};
  }
  double read_adjustment_ppb() override { return adjustment_ppb; }
  void set_adjustment(double new_adjustment_ppb) override {
    if (before_adjustment) std::exchange(before_adjustment, {})();
    adjustment_ppb = new_adjustment_ppb;
    if (after_adjustment) std::exchange(after_adjustment, {})();
  }
  void step_time(Duration step) override {
    total_step += step;
    ++step_count;
  }

  void advance_time(Duration duration) {
    raw_time += duration;
    gain_ns += adjustment_ppb * to_seconds(duration);
  }

  [[nodiscard]] Duration get_true_time() const {
    return kTaiAtStart + raw_time + round_to_duration(kTrueRatePpb * to_seconds(raw_time));
  }

  [[nodiscard]] ClockRecord make_exact_record() const {
    return {.activation_time = OscillatorTime{raw_time},
            .base_time = ReferenceTime{get_true_time()},
            .rate_ppb = kTrueRatePpb,
            .error_ns = Interval{}.widen(PhcSteering::kErrorBurstNs),
            .slow_rate_ppb = {kTrueRatePpb, kTrueRatePpb},
            .lock_expiry = OscillatorTime::max(),
            .phase_budget_ns = 5000,
            .has_locked = true};
  }

  SteeringResult run_updates(int update_count) {
    SteeringResult total;
    for (int index = 0; index < update_count; ++index) {
      advance_time(PhcSteering::kUpdateInterval);
      const SteeringResult result = steering->update(published);
      total.has_stepped |= result.has_stepped;
      total.max_jump_ns += result.max_jump_ns;
    }
    return total;
  }

  void reach_first_lock() {
    ASSERT_FALSE(steering->accept_record(published, make_exact_record()));
    ASSERT_TRUE(run_updates(8).has_stepped);
    ASSERT_TRUE(steering->accept_record(published, make_exact_record()));
    published = make_exact_record();
  }

  void start_fast_slew() {
    published = make_exact_record();
    published.slew_ppb = 50'000;
    published.slew_duration_s = 1;
  }

  std::optional<PhcSample> read_sample() {
    PhcSample sample;
    if (!log.read_sample([this] { return read_time(); }, sample)) return std::nullopt;
    return sample;
  }

  Duration measure_deviation() {
    const PhcSample sample = read_sample().value();
    return abs(sample.compute_reading(published).time.time_since_epoch() -
               sample.time.time_since_epoch());
  }

  void check_bound_covers_both_clocks() {
    const PhcSample sample = read_sample().value();
    const ClockReading reading = sample.compute_reading(published);
    for (const Duration time : {reading.time.time_since_epoch(), sample.time.time_since_epoch()}) {
      EXPECT_LE(to_nanoseconds(abs(time - get_true_time())), reading.bound_ns);
    }
  }

  double measure_raw_error_ns() {
    const OscillatorTime rebuilt_time = read_sample().value().compute_raw_time();
    return to_nanoseconds(abs(rebuilt_time - OscillatorTime{raw_time}));
  }

  Duration raw_time = 100s;
  Duration total_step{};
  double gain_ns = 0;
  double adjustment_ppb = 0;
  int step_count = 0;
  std::function<void()> before_adjustment;
  std::function<void()> after_adjustment;
  AdjustmentLog log;
  ClockRecord published;
  std::optional<PhcSteering> steering{std::in_place, *this, log, kLimits, published};
};

TEST_F(PhcSteeringTest, NoCoarseCorrectionFollowsTheFirstLock) {
  reach_first_lock();
  published.base_time += 200ns;
  for (int index = 0; index < 4; ++index) {
    run_updates(1);
    EXPECT_NEAR(adjustment_ppb, kTrueRatePpb, 50);
  }
}

TEST_F(PhcSteeringTest, TracksForAnHourWithoutAccumulatingErrorOrFrequencyNoise) {
  reach_first_lock();
  run_updates(16);
  for (int index = 0; index < 3600; ++index) {
    ASSERT_EQ(run_updates(16).max_jump_ns, 0);
    ASSERT_NEAR(adjustment_ppb, kTrueRatePpb, 0.1);
  }
  EXPECT_LE(measure_deviation(), 1ns);
  EXPECT_LE(measure_raw_error_ns(), 1);
}

TEST_F(PhcSteeringTest, FrequencyBoundCoversAnAdjustmentThatOutlastsTheSlew) {
  reach_first_lock();
  start_fast_slew();
  run_updates(2);
  advance_time(2s);
  EXPECT_NEAR(read_sample()->compute_reading(published).frequency_bound_ppb,
              adjustment_ppb - kTrueRatePpb, 10);
  EXPECT_GT(adjustment_ppb - kTrueRatePpb, 40'000);
}

TEST_F(PhcSteeringTest, RemovesADeviationWithoutMutingARadioThatCanTransmit) {
  reach_first_lock();
  run_updates(16);
  published.base_time += 1us;
  for (int index = 0; index < 16 * 80; ++index) {
    run_updates(1);
    ASSERT_TRUE(can_transmit(read_sample()->compute_reading(published)));
  }
  EXPECT_LE(measure_deviation(), 1ns);
}

TEST_F(PhcSteeringTest, ReturnsWithoutAStepAfterAPauseInASlew) {
  reach_first_lock();
  start_fast_slew();
  run_updates(2);
  advance_time(20s);
  EXPECT_GT(measure_deviation(), 900us);
  EXPECT_EQ(read_sample()->compute_reading(published).state, ClockState::kHoldover);
  for (int index = 0; index < 16 * 12; ++index) {
    check_bound_covers_both_clocks();
    run_updates(1);
    ASSERT_NEAR(adjustment_ppb, kTrueRatePpb, 100'000);
  }
  EXPECT_LE(measure_deviation(), 1ns);
  EXPECT_EQ(step_count, 1);
}

TEST_F(PhcSteeringTest, PauseInsideAnAdjustmentIsReportedAsAJump) {
  reach_first_lock();
  start_fast_slew();
  PhcTime queued_timestamp;
  before_adjustment = [&] {
    advance_time(10s);
    queued_timestamp = read_time();
    EXPECT_FALSE(read_sample());
  };
  const double max_jump_ns = run_updates(1).max_jump_ns;
  EXPECT_GT(measure_raw_error_ns(), 200'000);
  EXPECT_LE(measure_raw_error_ns(), max_jump_ns + 1);
  EXPECT_FALSE(log.convert_timestamp(queued_timestamp));
  run_updates(16 * 10);
  check_bound_covers_both_clocks();
}

TEST_F(PhcSteeringTest, RestartCoversAnAdjustmentThatWasNeverLogged) {
  reach_first_lock();
  start_fast_slew();
  after_adjustment = [] { throw std::runtime_error("killed"); };
  EXPECT_THROW(run_updates(1), std::runtime_error);
  advance_time(10s);
  EXPECT_FALSE(read_sample());
  steering.emplace(*this, log, kLimits, published);
  EXPECT_GT(measure_raw_error_ns(), 200'000);
  run_updates(16 * 10);
  check_bound_covers_both_clocks();
}

TEST_F(PhcSteeringTest, RestartBetweenAdjustmentsAddsNoError) {
  reach_first_lock();
  advance_time(100s);
  steering.emplace(*this, log, kLimits, published);
  EXPECT_EQ(log.get_newest_segment().get_jump_error_ns(published), 0);
  EXPECT_LE(measure_raw_error_ns(), 1);
}

TEST_F(PhcSteeringTest, TimestampIsConvertedWithTheAdjustmentOfItsOwnTime) {
  reach_first_lock();
  const PhcTime timestamp = read_time();
  const OscillatorTime expected{raw_time};
  start_fast_slew();
  run_updates(4);
  EXPECT_LE(abs(log.convert_timestamp(timestamp).value() - expected), 1ns);
  run_updates(8);
  EXPECT_FALSE(log.convert_timestamp(timestamp));
}

TEST_F(PhcSteeringTest, SlowAdjustmentFailsNoReadAndIsNoJump) {
  steering.emplace(*this, log, kLimits, published, PhcLimits{.adjustment_latency = 400us});
  reach_first_lock();
  start_fast_slew();
  after_adjustment = [&] {
    advance_time(400us);
    ASSERT_TRUE(read_sample());
    check_bound_covers_both_clocks();
  };
  EXPECT_EQ(run_updates(1).max_jump_ns, 0);
}

TEST_F(PhcSteeringTest, FailedAdjustmentKeepsRawTimeExact) {
  reach_first_lock();
  start_fast_slew();
  before_adjustment = [] { throw std::system_error(EIO, std::generic_category()); };
  EXPECT_EQ(steering->update(published).error, std::errc::io_error);
  EXPECT_EQ(run_updates(16 * 2).max_jump_ns, 0);
  EXPECT_LE(measure_raw_error_ns(), 1);
  EXPECT_LE(measure_deviation(), 250ns);
}

TEST_F(PhcSteeringTest, StaysWithinTheMaxAdjustmentOfTheDriver) {
  steering.emplace(*this, log, kLimits, published, PhcLimits{.max_adjustment_ppb = 92'000});
  reach_first_lock();
  start_fast_slew();
  published.slew_ppb = 95'000;
  for (int index = 0; index < 16 * 3; ++index) {
    run_updates(1);
    ASSERT_LE(std::abs(adjustment_ppb), 92'000);
    check_bound_covers_both_clocks();
  }
  EXPECT_LE(measure_deviation(), 250ns);
}

TEST_F(PhcSteeringTest, ReadersCoverAnAdjustmentThatIsClearedDuringAPause) {
  steering.emplace(*this, log, kLimits, published,
                   PhcLimits{.lifetime = AdjustmentLifetime::kClearable});
  reach_first_lock();
  run_updates(16);
  adjustment_ppb = 0;
  advance_time(10s);
  check_bound_covers_both_clocks();
  EXPECT_GE(read_sample()->compute_reading(published).frequency_bound_ppb, kTrueRatePpb - 1);
  EXPECT_GT(run_updates(1).max_jump_ns, 10 * kTrueRatePpb);
}

TEST_F(PhcSteeringTest, AdjustmentThatTheDriverClearedIsReportedAsAJump) {
  reach_first_lock();
  run_updates(16);
  adjustment_ppb = 0;
  steering->invalidate_adjustment();
  const double max_jump_ns = run_updates(1).max_jump_ns;
  EXPECT_GT(measure_raw_error_ns(), 180);
  EXPECT_LE(measure_raw_error_ns(), max_jump_ns + 1);
  check_bound_covers_both_clocks();
}

TEST_F(PhcSteeringTest, ClearingJustBeforeOrAfterTheReportOfItsLinkChangeIsCovered) {
  reach_first_lock();
  double max_jump_ns = 0;
  const auto report_link_change = [&] {
    steering->invalidate_adjustment();
    max_jump_ns += steering->update(published).max_jump_ns;
  };
  run_updates(16);
  adjustment_ppb = 0;
  run_updates(1);
  report_link_change();
  EXPECT_LE(measure_raw_error_ns(), max_jump_ns + 1);

  run_updates(16);
  max_jump_ns = measure_raw_error_ns();
  report_link_change();
  adjustment_ppb = 0;
  const double later_jump_ns = run_updates(1).max_jump_ns;
  EXPECT_GT(later_jump_ns, 180);
  EXPECT_LE(measure_raw_error_ns(), max_jump_ns + later_jump_ns + 1);
  EXPECT_EQ(run_updates(16).max_jump_ns, 0);
}

TEST_F(PhcSteeringTest, ClearableAdjustmentClosesTheGateBecauseAReadCannotShowItsLoss) {
  steering.emplace(*this, log, kLimits, published,
                   PhcLimits{.lifetime = AdjustmentLifetime::kClearable});
  reach_first_lock();
  run_updates(16);
  const auto state = std::pair{raw_time, gain_ns};
  const PhcSample intact = read_sample().value();
  std::tie(raw_time, gain_ns) = state;
  adjustment_ppb = 0;
  EXPECT_LE(abs(read_sample()->time - intact.time), 1ns);
  EXPECT_FALSE(can_transmit(intact.compute_reading(published)));
}

// Expected failure: see journal/bugs/unreported-link-change.md.
TEST_F(PhcSteeringTest, AdjustmentThatIsClearedWithoutALinkChangeIsReportedAsAJump) {
  steering.emplace(*this, log, kLimits, published,
                   PhcLimits{.lifetime = AdjustmentLifetime::kClearable});
  reach_first_lock();
  run_updates(16);
  adjustment_ppb = 0;
  const double max_jump_ns = run_updates(1).max_jump_ns;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(measure_raw_error_ns(), max_jump_ns + 1), "max_jump_ns");
}

TEST_F(PhcSteeringTest, JumpErrorStaysUntilTheRecordThatCoversItIsActive) {
  reach_first_lock();
  run_updates(16);
  adjustment_ppb = 0;
  steering->invalidate_adjustment();
  ASSERT_GT(run_updates(1).max_jump_ns, 180);
  ClockRecord covering_record = published;
  covering_record.activation_time = OscillatorTime{raw_time + 15ms};
  covering_record.base_time = published.compute_time(covering_record.activation_time);
  EXPECT_EQ(steering->update(covering_record).max_jump_ns, 0);
  check_bound_covers_both_clocks();
  published = covering_record;
  EXPECT_EQ(log.get_newest_segment().get_jump_error_ns(published), 0);
}

// See journal/bugs/steered-jump-refuses-later-timestamps.md.
TEST_F(PhcSteeringTest, KnownFailureTimestampFromAfterAJumpIsRefusedOnceItLeavesTheLog) {
  reach_first_lock();
  run_updates(32);
  steering->invalidate_adjustment();
  ASSERT_GT(run_updates(2).max_jump_ns, 0);
  published = make_exact_record();
  run_updates(1);
  const PhcTime timestamp = read_time();
  const auto is_converted_after = [&](int update_count) {
    run_updates(update_count);
    PhcSample sample = read_sample().value();
    return log.rewind_sample(std::max(timestamp, sample.time - 1s), sample);
  };
  EXPECT_TRUE(is_converted_after(6));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_converted_after(1)), "is_converted_after");
  EXPECT_TRUE(is_converted_after(24));
}

TEST_F(PhcSteeringTest, RestartKeepsOldTimestampsConvertible) {
  reach_first_lock();
  run_updates(32);
  const PhcTime timestamp = read_time();
  const OscillatorTime expected{raw_time};
  published.rate_ppb += 500;
  run_updates(8);
  steering.emplace(*this, log, kLimits, published);
  run_updates(12);
  PhcSample sample = read_sample().value();
  ASSERT_TRUE(log.rewind_sample(timestamp, sample));
  EXPECT_LE(to_nanoseconds(abs(sample.compute_raw_time() - expected)), sample.pending_error_ns + 1);
}

}  // namespace
}  // namespace synctree
