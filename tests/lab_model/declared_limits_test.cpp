#include "lab/model/declared_limits.hpp"

#include <gmock/gmock.h>

#include "tests/lab_model/test_scenario.hpp"

namespace synctree::lab {
namespace {

using testing::IsEmpty;

std::vector<BrokenLimit> find_limits(const TestScenario& scenario) {
  return find_broken_limits(scenario.parse_text());
}

auto match_only_limit(const char* key, double worst_value, const char* cause = "class parameters") {
  return testing::ElementsAre(
      testing::FieldsAre(key, testing::_, testing::DoubleNear(worst_value, 1e-3), cause));
}

TEST(DeclaredLimits, NamesEachBrokenOscillatorLimit) {
  EXPECT_THAT(find_limits({.oscillator = "offset_ppb = 500\ndeclared.max_offset_ppb = 499"}),
              match_only_limit("oscillator.local.declared.max_offset_ppb", 500));
  EXPECT_THAT(find_limits({.oscillator = "white_fm_ppb = 1\ndeclared.max_wander_ppb = 2"}),
              match_only_limit("oscillator.local.declared.max_wander_ppb", 3));
  EXPECT_THAT(find_limits({.reference = "phase_offset_ns = -50\ndeclared.max_error_ns = 40"}),
              match_only_limit("oscillator.reference.declared.max_error_ns", 50));
}

TEST(DeclaredLimits, WobbleCountsTowardWhicheverPartHasCapacity) {
  const std::string wobble = "wobble_ppb = 1\nwobble_period_s = [10, 20]\n";
  EXPECT_THAT(
      find_limits(
          {.oscillator = wobble + "declared = { max_drift_ppb_per_s = 0, max_wander_ppb = 1 }"}),
      IsEmpty());
  EXPECT_THAT(
      find_limits(
          {.oscillator = wobble + "declared = { max_drift_ppb_per_s = 0.63, max_wander_ppb = 0 }"}),
      IsEmpty());
  EXPECT_THAT(
      find_limits({.oscillator =
                       wobble + "declared = { max_drift_ppb_per_s = 0.3, max_wander_ppb = 0.5 }"}),
      match_only_limit("oscillator.local.declared.max_drift_ppb_per_s", 0.314));
}

TEST(DeclaredLimits, NamesATemperatureRampAsTheCause) {
  EXPECT_THAT(
      find_limits(
          {.events =
               R"({ at_s = 5, action = "temperature_ramp", nodes = ["first"], c_per_min = -12 })",
           .oscillator = "temperature_ppb_per_c = 10\ndeclared.max_drift_ppb_per_s = 1"}),
      match_only_limit("oscillator.local.declared.max_drift_ppb_per_s", 2, "temperature_ramp"));
}

TEST(DeclaredLimits, NamesAReferenceLossAsTheCause) {
  EXPECT_THAT(
      find_limits(
          {.events = R"({ at_s = 5, action = "reference_loss", nodes = ["gm"], step_ppb = -50 })",
           .reference = "declared.max_offset_ppb = 10"}),
      match_only_limit("oscillator.reference.declared.max_offset_ppb", 50,
                       "reference_loss at 5 s"));
}

TEST(DeclaredLimits, ChecksLinkClassesAndRouteChanges) {
  const std::string link = "floor_ns = [5000, 9000]\nasymmetry_ns = [-25, 25]\n";
  EXPECT_THAT(find_limits({.link = link + "declared.max_asymmetry_ns = 20"}),
              match_only_limit("link.wire.declared.max_asymmetry_ns", 25));
  const auto find_shift_limits = [&](int down_ns, int up_ns) {
    return find_limits(
        {.events = fmt::format(
             R"({{ at_s = 7, action = "shift_delay", nodes = ["radio-0"], down_ns = {}, up_ns = {}, ramp_s = 3 }})",
             down_ns, up_ns),
         .link = link + "declared = { max_asymmetry_ns = 30, min_round_trip_ns = 10000 }"});
  };
  EXPECT_THAT(find_shift_limits(1010, 1000), IsEmpty());
  EXPECT_THAT(find_shift_limits(1000, 0),
              match_only_limit("link.wire.declared.max_asymmetry_ns", 525, "shift_delay at 7 s"));
  EXPECT_THAT(find_shift_limits(-100, -100),
              match_only_limit("link.wire.declared.min_round_trip_ns", 9800, "shift_delay at 7 s"));
}

}  // namespace
}  // namespace synctree::lab
