#include "daemon/event_log.hpp"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <nlohmann/json.hpp>

#include "daemon/status_json.hpp"

namespace synctree {
namespace {

spdlog::logger create_logger() {
  spdlog::logger logger("", std::make_shared<spdlog::sinks::stderr_sink_mt>());
  logger.set_pattern(R"({"time":"%Y-%m-%dT%H:%M:%S.%fZ","level":"%l",%v)",
                     spdlog::pattern_time_type::utc);
  return logger;
}

}  // namespace

void log_event(LogLevel level, std::string_view event_name, const Json& fields) {
  static spdlog::logger logger = create_logger();
  Json entry{{"event", event_name}};
  entry.update(fields);
  // The logger's pattern supplies the opening brace.
  logger.log(level == LogLevel::kInfo ? spdlog::level::info : spdlog::level::warn,
             serialize_json(entry).substr(1));
}

void log_node_event(const NodeEvent& event) {
  const bool is_warning =
      event.type == NodeEventType::kDisputeStarted ||
      (event.type == NodeEventType::kStateChanged && event.state != ClockState::kLocked);
  log_event(is_warning ? LogLevel::kWarning : LogLevel::kInfo, to_string(event.type),
            encode_event(event));
}

}  // namespace synctree
