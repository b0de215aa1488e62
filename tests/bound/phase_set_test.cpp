#include "proof/phase_set.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <boost/multiprecision/cpp_int.hpp>

namespace synctree {
namespace {

using Polygon = PhaseSet<RemoteTime>;
using Rational = boost::multiprecision::number<boost::multiprecision::cpp_rational_backend,
                                               boost::multiprecision::et_off>;

constexpr OscillatorLimits kConstantRate{0, 0, 0};

/// States that sign(`direction`) * phase <= `limit_ns` at `time_s`.
struct PhaseLimit {
  Direction direction;
  int time_s;
  std::int64_t limit_ns;
};

bool apply_limit(Polygon& polygon, const PhaseLimit& limit) {
  const Duration time = limit.time_s * 1s;
  return polygon.apply_constraint(
      {limit.direction, OscillatorTime{time},
       RemoteTime{time + Duration{limit.direction == kUpstream ? limit.limit_ns : -limit.limit_ns}},
       0},
      Assurance::kProven);
}

Interval compute_phase_ns(const Polygon& polygon, int time_s) {
  return polygon.compute_box(OscillatorTime{time_s * 1s}).compute_error_ns(RemoteTime{time_s * 1s});
}

testing::AssertionResult covers_tightly(Interval actual, Interval expected) {
  if (actual.covers(expected) && expected.widen(0.01).covers(actual)) {
    return testing::AssertionSuccess();
  }
  return testing::AssertionFailure() << "got [" << actual.low << ", " << actual.high << "]";
}

struct Extremes {
  Rational rate_ppb;
  Rational phase_ns;
};

/// Returns the highest rate and phase, both times the sign of `direction`, of the exact set without
/// drift. Each limit is relaxed by `margin_ns`.
Extremes compute_exact_extremes(const std::vector<PhaseLimit>& limits,
                                const OscillatorLimits& rates, Direction direction, int time_s,
                                const Rational& margin_ns) {
  const Rational wander_ppb(rates.max_wander_ppb);
  Rational rate_ppb = Rational(rates.max_offset_ppb) + margin_ns / 1000;
  for (const PhaseLimit& later : limits) {
    for (const PhaseLimit& earlier : limits) {
      if (later.direction != direction || earlier.direction == direction) continue;
      if (later.time_s <= earlier.time_s) continue;
      const Rational rise_ns = later.limit_ns + earlier.limit_ns + 2 * margin_ns;
      rate_ppb = std::min(rate_ppb, rise_ns / (later.time_s - earlier.time_s) + wander_ppb);
    }
  }
  std::vector<Rational> phases_ns;
  for (const PhaseLimit& limit : limits) {
    if (limit.direction != direction) continue;
    phases_ns.push_back(limit.limit_ns + margin_ns +
                        (rate_ppb + wander_ppb) * (time_s - limit.time_s));
  }
  return {rate_ppb, std::ranges::min(phases_ns)};
}

RC_GTEST_PROP(PhaseSetTest, MatchesExactRationals, ()) {
  const int max_offset_ppb = *rc::gen::element(0, 10, 100'000);
  const OscillatorLimits rates{static_cast<double>(max_offset_ppb), 0,
                               *rc::gen::element(0.0, 0.125, 100.0)};
  const std::int64_t true_rate_ppb = max_offset_ppb * *rc::gen::element(-2, -1, 0, 1, 2) / 2;
  const auto prior_ns = *rc::gen::element<std::int64_t>(0, 50, 100'000'000'000'000'000);
  const int max_slack_ns = *rc::gen::element(0, 3, 100'000);
  const std::size_t limit_count = *rc::gen::element(4, 8, 60);

  Polygon polygon({{},
                   {},
                   Interval{}.widen(static_cast<double>(prior_ns)),
                   Interval{}.widen(max_offset_ppb),
                   rates});
  std::vector<PhaseLimit> limits{{kDownstream, 0, prior_ns}, {kUpstream, 0, prior_ns}};
  int time_s = 0;
  while (limits.size() < limit_count) {
    for (const Direction direction : kDirections) {
      time_s += *rc::gen::element(0, 1, 7, 1000);
      const std::int64_t phase_ns = (direction == kUpstream ? 1 : -1) * true_rate_ppb * time_s;
      limits.push_back({direction, time_s, phase_ns + *rc::gen::inRange(0, max_slack_ns + 1)});
      RC_ASSERT(apply_limit(polygon, limits.back()));
    }
  }

  time_s += *rc::gen::element(0, 100);
  for (const Direction direction : kDirections) {
    const double sign = get_sign(direction);
    const Rational phase_ns(compute_phase_ns(polygon, time_s).scale(sign).high);
    const Rational rate_ppb(
        polygon.compute_box(OscillatorTime{time_s * 1s}).get_rate_ppb().scale(sign).high);
    const Extremes exact = compute_exact_extremes(limits, rates, direction, time_s, 0);
    RC_ASSERT(phase_ns >= exact.phase_ns);
    RC_ASSERT(rate_ppb >= exact.rate_ppb);
    if (limit_count > PhaseEnvelope::kMaxVertexCount) continue;
    const Extremes relaxed =
        compute_exact_extremes(limits, rates, direction, time_s, Rational(0.125));
    RC_ASSERT(phase_ns <= relaxed.phase_ns);
    RC_ASSERT(rate_ppb <= relaxed.rate_ppb);
  }
}

TEST(PhaseSetTest, WanderGrowsASetWithoutRateWidthOrDrift) {
  Polygon polygon({{}, {}, {40, 50}, {}, {0, 0, 4}});
  ASSERT_TRUE(apply_limit(polygon, {kDownstream, 10, -10}));
  EXPECT_TRUE(covers_tightly(compute_phase_ns(polygon, 10), {10, 90}));
}

TEST(PhaseSetTest, PointBoxIsNoContradiction) {
  const LinkSet point{{}, {}, {7, 7}, {3, 3}, kConstantRate};
  Polygon polygon(point);
  EXPECT_TRUE(polygon.apply_box(point.extrapolate(OscillatorTime{10s})));
  EXPECT_TRUE(covers_tightly(compute_phase_ns(polygon, 10), {37, 37}));
}

TEST(PhaseSetTest, TouchingConstraintsLeaveAPointAndAContradictionHasNoEffect) {
  Polygon polygon({{}, {}, {-100, 100}, {-5, 5}, kConstantRate});
  EXPECT_TRUE(apply_limit(polygon, {kUpstream, 1, 20}));
  EXPECT_TRUE(apply_limit(polygon, {kDownstream, 1, -20}));
  EXPECT_FALSE(apply_limit(polygon, {kDownstream, 1, -21}));
  EXPECT_TRUE(covers_tightly(compute_phase_ns(polygon, 1), {20, 20}));
}

TEST(PhaseSetTest, HugePriorLeavesNoRoundingError) {
  Polygon polygon({{}, {}, {-1e17, 1e17}, {-1e5, 1e5}, {}});
  for (const Direction direction : kDirections)
    ASSERT_TRUE(apply_limit(polygon, {direction, 1, 103}));
  EXPECT_TRUE(covers_tightly(compute_phase_ns(polygon, 1), {-103, 103}));
}

TEST(PhaseSetTest, TenYearsAt100PpmKeepTheResolution) {
  constexpr std::int64_t kRatePpb = 100'000;
  Polygon polygon({{}, {}, {-1, 1}, {0, 2e5}, {2e5, 1e-6, 1}});
  int time_s = 0;
  for (int day = 0; day < 3650; ++day) {
    time_s += 86'400;
    ASSERT_TRUE(apply_limit(polygon, {kUpstream, time_s, kRatePpb * time_s + 1}));
    ASSERT_TRUE(apply_limit(polygon, {kDownstream, time_s, -kRatePpb * time_s}));
  }
  const RemoteTime truth{time_s * 1s + Duration{kRatePpb * time_s}};
  EXPECT_TRUE(covers_tightly(
      polygon.compute_box(OscillatorTime{time_s * 1s}).compute_error_ns(truth), {0, 1}));
}

TEST(PhaseSetTest, OnlyAConstraintThatNarrowsLowersTheAssurance) {
  Polygon polygon({{}, {}, {-100, 100}, {}, kConstantRate});
  polygon.apply_constraint({kUpstream, {}, {}, 150}, Assurance::kSurveyed);
  EXPECT_EQ(polygon.compute_box({}).get_assurance(), Assurance::kProven);
  polygon.apply_constraint({kUpstream, {}, {}, 50}, Assurance::kSurveyed);
  EXPECT_EQ(polygon.compute_box({}).get_assurance(), Assurance::kSurveyed);
}

}  // namespace
}  // namespace synctree
