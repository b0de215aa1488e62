#include "lab/model/declared_limits.hpp"

#include <gmock/gmock.h>

#include "lab/model/oscillator.hpp"
#include "tests/lab_model/test_scenario.hpp"

namespace synctree::lab {
namespace {

using testing::IsEmpty;

std::vector<BrokenLimit> find_limits(const TestScenario& scenario) {
  return find_broken_limits(scenario.parse_text());
}

auto match_only_limit(const char* key, double worst_value, const char* cause = "class parameters") {
  return testing::ElementsAre(testing::FieldsAre(
      key, testing::_, testing::DoubleNear(worst_value, 1e-3), cause, testing::_));
}

TEST(DeclaredLimits, NamesEachBrokenOscillatorLimit) {
  EXPECT_THAT(
      find_limits({.oscillator = "constant_offset_ppb = 500\ndeclared.max_offset_ppb = 499"}),
      match_only_limit("oscillator.local.declared.max_offset_ppb", 500));
  EXPECT_THAT(find_limits({.oscillator = "white_fm_ppb = 1\ndeclared.max_wander_ppb = 2"}),
              match_only_limit("oscillator.local.declared.max_wander_ppb", 3));
  EXPECT_THAT(find_limits({.reference = "phase_offset_ns = -50\ndeclared.max_error_ns = 40"}),
              match_only_limit("oscillator.reference.declared.max_error_ns", 50));
}

TEST(DeclaredLimits, WobbleCountsTowardWhicheverPartHasCapacity) {
  const std::string wobble = "wobble_ppb = 1\nwobble_period_s = 10\n";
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
  const Scenario scenario =
      TestScenario{
          .events =
              R"({ at_s = 5, action = "temperature_ramp", nodes = ["first"], c_per_min = -12 })",
          .oscillator = "temperature_ppb_per_c = 10\ndeclared.max_drift_ppb_per_s = 0"}
          .parse_text();
  const double ppb_per_c =
      describe_oscillator(scenario, kFirstRelayNode).parameters.temperature_ppb_per_c;
  EXPECT_THAT(find_broken_limits(scenario),
              match_only_limit("oscillator.local.declared.max_drift_ppb_per_s",
                               std::abs(ppb_per_c) * 0.2, "temperature_ramp"));
}

TEST(DeclaredLimits, SquareWavesMayReachEveryOscillatorLimit) {
  const auto find_square_limits = [](double offset_ppb, double drift_ppb_per_s, double wander_ppb) {
    return find_limits({.oscillator = fmt::format(R"(constant_offset_ppb = 100
square_drift_ppb_per_s = 2
square_drift_period_s = 50
square_wander_ppb = -3
square_wander_period_s = 7
declared = {{ max_offset_ppb = {}, max_drift_ppb_per_s = {}, max_wander_ppb = {} }})",
                                                  offset_ppb, drift_ppb_per_s, wander_ppb)});
  };
  EXPECT_THAT(find_square_limits(150, 2, 3), IsEmpty());
  EXPECT_THAT(find_square_limits(149, 1.9, 2.9), testing::SizeIs(3));
}

TEST(DeclaredLimits, NamesAReferenceLossAsTheCause) {
  EXPECT_THAT(
      find_limits(
          {.events = R"({ at_s = 5, action = "reference_loss", nodes = ["gm"], step_ppb = -50 })",
           .reference = "declared.max_offset_ppb = 10"}),
      match_only_limit("oscillator.reference.declared.max_offset_ppb", 50,
                       "reference_loss at 5 s"));
}

TEST(DeclaredLimits, AddsOverlappingReferenceLosses) {
  constexpr const char* kEvents =
      R"({ at_s = 5, action = "reference_loss", nodes = ["gm"], step_ppb = 6 },
         { at_s = 7, action = "reference_loss", nodes = ["gm"], step_ppb = 6 })";
  EXPECT_THAT(find_limits({.events = kEvents, .reference = "declared.max_offset_ppb = 10"}),
              match_only_limit("oscillator.reference.declared.max_offset_ppb", 12,
                               "reference_loss at 7 s"));
}

