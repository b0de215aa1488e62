#include "daemon/metrics/report_publisher.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "daemon/metrics/report_summary.hpp"

namespace synctree {
namespace {

class Publisher : public testing::Test {
 protected:
  /// Delivers the report of each second to `store`, and keeps its state section.
  void run_for(std::chrono::seconds duration) {
    for (; duration > 0s; --duration) {
      now += 1s;
      publisher.update_report(now, config, status, {}, alarms);
      const Endpoint& parent = config.node.parents[0].endpoint;
      for (auto section = publisher.get_outbox().take_section(parent); !section.empty();
           section = publisher.get_outbox().take_section(parent)) {
        ++section_count;
        store.add_section(now, {}, 1, section);
        header = decode_header(section).value();
        if (header.index == kStateSectionIndex) state = decode_state(section).value();
      }
    }
  }

  [[nodiscard]] bool has_alarm(std::string_view name) const {
    return (state.alarm_mask >> find_code(kReportedAlarms, name) & 1U) != 0;
  }

  DaemonConfig config =
      parse_config("role = 'radio'\n[[parent]]\naddress = '192.0.2.1'\n", "synctreed.toml");
  NodeStatus status{.clock = {.state = ClockState::kLocked},
                    .parents = {{.name = config.node.parents[0].name,
                                 .condition = SourceCondition::kUsable,
                                 .offset_ns = 10}}};
  std::map<std::string, std::string> alarms;
  MonotonicTime now{1000s};
  ReportPublisher publisher{1};
  ReportStore store;
  SectionHeader header;
  ReportedState state;
  int section_count = 0;
};

TEST_F(Publisher, SendsTheDetailsEveryTenSecondsAndAtOnceAfterARefutation) {
  run_for(15s);
  EXPECT_EQ(section_count, 15 + 2 * 2);
  const std::uint32_t generation = header.generation;
  status.parents[0].floor_lowered = true;
  run_for(1s);
  EXPECT_EQ(section_count, 16 + 3 * 2);
  EXPECT_NE(header.generation, generation);
}

TEST_F(Publisher, OffsetIgnoresABurstAndEndsWithTheLink) {
  run_for(14s);
  EXPECT_TRUE(std::isnan(state.links[0].offset_ns));
  status.parents[0].offset_ns = 4000;
  run_for(7s);
  EXPECT_EQ(state.links[0].offset_ns, 10);
  run_for(1s);
  EXPECT_EQ(state.links[0].offset_ns, 4000);
  status.parents[0].condition = SourceCondition::kCheckingFrequency;
  run_for(299s);
  EXPECT_TRUE(std::isnan(state.links[0].offset_ns));
  EXPECT_FALSE(state.links[0].is_lasting);
  run_for(2s);
  EXPECT_TRUE(state.links[0].is_lasting);
}

TEST_F(Publisher, RaisesTheAlarmsOfCountersOnlyWhileTheyLast) {
  alarms["clock_page_lost"];
  run_for(1s);
  status.parent_change_count = 5;
  for (int minute = 1; minute <= 5; ++minute) {
    EXPECT_FALSE(has_alarm("authentication_failing"));
    ++status.port.authentication_failure_count;
    run_for(1min);
  }
  for (const char* name : {"clock_page_lost", "parent_flapping", "authentication_failing"})
    EXPECT_TRUE(has_alarm(name)) << name;
  alarms.clear();
  run_for(6min);
  EXPECT_EQ(state.alarm_mask, 0);
}

TEST_F(Publisher, RaisesAnAlarmForAnEthernetPortWithoutLinkOrTimestamps) {
  EthernetPortStatus& port = status.ethernet_ports.emplace_back();
  port.has_link = false;
  run_for(1s);
  EXPECT_TRUE(has_alarm("ethernet_port_failing"));
  port.has_link = true;
  port.server.missing_timestamp_count = 60;
  run_for(1min);
  EXPECT_EQ(state.alarm_mask, 0);
  port.server.missing_timestamp_count += 61;
  run_for(1min);
  EXPECT_TRUE(has_alarm("ethernet_port_failing"));
  run_for(1min);
  EXPECT_EQ(state.alarm_mask, 0);
}

TEST_F(Publisher, SummaryCountsAnOldReportAsStale) {
  run_for(1s);
  EXPECT_EQ(summarize_reports(store, now + kMaxReportAge - 1ms)["counts"]["locked"], 1);
  const Json summary = summarize_reports(store, now + kMaxReportAge);
  EXPECT_EQ(summary["counts"]["locked"], 0);
  EXPECT_EQ(summary["exceptions"][0]["state"], "stale");
  EXPECT_TRUE(summary["max_bound_ns"].is_null());
}

}  // namespace
}  // namespace synctree
