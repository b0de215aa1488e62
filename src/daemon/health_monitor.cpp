#include "daemon/health_monitor.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "clock/page/page_writer.hpp"
#include "daemon/event_log.hpp"
#include "daemon/identity_check.hpp"

namespace synctree {
namespace {

constexpr Duration kCheckInterval = 1s;
// Keeps the cost of listing the clients a constant share of a core.
constexpr Duration kCheckIntervalPerClient = 10ms;
constexpr Duration kPreemptionAlarmDuration = 2min;

std::optional<std::string> describe_lowered_floors(const std::vector<ParentStatus>& parents) {
  std::vector<std::string> messages;
  for (const ParentStatus& parent : parents) {
    if (!parent.floor_lowered) continue;
    messages.push_back(
        fmt::format("min_round_trip_ns of parent {:?} is too high, and was lowered to {:.0f}",
                    parent.name, parent.assumed_round_trip_ns.value_or(0)));
  }
  if (messages.empty()) return std::nullopt;
  return fmt::format("{}; correct the key, or run synctreectl reset-clock if it is true again",
                     fmt::join(messages, "; "));
}

}  // namespace

HealthMonitor::HealthMonitor(EventLoop& loop, NodeRuntime& runtime, AlarmSet& alarms)
    : runtime_(runtime), alarms_(alarms), timer_(loop, [this] { run_checks(); }) {
  timer_.set_period(kCheckInterval);
}

void HealthMonitor::run_checks() {
  check_page();
  const NodeStatus status = runtime_.get_status();
  check_identities(status);
  alarms_.update_alarm(Alarm::kFloorLowered, describe_lowered_floors(status.parents));
  std::optional<std::string> message;
  if (status.frequency_reference == FrequencyReferenceState::kContradicted) {
    message =
        "the node's sources contradict the limits in [frequency_reference], so the reference is "
        "not used; check its feeder, its upstream clock and the grandmasters";
  }
  alarms_.update_alarm(Alarm::kFrequencyReferenceContradicted, message);
  check_preemptions(status.server);
}

void HealthMonitor::check_page() {
  std::optional<std::string> failure;
  try {
    if (runtime_.get_page_writer().restore_file()) {
      log_event(LogLevel::kWarning, "clock_page_restored", Json::object());
    }
  } catch (const std::runtime_error& error) {
    failure = error.what();
  }
  alarms_.update_alarm(Alarm::kClockPageLost, failure);
  std::optional<std::string> delay;
  if (runtime_.get_page_writer().is_lock_delayed()) {
    delay =
        "a lock could step the time that was published before the oscillator's reset; wait, or run "
        "synctreectl reset-clock to allow the step";
  }
  alarms_.update_alarm(Alarm::kLockDelayed, delay);
}

void HealthMonitor::check_preemptions(const ServerCounters& counters) {
  const MonotonicTime now = read_monotonic_time();
  if (std::exchange(preemption_count_, counters.preemption_count) != counters.preemption_count) {
    preemption_alarm_end_ = now + kPreemptionAlarmDuration;
    alarms_.update_alarm(Alarm::kClientsPreempted,
                         "grants were cancelled, because the server is full or overloaded");
  } else if (now >= preemption_alarm_end_) {
    alarms_.update_alarm(Alarm::kClientsPreempted, std::nullopt);
  }
}

void HealthMonitor::check_identities(const NodeStatus& status) {
  if (const MonotonicTime now = read_monotonic_time(); now >= next_client_check_time_) {
    const std::vector<ClientStatus> clients = runtime_.list_clients();
    duplicate_client_message_ = find_duplicate_identity(status.identity, clients);
    next_client_check_time_ = now + kCheckIntervalPerClient * std::ssize(clients);
  }
  auto message = find_duplicate_identity(status.identity, status.parents);
  if (!message) message = find_duplicate_identity(status.identity, status.port);
  alarms_.update_alarm(Alarm::kDuplicateIdentity, message ? message : duplicate_client_message_);
}

}  // namespace synctree