constexpr const char* kProvenLimits = "max_asymmetry_ns = 30, min_round_trip_ns = 10000";
constexpr const char* kSurveyedLimits = "max_asymmetry_ns = 30, floor_window_s = 100";

std::string format_link(std::string_view limits, std::string_view keys = "") {
  return fmt::format("floor_ns = 5000\nasymmetry_ns = 25\ndeclared = {{ {} }}\n{}", limits, keys);
}

std::vector<BrokenLimit> find_shift_limits(std::string_view limits, std::string_view shift) {
  return find_limits(
      {.events = fmt::format(
           R"({{ at_s = 7, action = "shift_delay", nodes = ["radio-0"], ramp_s = 3, {} }})", shift),
       .link = format_link(limits)});
}

TEST(DeclaredLimits, ChecksTheDrawnAsymmetry) {
  EXPECT_THAT(find_limits({.link = format_link(kSurveyedLimits, "shared_asymmetry_ns = 10")}),
              match_only_limit("link.wire.declared.max_asymmetry_ns", 35));
  EXPECT_THAT(find_limits({.link = format_link(kProvenLimits, "shared_asymmetry_ns = 10")}),
              match_only_limit("link.wire.declared.max_asymmetry_ns", 35));
}

TEST(DeclaredLimits, OnlyAShorterDelayBreaksAProvenLink) {
  EXPECT_THAT(find_shift_limits(kProvenLimits, "down_ns = 1000, duration_s = 9"), IsEmpty());
  EXPECT_THAT(find_shift_limits(kProvenLimits, "down_ns = 994, up_ns = -6"),
              match_only_limit("link.wire.declared.max_asymmetry_ns", 525, "shift_delay at 7 s"));
  const auto limits =
      find_shift_limits(kProvenLimits, "down_ns = -100, up_ns = -100, duration_s = 10");
  ASSERT_THAT(limits,
              match_only_limit("link.wire.declared.min_round_trip_ns", 9800, "shift_delay at 7 s"));
  EXPECT_EQ(limits[0].end_time, 20s);
}

TEST(DeclaredLimits, ASurveyedRouteMayOnlyLengthenSymmetrically) {
  EXPECT_THAT(find_shift_limits(kSurveyedLimits, "down_ns = 1010, up_ns = 1000"), IsEmpty());
  const auto limits = find_shift_limits(kSurveyedLimits, "down_ns = 1000");
  ASSERT_THAT(limits,
              match_only_limit("link.wire.declared.max_asymmetry_ns", 525, "shift_delay at 7 s"));
  EXPECT_EQ(limits[0].end_time, kNever);
  EXPECT_THAT(find_shift_limits(kSurveyedLimits, "down_ns = 400, up_ns = 400, duration_s = 9"),
              match_only_limit("link.wire.survey.route_shortening_ns", 800, "shift_delay at 7 s"));
}

TEST(DeclaredLimits, AStableRouteLimitsTheChangesOfItsRoundTripAndAsymmetry) {
  constexpr const char* kLimits =
      "min_round_trip_ns = 9000, max_asymmetry_change_ns = 20, max_round_trip_change_ns = 500";
  EXPECT_THAT(find_shift_limits(kLimits, "down_ns = 270, up_ns = 230, duration_s = 9"), IsEmpty());
  for (const char* shift : {"down_ns = 300, up_ns = 300", "down_ns = -300, up_ns = -300"}) {
    EXPECT_THAT(
        find_shift_limits(kLimits, shift),
        match_only_limit("link.wire.declared.max_round_trip_change_ns", 600, "shift_delay at 7 s"));
  }
  EXPECT_THAT(
      find_shift_limits(kLimits, "down_ns = 100"),
      match_only_limit("link.wire.declared.max_asymmetry_change_ns", 50, "shift_delay at 7 s"));
}

