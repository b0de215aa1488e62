// A start restores no measurement that the running node has discarded, or whose premises changed.
#include <gtest/gtest.h>

#include "tests/node/test_network.hpp"

namespace synctree::test {
namespace {

constexpr PathLimits kCalibratedPath{.floor_window_s = 10, .max_asymmetry_change_ns = 20};

/// The radio's second link is surveyed, and calibrated against its first parent.
class SavedStateTest : public testing::Test {
 protected:
  void SetUp() override {
    declare_path(kCalibratedPath);
    ASSERT_TRUE(network.run_until([&] { return !export_state().calibrations.empty(); }, 300s));
    saved_state = export_state();
    saved_state.declarations = make_declarations(radio.config, "port");
    ASSERT_EQ(saved_state.surveys_ns.size(), 1);
  }

  void declare_path(const PathLimits& path) {
    radio.config.parents[1].path = path;
    radio.node->reconfigure(radio.read_clocks(), radio.config);
  }
  /// Returns what the new process holds before any parent has answered.
  SavedState restart_radio(const NodeConfig& config, const std::string& port = "port") {
    const SavedState state = saved_state.restrict_to(make_declarations(config, port));
    radio.node =
        std::make_unique<Node>(config, NodeStartup{radio.read_clocks(), 1, {}, state}, radio);
    return export_state();
  }
  [[nodiscard]] SavedState export_state() const {
    return radio.node->export_state(radio.read_clocks()).state;
  }

