#include "daemon/state_saver.hpp"

#include <gtest/gtest.h>

#include <filesystem>

#include "daemon/state_file.hpp"
#include "linux/posix_clock.hpp"
#include "tests/linux/loopback.hpp"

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
    StateSaver saver(loop, runtime, config, alarms, {.evidence = BankEvidence{}});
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
  const BankEvidence evidence{1, 2, {{.key = 3, .refusal = Refusal{}}}};
  save_state_file(config.state_file_path, {.frequency_ppb = 5000, .evidence = evidence});
  EXPECT_EQ(load_saved_state(config), SavedState{.evidence = evidence});
  std::filesystem::remove(config.state_file_path);
}

}  // namespace
}  // namespace synctree
