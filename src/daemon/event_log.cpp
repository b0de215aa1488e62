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

const char* get_event_name(NodeEventType type) {
  switch (type) {
    case NodeEventType::kStateChanged:
      return "state_changed";
    case NodeEventType::kSourceChanged:
      return "source_changed";
    case NodeEventType::kDisputeStarted:
      return "dispute_started";
    case NodeEventType::kDisputeEnded:
      return "dispute_ended";
  }
  return "unknown";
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
  log_event(is_warning ? LogLevel::kWarning : LogLevel::kInfo, get_event_name(event.type),
            encode_event(event));
}

}  // namespace synctree
