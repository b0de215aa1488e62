#include "linux/phc/realtime_converter.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace synctree {
namespace {

constexpr Duration kAdjustmentTime = 1s;

/// CLOCK_REALTIME as a function of raw time, with one adjustment at `kAdjustmentTime`.
struct HostClock {
  double rate_ppm = 30;
  Duration step{};
  double slew_ppm = 0;
  Duration slew_duration{};

  [[nodiscard]] Duration compute_realtime(Duration raw) const {
    const Duration slew_time = std::clamp(raw - kAdjustmentTime, 0ns, slew_duration);
    return 1'800'000'000s + raw + (raw >= kAdjustmentTime ? step : 0ns) +
           round_to_duration(
               (rate_ppm * to_nanoseconds(raw) + slew_ppm * to_nanoseconds(slew_time)) * 1e-6);
  }
};

struct ConversionSummary {
  int violation_count = 0;
  Duration last_rejection_time{};
  Duration final_uncertainty{};
};

/// Samples `clock` every `period` for 3 s, and converts ten timestamps from each interval.
ConversionSummary convert_timestamps(const HostClock& clock, Duration period) {
  RealtimeConverter converter;
  ConversionSummary summary;
  converter.add_sample({clock.compute_realtime(0s), OscillatorTime{}});
  for (Duration now = period; now < 3s; now += period) {
    converter.add_sample({clock.compute_realtime(now), OscillatorTime{now}});
    for (Duration raw = now; raw > now - period; raw -= period / 10) {
      const auto converted = converter.convert_timestamp(clock.compute_realtime(raw));
      if (!converted) {
        summary.last_rejection_time = now;
        continue;
      }
      summary.final_uncertainty = converted->uncertainty;
      const Duration error = std::chrono::abs(converted->raw_time - OscillatorTime{raw});
      if (error > converted->uncertainty + 2ns) ++summary.violation_count;
    }
  }
  return summary;
}

/// Returns a value of either sign whose magnitude is below 10^`digit_count`, on a log scale.
double generate_signed_value(int digit_count) {
  return *rc::gen::element(-1, 1) *
         std::pow(10, *rc::gen::resize(100, rc::gen::inRange(0, digit_count * 100)) / 100.0);
}

void check_conversion(const HostClock& clock) {
  for (const Duration period : {1100us, 4100us, 19'000us, 62'400us, 240'000us}) {
    const ConversionSummary summary = convert_timestamps(clock, period);
    RC_LOG() << "period_ns=" << period.count() << '\n';
    RC_ASSERT(summary.violation_count == 0);
    RC_ASSERT(summary.last_rejection_time < 2500ms);
    RC_ASSERT(summary.final_uncertainty < 10ns);
  }
}

RC_GTEST_PROP(RealtimeConverter, UncertaintyCoversStep, ()) {
  check_conversion({.step = round_to_duration(generate_signed_value(11))});
}

RC_GTEST_PROP(RealtimeConverter, UncertaintyCoversSlew, ()) {
  check_conversion({.slew_ppm = generate_signed_value(5),
                    .slew_duration = round_to_duration(3 * std::abs(generate_signed_value(8)))});
}

RC_GTEST_PROP(RealtimeConverter, UncertaintyCoversFrequencyChange, ()) {
  check_conversion({.slew_ppm = generate_signed_value(5), .slew_duration = 1h});
}

TEST(RealtimeConverter, CoversASlewThatEndsJustAfterTheHistoryRestarts) {
  const HostClock clock{.slew_ppm = -5012, .slew_duration = 203ms};
  EXPECT_EQ(convert_timestamps(clock, 240ms).violation_count, 0);
  EXPECT_EQ(convert_timestamps(clock, 62'400us).violation_count, 0);
}

TEST(RealtimeConverter, ConvertsEveryTimestampOfSteadyClock) {
  const ConversionSummary summary = convert_timestamps({}, 62ms);
  EXPECT_EQ(summary.violation_count, 0);
  EXPECT_EQ(summary.last_rejection_time, 0ns);
}

TEST(RealtimeConverter, RejectsTimestampOutsideItsSamples) {
  RealtimeConverter converter;
  EXPECT_FALSE(converter.convert_timestamp(10s));
  converter.add_sample({10s, OscillatorTime{1s}});
  converter.add_sample({11s, OscillatorTime{2s}});
  EXPECT_FALSE(converter.convert_timestamp(10s - 1ns));
  EXPECT_FALSE(converter.convert_timestamp(11s + 1ns));
}

}  // namespace
}  // namespace synctree