std::vector<BrokenLimit> find_queue_limits(std::string_view limits, std::string_view event) {
  return find_limits({.events = fmt::format(R"({{ at_s = 10, nodes = ["first"], {} }})", event),
                      .link = format_link(limits),
                      .tables = R"([burst]
constant.delay_ns = 9000
alternating = { delay_ns = 9000, alternate_s = 2 }
[link.queued]
jitter_up = { model = "uniform", range_ns = [9000, 9100] })"});
}

TEST(DeclaredLimits, EachWindowNeedsFivePercentWithoutAQueue) {
  for (const std::string event :
       {R"(action = "set_burst", burst_up = "constant")", R"(action = "set_link", link = "queued")",
        R"(action = "set_burst", burst_down = "alternating", burst_up = "alternating")"}) {
    EXPECT_THAT(find_queue_limits(kProvenLimits, event), IsEmpty());
    EXPECT_THAT(find_queue_limits(kSurveyedLimits, event + ", duration_s = 95"), IsEmpty());
    const auto limits = find_queue_limits(kSurveyedLimits, event + ", duration_s = 96");
    ASSERT_THAT(limits,
                match_only_limit("link.wire.declared.floor_window_s", 101, "standing queues"));
    EXPECT_EQ(limits[0].end_time, 106s);
  }
  EXPECT_THAT(
      find_queue_limits(kSurveyedLimits, R"(action = "set_burst", burst_up = "alternating")"),
      IsEmpty());
}

TEST(DeclaredLimits, ACappedSurveyNeedsItsAssumptionsOnlyBelowItsCap) {
  const auto format_limits = [](int allowance_ns) {
    return fmt::format("{}, min_round_trip_ns = 9800, cooling_allowance_ns = {}", kSurveyedLimits,
                       allowance_ns);
  };
  const std::string queue = R"(action = "set_burst", burst_up = "constant", duration_s = 96)";
  EXPECT_THAT(find_queue_limits(format_limits(200), queue), IsEmpty());
  EXPECT_THAT(find_queue_limits(format_limits(201), queue),
              match_only_limit("link.wire.declared.floor_window_s", 101, "standing queues"));
  EXPECT_THAT(find_shift_limits(format_limits(200), "down_ns = 1000, duration_s = 9"), IsEmpty());
  EXPECT_THAT(find_shift_limits(format_limits(200), "down_ns = -5, up_ns = -5"),
              match_only_limit("link.wire.survey.route_shortening_ns", 10, "shift_delay at 7 s"));
}

TEST(DeclaredLimits, ASurveyNeedsUnqueuedPacketsOrALimitedTailExponent) {
  const auto find_tail_limits = [](std::string_view jitter) {
    return find_limits(
        {.link = format_link(kSurveyedLimits, fmt::format("jitter_up = {{ {} }}", jitter))});
  };
  EXPECT_THAT(find_tail_limits("model = 'gamma', shape = 4, scale_ns = 500"), IsEmpty());
  EXPECT_THAT(find_tail_limits("model = 'gamma', shape = 6, scale_ns = 500"),
              match_only_limit("link.wire.survey.tail_exponent", 6));
  const std::string switches = "model = 'fifo', switches = 10, frame_ns = 12000, load = ";
  EXPECT_THAT(find_tail_limits(switches + "0.3"), IsEmpty());
  EXPECT_THAT(
      find_tail_limits(switches + "0.9"),
      testing::ElementsAre(testing::Field(&BrokenLimit::key, "link.wire.survey.tail_exponent")));
}

TEST(DeclaredLimits, ChecksTheAnnounceDelayOfAThirdPartyThatLosesItsReference) {
  Scenario scenario =
      TestScenario{.events = R"({ at_s = 5, action = "reference_loss", nodes = ["gm"] })",
                   .link = "control_delay = { probability = 0.1, range_s = [1, 3] }"}
          .parse_text();
  EXPECT_THAT(find_broken_limits(scenario), IsEmpty());
  scenario.nodes.at(0).third_party = true;
  EXPECT_THAT(
      find_broken_limits(scenario),
      match_only_limit("link.wire.third_party.announce_delay_s", 3, "reference_loss at 5 s"));
}

TEST(DeclaredLimits, ChecksTheFrequencyErrorOfATransparentClock) {
  EXPECT_THAT(find_limits({.link = "transparent_clock.frequency_error_ppm = 200"}), IsEmpty());
  EXPECT_THAT(find_limits({.link = "transparent_clock.frequency_error_ppm = -250"}),
              match_only_limit("link.wire.declared.max_correction_error_ppm", 250));
}

}  // namespace
}  // namespace synctree::lab
