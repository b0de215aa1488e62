// Each test holds some errors at their limits, so that the truth is at one end of the set.
#include "path/link_bound.hpp"
#include "proof/compose.hpp"
#include "tests/bound/link_world.hpp"

namespace synctree {
namespace {

constexpr OscillatorLimits kPerfectOscillator{0, 0, 0};
/// Large, so that second-order terms exceed the rounding allowance.
constexpr OscillatorLimits kPoorOscillator{500'000, 100, 1000};
constexpr double kFloorNs = 1e6;

/// The parameter is the sign of the errors.
class LinkLimitsTest : public testing::TestWithParam<double> {
 protected:
  /// Returns the set at `query_s` after one exchange in each second up to 10 s.
  [[nodiscard]] std::optional<LinkSet> measure_link(double query_s = 10) const {
    LinkBound link(limits_);
    for (int second = 0; second <= 10; ++second) {
      for (const Direction direction : {kUpstream, kDownstream}) {
        link.add_sample(world_.make_sample(direction, second * kSecondNs, flights_[direction]));
      }
    }
    EXPECT_EQ(link.get_break_count(), 0);
    EXPECT_EQ(link.get_refutation_count(), 0);
    return link.compute_set(world_.local.read_time(query_s * kSecondNs));
  }

  /// Reaches the offset limit of `kPoorOscillator` at 1,000 s.
  [[nodiscard]] ExactClock make_poor_clock() const {
    return ExactClock(sign_ * 400'000, sign_ * 100, sign_ * 1000);
  }
  /// The wander hides the slow rate while there are packets, and then adds to it.
  [[nodiscard]] ExactClock make_misleading_clock() const {
    ExactClock clock(sign_ * 400'000, sign_ * 100, -sign_ * 1000);
    clock.change_frequency(10 * kSecondNs, sign_ * 100, sign_ * 1000);
    return clock;
  }
  [[nodiscard]] Flight& get_flight() { return flights_[sign_ > 0 ? kUpstream : kDownstream]; }

  double sign_ = GetParam();
  LinkLimits limits_{.path = {.max_asymmetry_ns = 0, .min_round_trip_ns = 2 * kFloorNs},
                     .local_oscillator = kPerfectOscillator,
                     .remote_oscillator = kPerfectOscillator};
  LinkWorld world_;
  PerDirection<Flight> flights_{Flight{kFloorNs}, Flight{kFloorNs}};
};

INSTANTIATE_TEST_SUITE_P(BothSigns, LinkLimitsTest, testing::Values(-1, 1));

TEST_P(LinkLimitsTest, Asymmetry) {
  limits_.path.max_asymmetry_ns = 300;
  flights_ = {Flight{kFloorNs + sign_ * 300}, Flight{kFloorNs - sign_ * 300}};
  EXPECT_TRUE(world_.is_within(measure_link()));
}

TEST_P(LinkLimitsTest, UndeclaredAsymmetry) {
  limits_.path.max_asymmetry_ns.reset();
  flights_ = {Flight{kFloorNs + sign_ * kFloorNs}, Flight{kFloorNs - sign_ * kFloorNs}};
  EXPECT_TRUE(world_.is_within(measure_link()));
}

TEST_P(LinkLimitsTest, TimestampErrorOnASlowClock) {
  limits_.max_sample_error_ns = 100'000;
  limits_.local_oscillator.max_offset_ppb = 500'000;
  world_.local = ExactClock(-500'000);
  get_flight().local_error_ns = -100'000;
  EXPECT_TRUE(world_.is_within(measure_link()));
}

TEST_P(LinkLimitsTest, RoundedCorrection) {
  limits_.path.max_correction_error_ppm = 0;
  get_flight().remote_error_ns = -0.9;
  EXPECT_TRUE(world_.is_within(measure_link()));
}

TEST_P(LinkLimitsTest, FloorOnASlowRemoteClock) {
  limits_.remote_oscillator = {400'000, 0, 100'000};
  world_.remote = ExactClock(-400'000, 0, -100'000);
  EXPECT_TRUE(world_.is_within(measure_link()));
}

TEST_P(LinkLimitsTest, FastTransparentClockAndSlowRemoteClock) {
  limits_.remote_oscillator.max_offset_ppb = 100'000;
  world_.remote = ExactClock(-100'000);
  get_flight().residence_ns = 2e8;
  get_flight().correction_error_ppm = -limits_.path.max_correction_error_ppm;
  EXPECT_TRUE(world_.is_within(measure_link()));
}

TEST_P(LinkLimitsTest, HoldoverOfTheLocalOscillator) {
  limits_.local_oscillator = kPoorOscillator;
  world_.local = make_misleading_clock();
  for (const double query_s : {10, 11, 1000}) EXPECT_TRUE(world_.is_within(measure_link(query_s)));
}

TEST_P(LinkLimitsTest, HoldoverOfTheRemoteOscillator) {
  limits_.remote_oscillator = kPoorOscillator;
  limits_.path.min_round_trip_ns = 0;
  flights_ = {};
  world_.remote = make_misleading_clock();
  for (const double query_s : {10, 11, 1000}) EXPECT_TRUE(world_.is_within(measure_link(query_s)));
}

TEST_P(LinkLimitsTest, FastRemoteClockMagnifiesLocalDrift) {
  limits_.local_oscillator = {10'000, 1, 0};
  limits_.remote_oscillator.max_offset_ppb = 500'000;
  limits_.path.min_round_trip_ns = 0;
  flights_ = {};
  world_ = {ExactClock(0, sign_), ExactClock(500'000)};
  EXPECT_TRUE(world_.is_within(measure_link(10'000)));
}

TEST_P(LinkLimitsTest, LateSampleIsRelaxedByItsAge) {
  limits_.local_oscillator = kPoorOscillator;
  world_.local = make_poor_clock();
  LinkBound link(limits_);
  for (const int second : {0, 10, 20, 19, 15}) {
    for (const Direction direction : {kUpstream, kDownstream}) {
      const Flight flight{kFloorNs + (second == 20 ? 5000 : 0)};
      link.add_sample(world_.make_sample(direction, second * kSecondNs, flight));
    }
  }
  EXPECT_TRUE(world_.is_within(link.compute_set(world_.local.read_time(20 * kSecondNs))));
}

TEST_P(LinkLimitsTest, CompositionOfAWideLinkWithAnOldParentSet) {
  const LinkWorld link_world{ExactClock(-sign_ * 500'000), make_poor_clock()};
  const OscillatorTime anchor{100s};
  const ExactNs time_ns = link_world.local.find_time_ns(anchor);
  const auto link_ppb = static_cast<double>(
      (link_world.remote.compute_slow_ppb(time_ns) + sign_ * 500'000) / (1 - sign_ * 500e-6));
  const double parent_ppb = -sign_ * 400'000 / (1 + sign_ * 400e-6);
  const TimeSet parent{{},
                       {},
                       Interval{0, 800}.scale(sign_),
                       {parent_ppb, parent_ppb},
                       compute_relative_limits(kPoorOscillator)};
  const LinkSet link{anchor,
                     round_time<RemoteTime>(link_world.remote.read_ns(time_ns)),
                     Interval{-0.5, 1e8}.scale(sign_),
                     {link_ppb, link_ppb},
                     {}};
  ASSERT_TRUE(LinkWorld{link_world.remote}.is_within(parent));
  ASSERT_TRUE(link_world.is_within(link));
  EXPECT_TRUE(LinkWorld{link_world.local}.is_within(compose_sets(link, parent, kPoorOscillator)));
}

TEST_P(LinkLimitsTest, HoldoverOfAComposedSet) {
  const double rate_ppb = -sign_ * 400'000 / (1 + sign_ * 400e-6);
  const TimeSet parent{{}, {}, Interval{0, 800}.scale(sign_), {}, kPerfectOscillator};
  const TimeSet set = compose_sets({{}, {}, {}, {rate_ppb, rate_ppb}, {}}, parent, kPoorOscillator);
  for (const Duration age : {0s, 1s, 900s}) {
    EXPECT_TRUE(LinkWorld{make_poor_clock()}.is_within(set.extrapolate(OscillatorTime{age})));
  }
}

TEST_P(LinkLimitsTest, OscillatorJumpsBackward) {
  const double rate_ppb = -sign_ * 400'000 / (1 + sign_ * 400e-6);
  const TimeSet set{{}, {}, {}, {rate_ppb, rate_ppb}, compute_relative_limits(kPoorOscillator)};
  const OscillatorTime time = make_poor_clock().read_time(100 * kSecondNs) - 10s;
  EXPECT_TRUE(
      set.cover_jump(1e10).extrapolate(time).compute_error_ns(ReferenceTime{100s}).contains(0));
}

TEST_P(LinkLimitsTest, DisciplinedClockCrossesItsErrorRange) {
  // The phase goes from -100 ns at -5 s to 100 ns at 5 s, against the wander.
  const LinkWorld world{ExactClock(sign_ * 23, 0, -sign_ * 3)};
  const DisciplinedClock clock{.limits = {1000, 0, 3}, .max_error_ns = 100};
  EXPECT_TRUE(world.is_within(clock.compute_set(world.local.read_time(5 * kSecondNs), 10s - 1us)));
}

}  // namespace
}  // namespace synctree
