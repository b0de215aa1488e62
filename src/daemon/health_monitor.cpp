#include "daemon/health_monitor.hpp"

#include <nlohmann/json.hpp>

#include "clock/page/page_writer.hpp"
#include "daemon/event_log.hpp"
#include "daemon/identity_check.hpp"

namespace synctree {
namespace {

constexpr Duration kCheckInterval = 1s;
// Keeps the cost of listing the clients a constant share of a core.
constexpr Duration kCheckIntervalPerClient = 10ms;

}  // namespace

HealthMonitor::HealthMonitor(EventLoop& loop, NodeRuntime& runtime, AlarmSet& alarms)
    : runtime_(runtime), alarms_(alarms), timer_(loop, [this] { run_checks(); }) {
  timer_.set_period(kCheckInterval);
}

void HealthMonitor::run_checks() {
  check_page();
  check_identities(runtime_.get_status());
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
}

void HealthMonitor::check_identities(const NodeStatus& status) {
  if (const MonotonicTime now = read_monotonic_time(); now >= next_client_check_time_) {
    const std::vector<ClientStatus> clients = runtime_.list_clients();
    duplicate_client_message_ = find_duplicate_identity(status.identity, clients);
    next_client_check_time_ = now + kCheckIntervalPerClient * std::ssize(clients);
  }
  const auto message = find_duplicate_identity(status.identity, status.parents);
  alarms_.update_alarm(Alarm::kDuplicateIdentity, message ? message : duplicate_client_message_);
}

}  // namespace synctree
