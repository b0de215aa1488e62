// A link is calibrated with every error at one limit, and then used with each at the other.
#include "path/calibration.hpp"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "path/link_bound.hpp"
#include "proof/compose.hpp"

namespace synctree {
namespace {

constexpr OscillatorLimits kOscillator{
    .max_offset_ppb = 0, .max_drift_ppb_per_s = 0, .max_wander_ppb = 10};

/// Both clocks show true time. `bias` is the asymmetry plus the timestamp errors that imitate it.
void add_exchange(LinkBound& link, Duration time, Duration bias) {
  link.add_sample({kUpstream, OscillatorTime{time}, RemoteTime{time + 50us - bias}});
  link.add_sample({kDownstream, OscillatorTime{time}, RemoteTime{time - 50us - bias}});
}

TEST(CalibrationTest, SetReachesTheTruthWithEveryErrorAtItsLimit) {
  for (const int sign : {-1, 1}) {
    LinkBound link({.path = {.min_round_trip_ns = 100'000, .max_asymmetry_change_ns = 70},
                    .local_oscillator = kOscillator,
                    .remote_oscillator = kOscillator,
                    .max_sample_error_ns = 30});
    const auto make_set = [](Duration time, int error_ns) {
      return make_pulse_set(OscillatorTime{time}, ReferenceTime{time + error_ns * 1ns},
                            std::abs(error_ns), kOscillator);
    };
    for (Duration time = 100s; time < 150s; time += 1s) {
      add_exchange(link, time, 9us + sign * 30ns);
      link.calibrate(make_set(time, sign * -200), make_set(time, sign * 100));
    }
    link.reset_phase();
    for (Duration time = 150s; time < 151s; time += 10ms)
      add_exchange(link, time, 9us - sign * (70ns + 30ns));
    const LinkSet set = link.compute_set(OscillatorTime{151s}).value();
    const Interval error_ns = set.compute_error_ns(RemoteTime{151s}).scale(sign);
    EXPECT_TRUE(error_ns.contains(0));
    EXPECT_GT(error_ns.low, -10);
    EXPECT_LT(error_ns.high, 2 * (200 + 100 + 70 + 2 * 30) + 10);
    EXPECT_EQ(set.get_assurance(), Assurance::kSurveyed);
  }
}

/// Adds 60 s of exchanges from `start_time`, and returns the range of the parent's phase error.
Interval measure_error_ns(LinkBound& link, Duration start_time, PerDirection<Duration> delays,
                          bool has_reference = false) {
  const Duration end_time = start_time + 60s;
  for (Duration time = start_time; time < end_time; time += 100ms) {
    link.add_sample({kUpstream, OscillatorTime{time}, RemoteTime{time + delays[kUpstream]}});
    link.add_sample({kDownstream, OscillatorTime{time}, RemoteTime{time - delays[kDownstream]}});
    const TimeSet set = make_pulse_set(OscillatorTime{time}, ReferenceTime{time}, 100, kOscillator);
    if (has_reference) link.calibrate(set, set);
  }
  return link.compute_set(OscillatorTime{end_time}).value().compute_error_ns(RemoteTime{end_time});
}

constexpr LinkLimits kCalibratedLinkLimits{
    .path = {.min_round_trip_ns = 100'000, .max_asymmetry_change_ns = 20},
    .local_oscillator = kOscillator,
    .remote_oscillator = kOscillator,
    .max_sample_error_ns = 30};

/// A route of 58 and 42 µs as 0.6.0 stored it: its lowest gap is 600 ns above the floor.
RouteCalibrations make_legacy_calibrations() {
  return {
      {.round_trip_ns = {100'000, 100'600}, .min_delay_ns = {57'700, 41'700}, .is_current = true}};
}

TEST(CalibrationTest, LegacyLowestGapDoesNotVerifyALongerRoute) {
  LinkBound link(kCalibratedLinkLimits, make_legacy_calibrations());
  EXPECT_TRUE(measure_error_ns(link, 100s, {50us, 50'600ns}).contains(0));
}

TEST(CalibrationTest, LegacyCalibrationAppliesAgainAfterAReferenceHasVerifiedIt) {
  constexpr PerDirection<Duration> kDelays{58us, 42us};
  LinkBound link(kCalibratedLinkLimits, make_legacy_calibrations());
  EXPECT_GT(measure_error_ns(link, 100s, kDelays).get_width(), 90'000);
  EXPECT_TRUE(link.find_route_calibration());
  measure_error_ns(link, 160s, kDelays, true);
  LinkBound restarted_link(kCalibratedLinkLimits, link.get_calibration()->get_routes());
  for (LinkBound* outage_link : {&link, &restarted_link}) {
    const Interval error_ns = measure_error_ns(*outage_link, 220s, kDelays);
    EXPECT_TRUE(error_ns.contains(0));
    EXPECT_LT(error_ns.get_width(), 1000);
  }
}

TEST(CalibrationTest, LinkWithoutAWindowCalibratesALongerRouteAfterASilence) {
  LinkBound link({.path = {.min_round_trip_ns = 100'000, .max_asymmetry_change_ns = 20},
                  .local_oscillator = kOscillator,
                  .remote_oscillator = kOscillator});
  for (const auto& [start, delay] : {std::pair{100s, 50us}, {200s, 52us}}) {
    for (Duration time = start; time < start + 60s; time += 100ms) {
      link.add_sample({kUpstream, OscillatorTime{time}, RemoteTime{time + delay}});
      link.add_sample({kDownstream, OscillatorTime{time}, RemoteTime{time - delay}});
      const TimeSet set =
          make_pulse_set(OscillatorTime{time}, ReferenceTime{time}, 100, kOscillator);
      link.calibrate(set, set);
    }
    EXPECT_NEAR(link.find_route_calibration().value().round_trip_ns.high, to_nanoseconds(2 * delay),
                1);
  }
}

class RouteTest : public testing::Test {
 protected:
  void measure_route(double downstream_ns, double upstream_ns, int horizon_count = 2) {
    const double round_trip_ns = downstream_ns + upstream_ns;
    floor_.floor_ns = floor_.declared_floor_ns = round_trip_ns - slack_ns_;
    for (int index = 0; index < horizon_count; ++index) {
      add_gaps(round_trip_ns);
      calibration_.add_delay(kDownstream, downstream_ns + 100);
      calibration_.add_delay(kUpstream, upstream_ns + 100);
      calibration_.promote_pending(now_ += kHorizon, 0);
    }
    add_gaps(round_trip_ns);
  }
  /// Each 16 gaps rise from `lowest_ns` in steps of `step_ns`.
  void add_gaps(double lowest_ns, double step_ns = 0, int count = 256) {
    for (int index = 0; index < count; ++index) {
      ExchangeBlocks::RoundTrips round_trips{RoundTrip{lowest_ns + index % 16 * step_ns}};
      if (index % 4 == 3) round_trips.push_back({round_trips[0].gap_ns - 3 * step_ns});
      calibration_.add_exchange(exchange_time_ += Duration{1s} / 16, round_trips, floor_);
    }
  }
  [[nodiscard]] Interval get_asymmetry_ns() const {
    return calibration_.find_current().value().compute_asymmetry_ns();
  }

  Calibration calibration_{0, {}};
  LinkFloor floor_{10'000, 10'000, std::nullopt, 10};
  double slack_ns_ = 0;
  OscillatorTime exchange_time_;
  OscillatorTime now_;
};

TEST_F(RouteTest, EachRouteKeepsItsOwnCalibration) {
  measure_route(7000, 3000);
  calibration_.leave_route();
  measure_route(9000, 15'000, 0);
  EXPECT_FALSE(calibration_.find_current());
  measure_route(9000, 15'000);
  EXPECT_EQ(get_asymmetry_ns(), (Interval{-3100, -2900}));
  calibration_.leave_route();
  measure_route(7000, 3000, 0);
  EXPECT_EQ(get_asymmetry_ns(), (Interval{1900, 2100}));
}

TEST_F(RouteTest, LowerFloorLowersBothDelays) {
  measure_route(7000, 3000);
  floor_.floor_ns = 9000;
  add_gaps(10'000);
  EXPECT_EQ(calibration_.find_current().value().min_delay_ns, (PerDirection<double>{6400, 2400}));
}

TEST_F(RouteTest, QueuedExchangeDoesNotSelectALongerRoute) {
  measure_route(17'000, 5000);
  calibration_.leave_route();
  floor_.floor_ns = floor_.declared_floor_ns = 10'000;
  add_gaps(22'000);
  EXPECT_FALSE(calibration_.find_current());
  floor_ = {21'900, 10'000, 22'000, 10};
  add_gaps(22'000);
  EXPECT_TRUE(calibration_.find_current());
}

TEST_F(RouteTest, ShorterRouteAboveTheDeclaredFloorIsAnotherRoute) {
  for (const bool is_current : {false, true}) {
    calibration_ = {0, {{{10'000, 15'000}, {2000, 3000}, {}, is_current}}};
    for (const double lowest_ns : {15'000.0, 10'000.0}) {
      add_gaps(lowest_ns);
      EXPECT_EQ(calibration_.find_current().has_value(), is_current && lowest_ns == 15'000);
    }
  }
}

TEST_F(RouteTest, LongerRouteWithinTheJitterIsAnotherRoute) {
  measure_route(7000, 3000);
  add_gaps(10'000, 100);
  calibration_.suspend_route();
  add_gaps(10'100, 100);
  EXPECT_FALSE(calibration_.find_current());
  add_gaps(10'000, 100);
  EXPECT_TRUE(calibration_.find_current());
}

TEST_F(RouteTest, ShorterRouteWithinTheSlackIsAnotherRoute) {
  slack_ns_ = 1000;
  measure_route(7000, 3000);
  add_gaps(9500);
  EXPECT_FALSE(calibration_.find_current());
  calibration_.suspend_route();
  for (const double gap_ns : {10'000, 9500}) {
    add_gaps(gap_ns, 100, 4);
    EXPECT_FALSE(calibration_.find_current());
  }
}

TEST_F(RouteTest, RoutesWithEqualRoundTripsAreBothCovered) {
  measure_route(7000, 3000);
  RouteCalibrations routes = calibration_.get_routes();
  routes.push_back({{10'000, 10'000}, {3900, 5900}});
  calibration_ = {0, routes};
  add_gaps(10'000);
  EXPECT_EQ(get_asymmetry_ns(), (Interval{-1100, 2100}));
}

TEST_F(RouteTest, RouteIsRecognizedAfterItsRoundTripHasDrifted) {
  for (const int sign : {-1, 1}) {
    calibration_ = {0, {}};
    slack_ns_ = 500;
    measure_route(7000, 3000);
    for (int change_ns = 0; change_ns <= 300; ++change_ns) add_gaps(10'000 + sign * change_ns);
    calibration_.suspend_route();
    add_gaps(10'000 + sign * 300);
    EXPECT_TRUE(calibration_.find_current());
  }
}

TEST_F(RouteTest, NeitherWarmingNorAQueueWidensTheRangeOfARoute) {
  slack_ns_ = 500;
  measure_route(7000, 3000);
  for (int change_ns = 0; change_ns <= 300; ++change_ns) add_gaps(10'000 + change_ns);
  add_gaps(11'100, 0, 10'000);
  for (const double gap_ns : {10'000, 10'700, 10'300}) {
    calibration_.suspend_route();
    add_gaps(gap_ns);
    EXPECT_EQ(calibration_.find_current().has_value(), gap_ns == 10'300) << gap_ns;
  }
}

TEST_F(RouteTest, OnlyTheOriginalRoundTripMatchesAfterAGradualQueue) {
  slack_ns_ = 500;
  measure_route(7000, 3000);
  for (int queue_ns = 0; queue_ns <= 400; queue_ns += 4) add_gaps(10'000 + queue_ns, 0, 16);
  for (const double gap_ns : {10'400, 10'200, 10'000}) {
    add_gaps(gap_ns);
    EXPECT_EQ(calibration_.find_current().has_value(), gap_ns != 10'200) << gap_ns;
  }
}

TEST_F(RouteTest, KnownFailureEndOfAStandingQueueLeavesTheRoute) {
  calibration_ = {0, {{{10'000, 12'500}, {6900, 400}, {}, true}}};
  add_gaps(12'500);
  ASSERT_TRUE(calibration_.find_current());
  add_gaps(10'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(calibration_.find_current()), "");
}

TEST_F(RouteTest, RollbackDiscardsTheLastHorizon) {
  measure_route(8000, 2000, 1);
  EXPECT_FALSE(calibration_.find_current());
  calibration_.roll_back();
  measure_route(7000, 3000);
  EXPECT_EQ(get_asymmetry_ns(), (Interval{1900, 2100}));
}

TEST_F(RouteTest, ContradictingMeasurementIsIgnored) {
  measure_route(7000, 3000);
  measure_route(8000, 2000, 5);
  EXPECT_EQ(get_asymmetry_ns(), (Interval{1900, 2100}));
}

}  // namespace
}  // namespace synctree
