#include "daemon/reference/leap_table_monitor.hpp"

#include <fmt/chrono.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "daemon/config/leap_table_file.hpp"
#include "daemon/event_log.hpp"
#include "linux/posix_clock.hpp"

namespace synctree {
namespace {

constexpr Duration kUpdateInterval = 1min;
constexpr Duration kReadPollInterval = 100ms;
/// The IERS decides on each possible leap second 6 months ahead, and tzdata follows within 4.
constexpr std::chrono::days kWarningDuration{60};

}  // namespace

LeapTableMonitor::LeapTableMonitor(EventLoop& loop, NodeRuntime& runtime, DaemonConfig& config,
                                   AlarmSet& alarms)
    : runtime_(runtime),
      config_(config),
      alarms_(alarms),
      pending_table_(std::async(std::launch::deferred, read_leap_table, config.leap_table_path)),
      timer_(loop, [this] { poll_file(); }) {
  take_table();
  timer_.set_period(kReadPollInterval);  // The next update sets the alarm, which needs `runtime`.
}

void LeapTableMonitor::request_update() {
  // A pending read may precede the caller's change of the file.
  needs_another_read_ = pending_table_.valid();
  if (needs_another_read_) return;
  // Without a free thread, `take_table` reads the file itself.
  pending_table_ = std::async(std::launch::async | std::launch::deferred, read_leap_table,
                              config_.leap_table_path);
  timer_.set_period(kReadPollInterval);
}

void LeapTableMonitor::set_needed_by_reference(bool is_needed) {
  if (std::exchange(is_needed_by_reference_, is_needed) != is_needed) update_alarm();
}

void LeapTableMonitor::poll_file() {
  if (!pending_table_.valid()) return request_update();
  if (pending_table_.wait_for(0s) == std::future_status::timeout) return;
  if (take_table()) runtime_.reconfigure(config_.node);
  timer_.set_period(kUpdateInterval);
  update_alarm();
  if (needs_another_read_) request_update();
}

bool LeapTableMonitor::take_table() {
  LeapTable table = config_.node.leap_table;
  try {
    table = pending_table_.get();
    error_.clear();
  } catch (const std::runtime_error& error) {
    if (std::exchange(error_, error.what()) != error.what())
      log_event(LogLevel::kWarning, "leap_table_ignored", {{"error", error_}});
  }
  return std::exchange(config_.node.leap_table, table) != table;
}

void LeapTableMonitor::update_alarm() {
  const bool is_needed = is_needed_by_reference_ ||
                         std::ranges::any_of(config_.node.parents, [](const ParentConfig& parent) {
                           return parent.third_party.tai_offset_s == kUtcTimescale;
                         });
  const Duration end_time = config_.node.leap_table.end_time;
  const auto read_date = [this] {
    const ClockReading clock = runtime_.get_status().clock;
    return clock.state == ClockState::kFreeRunning ? read_clock(CLOCK_REALTIME)
                                                   : clock.time.time_since_epoch();
  };
  std::optional<std::string> message;
  if (is_needed && read_date() >= end_time - kWarningDuration) {
    message =
        fmt::format("the leap table gives no UTC offset from {:%F} on, so {}; update tzdata, or {}",
                    fmt::gmtime(end_time / 1s),
                    config_.reference.source == ReferenceSource::kSystemClock
                        ? "the time can then be off by each leap second that it lacks"
                        : "a source on UTC then gives no lock",
                    error_.empty() ? config_.leap_table_path : "repair " + error_);
  }
  alarms_.update_alarm(Alarm::kLeapTableOutdated, message);
}

}  // namespace synctree
