// A link is calibrated with every error at one limit, and then used with each at the other.
#include "path/calibration.hpp"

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
    LinkBound link({.path = {.min_round_trip_ns = 100'000,
                             .max_asymmetry_change_ns = 70,
                             .max_round_trip_change_ns = 0},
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

/// Both clocks show true time, and the link is calibrated on a route of 58 and 42 µs.
class CalibratedLinkTest : public testing::Test {
 protected:
  static constexpr PerDirection<Duration> kDelays{58us, 42us};

  static LinkBound make_link(PathLimits path, RouteCalibrations routes = {}) {
    path.max_asymmetry_change_ns = 20;
    return LinkBound({path, kOscillator, kOscillator, 30}, std::move(routes));
  }
  void calibrate_link(const PathLimits& path = {.min_round_trip_ns = 100'000}) {
    link_ = make_link(path);
    exchange_packets(240s, kDelays, true);
    ASSERT_TRUE(link_.find_route_calibration());
  }
  /// Expects the set to contain the truth after each exchange, and returns its last width.
  double exchange_packets(Duration duration, PerDirection<Duration> delays,
                          bool has_reference = false) {
    for (const Duration end_time = now_ + duration; now_ < end_time; now_ += 100ms) {
      link_.add_sample({kUpstream, OscillatorTime{now_}, RemoteTime{now_ + delays[kUpstream]}});
      link_.add_sample({kDownstream, OscillatorTime{now_}, RemoteTime{now_ - delays[kDownstream]}});
      const TimeSet set =
          make_pulse_set(OscillatorTime{now_}, ReferenceTime{now_}, 100, kOscillator);
      if (has_reference) link_.calibrate(set, set);
      if (!compute_error_ns().contains(0)) {
        ADD_FAILURE() << "the set misses the truth at " << to_seconds(now_) << " s";
        break;
      }
    }
    return compute_error_ns().get_width();
  }
  [[nodiscard]] Interval compute_error_ns() const {
    const std::optional<LinkSet> set = link_.compute_set(OscillatorTime{now_});
    return set ? set->compute_error_ns(RemoteTime{now_}) : Interval{}.widen(HUGE_VAL);
  }

  LinkBound link_ = make_link({});
  Duration now_ = 100s;
};

TEST_F(CalibratedLinkTest, ChangeableRouteStaysNarrowWithoutItsReference) {
  calibrate_link();
  EXPECT_LT(exchange_packets(600s, kDelays), 700);
  now_ += 10s;
  EXPECT_LT(exchange_packets(1s, kDelays), 700);
  EXPECT_TRUE(link_.find_route_calibration());
}

TEST_F(CalibratedLinkTest, ChangeableRouteKeepsTheWidthThatItHadAfterASilence) {
  for (const Duration shortening : {0ns, 900ns, -900ns}) {
    calibrate_link();
    now_ += 50s;
    const double width_ns = compute_error_ns().get_width();
    EXPECT_GT(width_ns, 2000);
    EXPECT_NEAR(exchange_packets(600s, {58us - shortening, 42us + shortening}), width_ns, 900);
    EXPECT_FALSE(link_.find_route_calibration());
  }
}

TEST_F(CalibratedLinkTest, LinkWithoutAWindowCalibratesALongerRouteAfterASilence) {
  for (const Duration lengthening : {1200ns, 4000ns}) {
    const double lengthening_ns = to_nanoseconds(lengthening);
    SCOPED_TRACE(lengthening_ns);
    const PerDirection<Duration> delays{50us, 50us + lengthening};
    calibrate_link();
    now_ += 40s;
    EXPECT_LT(exchange_packets(100s, delays, true), 2 * lengthening_ns + 700);
    const RouteCalibration route = link_.find_route_calibration().value();
    // Both sets' errors, the timestamp errors and `max_asymmetry_change_ns` take 253 ns.
    EXPECT_NEAR(route.min_delay_ns[kDownstream], 50'000 - lengthening_ns - 253, 1);
    EXPECT_NEAR(route.min_delay_ns[kUpstream], 50'000 - 253, 1);
    const double width_ns = exchange_packets(600s, delays);
    // A larger excess over the floor could be a standing queue, which hides a reroute.
    const bool is_near_floor = lengthening_ns <= kNearFloorNs;
    EXPECT_NEAR(route.round_trip_ns.high, 100'000 + (is_near_floor ? lengthening_ns : 0), 70);
    EXPECT_EQ(width_ns < 2 * lengthening_ns + 700, is_near_floor);
  }
}

TEST_F(CalibratedLinkTest, ReroutesAHorizonApartDoNotBreakTheLink) {
  calibrate_link();
  now_ += 200s;
  for (Duration shortening = 0us; shortening < 20us; shortening += 3us)
    exchange_packets(kHorizon + 100ms, {58us - shortening, 42us + shortening});
  EXPECT_EQ(link_.get_break_count(), 0);
}

TEST_F(CalibratedLinkTest, RateBeyondTheLimitsBreaksTheWideSetOfAChangeableRoute) {
  for (const int sign : {-1, 1}) {
    calibrate_link();
    now_ += 1000s;
    const double width_ns = exchange_packets(60s, kDelays);
    ASSERT_GT(width_ns, 20'000);
    // 200 ppb for 10 s move the phase by a tenth of that width.
    for (Duration phase{}; std::chrono::abs(phase) < 2us; phase += sign * 20ns, now_ += 100ms) {
      const RemoteTime time{now_ + phase};
      link_.add_sample({kUpstream, OscillatorTime{now_}, time + kDelays[kUpstream]});
      link_.add_sample({kDownstream, OscillatorTime{now_}, time - kDelays[kDownstream]});
    }
    EXPECT_GT(link_.get_break_count(), 0) << sign;
  }
}

TEST_F(CalibratedLinkTest, DrainingQueueDoesNotHideAReroute) {
  calibrate_link();
  for (Duration queue = 8us; queue >= 0us; queue -= 10ns)
    exchange_packets(1s, {50us + queue, 50us});
}

TEST_F(CalibratedLinkTest, ReturnOfTheRouteDoesNotVerifyThePacketsOfAnother) {
  calibrate_link();
  now_ += 10s;
  exchange_packets(20s, {57'700ns, 44us});
  exchange_packets(20s, kDelays);
}

TEST_F(CalibratedLinkTest, StoredCalibrationNeedsAStableRouteOrAnotherSet) {
  calibrate_link();
  const RouteCalibrations routes = link_.get_calibration()->get_routes();
  link_ = make_link({.min_round_trip_ns = 100'000}, routes);
  EXPECT_GT(exchange_packets(60s, {50us, 50us}), 90'000);
  exchange_packets(1s, kDelays, true);
  EXPECT_LT(exchange_packets(60s, kDelays), 700);
  link_ = make_link({.floor_window_s = 600, .max_round_trip_change_ns = 400}, routes);
  EXPECT_LT(exchange_packets(1s, kDelays), 1100);
}

TEST_F(CalibratedLinkTest, StableRouteCoversItsDeclaredShortening) {
  calibrate_link();
  link_ = make_link({.floor_window_s = 600, .max_round_trip_change_ns = 3000},
                    link_.get_calibration()->get_routes());
  EXPECT_LT(exchange_packets(10s, {56'500ns, 40'500ns}), 700);
  EXPECT_EQ(link_.get_refutation_count(), 0);
}

TEST_F(CalibratedLinkTest, StableRouteStaysNarrowOnAHigherFloor) {
  calibrate_link();
  link_ = make_link({.min_round_trip_ns = 103'000, .max_round_trip_change_ns = 3000},
                    link_.get_calibration()->get_routes());
  EXPECT_LT(exchange_packets(10s, {59'500ns, 43'500ns}), 700);
}

TEST_F(CalibratedLinkTest, ShorterRoundTripDiscardsTheCalibrationOfAStableRoute) {
  calibrate_link();
  link_ = make_link({.floor_window_s = 600, .max_round_trip_change_ns = 400},
                    link_.get_calibration()->get_routes());
  EXPECT_GT(exchange_packets(10s, {55us, 42us}), 90'000);
  EXPECT_TRUE(link_.get_calibration()->get_routes().empty());
}

TEST_F(CalibratedLinkTest, LongerRoundTripSuspendsTheCalibrationOfAStableRoute) {
  calibrate_link({.floor_window_s = 10, .max_round_trip_change_ns = 400});
  exchange_packets(600s, {58us, 45us});
  EXPECT_FALSE(link_.find_route_calibration());
  EXPECT_EQ(link_.get_refutation_count(), 1);
}

class MeasurementTest : public testing::Test {
 protected:
  void measure_route(double downstream_ns, double upstream_ns, int horizon_count = 2,
                     bool is_verified = true) {
    for (int index = 0; index < horizon_count; ++index) {
      ASSERT_TRUE(calibration_.add_round_trip(kFloorNs));
      calibration_.add_delay(kDownstream, downstream_ns + 100, kFloorNs);
      calibration_.add_delay(kUpstream, upstream_ns + 100, kFloorNs);
      calibration_.promote_pending(now_ += kHorizon, kFloorNs, 0, is_verified);
    }
  }
  [[nodiscard]] Interval get_asymmetry_ns() const {
    return calibration_.find_route(kFloorNs).value().compute_asymmetry_ns();
  }

  static constexpr double kFloorNs = 10'000;
  Calibration calibration_{{.max_asymmetry_change_ns = 0}, {}};
  OscillatorTime now_;
};

TEST_F(MeasurementTest, LowerFloorLowersBothDelays) {
  measure_route(7000, 3000);
  EXPECT_EQ(calibration_.find_route(9000).value().min_delay_ns, (PerDirection<double>{6400, 2400}));
}

TEST_F(MeasurementTest, RollbackDiscardsTheLastHorizon) {
  measure_route(8000, 2000, 1);
  EXPECT_FALSE(calibration_.find_route(kFloorNs));
  calibration_.roll_back();
  measure_route(7000, 3000);
  EXPECT_EQ(get_asymmetry_ns(), (Interval{1900, 2100}));
}

TEST_F(MeasurementTest, ContradictingMeasurementReplacesOnlyAnUnverifiedCalibration) {
  measure_route(7000, 3000);
  measure_route(8000, 2000, 5);
  EXPECT_EQ(get_asymmetry_ns(), (Interval{1900, 2100}));
  measure_route(8000, 2000, 1, false);
  EXPECT_EQ(get_asymmetry_ns(), (Interval{2900, 3100}));
}

}  // namespace
}  // namespace synctree