  TestNetwork network;
  TestNetwork::Host& first_grandmaster = network.add_host(Role::kGrandmaster);
  TestNetwork::Host& second_grandmaster = network.add_host(Role::kGrandmaster);
  TestNetwork::Host& radio = network.add_host(Role::kRadio, {0, 1});
  SavedState saved_state;
};

TEST_F(SavedStateTest, ReloadDiscardsTheMeasurementsOfASilentParent) {
  for (const PathLimits& path :
       {PathLimits{.floor_window_s = 10},
        PathLimits{.floor_window_s = 3600, .max_asymmetry_change_ns = 20}}) {
    ASSERT_FALSE(restart_radio(radio.config).calibrations.empty());
    declare_path(path);
    declare_path(kCalibratedPath);
    EXPECT_TRUE(export_state().calibrations.empty());
    EXPECT_TRUE(export_state().surveys_ns.empty());
  }
}

TEST_F(SavedStateTest, StartRestoresOnlyWhatTheDeclarationsImply) {
  const auto count_entries = [&](const auto& change_config) {
    NodeConfig config = radio.config;
    change_config(config);
    const SavedState state = restart_radio(config);
    return state.surveys_ns.size() + state.calibrations.size();
  };
  EXPECT_EQ(count_entries([](auto& config) { config.parents[1].path.min_round_trip_ns = 99'000; }),
            2);
  EXPECT_EQ(count_entries([](auto& config) { config.parents[0].path.max_asymmetry_ns = 10; }), 2);
  EXPECT_EQ(count_entries([](auto& config) { config.parents[0].path.max_asymmetry_ns = 900; }), 1);
  EXPECT_EQ(count_entries([](auto& config) { config.parents[0].delay_asymmetry_ns = 900; }), 1);
  EXPECT_EQ(count_entries([](auto& config) { config.parents = {config.parents[1]}; }), 1);
  EXPECT_EQ(count_entries([](auto& config) { config.parents[1].path.floor_window_s = 3600; }), 0);
  EXPECT_EQ(
      count_entries([](auto& config) { config.parents[1].path.max_asymmetry_change_ns = 900; }), 0);
  EXPECT_EQ(count_entries([](auto& config) { config.max_timestamp_error_ns = 900; }), 0);
  EXPECT_EQ(count_entries([](auto& config) { config.oscillator.max_wander_ppb = 900; }), 0);
  EXPECT_TRUE(restart_radio(radio.config, "other port").calibrations.empty());
}

TEST_F(SavedStateTest, CheckpointKeepsASurveyWithoutTheStateFile) {
  const auto count_surveys = [&](const NodeConfig& config, const std::string& port) {
    const SavedState state = SavedState{}.restrict_to(make_declarations(config, port));
    const Instant now = radio.read_clocks();
    const Node node(config, NodeStartup{now, 1, radio.record, state, radio.checkpoint}, radio);
    return node.export_state(now).state.surveys_ns.size();
  };
  EXPECT_EQ(count_surveys(radio.config, ""), 1);
  EXPECT_EQ(count_surveys(radio.config, "other port"), 0);
  NodeConfig edited_config = radio.config;
  edited_config.parents[1].path.floor_window_s = 3600;
  EXPECT_EQ(count_surveys(edited_config, ""), 0);
  radio.checkpoint.value().store_time.value() -= 1min;  // A restored copy.
  EXPECT_EQ(count_surveys(radio.config, ""), 0);
}

TEST_F(SavedStateTest, DiscardIsSavedWithoutALockAndUntilItSucceeds) {
  restart_radio(radio.config);
  SaveSchedule schedule{export_state()};
  const auto select_state = [&] {
    const Instant now = radio.read_clocks();
    return schedule.select_state(now.monotonic, radio.node->export_state(now));
  };
  EXPECT_FALSE(select_state());
  declare_path({});
  for (const bool has_saved : {false, true}) {
    EXPECT_TRUE(select_state().value().calibrations.empty());
    schedule.record_result(has_saved);
  }
  EXPECT_FALSE(select_state());
}

TEST(SaveScheduleTest, NewNarrowerOrReplacedCalibrationIsSavedAtOnce) {
  SaveSchedule schedule;
  const auto make_state = [](PerDirection<double> min_delay_ns) {
    return ExportedState{{.calibrations = {{"parent", {{{1000, 1010}, min_delay_ns}}}}}, true};
  };
  for (const ExportedState& exported : {ExportedState{{}, true}, make_state({100, 100}),
                                        make_state({800, 100}), make_state({100, 800})}) {
    ASSERT_TRUE(schedule.select_state({}, exported));
    schedule.record_result(true);
    EXPECT_FALSE(schedule.select_state({}, exported));
  }
}

TEST(SaveScheduleTest, NewOrHigherFloorIsSavedWithoutALock) {
  SaveSchedule schedule;
  for (const double floor_ns : {5000, 6000}) {
    ASSERT_TRUE(schedule.select_state({}, {{.surveys_ns = {{"parent", {floor_ns, 7000}}}}}));
    schedule.record_result(true);
    EXPECT_FALSE(schedule.select_state({}, {{.surveys_ns = {{"parent", {floor_ns + 99, 7000}}}}}));
  }
}

TEST(SaveScheduleTest, LegacyFileGetsItsDeclarationsWithoutALock) {
  SaveSchedule schedule{
      {.frequency_ppb = 7, .surveys_ns = {{"parent", {1, 2}}}, .is_legacy_file = true}};
  const SavedState state{.frequency_ppb = 7,
                         .surveys_ns = {{"parent", {1, 2}}},
                         .declarations = Declarations{},
                         .evidence = CombinerEvidence{}};
  ASSERT_EQ(schedule.select_state({}, {state}), state);
  schedule.record_result(true);
  EXPECT_FALSE(schedule.select_state({}, {state}));
}

TEST(SaveScheduleTest, DiscardDuringASaveCausesAnother) {
  SaveSchedule schedule;
  ASSERT_TRUE(schedule.select_state({}, {{.surveys_ns = {{"parent", {1, 2}}}}, true}));
  EXPECT_FALSE(schedule.select_state({}, {}));
  schedule.record_result(true);
  EXPECT_TRUE(schedule.is_file_outdated());
}

}  // namespace
}  // namespace synctree::test
