#include "store/state_file.hpp"

#include <gtest/gtest.h>

#include "util/input_file.hpp"

namespace synctree {
namespace {

constexpr double kMaxOffsetPpb = 5000;

TEST(StateFile, RoundTripIsExact) {
  for (const double frequency_ppb : {0.0, -4999.123456789, 1e-7, 1.0 / 3}) {
    EXPECT_EQ(parse_state_file(format_state_file({frequency_ppb}), kMaxOffsetPpb).frequency_ppb,
              frequency_ppb);
  }
}

TEST(StateFile, KeepsSurveys) {
  const SavedState state{
      .frequency_ppb = 1,
      .surveys_ns = {{"192.0.2.1:319", {100'010.5, 100'050}}, {"[2001:db8::1]:319", {5, 6}}}};
  EXPECT_EQ(parse_state_file(format_state_file(state), kMaxOffsetPpb), state);
}

TEST(StateFile, KeepsTheEvidenceAgainstSourcesAndTheEdits) {
  const SourceEvidence source{
      UINT64_MAX, SourceLimits{.delay_asymmetry_ns = 5},
      ParentPremises{{1, 2, 3, 4, 5, 6, 7}, 8, 9},
      Refusal{.offset_ns = Interval{2000, 4000}, .margin_ns = -7, .conflicting_keys = {3}},
      LoweredFloor{100, 90}};
  const SavedState state{.evidence = CombinerEvidence{1, {source, {}}},
                         .edits = EditRecord{1, 2, 3, 4, 5, true}};
  EXPECT_EQ(parse_state_file(format_state_file(state), kMaxOffsetPpb), state);
}

TEST(StateFile, MigratesTheEvidenceOfRelease070) {
  const std::string text = R"({"version": 1, "frequency_ppb": 7, "file_id": "", "evidence": {
    "withdrawal_count": 4, "revocation_count": 200, "sources": [{
      "key": 3, "has_answered": true, "limits": null, "lowered_floor": null, "revocation_count": 2,
      "limit_summary": {"digest": 7, "process_id": 8, "lacks_record": true},
      "refusal": {"offset_ns": {"low": 1, "high": 2}, "margin_ns": 5, "has_new_margin": true}}]}})";
  const SavedState state = parse_state_file(text, kMaxOffsetPpb);
  const Premises premises{
      .process_id = 8, .revocation_count = 2, .limit_digest = 7, .is_version_1 = true};
  const SourceEvidence source{.key = 3,
                              .premises = ParentPremises{premises},
                              .refusal = Refusal{Interval{1, 2}, 5, true},
                              .has_answered = true};
  EXPECT_EQ(state.evidence, (CombinerEvidence{4, {source}}));
  EXPECT_TRUE(state.edits);
}

TEST(StateFile, HoldoverBudgetAndAncestorDeclarationAreOptional) {
  const SourceLimits limits{
      .allows_holdover = true, .holdover_budget_ns = 1500, .no_synctree_ancestor = true};
  SavedState state{.evidence = CombinerEvidence{.sources = {{.limits = limits}}}};
  std::string text = format_state_file(state);
  EXPECT_EQ(parse_state_file(text, kMaxOffsetPpb), state);
  for (const std::string_view entry :
       {R"("holdover_budget_ns":1500.0,)", R"("no_synctree_ancestor":true,)"})
    text.erase(text.find(entry), entry.size());
  state.evidence.value().sources[0].limits = SourceLimits{.allows_holdover = true};
  EXPECT_EQ(parse_state_file(text, kMaxOffsetPpb), state);
}

TEST(StateFile, DriverLimitsAreOptional) {
  const SourceEvidence source{.limits = SourceLimits{.driver = DriverLimits{1, true}}};
  SavedState state{.evidence = CombinerEvidence{.sources = {source}}};
  std::string text = format_state_file(state);
  EXPECT_EQ(parse_state_file(text, kMaxOffsetPpb), state);
  const std::string_view entry = R"("driver":{"keeps_adjustment":true,"resolution_ppb":1.0},)";
  text.erase(text.find(entry), entry.size());
  state.evidence.value().sources[0] = {.limits = SourceLimits{}};
  EXPECT_EQ(parse_state_file(text, kMaxOffsetPpb), state);
}

TEST(StateFile, CopyWithoutItsFileIdIsACopyThatKeepsItsMeasurements) {
  std::string text =
      format_state_file({.surveys_ns = {{"parent", {1, 2}}}, .evidence = CombinerEvidence{}}, "1");
  const auto restore_state = [&] {
    return parse_state_file(text, kMaxOffsetPpb, "2").restrict_to({});
  };
  EXPECT_TRUE(restore_state().is_copy);
  EXPECT_TRUE(restore_state().surveys_ns.empty());
  const std::string entry = R"("file_id":"1",)";
  text.erase(text.find(entry), entry.size());
  EXPECT_TRUE(restore_state().is_copy);
  EXPECT_EQ(restore_state().surveys_ns.size(), 1);
  EXPECT_FALSE(
      parse_state_file(R"({"version": 1, "frequency_ppb": 7})", kMaxOffsetPpb, "2").is_copy);
}

