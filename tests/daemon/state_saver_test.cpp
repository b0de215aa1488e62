#include "daemon/state_saver.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <csignal>
#include <filesystem>

#include "core/text_format.hpp"
#include "linux/posix_clock.hpp"
#include "store/state_file.hpp"
#include "tests/linux/loopback.hpp"
#include "util/file_writer.hpp"

namespace synctree {
namespace {

TEST(StateSaverTest, NewEvidenceDoesNotWaitForTheNextPoll) {
  const std::filesystem::path directory =
      std::filesystem::temp_directory_path() / ("state-saver-" + std::to_string(::getpid()));
  std::filesystem::create_directories(directory);
  DaemonConfig config{
      .node = {.role = Role::kGrandmaster, .port = {.identity = 1}},
      .runtime = {.bind_endpoint = make_loopback_endpoint(1), .page_path = directory / "page"},
      .state_file_path = directory / "state"};
  EventLoop loop;
  NodeRuntime runtime(loop, config.runtime, config.node);
  {
    AlarmSet alarms;
    StateSaver saver(loop, runtime, config, alarms, {.evidence = CombinerEvidence{}});
    saver.flush_state();
    // Timers expire in the order of their deadlines, so no poll lies between these two.
    Timer stop_timer(loop, [&] { loop.stop(); });
    const MonotonicTime start_time = read_monotonic_time();
    saver.request_update([&] {
      config.node.max_reference_error_ns = 12'345;
      runtime.reconfigure(config.node);
      stop_timer.set_deadline(start_time + SaveSchedule::kPollInterval / 4);
    });
    loop.run();
  }
  EXPECT_EQ(load_saved_state(config).evidence.value().sources.at(0).limits.value().max_error_ns,
            12'345);
  std::filesystem::remove_all(directory);
}

TEST(StateSaverTest, TighterOscillatorLimitDiscardsOnlyTheFrequency) {
  const DaemonConfig config{.node = {.oscillator = {.max_offset_ppb = 100, .max_wander_ppb = 1}},
                            .state_file_path = std::filesystem::temp_directory_path() /
                                               ("state-limit-" + std::to_string(::getpid()))};
  const CombinerEvidence evidence{1, {{.key = 3, .refusal = Refusal{}}}};
  save_state_file(config.state_file_path, {.frequency_ppb = 5000, .evidence = evidence});
  EXPECT_EQ(load_saved_state(config), SavedState{.evidence = evidence});
  std::filesystem::remove(config.state_file_path);
}

/// A radio without a clock page, as after a reboot, whose 0.6.0 file has one calibration.
class LegacyStateFileTest : public testing::Test {
 protected:
  void SetUp() override {
    std::filesystem::create_directories(directory);
    write_file(config.state_file_path,
               fmt::format(R"({{"version":1,"frequency_ppb":7,"calibrations":{{"{}":[{{
                   "floor_ns":9000,"lowest_round_trip_ns":9000,
                   "min_downstream_delay_ns":10,"min_upstream_delay_ns":10}}]}}}})",
                           endpoint));
  }
  void TearDown() override { std::filesystem::remove_all(directory); }

  /// Starts the node and saves twice while no file can exceed `max_file_size` bytes.
  SavedState run_saver(rlim_t max_file_size) {
    const SavedState stored_state = load_saved_state(config);
    EventLoop loop;
    NodeRuntime runtime(loop, config.runtime, config.node, {}, stored_state);
    AlarmSet alarms;
    StateSaver saver(loop, runtime, config, alarms, stored_state);
    rlimit original_limit{};
    getrlimit(RLIMIT_FSIZE, &original_limit);
    const rlimit limit{max_file_size, original_limit.rlim_max};
    const auto original_handler = std::signal(SIGXFSZ, SIG_IGN);
    setrlimit(RLIMIT_FSIZE, &limit);
    saver.flush_state();
    saver.flush_state();
    setrlimit(RLIMIT_FSIZE, &original_limit);
    std::ignore = std::signal(SIGXFSZ, original_handler);
    return load_saved_state(config);
  }

  static constexpr rlim_t kBlockSize = 512;
  const std::filesystem::path directory =
      std::filesystem::temp_directory_path() / ("legacy-state-" + std::to_string(::getpid()));
  DaemonConfig config{
      .node = {.role = Role::kRadio,
               .port = {.identity = 1},
               .parents = {{.endpoint = make_loopback_endpoint(2),
                            .path = {.max_asymmetry_change_ns = 100}}}},
      .runtime = {.bind_endpoint = make_loopback_endpoint(1), .page_path = directory / "page"},
      .state_file_path = directory / "state"};
  const std::string endpoint = format_endpoint(config.node.parents[0].endpoint);
};

TEST_F(LegacyStateFileTest, FullDiskKeepsTheCalibration) {
  // The second start cannot write a single byte, and has nothing to discard.
  for (const rlim_t max_file_size : {kBlockSize, rlim_t{0}}) {
    const SavedState state = run_saver(max_file_size);
    EXPECT_EQ(state.frequency_ppb, 7);
    ASSERT_EQ(state.calibrations.size(), 1);
    EXPECT_FALSE(state.is_copy);
  }
  const SavedState state = run_saver(1 << 20);
  EXPECT_TRUE(state.declarations);
  EXPECT_EQ(state.calibrations.size(), 1);
}

TEST_F(LegacyStateFileTest, FullDiskKeepsNoDiscardedCalibration) {
  config.node.parents[0].path = {};
  EXPECT_TRUE(run_saver(kBlockSize).calibrations.empty());
}

TEST_F(LegacyStateFileTest, FullDiskKeepsNoCalibrationOfACorrectedLimit) {
  ASSERT_EQ(run_saver(kBlockSize).calibrations.size(), 1);
  config.node.parents[0].path.max_asymmetry_change_ns = 900;
  EXPECT_TRUE(load_saved_state(config).calibrations.empty());
  // The digest of the corrected limits must not vouch for the earlier calibration.
  const SavedState state = run_saver(kBlockSize);
  EXPECT_TRUE(state.calibrations.empty());
  EXPECT_EQ(state.frequency_ppb, 7);
}

TEST_F(LegacyStateFileTest, UnwritableFileKeepsTheCalibrationUntilALimitIsCorrected) {
  for (int start_count = 0; start_count < 2; ++start_count)
    ASSERT_EQ(run_saver(0).calibrations.size(), 1);
  config.node.parents[0].path.max_asymmetry_change_ns = 900;
  EXPECT_TRUE(load_saved_state(config).calibrations.empty());
  EXPECT_TRUE(run_saver(0).calibrations.empty());
}

TEST_F(LegacyStateFileTest, SaveRemovesTheLinkWithTheDigest) {
  run_saver(0);
  ASSERT_TRUE(std::filesystem::is_symlink(directory / "state.digest"));
  EXPECT_EQ(run_saver(1 << 20).calibrations.size(), 1);
  EXPECT_FALSE(std::filesystem::is_symlink(directory / "state.digest"));
}

TEST_F(LegacyStateFileTest, UnwritableFileWithoutADigestIsDeleted) {
  std::filesystem::create_directory(directory / "state.digest");
  EXPECT_TRUE(run_saver(0).calibrations.empty());
  EXPECT_FALSE(std::filesystem::exists(config.state_file_path));
}

}  // namespace
}  // namespace synctree
