#include "daemon/event_log.hpp"

#include <fmt/chrono.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "daemon/log_writer.hpp"
#include "daemon/metrics/status_json.hpp"
#include "linux/posix_clock.hpp"

namespace synctree {
namespace {

LogWriter& get_writer() {
  static LogWriter writer(STDERR_FILENO);
  return writer;
}

}  // namespace

void log_event(LogLevel level, std::string_view event_name, const Json& fields) {
  const Duration time = read_clock(CLOCK_REALTIME);
  Json entry{{"time", fmt::format("{:%FT%T}.{:06}Z", fmt::gmtime(time / 1s), time % 1s / 1us)},
             {"level", level == LogLevel::kInfo ? "info" : "warning"},
             {"event", event_name}};
  entry.update(fields);
  get_writer().enqueue_line(serialize_json(entry) + '\n');
}

void flush_log() { get_writer().flush_lines(); }

std::uint64_t get_dropped_log_line_count() { return get_writer().get_dropped_line_count(); }

void log_node_event(const NodeEvent& event) {
  const bool is_warning =
      event.type == NodeEventType::kDisputeStarted || event.type == NodeEventType::kTimeAdopted ||
      (event.type == NodeEventType::kStateChanged && event.state != ClockState::kLocked);
  log_event(is_warning ? LogLevel::kWarning : LogLevel::kInfo, to_string(event.type),
            encode_event(event));
}

}  // namespace synctree
