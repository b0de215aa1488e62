#include "lab/model/oscillator.hpp"

#include <gtest/gtest.h>

#include <numbers>

#include "lab/model/random_stream.hpp"
#include "tests/lab_model/sample_statistics.hpp"
#include "tests/lab_model/test_scenario.hpp"

namespace synctree::lab {
namespace {

constexpr const char* kNoisyOscillator = R"(
offset_ppb = 4600
ageing_ppb_per_day = 30
white_fm_ppb = 0.3
random_walk_ppb = 0.7
temperature_ppb_per_c = 10
ambient_swing_c = 1
wobble_ppb = 10
wobble_period_s = [100, 600])";

Oscillator make_oscillator(const TestScenario& scenario, NodeIndex node = kRadioNode) {
  return Oscillator(describe_oscillator(scenario.parse_text(), node));
}

double measure_frequency_ppb(Oscillator& oscillator, ScenarioTime start, Duration interval) {
  return (oscillator.compute_phase_ns(start + interval) - oscillator.compute_phase_ns(start)) /
         to_seconds(interval);
}

TEST(Oscillator, DrawsEachParameterUniformlyWithinItsLimit) {
  const Scenario scenario =
      TestScenario{.settings = "radio_scale = 4000", .oscillator = kNoisyOscillator}.parse_text();
  const auto expect_uniform = [&](Interval range, auto select_value) {
    const SampleStatistics statistics = measure_samples(4000, [&](int index) {
      return select_value(describe_oscillator(scenario, kRadioNode + index).parameters);
    });
    EXPECT_TRUE(range.contains(statistics.min) && range.contains(statistics.max));
    EXPECT_NEAR(statistics.mean, range.get_midpoint(), range.get_width() * 0.02);
    EXPECT_NEAR(statistics.deviation, range.get_width() / std::sqrt(12), range.get_width() * 0.01);
  };
  expect_uniform({-4600, 4600}, [](const auto& draws) { return draws.offset_ppb; });
  expect_uniform({-30, 30}, [](const auto& draws) { return draws.ageing_ppb_per_s * 86400; });
  expect_uniform({-10, 10}, [](const auto& draws) { return draws.ambient.amplitude_ppb; });
  expect_uniform({-5e8, 5e8}, [](const auto& draws) { return draws.initial_phase_ns; });
  expect_uniform({100, 600}, [](const auto& draws) {
    return 2 * std::numbers::pi / draws.wobble.radians_per_s;
  });
}

TEST(Oscillator, GrandmasterHasOnlyItsConstantError) {
  Oscillator oscillator = make_oscillator({.reference = "phase_offset_ns = -15"}, kGrandmasterNode);
  for (const ScenarioTime time : {0s, 86400s}) {
    EXPECT_EQ(oscillator.read_time(time).time_since_epoch(),
              to_reference_time(time).time_since_epoch() - 15ns);
  }
}

TEST(Oscillator, PhaseIsTheIntegralOfOffsetAndAgeing) {
  Oscillator oscillator({{.offset_ppb = 100, .ageing_ppb_per_s = 0.002}});
  EXPECT_DOUBLE_EQ(oscillator.compute_phase_ns(1000s), 101'000);
}

TEST(Oscillator, WhiteFmIsClippedAndHeldForOneSecond) {
  Oscillator oscillator = make_oscillator({.oscillator = "white_fm_ppb = 2"});
  const SampleStatistics frequency = measure_samples(
      50'000, [&](int second) { return measure_frequency_ppb(oscillator, second * 1s, 1s); });
  EXPECT_NEAR(frequency.max, 6, 1e-4);
  EXPECT_NEAR(frequency.min, -6, 1e-4);
  const SampleStatistics difference = measure_samples(50'000, [&](int second) {
    return measure_frequency_ppb(oscillator, (second + 1) * 1s, 1s) -
           measure_frequency_ppb(oscillator, second * 1s, 1s);
  });
  const double allan_deviation_ppb = difference.deviation / std::numbers::sqrt2;
  EXPECT_NEAR(allan_deviation_ppb, 2, 0.03);
  EXPECT_NEAR(measure_frequency_ppb(oscillator, 7s, 100ms),
              measure_frequency_ppb(oscillator, 7900ms, 100ms), 1e-4);
}

TEST(Oscillator, RandomWalkMovesLinearlyByOneStepAndTurnsBackAtItsLimit) {
  Oscillator oscillator = make_oscillator(
      {.settings = "initial_offset_ns = [0, 0]", .oscillator = "random_walk_ppb = 0.5"});
  const auto measure_at = [&](ScenarioTime time) {
    return measure_frequency_ppb(oscillator, time, 1ms);
  };
  const SampleStatistics frequency = measure_samples(50'000, [&](int second) {
    const double start_ppb = measure_at(second * 1s);
    EXPECT_NEAR(std::abs(measure_at(second * 1s + 500ms) - start_ppb), 0.25, 1e-3);
    EXPECT_NEAR(std::abs(measure_at(second * 1s + 1s) - start_ppb), 0.5, 1e-3);
    return start_ppb;
  });
  EXPECT_NEAR(frequency.max, 10, 1e-3);
  EXPECT_NEAR(frequency.min, -10, 1e-3);
}

TEST(Oscillator, InPhaseWobbleStartsAtPhaseZeroOnEveryNode) {
  const TestScenario scenario{
      .oscillator = "wobble_ppb = 3\nwobble_period_s = [40, 40]\nwobble_in_phase = true"};
  for (const NodeIndex node : {kFirstRelayNode, kRadioNode}) {
    Oscillator oscillator = make_oscillator(scenario, node);
    EXPECT_NEAR(measure_frequency_ppb(oscillator, 0s, 1ms), 0, 1e-3);
    EXPECT_NEAR(measure_frequency_ppb(oscillator, 10s, 1ms), 3, 1e-3);
    EXPECT_NEAR(measure_frequency_ppb(oscillator, 30s, 1ms), -3, 1e-3);
  }
}

TEST(Oscillator, ResultsDoNotDependOnTheOrderOfCalls) {
  const Oscillator original = make_oscillator({.oscillator = kNoisyOscillator});
  Oscillator reused = original;
  RandomStream random(1);
  for (int iteration = 0; iteration < 50; ++iteration) {
    const ScenarioTime time = from_seconds(random.draw_uniform({-5000, 86400}));
    EXPECT_EQ(reused.compute_phase_ns(time), Oscillator(original).compute_phase_ns(time));
  }
}

TEST(Oscillator, TimestampsAreQuantizedAndWithinTheStatedLimit) {
  const TestScenario scenario{.oscillator = kNoisyOscillator};
  Oscillator oscillator = make_oscillator(scenario);
  const SampleStatistics error = measure_samples(500'000, [&](int index) {
    const ScenarioTime time = index * 1'000'003ns;
    const OscillatorTime timestamp = oscillator.stamp_packet(time);
    EXPECT_EQ(timestamp.time_since_epoch() % 8ns, 0ns);
    return to_nanoseconds(timestamp - oscillator.read_time(time));
  });
  EXPECT_NEAR(error.deviation, std::sqrt(4 * 4 + 8 * 8 / 12.0), 0.05);
  EXPECT_LT(std::max(-error.min, error.max), compute_max_timestamp_error_ns(scenario.parse_text()));
}

