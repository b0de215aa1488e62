#include "estimation/path_model.hpp"

#include <gtest/gtest.h>

#include <vector>

namespace synctree::estimation {
namespace {

constexpr double kNoiseNs = 40;
constexpr double kFloorNs = 50'000;

/// Returns a fit at phase 0, with floors that are longer than `kFloorNs` by `shifts_ns`. Its margin
/// is about 260 times `spacing_ns`.
EnvelopeFit make_fit(PerDirection<double> shifts_ns, double spacing_ns) {
  PerDirection<std::vector<Sample>> samples;
  for (const Direction direction : kDirections) {
    for (int index = 0; index < 64; ++index) {
      samples[direction].push_back(
          {index / 16.0, kFloorNs + shifts_ns[direction] + index * spacing_ns});
    }
  }
  return fit_envelopes({samples[kDownstream], samples[kUpstream]}, {4}, kNoiseNs);
}

PathModel make_path(double spacing_ns, std::optional<double> min_round_trip_ns = {}) {
  PathModel path({.path = {50, min_round_trip_ns}}, kNoiseNs);
  path.add_window(make_fit({0, 0}, spacing_ns));
  return path;
}

TEST(PathModel, OneWayChangeIsMeasuredAgainstTheHeldPhase) {
  PathModel path = make_path(1);
  path.change_route(make_fit({20'000, 0}, 1), {0, {-500, 500}});
  EXPECT_TRUE(path.compute_asymmetry_range().contains(10'000));
  EXPECT_LT(path.compute_asymmetry_range().get_width(), 1000);
}

// The held estimate has followed one direction of a symmetric ramp.
TEST(PathModel, TwoUndecidedChangesDoNotRuleOutASymmetricRoute) {
  for (const double reach_ns : {1500, 2500, 3500, 4500}) {
    PathModel path = make_path(1);
    path.change_route(make_fit({600, 600}, 8), {-600, {-reach_ns, 500}});
    ASSERT_FALSE(path.is_symmetric());
    path.change_route(make_fit({reach_ns, reach_ns}, 2), {-reach_ns, {-reach_ns - 100, 500}});
    EXPECT_TRUE(path.compute_asymmetry_range().contains(0)) << reach_ns;
  }
}

TEST(PathModel, HeldPhaseIsWidenedToASymmetricRouteWithinTheFloorMargin) {
  const EnvelopeFit fit = make_fit({3000, 3000}, 1);
  const Interval held_ns{800, 2000};
  EXPECT_TRUE(make_path(8).cover_symmetric_phase(fit, held_ns).contains(0));
  EXPECT_EQ(make_path(1).cover_symmetric_phase(fit, held_ns), held_ns);
  const Interval narrow_ns{800, 1000};
  EXPECT_EQ(make_path(8).cover_symmetric_phase(fit, narrow_ns), narrow_ns);
}

TEST(PathModel, LongerRouteIsVerifiedOnlyByAClockThatRulesOutAQueue) {
  constexpr double kShiftNs = 4000;
  PathModel path = make_path(12, 2 * (kFloorNs - kShiftNs));
  path.verify_floor(kShiftNs);
  EXPECT_FALSE(path.is_floor_verified());
  path.verify_floor(kShiftNs - 1000);
  EXPECT_TRUE(path.is_floor_verified());
}

TEST(PathModel, FewQueuedSamplesDoNotReplaceTheSharpFloorOfANewRoute) {
  PathModel path = make_path(0.1);
  path.change_route(make_fit({20'000, 0}, 0.1), {0, {-500, 500}});
  path.preview_window(make_fit({20'000, 20'000}, 1000));
  EXPECT_LT(path.get_margin_ns(), 200);
}

}  // namespace
}  // namespace synctree::estimation
