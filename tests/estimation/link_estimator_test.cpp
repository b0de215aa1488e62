// Inputs that the lab's models do not produce: bad timestamps, reordering, gaps and resets.
#include "estimation/link_estimator.hpp"

#include <gtest/gtest.h>

#include "lab/model/random_stream.hpp"

namespace synctree {
namespace {

constexpr double kRatePpb = 1500;
constexpr double kFloorNs = 100'000;
constexpr Duration kPeriod = 62'500us;
constexpr OscillatorLimits kOscillator{1000, 0.1, 0.5};

LinkEstimator make_estimator(const PathLimits& path) {
  return LinkEstimator({path, kOscillator, kOscillator, 40});
}

class LinkEstimatorTest : public testing::Test {
 protected:
  [[nodiscard]] RemoteTime read_remote(OscillatorTime time) const {
    return RemoteTime{time.time_since_epoch()} + remote_offset +
           round_to_duration(kRatePpb * to_seconds(time.time_since_epoch()));
  }

  Duration draw_delay() {
    const double queueing_ns = random.draw_bernoulli(load) ? random.draw_uniform({0, 12'000}) : 0;
    return round_to_duration(floor_ns + queueing_ns + 6 * random.draw_gaussian());
  }

  void send_downstream(OscillatorTime time) {
    estimator.add_downstream_sample(read_remote(time), time + draw_delay() + downstream_queue);
  }
  void send_upstream(OscillatorTime time) {
    estimator.add_upstream_sample(time, read_remote(time + draw_delay()));
  }

  [[nodiscard]] LinkMap compute_map() const {
    return estimator.compute_map(now).value_or(LinkMap{});
  }
  [[nodiscard]] double compute_error_ns() const {
    return to_nanoseconds(read_remote(now) - compute_map().estimate);
  }
  [[nodiscard]] double compute_bound_ns() const { return compute_map().error_ns.get_magnitude(); }

  /// Returns the number of maps that excluded the true phase or rate.
  int run_exchanges(Duration duration, Duration upstream_lateness = 0s) {
    int wrong_count = 0;
    for (const OscillatorTime end = now + duration; now < end; now += kPeriod) {
      send_downstream(now);
      send_upstream(now - (random.draw_bernoulli(0.5) ? upstream_lateness : 0s));
      const LinkMap map = compute_map();
      wrong_count +=
          !map.error_ns.contains(compute_error_ns()) || !map.slow_rate_ppb.contains(kRatePpb);
    }
    return wrong_count;
  }

  /// Like `run_exchanges`, with a downstream queue drawn from `queue_ns` for each packet.
  int run_downstream_burst(Duration duration, Interval queue_ns) {
    int wrong_count = 0;
    for (const OscillatorTime end = now + duration; now < end;) {
      downstream_queue = round_to_duration(random.draw_uniform(queue_ns));
      wrong_count += run_exchanges(kPeriod);
    }
    downstream_queue = 0s;
    return wrong_count;
  }

  void expect_locked() const {
    EXPECT_LT(std::abs(compute_error_ns()), 20);
    EXPECT_LT(compute_bound_ns(), 200);
  }

  lab::RandomStream random{1};
  OscillatorTime now{1000s};
  Duration remote_offset = 1'800'000'000s;
  double floor_ns = kFloorNs;
  double load = 0.6;
  Duration downstream_queue{};
  LinkEstimator estimator = make_estimator({.max_asymmetry_ns = 50});
};

TEST_F(LinkEstimatorTest, NeedsASampleInEachDirection) {
  EXPECT_FALSE(estimator.compute_map(now));
  send_downstream(now);
  EXPECT_FALSE(estimator.compute_map(now));
  send_upstream(now);
  EXPECT_NEAR(compute_bound_ns(), kFloorNs + 6000, 6100);
}

TEST_F(LinkEstimatorTest, LocksAfterOneDirectionWasMissingForLong) {
  for (int count = 0; count < 1000; ++count) send_downstream(now += kPeriod);
  EXPECT_EQ(run_exchanges(30s), 0);
  expect_locked();
}

TEST_F(LinkEstimatorTest, CoversAStepSmallerThanTheJitterWhileABurstHidesTheLoweredFloor) {
  load = 1;
  for (int trial = 0; trial < 20; ++trial) {
    estimator = make_estimator({.max_asymmetry_ns = 50});
    ASSERT_EQ(run_exchanges(300s), 0);
    remote_offset += 800ns;
    run_downstream_burst(10s, {0, 2e6});
    EXPECT_LE(compute_error_ns(), compute_bound_ns()) << "trial " << trial;
  }
}

TEST_F(LinkEstimatorTest, WidensForAFrequencyStepWhileABurstHidesTheLoweredFloor) {
  load = 1;
  for (int trial = 0; trial < 20; ++trial) {
    estimator = make_estimator({.max_asymmetry_ns = 50});
    ASSERT_EQ(run_exchanges(300s), 0);
    for (const OscillatorTime end = now + 10s; now < end; remote_offset += 60ns) {
      run_downstream_burst(kPeriod, {1e5, 2e6});
    }
    EXPECT_GT(compute_bound_ns(), 5000) << "trial " << trial;
  }
}

TEST_F(LinkEstimatorTest, QueueingInOneDirectionWidensOneEndOfAYoungInterval) {
  EXPECT_EQ(run_downstream_burst(20s, {0, 20'000}), 0);
  const Interval error_ns = compute_map().error_ns;
  EXPECT_LT(-error_ns.low, error_ns.high * 2 / 3);
}

TEST_F(LinkEstimatorTest, BoundIsHalfTheRoundTripWithNothingDeclared) {
  estimator = make_estimator({});
  EXPECT_EQ(run_exchanges(60s), 0);
  EXPECT_LT(std::abs(compute_error_ns()), 20);
  EXPECT_NEAR(compute_bound_ns(), kFloorNs, 4000);
  EXPECT_NEAR(estimator.get_round_trip_floor_ns().value_or(0), 2 * kFloorNs, 60);
}

TEST_F(LinkEstimatorTest, YoungUndeclaredLinkKeepsItsBoundWhenTheFloorFalls) {
  const OscillatorLimits crystal{100'000, 0.1, 0.5};
  estimator = LinkEstimator({{}, crystal, crystal, 40});
  floor_ns = 2000;
  run_exchanges(2500ms);
  floor_ns -= 1000;
  for (int count = 0; count < 32; ++count) {
    ASSERT_EQ(run_exchanges(kPeriod), 0);
    ASSERT_LT(compute_bound_ns(), 5000);
  }
}

TEST_F(LinkEstimatorTest, BrieflyObservedLinkStartsOverAfterALongGap) {
  run_downstream_burst(500ms, {0, 2e6});
  now += 200s;
  EXPECT_EQ(run_downstream_burst(2s, {0, 2e6}), 0);
  for (int count = 0; count < 160; ++count) {
    ASSERT_EQ(run_downstream_burst(kPeriod, {0, 2e6}), 0);
    ASSERT_LT(compute_bound_ns(), 4 * kFloorNs);
  }
}

TEST_F(LinkEstimatorTest, UncongestedDirectionConfirmsOnlyTheTrueRate) {
  run_downstream_burst(3s, {0, 2e6});
  EXPECT_LT(estimator.compute_rate_error_ppb(kRatePpb), 1000);
  for (const double error_ppb : {-5000.0, -500.0, 500.0, 5000.0}) {
    EXPECT_GT(estimator.compute_rate_error_ppb(kRatePpb + error_ppb), std::abs(error_ppb));
  }
}

TEST_F(LinkEstimatorTest, DeclaredRoundTripCoversAStandingQueueAtStartUp) {
  estimator = make_estimator({.max_asymmetry_ns = 50, .min_round_trip_ns = 2 * kFloorNs});
  downstream_queue = 300us;
  EXPECT_EQ(run_exchanges(100s), 0);
  EXPECT_GT(compute_bound_ns(), 100'000);
  downstream_queue = 0s;
  EXPECT_EQ(run_exchanges(30s), 0);
  expect_locked();
  downstream_queue = 300us;
  EXPECT_EQ(run_exchanges(30s), 0);
  EXPECT_EQ(estimator.get_oscillator_fault_count(), 0);
}

TEST_F(LinkEstimatorTest, BriefQueueAtStartUpIsNoOscillatorFault) {
  downstream_queue = 300us;
  run_exchanges(8s);
  downstream_queue = 0s;
  run_exchanges(30s);
  expect_locked();
  EXPECT_EQ(estimator.get_oscillator_fault_count(), 0);
}

TEST_F(LinkEstimatorTest, LongQueueAtStartUpLeavesNoAsymmetry) {
  run_downstream_burst(25s, {5e5, 2e6});
  run_exchanges(10s);
  EXPECT_EQ(run_exchanges(30s), 0);
  expect_locked();
}

TEST_F(LinkEstimatorTest, VerifiedFloorReplacesTheDeclaredRoundTrip) {
  estimator = make_estimator({.max_asymmetry_ns = 50, .min_round_trip_ns = kFloorNs});
  run_exchanges(60s);
  EXPECT_GT(compute_bound_ns(), kFloorNs / 2);
  estimator.verify_floor(kFloorNs / 2);
  run_exchanges(5s);
  EXPECT_GT(compute_bound_ns(), kFloorNs / 2);
  estimator.verify_floor(1000);
  EXPECT_EQ(run_exchanges(5s), 0);
  expect_locked();
}

TEST_F(LinkEstimatorTest, DeclaredRoundTripCoversAQueueThatImitatesAStep) {
  estimator = make_estimator({.max_asymmetry_ns = 50, .min_round_trip_ns = 2 * kFloorNs});
  run_exchanges(60s);
  floor_ns += 25'000;
  EXPECT_EQ(run_exchanges(60s), 0);
  floor_ns -= 25'000;
  downstream_queue = 50us;
  EXPECT_EQ(run_exchanges(60s), 0);
}

TEST_F(LinkEstimatorTest, IntervalCoversAFloorThatFallsDuringABurst) {
  run_exchanges(60s);
  now += 20s;
  floor_ns -= 80;
  EXPECT_EQ(run_downstream_burst(10s, {10e3, 2e6}), 0);
  EXPECT_EQ(run_exchanges(40s), 0);
  expect_locked();
}

TEST_F(LinkEstimatorTest, StaysNarrowThroughALongSymmetricRamp) {
  for (const double slope_ns_per_s : {30.0, -30.0, 2000.0, -2000.0}) {
    SCOPED_TRACE(testing::Message() << slope_ns_per_s << " ns/s");
    run_exchanges(60s);
    for (const OscillatorTime end = now + 300s; now < end;) {
      floor_ns += slope_ns_per_s * to_seconds(kPeriod);
      ASSERT_EQ(run_exchanges(kPeriod), 0);
      ASSERT_TRUE(estimator.is_fault_suspected() || compute_bound_ns() < 2000);
    }
    EXPECT_LT(std::abs(compute_error_ns()), 100);
  }
  EXPECT_EQ(estimator.get_oscillator_fault_count(), 0);
}

TEST_F(LinkEstimatorTest, BriefRouteDoesNotOutliveTheNextOne) {
  run_exchanges(60s);
  floor_ns -= 20'000;
  EXPECT_EQ(run_exchanges(700ms), 0);
  floor_ns += 3000;
  EXPECT_EQ(run_exchanges(20s), 0);
  expect_locked();
}

TEST_F(LinkEstimatorTest, RouteChangeBeforeAGapIsNoOscillatorFault) {
  run_exchanges(60s);
  floor_ns -= 20'000;
  run_exchanges(200ms);
  now += 50s;
  EXPECT_EQ(run_downstream_burst(3s, {0, 2e5}), 0);
  EXPECT_EQ(run_exchanges(20s), 0);
  expect_locked();
  EXPECT_EQ(estimator.get_oscillator_fault_count(), 0);
}

TEST_F(LinkEstimatorTest, LateSampleDuringADiagnosisIsNoOscillatorFault) {
  run_exchanges(60s);
  floor_ns -= 20'000;
  run_exchanges(200ms);
  floor_ns += 20'000;
  send_downstream(now - 4s);
  EXPECT_EQ(run_exchanges(30s), 0);
  EXPECT_EQ(estimator.get_oscillator_fault_count(), 0);
}

TEST_F(LinkEstimatorTest, IntervalCoversAFloorThatFellDuringAGap) {
  for (int count = 0; count < 20; ++count) {
    run_exchanges(60s);
    now += 200s;
    floor_ns -= 2000;
    ASSERT_EQ(run_downstream_burst(5s, {0, 20e3}), 0) << "gap " << count;
  }
}

TEST_F(LinkEstimatorTest, IntervalContainsTheReportedFloorMargin) {
  run_exchanges(60s);
  for (const OscillatorTime end = now + 200s; now < end;) {
    floor_ns = 2 * kFloorNs + random.draw_uniform({0, 30e3});
    run_exchanges(kPeriod);
    ASSERT_LE(2 * estimator.compute_floor_margin_ns(), compute_map().error_ns.get_width());
  }
  EXPECT_GT(estimator.get_route_change_count(), 0);
}

TEST_F(LinkEstimatorTest, FirstExchangeAfterAGapCoversAStepInTheGap) {
  run_exchanges(60s);
  now += 40s;
  remote_offset += 60us;
  run_exchanges(kPeriod);
  EXPECT_TRUE(estimator.is_fault_suspected());
  EXPECT_TRUE(compute_map().error_ns.contains(compute_error_ns()));
  EXPECT_EQ(run_exchanges(20s), 0);
  EXPECT_EQ(estimator.get_oscillator_fault_count(), 1);
}

TEST_F(LinkEstimatorTest, AcquisitionStartsAgainAfterALongGap) {
  run_exchanges(2 * kPeriod);
  now += 200s;
  remote_offset += 60us;
  EXPECT_EQ(run_exchanges(10s), 0);
  expect_locked();
  EXPECT_EQ(estimator.get_oscillator_fault_count() + estimator.get_route_change_count(), 0);
}

TEST_F(LinkEstimatorTest, YoungLinkVerifiesARouteAboveTheDeclaredRoundTrip) {
  estimator = make_estimator({.max_asymmetry_ns = 50, .min_round_trip_ns = 2 * kFloorNs});
  run_exchanges(8s);
  floor_ns += 20'000;
  EXPECT_EQ(run_exchanges(60s), 0);
  expect_locked();
}

TEST_F(LinkEstimatorTest, IsolatedBadTimestampCostsOnlyItsSample) {
  run_exchanges(60s);
  for (const Duration error : std::initializer_list<Duration>{60ns, 300ns, 20us, 50ms, 1s, 1h}) {
    for (const Duration signed_error : {error, -error}) {
      SCOPED_TRACE(testing::Message() << "error " << signed_error.count() << " ns");
      estimator.add_downstream_sample(read_remote(now), now + 100us + signed_error);
      EXPECT_EQ(run_exchanges(5s), 0);
      estimator.add_upstream_sample(now, read_remote(now + 100us) + signed_error);
      EXPECT_EQ(run_exchanges(5s), 0);
      expect_locked();
    }
  }
  EXPECT_EQ(estimator.get_oscillator_fault_count() + estimator.get_route_change_count(), 0);
}

TEST_F(LinkEstimatorTest, RecoversFromABadTimestampDuringAcquisition) {
  for (const Duration lead_time : std::initializer_list<Duration>{0s, 200ms, 600ms, 2s}) {
    for (const Duration error : std::initializer_list<Duration>{3us, 50us, 1s}) {
      SCOPED_TRACE(testing::Message()
                   << error.count() << " ns after " << lead_time.count() << " ns");
      estimator = make_estimator({.max_asymmetry_ns = 50});
      run_exchanges(lead_time);
      estimator.add_downstream_sample(read_remote(now) + error, now + 100us);
      run_exchanges(60s);
      EXPECT_EQ(run_exchanges(30s), 0);
      expect_locked();
    }
  }
}

TEST_F(LinkEstimatorTest, AcceptsSamplesOutOfOrder) {
  EXPECT_EQ(run_exchanges(120s, 1990ms), 0);
  expect_locked();
}

TEST_F(LinkEstimatorTest, IntervalGrowsOverAGapAndRecovers) {
  run_exchanges(60s);
  now += 10min;
  EXPECT_GT(compute_bound_ns(), kOscillator.max_drift_ppb_per_s * 600 * 600);
  EXPECT_EQ(run_exchanges(5s), 0);
  expect_locked();
  EXPECT_EQ(estimator.get_oscillator_fault_count() + estimator.get_route_change_count(), 0);
}

TEST_F(LinkEstimatorTest, ResetKeepsTheFloor) {
  run_exchanges(60s);
  remote_offset += 5min;
  estimator.reset_phase();
  EXPECT_FALSE(estimator.compute_map(now));
  EXPECT_NEAR(estimator.get_round_trip_floor_ns().value_or(0), 2 * kFloorNs, 60);
  EXPECT_EQ(run_exchanges(3s), 0);
  EXPECT_LT(compute_bound_ns(), 300);
  EXPECT_EQ(estimator.get_oscillator_fault_count(), 0);
}

TEST_F(LinkEstimatorTest, ResetDoesNotTrustAFloorThatABurstHides) {
  run_exchanges(60s);
  estimator.reset_phase();
  floor_ns -= 5000;
  EXPECT_EQ(run_downstream_burst(5s, {10e3, 2e6}), 0);
  EXPECT_EQ(run_exchanges(30s), 0);
  expect_locked();
}

TEST_F(LinkEstimatorTest, StepDoesNotDragTheEstimateBeforeItIsCounted) {
  run_exchanges(60s);
  remote_offset += 2us;
  for (int count = 0; count < 100 && estimator.get_oscillator_fault_count() == 0; ++count) {
    EXPECT_NEAR(compute_error_ns(), 2000, 20);
    run_exchanges(kPeriod);
  }
  EXPECT_EQ(estimator.get_oscillator_fault_count(), 1);
}

TEST_F(LinkEstimatorTest, IntervalCoversAStepThatABurstHides) {
  run_exchanges(60s);
  remote_offset += 20us;
  run_downstream_burst(8s, {25e3, 2e6});
  EXPECT_TRUE(estimator.is_fault_suspected());
  EXPECT_NEAR(compute_error_ns(), 20'000, 50);
  EXPECT_TRUE(compute_map().error_ns.contains(compute_error_ns()));
  EXPECT_TRUE(compute_map().error_ns.contains(0));
}

TEST_F(LinkEstimatorTest, KeepsPrecisionAfterAStepOfDecades) {
  run_exchanges(60s);
  remote_offset = 0s;
  run_exchanges(10s);
  EXPECT_EQ(run_exchanges(30s), 0);
  expect_locked();
}

TEST_F(LinkEstimatorTest, LearnsTheRateFromOneDirectionOfANewLink) {
  for (int trial_index = 0; trial_index < 300; ++trial_index) {
    estimator = make_estimator({.max_asymmetry_ns = 100});
    for (const OscillatorTime end = now + 12s; now < end; now += kPeriod) {
      downstream_queue = round_to_duration(random.draw_uniform({0, 2e6}));
      send_downstream(now);
      const Duration two_switch_delay = draw_delay() + draw_delay() - round_to_duration(floor_ns);
      estimator.add_upstream_sample(now, read_remote(now + two_switch_delay));
    }
    EXPECT_NEAR(compute_map().rate_ppb, kRatePpb, 100) << trial_index;
  }
}

TEST_F(LinkEstimatorTest, SavedFloorOfAnotherRouteNeverExcludesTheTruth) {
  run_exchanges(60s);
  const SavedFloor saved = estimator.export_floor().value_or(SavedFloor{});
  ASSERT_NEAR(saved.round_trip_ns, 2 * kFloorNs, 80);
  for (const double shift_ns : {-50'000, -500, 0, 500, 50'000}) {
    floor_ns = kFloorNs + shift_ns;
    estimator = make_estimator({.max_asymmetry_ns = 30});
    estimator.restore_floor(saved);
    EXPECT_EQ(run_downstream_burst(10s, {0, 2e6}), 0) << shift_ns;
    EXPECT_EQ(run_exchanges(60s), 0) << shift_ns;
    expect_locked();
  }
}

TEST_F(LinkEstimatorTest, RestoredFloorChangesNoMap) {
  run_exchanges(100s);
  const SavedFloor saved = estimator.export_floor().value_or(SavedFloor{});
  const OscillatorTime start = now;
  const auto measure_interval = [&](bool is_restored) {
    now = start;
    random = lab::RandomStream(2);
    estimator = make_estimator({.max_asymmetry_ns = 30});
    if (is_restored) estimator.restore_floor(saved);
    run_downstream_burst(30s, {0, 5000});
    return compute_map().error_ns;
  };
  EXPECT_EQ(measure_interval(true), measure_interval(false));
}

TEST_F(LinkEstimatorTest, ShorterRouteThatEndsSoonAfterAGapIsNoFault) {
  for (const double shift_ns : {200, 300, 400, 500, 700, 1000}) {
    for (const Duration duration : {1s, 2s, 3s}) {
      estimator = make_estimator({.max_asymmetry_ns = 30});
      run_exchanges(100s);
      now += 50s;
      floor_ns -= shift_ns;
      run_exchanges(duration);
      floor_ns += shift_ns;
      run_exchanges(60s);
      EXPECT_EQ(estimator.get_oscillator_fault_count(), 0) << shift_ns;
    }
  }
}

TEST_F(LinkEstimatorTest, PauseOfAStandingQueueIsNoFault) {
  constexpr Interval kQueueNs{50'000, 50'000};
  run_exchanges(60s);
  for (const Duration pause : {250ms, 500ms, 750ms, 1000ms}) {
    EXPECT_EQ(run_downstream_burst(40s, kQueueNs), 0);
    EXPECT_EQ(run_exchanges(pause), 0);
  }
  EXPECT_EQ(estimator.get_oscillator_fault_count(), 0);
}

TEST_F(LinkEstimatorTest, FirstSamplesAfterABurstNarrowTheIntervalOnlyInPart) {
  run_exchanges(100s);
  run_downstream_burst(100s, {100'000, 2e6});
  const double width_ns = compute_map().error_ns.get_width();
  run_exchanges(4 * kPeriod);
  EXPECT_GT(compute_map().error_ns.get_width(), width_ns / 2);
  run_exchanges(3s);
  EXPECT_LT(compute_map().error_ns.get_width(), width_ns / 2);
}

}  // namespace
}  // namespace synctree