TEST(StateFile, RejectsEveryDamagedKeyOfASourceOrRoute) {
  const SourceEvidence source{.limits = SourceLimits{.driver = DriverLimits{}},
                              .premises = ParentPremises{},
                              .refusal = Refusal{},
                              .lowered_floor = LoweredFloor{}};
  const std::string text =
      format_state_file({.calibrations = {{"192.0.2.1", {{{1000, 1020}, {700, 200}}}}},
                         .evidence = CombinerEvidence{.sources = {source}}});
  ASSERT_NO_THROW(std::ignore = parse_state_file(text, kMaxOffsetPpb));
  for (const auto& [start, end] : {std::pair{text.find("floor_ns"), text.find("declarations")},
                                   std::pair{text.find("sources"), text.find("surveys")}}) {
    ASSERT_LT(start, end);
    for (std::size_t index = text.find("\":", start); index < end;
         index = text.find("\":", index + 1)) {
      std::string damaged = text;
      damaged[index - 1] ^= 1;
      EXPECT_THROW(std::ignore = parse_state_file(damaged, kMaxOffsetPpb), InputError)
          << text.substr(index - 16, 16);
    }
  }
}

TEST(StateFile, AcceptsAnAddedKeyOfASourceButNoMissingOne) {
  const SavedState state{.evidence = CombinerEvidence{.sources = {{}}}};
  const std::string text = format_state_file(state);
  const std::string_view entry = R"("limits":null,)";
  EXPECT_EQ(parse_state_file(std::string{text}.insert(text.find(entry), R"("added":1,)"), 1),
            state);
  EXPECT_THROW(
      std::ignore = parse_state_file(std::string{text}.erase(text.find(entry), entry.size()), 1),
      InputError);
}

TEST(StateFile, ReadsAFileWithOnlyAFrequency) {
  EXPECT_EQ(parse_state_file(R"({"version": 1, "frequency_ppb": 7})", kMaxOffsetPpb),
            SavedState{7});
}

TEST(StateFile, ReadsTheRoutesOfEarlierReleases) {
  const std::string route = R"({"floor_ns": 100, "lowest_round_trip_ns": 3100,
                                "min_downstream_delay_ns": 10, "min_upstream_delay_ns": 20)";
  const std::string text =
      R"({"version": 1, "frequency_ppb": 7, "calibrations": {"a": [)" + route + "}," + route +
      R"(, "source_keys": [5], "is_current": false, "gap_range_ns": null, "tracked_gap_ns": 9}]}})";
  EXPECT_EQ(parse_state_file(text, kMaxOffsetPpb).calibrations.at("a"),
            (RouteCalibrations{{{100, 3100}, {10, 20}}, {{100, 3100}, {10, 20}, {5}}}));
}

TEST(StateFile, IgnoresTheEpochOfAnEarlierRelease) {
  const std::string text = R"({"version": 1, "frequency_ppb": 7,
                               "epoch": {"number": 7, "oscillator_ns": 5000, "time_ns": 9000}})";
  EXPECT_EQ(parse_state_file(text, kMaxOffsetPpb), SavedState{7});
}

TEST(StateFile, RejectsMalformedSurveys) {
  for (const std::string member :
       {R"("surveys": 1)", R"("surveys": {"a": []})",
        R"("surveys": {"a": {"floor_ns": 5, "lowest_round_trip_ns": 1e10}})"}) {
    const std::string text = R"({"version": 1, "frequency_ppb": 1, )" + member + "}";
    EXPECT_THROW(std::ignore = parse_state_file(text, kMaxOffsetPpb), InputError) << text;
  }
}

TEST(StateFile, EveryTruncationIsRejected) {
  const std::string text = format_state_file({-1234.5});
  for (std::size_t size = 0; size + 1 < text.size(); ++size) {
    EXPECT_THROW(std::ignore = parse_state_file(text.substr(0, size), kMaxOffsetPpb), InputError);
  }
}

TEST(StateFile, RejectsOtherVersionsAndImpossibleFrequencies) {
  for (const char* text :
       {R"({"version": 2, "frequency_ppb": 1})", R"({"version": 1, "frequency_ppb": 5001})",
        R"({"version": 1, "frequency_ppb": "1"})", R"({"version": 1})", "[]"}) {
    EXPECT_THROW(std::ignore = parse_state_file(text, kMaxOffsetPpb), InputError) << text;
  }
}

TEST(StateFileTest, KeepsTheCalibrationOfEachRoute) {
  SavedState state{
      .calibrations = {{"192.0.2.1", {{{1000, 1020}, {700.5, 200}}, {{5000, 5000}, {0, 4000}}}}}};
  state.calibrations.begin()->second[0].queueing_ns = 130;
  EXPECT_EQ(parse_state_file(format_state_file(state), 1), state);
  state.calibrations.begin()->second[0].min_delay_ns[kUpstream] = 400;
  EXPECT_ANY_THROW(std::ignore = parse_state_file(format_state_file(state), 1));
}

}  // namespace
}  // namespace synctree
