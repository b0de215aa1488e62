#include "selection/map_arithmetic.hpp"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <algorithm>
#include <array>

namespace synctree {
namespace {

double draw_real(int low, int high) { return *rc::gen::inRange(low * 100, high * 100 + 1) / 100.0; }

/// Returns a random interval that contains `value`.
Interval draw_interval(double value) {
  return {value - draw_real(0, 300), value + draw_real(0, 300)};
}

TimeMap make_map(Duration estimate, Interval error_ns) {
  return {.estimate = ReferenceTime{estimate}, .error_ns = error_ns, .slow_rate_ppb = {-1, 1}};
}

TEST(MapArithmeticTest, CompositionContainsTheTruth) {
  EXPECT_TRUE(rc::check([] {
    const double link_rate_ppb = draw_real(-200'000, 200'000);
    const double parent_rate_ppb = draw_real(-100'000, 100'000);
    const double link_error_ns = draw_real(-1'000'000, 1'000'000);
    const double parent_error_ns = draw_real(-1000, 1000);
    const Duration parent_age = round_to_duration(draw_real(-2000, 2000) * 1e6);
    const LinkMap link{.estimate = RemoteTime{100s},
                       .error_ns = draw_interval(link_error_ns),
                       .slow_rate_ppb = draw_interval(link_rate_ppb)};
    const TimeMap parent{.anchor = OscillatorTime{100s - parent_age},
                         .estimate = ReferenceTime{1'800'000'000s},
                         .error_ns = draw_interval(parent_error_ns),
                         .slow_rate_ppb = draw_interval(parent_rate_ppb)};

    const TimeMap composed = compose_maps(link, parent, {});
    const double true_time_ns = parent_error_ns + (to_nanoseconds(parent_age) + link_error_ns) *
                                                      (1 + parent_rate_ppb / 1e9);
    const double true_rate_ppb =
        ((1 + link_rate_ppb / 1e9) * (1 + parent_rate_ppb / 1e9) - 1) * 1e9;
    RC_ASSERT(composed.error_ns.widen(1e-3).contains(
        true_time_ns - to_nanoseconds(composed.estimate - parent.estimate)));
    RC_ASSERT(composed.slow_rate_ppb.widen(1e-5).contains(true_rate_ppb));
  }));
}

TEST(MapArithmeticTest, SharedMarginsKeepTheLargestInAnyOrder) {
  std::array margins_ns{100.0, 200.0, 1000.0};
  do {
    Interval error_ns{-50, 70};
    double largest_ns = 0;
    for (const double margin_ns : margins_ns) {
      error_ns = share_floor_margins(error_ns.widen(margin_ns), margin_ns, largest_ns);
      largest_ns = std::max(largest_ns, margin_ns);
    }
    EXPECT_NEAR(error_ns.low, -50 - 1102, 1e-6);
    EXPECT_NEAR(error_ns.high, 70 + 1102, 1e-6);
  } while (std::ranges::next_permutation(margins_ns).found);
}

TEST(MapArithmeticTest, MergeIntersectsAndAveragesEquallyWideMaps) {
  const TimeMap result = merge_maps(make_map(0ns, {-100, 100}), make_map(150ns, {-100, 100}));
  EXPECT_EQ(result.estimate, ReferenceTime{75ns});
  EXPECT_EQ(result.error_ns, (Interval{-25, 25}));
}

TEST(MapArithmeticTest, MergeOfInconsistentMapsCoversBoth) {
  const TimeMap result = merge_maps(make_map(0ns, {-10, 10}), make_map(150ns, {-10, 10}));
  EXPECT_EQ(result.error_ns, (Interval{-10, 160}));
}

TEST(MapArithmeticTest, DisjointRatesAreInconsistent) {
  const TimeMap first = make_map(0ns, {-10, 10});
  TimeMap second = first;
  EXPECT_TRUE(are_consistent(first, second));
  second.slow_rate_ppb = {2, 3};
  EXPECT_FALSE(are_consistent(first, second));
}

TEST(MapArithmeticTest, OverlappingMapsAreDistinctIfEachExcludesTheOtherEstimate) {
  const TimeMap first{.error_ns = {-100, 100}};
  TimeMap second{.estimate = ReferenceTime{150ns}, .error_ns = {-100, 100}};
  EXPECT_TRUE(are_consistent(first, second));
  EXPECT_TRUE(are_distinct(first, second));
  second.error_ns = {-200, 200};
  EXPECT_FALSE(are_distinct(first, second));
}

}  // namespace
}  // namespace synctree
