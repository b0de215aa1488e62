#include "daemon/alarm_set.hpp"

#include <nlohmann/json.hpp>
#include <utility>

#include "daemon/event_log.hpp"

namespace synctree {

void AlarmSet::update_alarm(Alarm alarm, const std::optional<std::string>& message) {
  const std::string name = kAlarmNames.at(static_cast<std::size_t>(alarm));
  if (!message) {
    if (messages_.erase(name) > 0) log_event(LogLevel::kInfo, "alarm_cleared", {{"alarm", name}});
  } else if (std::exchange(messages_[name], *message) != *message) {
    log_event(LogLevel::kWarning, "alarm_raised", {{"alarm", name}, {"message", *message}});
  }
}

}  // namespace synctree
