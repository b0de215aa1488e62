#include "daemon/reference/lease_keeper.hpp"

#include <fmt/format.h>

#include <filesystem>
#include <nlohmann/json.hpp>
#include <utility>

#include "daemon/config/leap_table_file.hpp"
#include "daemon/control/control_client.hpp"
#include "daemon/event_log.hpp"
#include "linux/posix_clock.hpp"

namespace synctree {
namespace {

std::optional<std::int16_t> load_stored_offset(const std::string& path) try {
  return read_stored_utc_offset(path);
} catch (const std::runtime_error& error) {
  log_event(LogLevel::kWarning, "state_file_ignored", {{"path", path}, {"error", error.what()}});
  return std::nullopt;
}

}  // namespace

LeaseKeeper::LeaseKeeper(NodeRuntime& runtime, const DaemonConfig& config, AlarmSet& alarms,
                         LeapTableMonitor& leap_table_monitor, std::function<void()> handle_loss)
    : runtime_(runtime),
      config_(config),
      alarms_(alarms),
      leap_table_monitor_(leap_table_monitor),
      handle_loss_(std::move(handle_loss)),
      stored_offset_path_(config.state_file_path + ".utc"),
      stored_offset_s_(load_stored_offset(stored_offset_path_)),
      tracker_(config.node.leap_table, config.reference.utc_offset_s, stored_offset_s_) {}

void LeaseKeeper::renew_lease(const LeaseTimes& times, const UtcReport& report) {
  const MonotonicTime expiry = times.expiry;
  ReferenceLease lease{.issue_time = times.issue_time, .measurement_time = times.measurement_time};
  // One reading of CLOCK_REALTIME gives the time and the offset, so that a step cannot separate
  // them.
  const bool has_phc = config_.runtime.timestamp_mode == TimestampMode::kHardware;
  const Duration offset = has_phc ? 0s : read_realtime_offset();
  const Duration time = read_clock(has_phc ? runtime_.get_clock_id() : CLOCK_MONOTONIC) + offset;
  TimeProperties& properties = lease.time_properties = resolve_utc(time, offset, report, expiry);
  lease.tai_offset = offset + get_tai_offset(properties);
  properties.time_traceable = properties.frequency_traceable = true;
  properties.time_source = config_.reference.is_polled() ? kTimeSourceOther : kTimeSourceGnss;
  runtime_.call_node([&](Node& node, Instant now) {
    lease.duration = std::max(expiry, now.monotonic) - now.monotonic;
    lease.confirmed_duration = times.confirmed_expiry - now.monotonic;
    node.set_reference_lease(now, lease);
  });
}

void LeaseKeeper::end_lease(const ReferenceLease& loss) {
  handle_loss_();
  report_expiry_ = std::min(report_expiry_, read_monotonic_time());
  runtime_.call_node([&](Node& node, Instant now) { node.set_reference_lease(now, loss); });
}

TimeProperties LeaseKeeper::resolve_utc(Duration time, Duration realtime_offset,
                                        const UtcReport& report, MonotonicTime expiry) {
  const std::int16_t guessed_s = tracker_.guess_offset_s(time);
  // The node rejects these, and they must not outlast their report.
  if (!is_possible_date(ReferenceTime{time}) ||
      (report.utc_offset_s && !is_possible_utc_offset(*report.utc_offset_s, ReferenceTime{time}))) {
    return {.current_utc_offset = report.utc_offset_s.value_or(guessed_s)};
  }
  // A clock that is declared to be true time has no reference that could confirm the offset.
  const bool is_true_time = config_.reference.source == ReferenceSource::kSystemClock;
  const bool is_continuous =
      read_monotonic_time() < std::exchange(report_expiry_, expiry) + kMaxUtcReportAge ||
      is_true_time;
  const TimeProperties guess{.current_utc_offset = guessed_s,
                             .current_utc_offset_valid = is_true_time};
  const Duration utc_time = time + get_tai_offset(guess) - guessed_s * 1s;
  std::optional<TimeProperties> properties =
      tracker_.add_sample({utc_time, keeps_utc() ? std::optional{realtime_offset} : std::nullopt,
                           report, is_continuous});
  if (!properties && is_true_time && stored_offset_s_.value_or(guessed_s) == guessed_s)
    properties = guess;
  if (properties && std::exchange(stored_offset_s_, {})) {
    std::error_code error;
    std::filesystem::remove(stored_offset_path_, error);
  }
  update_alarms(utc_time, report, properties);
  if (!properties && keeps_utc()) {
    end_lease();
    throw ControlError(describe_unknown_offset());
  }
  return properties.value_or(TimeProperties{.current_utc_offset = guessed_s});
}

Duration LeaseKeeper::get_tai_offset(const TimeProperties& properties) const {
  return (keeps_utc() ? properties.current_utc_offset : config_.node.reference_timescale) * 1s;
}

void LeaseKeeper::update_alarms(Duration utc_time, const UtcReport& report,
                                const std::optional<TimeProperties>& properties) {
  const bool needs_offset = keeps_utc() || report.utc_offset_s;
  leap_table_monitor_.set_needed_by_reference(report.origin == UtcOrigin::kSetting ||
                                              (keeps_utc() && !report.utc_offset_s));
  alarms_.update_alarm(Alarm::kUtcOffsetUnknown, !properties && needs_offset
                                                     ? std::optional{describe_unknown_offset()}
                                                     : std::nullopt);
  const std::optional<std::int16_t> listed_s = config_.node.leap_table.find_offset_s(utc_time);
  std::optional<std::string> conflict;
  if (properties && listed_s && properties->current_utc_offset != listed_s &&
      !is_near_leap_time(utc_time, kMaxUtcReportAge)) {
    conflict = fmt::format(
        "the node uses a TAI - UTC of {} s, but the leap table has {} s; correct --utc-offset-s, "
        "--leap-s or reference.utc_offset_s",
        properties->current_utc_offset, *listed_s);
  }
  alarms_.update_alarm(Alarm::kUtcOffsetConflict, conflict);
}

std::string LeaseKeeper::describe_unknown_offset() const {
  if (stored_offset_s_) {
    return fmt::format(
        "TAI - UTC is unknown, because the leap table does not confirm the {} s in {}; update "
        "tzdata, or delete that file and restart",
        *stored_offset_s_, stored_offset_path_);
  }
  return "TAI - UTC is unknown, because the leap table has ended, or the clock or the receiver "
         "contradicts it; update tzdata, or run `synctreectl reference renew --utc-offset-s N` "
         "with the present offset";
}

}  // namespace synctree
