#include "daemon/state_saver.hpp"

#include <nlohmann/json.hpp>

#include "daemon/event_log.hpp"
#include "daemon/state_file.hpp"
#include "util/path_lock.hpp"

namespace synctree {
namespace {

constexpr std::string_view kDescription = "state file";

void log_save_failure(const std::string& path, const std::runtime_error& error) {
  log_event(LogLevel::kWarning, "state_file_not_saved", {{"path", path}, {"error", error.what()}});
}

}  // namespace

SavedState load_saved_state(const DaemonConfig& config) {
  try {
    return load_state_file(config.state_file_path,
                           compute_max_saved_frequency(config.node.oscillator))
        .value_or(SavedState{});
  } catch (const InputError& error) {
    log_event(LogLevel::kWarning, "state_file_ignored",
              {{"path", config.state_file_path}, {"error", error.what()}});
    return {};
  }
}

StateSaver::StateSaver(EventLoop& loop, NodeRuntime& runtime, const std::string& path)
    : runtime_(runtime), path_(resolve_path(path)), timer_(loop, [this] { save_if_locked(); }) {
  try {
    lock_ = lock_path(path_, kDescription);
  } catch (const std::system_error&) {
    // Each save tries again, and logs the cause.
  }
  timer_.set_period(SaveSchedule::kPollInterval);
}

void StateSaver::save_or_log_failure(const SavedState& state) {
  try {
    if (!lock_.is_open()) lock_ = lock_path(path_, kDescription);
    save_state_file(path_, state);
  } catch (const std::runtime_error& error) {
    log_save_failure(path_, error);
  }
}

void StateSaver::save_if_locked() {
  const bool is_saving = last_save_.valid() && last_save_.wait_for(0s) != std::future_status::ready;
  std::optional<SavedState> state;
  if (!is_saving) {
    runtime_.call_node([&](Node& node, Instant now) { state = node.export_state(now); });
  }
  timer_.set_period(schedule_.record_attempt(state.has_value()));
  if (!state) return;
  try {
    last_save_ =
        std::async(std::launch::async, &StateSaver::save_or_log_failure, this, *std::move(state));
  } catch (const std::system_error& error) {
    log_save_failure(path_, error);
  }
}

}  // namespace synctree
