#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "tests/clock/clock_harness.hpp"

namespace synctree {
namespace {

constexpr int kUpdateCount = 100;

/// Returns a positive value below 2^`max_bit_count`, with every magnitude equally likely.
std::int64_t draw_magnitude(int max_bit_count) {
  const int bit_count = *rc::gen::resize(100, rc::gen::inRange(1, max_bit_count + 1));
  return *rc::gen::resize(100, rc::gen::inRange<std::int64_t>(1, std::int64_t{1} << bit_count));
}

double draw_signed_value(int max_bit_count) {
  return static_cast<double>(draw_magnitude(max_bit_count) * *rc::gen::element(-1, 1));
}

void lock_with_random_rate(ClockHarness& harness) {
  harness.true_rate_ppb = *rc::gen::element(-5000.0, -123.4, 0.0, 4321.9, 5000.0);
  harness.apply_target(harness.make_target());
}

/// Applies `target`, sometimes after a restart or with a refused commit, and checks continuity.
void update_with_faults(ClockHarness& harness, ClockTarget target) {
  const int fault = *rc::gen::resize(100, rc::gen::inRange(0, 12));
  if (fault == 0) harness.restart_clock();
  if (fault <= 1) target = {};
  if (fault == 2) target.lock_expiry.reset();
  harness.accepts_records = fault != 3;
  const ClockRecord previous = harness.clock.get_record();
  harness.clock.update(harness.now, target);
  harness.now += kActivationDelay;
  RC_ASSERT((harness.read_clock().time - previous.compute_time(harness.now)).count() == 0);
}

RC_GTEST_PROP(ClockProperty, AnyTargetChangesTheErrorByAtMost100Ppm, ()) {
  ClockHarness harness;
  lock_with_random_rate(harness);
  for (int index = 0; index < kUpdateCount; ++index) {
    const TimeEstimate estimate{
        harness.now, harness.read_clock().time + round_to_duration(draw_signed_value(19)),
        harness.true_rate_ppb + draw_signed_value(22)};
    const ClockTarget target =
        harness.make_target(estimate, Interval{}.widen(std::abs(draw_signed_value(14))),
                            Interval{-20, 20}.shift(estimate.rate_ppb), harness.limits);
    update_with_faults(harness, target);

    const double previous_error_ns = harness.compute_error_ns();
    const Duration interval{draw_magnitude(26)};
    harness.now += interval;
    RC_ASSERT(std::abs(harness.compute_error_ns() - previous_error_ns) <=
              100e-6 * to_nanoseconds(interval) + 2);
    RC_ASSERT(harness.read_clock().state != ClockState::kFreeRunning);
  }
}

RC_GTEST_PROP(ClockProperty, BoundCoversTheErrorAtAnyAge, ()) {
  ClockHarness harness;
  lock_with_random_rate(harness);
  for (int index = 0; index < kUpdateCount; ++index) {
    // The truth is at one end of both intervals.
    const double error_ns = draw_signed_value(20);
    const double rate_error_ppb = draw_signed_value(10);
    const ClockTarget target = harness.make_target(
        {harness.now, harness.compute_true_time(harness.now) - round_to_duration(error_ns),
         harness.true_rate_ppb + rate_error_ppb},
        Interval{0, 1}.scale(error_ns),
        Interval{0, 1}.scale(rate_error_ppb).shift(harness.true_rate_ppb), {0, 0, 0});
    update_with_faults(harness, target);

    harness.now += Duration{draw_magnitude(42)};
    const ClockReading reading = harness.read_clock();
    RC_ASSERT(std::abs(harness.compute_error_ns()) <= reading.bound_ns);
    RC_ASSERT(reading.state == ClockState::kHoldover || reading.bound_ns <= harness.kBudgetNs);
  }
}

RC_GTEST_PROP(ClockProperty, TimeNeverDecreasesBetweenAdjacentNanoseconds, ()) {
  const ClockRecord record{.rate_ppb = draw_signed_value(17),
                           .slew_ppb = -99'000,
                           .slew_duration_s = std::abs(draw_signed_value(12))};
  const OscillatorTime start_time{Duration{draw_magnitude(50)}};
  bool monotonic = true;
  for (OscillatorTime time = start_time; time < start_time + 25us; time += 1ns) {
    monotonic = monotonic && record.compute_time(time) <= record.compute_time(time + 1ns);
  }
  RC_ASSERT(monotonic);
}

}  // namespace
}  // namespace synctree