TEST(Oscillator, FractionalQuantumStaysWithinTheStatedLimit) {
  const TestScenario scenario{.settings = "timestamp_quantum_ns = 6.4\ntimestamp_noise_ns = 0",
                              .oscillator = kNoisyOscillator};
  Oscillator oscillator = make_oscillator(scenario);
  const SampleStatistics error = measure_samples(100'000, [&](int index) {
    const ScenarioTime time = index * 1'000'003ns;
    const OscillatorTime timestamp = oscillator.stamp_packet(time);
    // Five quanta are 32 ns.
    EXPECT_NEAR(std::remainder(to_nanoseconds(timestamp.time_since_epoch() % 32ns), 6.4), 0, 1);
    return to_nanoseconds(timestamp - oscillator.read_time(time));
  });
  EXPECT_NEAR(error.mean, 3.0 / 32, 0.05);  // One time in 32 is a tie, which rounds up by 3 ns.
  EXPECT_LT(std::max(-error.min, error.max), compute_max_timestamp_error_ns(scenario.parse_text()));
}

TEST(Oscillator, SilentFaultsVanishWithTheirPhase) {
  Oscillator oscillator = make_oscillator({.events = R"(
    { at_s = 10, action = "phase_step", nodes = ["gm"], step_ns = 700, duration_s = 5 },
    { at_s = 20, action = "frequency_step", nodes = ["gm"], step_ppb = -50, duration_s = 5 },
    { at_s = 30, action = "frequency_ramp", nodes = ["gm"], ppb_per_s = 3, duration_s = 5 })"},
                                          kGrandmasterNode);
  EXPECT_DOUBLE_EQ(oscillator.compute_phase_ns(10s), 700);
  EXPECT_DOUBLE_EQ(oscillator.compute_phase_ns(24s), -200);
  EXPECT_DOUBLE_EQ(oscillator.compute_phase_ns(34s), 24);
  for (const ScenarioTime time : {9s, 15s, 25s, 35s}) {
    EXPECT_EQ(oscillator.compute_phase_ns(time), 0);
  }
}

