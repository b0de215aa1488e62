#include "lab/runner/page_observer.hpp"

#include <gtest/gtest.h>

#include "lab/model/host_clock.hpp"
#include "linux/posix_clock.hpp"
#include "tests/lab_model/test_scenario.hpp"
#include "util/file_writer.hpp"

namespace synctree::lab {
namespace {

constexpr double kTrueBoundNs = 100;
constexpr double kFalseBoundNs = 10;

/// The radio has an ideal oscillator, a sample at 10 s and a power cycle at 100 s.
class PowerCycleTest : public testing::Test {
 protected:
  PowerCycleTest() {
    const std::filesystem::path path = directory_.get_node_directory(kRadioNode) / kClockPageName;
    std::filesystem::create_directory(path.parent_path());
    const ClockPage contents;
    write_file(path, {reinterpret_cast<const char*>(&contents), sizeof contents});
    page_ = map_writable_clock_page(path.c_str());
    publish_record(1s, kTrueBoundNs);
    sample_page(10s);
  }

  /// Every record's error is 50 ns, so that no update is a step.
  void publish_record(ScenarioTime activation_time, double bound_ns) {
    const ClockRecord record{.activation_time = oscillator_.read_time(activation_time),
                             .base_time = to_reference_time(activation_time) + 50ns,
                             .error_ns = {-bound_ns, bound_ns},
                             .has_locked = true};
    ASSERT_TRUE(page_->records.publish_record(record, [] { return OscillatorTime{}; }));
  }

  void sample_page(ScenarioTime time) {
    SharedState(directory_.get_shared_state_path())
        .start_scenario(read_clock(CLOCK_MONOTONIC) - time);
    observer_.sample_page(statistics_);
  }

  /// From `time` on, the page has an adjustment that the PHC lacks.
  void log_cleared_adjustment(ScenarioTime time, double adjustment_ppb) {
    const OscillatorTime now = oscillator_.read_time(time);
    page_->oscillator.kind = OscillatorKind::kSteeredPhc;
    page_->adjustments.begin_adjustment();
    page_->adjustments.commit_adjustment({.start = PhcTime{now.time_since_epoch()},
                                          .raw_start = now,
                                          .adjustment_ppb = adjustment_ppb,
                                          .lifetime = AdjustmentLifetime::kClearable});
    OffsetForecast forecast{.rate_error_ppb = 20'000};
    forecast.set_offset(compute_host_offset(time, now));
    page_->forecasts.store_forecast(forecast);
  }

  void remove_page() { observer_.remove_page(statistics_); }

  [[nodiscard]] std::uint64_t get_failure_count() const {
    return checker_.get_progress().failure_count;
  }
  [[nodiscard]] std::uint64_t get_record_count() const { return statistics_.record_count; }
  [[nodiscard]] std::uint64_t get_missed_record_count() const {
    return statistics_.missed_record_count;
  }

 private:
  Scenario scenario_ =
      TestScenario{
          .events = R"({ at_s = 100, action = "crash", nodes = ["radio-0"], power_cycle = true })"}
          .parse_text();
  RunDirectory directory_{scenario_};
  SharedState state_{directory_.get_shared_state_path(), scenario_, AddressPlan{},
                     std::vector<NodeSettings>(scenario_.nodes.size())};
  Checker checker_{scenario_, {}};
  PeerPlan peers_;
  ServerSettings servers_;
  RunContext context_{scenario_, directory_, state_, checker_, peers_, {}, servers_};
  PageObserver observer_{context_, kRadioNode};
  Oscillator oscillator_{describe_oscillator(scenario_, kRadioNode)};
  WritablePageMapping page_;
  SamplingStatistics statistics_;
};

TEST_F(PowerCycleTest, ChecksTheRecordsAfterTheLastSample) {
  publish_record(99'980ms, kFalseBoundNs);
  publish_record(99'990ms, kTrueBoundNs);
  remove_page();
  sample_page(101s);
  EXPECT_EQ(get_failure_count(), 2);  // The start and the end of the wrong record.
  EXPECT_EQ(get_missed_record_count(), 0);
}

TEST_F(PowerCycleTest, ChecksTheLastRecordsOnceIfTheRemovalIsLate) {
  publish_record(99'990ms, kFalseBoundNs);
  sample_page(101s);
  EXPECT_EQ(get_failure_count(), 2);
  remove_page();
  sample_page(200s);
  EXPECT_EQ(get_failure_count(), 2);
}

TEST_F(PowerCycleTest, IgnoresRecordsThatActivateAfterThePowerCycle) {
  publish_record(100'010ms, kFalseBoundNs);
  remove_page();
  sample_page(101s);
  EXPECT_EQ(get_failure_count(), 0);
}

TEST_F(PowerCycleTest, KeepsCheckingAPageWhoseAdjustmentWasCleared) {
  log_cleared_adjustment(10s, 95'000);
  publish_record(11s, kTrueBoundNs);
  sample_page(60s);
  EXPECT_EQ(get_record_count(), 2);
}

TEST_F(PowerCycleTest, CountsOverwrittenRecordsAsMissed) {
  for (std::size_t index = 0; index < kClockPageSlotCount; ++index) {
    publish_record(99'990ms + index * 20ms, kTrueBoundNs);
  }
  remove_page();
  EXPECT_EQ(get_missed_record_count(), 1);
}

}  // namespace
}  // namespace synctree::lab