TEST(Oscillator, TemperatureStaysAfterItsRamp) {
  const Scenario scenario =
      TestScenario{
          .events =
              R"({ at_s = 0, action = "temperature_ramp", nodes = ["radio-0"], c_per_min = 2, duration_s = 600 })",
          .oscillator = "temperature_ppb_per_c = 10\nambient_swing_c = 1"}
          .parse_text();
  const OscillatorDescription description = describe_oscillator(scenario, kRadioNode);
  const double ppb_per_c = description.parameters.ambient.amplitude_ppb;
  Oscillator oscillator(description);
  // The ambient sine averages to zero over its period of 600 s.
  EXPECT_NEAR(measure_frequency_ppb(oscillator, 0s, 600s), 10 * ppb_per_c, 1e-6);
  EXPECT_NEAR(measure_frequency_ppb(oscillator, 600s, 600s), 20 * ppb_per_c, 1e-6);
}

TEST(Oscillator, LostReferenceDriftsAndReturnsAtOnePpm) {
  Oscillator oscillator = make_oscillator(
      {.events =
           R"({ at_s = 10, action = "reference_loss", nodes = ["gm"], step_ppb = -40, duration_s = 100 })"},
      kGrandmasterNode);
  EXPECT_DOUBLE_EQ(oscillator.compute_phase_ns(110s), -4000);
  EXPECT_DOUBLE_EQ(oscillator.compute_phase_ns(113s), -1000);
  EXPECT_DOUBLE_EQ(oscillator.compute_phase_ns(115s), 0);
}

TEST(Oscillator, PowerCycleRedrawsThePhaseAtTheRestart) {
  Oscillator oscillator = make_oscillator(
      {.settings = "initial_offset_ns = [1000, 1001]",
       .events =
           R"({ at_s = 500, action = "crash", nodes = ["radio-0"], duration_s = 5, power_cycle = true })",
       .oscillator = kNoisyOscillator});
  EXPECT_GT(std::abs(oscillator.compute_phase_ns(504s) - 1000), 1000);
  EXPECT_NEAR(oscillator.compute_phase_ns(505s), 1000.5, 0.5);
  EXPECT_NE(oscillator.compute_phase_ns(505s), oscillator.compute_phase_ns(0s));
}

TEST(Oscillator, MonotonicClockIsSkewedAndIgnoresSteps) {
  Oscillator oscillator = make_oscillator(
      {.events = R"({ at_s = 10, action = "phase_step", nodes = ["radio-0"], step_ns = -1e9 })"});
  const Duration skew = std::chrono::abs(oscillator.read_clocks(100s).monotonic -
                                         oscillator.read_clocks(0s).monotonic - 100s);
  EXPECT_GT(skew, 1us);
  EXPECT_LE(skew, 2ms);
}

TEST(Oscillator, ConvertedTimeoutIsNeverEarly) {
  Oscillator oscillator = make_oscillator({.oscillator = kNoisyOscillator});
  RandomStream random(1);
  const SampleStatistics excess_ns = measure_samples(100'000, [&](int index) {
    const ScenarioTime time = index * 313ms;
    const Duration timeout = from_seconds(random.draw_unit());
    const ScenarioTime wake_time = time + oscillator.to_true_duration(time, timeout);
    return to_nanoseconds(oscillator.read_clocks(wake_time).monotonic -
                          oscillator.read_clocks(time).monotonic - timeout);
  });
  EXPECT_GE(excess_ns.min, 0);
  EXPECT_LT(excess_ns.max, 100);
}

TEST(Oscillator, SquareWavesHoldDriftAndWanderAtTheirAmplitudes) {
  Oscillator drifting = make_oscillator(
      {.oscillator =
           "constant_offset_ppb = -7\nsquare_drift_ppb_per_s = 2\nsquare_drift_period_s = 100"});
  Oscillator wandering =
      make_oscillator({.oscillator = "square_wander_ppb = -3\nsquare_wander_period_s = 100"});
  for (int second = 0; second < 300; ++second) {
    const double cycle_s = second % 100 + 0.5;
    EXPECT_NEAR(measure_frequency_ppb(drifting, second * 1s, 1s),
                -7 + 2 * std::min(cycle_s, 100 - cycle_s), 1e-6);
    EXPECT_NEAR(measure_frequency_ppb(wandering, second * 1s, 1s), cycle_s < 50 ? -3 : 3, 1e-6);
  }
}

TEST(Oscillator, TimestampBiasIsConstantAndRaisesTheLimit) {
  const TestScenario scenario{.settings = "timestamp_quantum_ns = 0\ntimestamp_noise_ns = 0",
                              .oscillator = "timestamp_bias_ns = { transmit = 30, receive = -40 }"};
  Oscillator oscillator = make_oscillator(scenario);
  EXPECT_EQ(oscillator.stamp_packet(5s, TimestampKind::kTransmit), oscillator.read_time(5s) + 30ns);
  EXPECT_EQ(oscillator.stamp_packet(6s, TimestampKind::kReceive), oscillator.read_time(6s) - 40ns);
  EXPECT_EQ(compute_max_timestamp_error_ns(scenario.parse_text()), 41);
}

TEST(Oscillator, MonotonicClockHasItsOwnNoise) {
  Oscillator ideal = make_oscillator({});
  const auto read_monotonic = [&](ScenarioTime time) { return ideal.read_clocks(time).monotonic; };
  EXPECT_EQ(make_oscillator({.oscillator = kNoisyOscillator}).read_clocks(30s).monotonic,
            read_monotonic(30s));
  const Duration first_interval = read_monotonic(15s) - read_monotonic(0s);
  EXPECT_GT(std::chrono::abs(read_monotonic(30s) - read_monotonic(15s) - first_interval), 20ns);
}

TEST(Oscillator, FrequencyIsTheDerivativeOfThePhase) {
  OscillatorDescription description =
      describe_oscillator(TestScenario{.oscillator = kNoisyOscillator}.parse_text(), kRadioNode);
  description.parameters.drift_ppb_per_s = {0.5, 30};
  description.parameters.wander_ppb = {3, 14};
  description.event_terms.push_back(
      {.span = {100s, 200s}, .frequency_ppb = 50, .drift_ppb_per_s = 2});
  Oscillator oscillator(description);
  for (ScenarioTime time = 300ms; time < 600s; time += 1500ms) {
    ASSERT_NEAR(oscillator.compute_frequency_ppb(time),
                measure_frequency_ppb(oscillator, time - 10ms, 20ms), 1e-4);
  }
}

}  // namespace
}  // namespace synctree::lab
