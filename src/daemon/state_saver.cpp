#include "daemon/state_saver.hpp"

#include <nlohmann/json.hpp>

#include "clock/frequency_hint.hpp"
#include "daemon/event_log.hpp"
#include "daemon/state_file.hpp"

namespace synctree {

double load_frequency_hint_ppb(const DaemonConfig& config) {
  if (config.state_file_path.empty()) return 0;
  try {
    return load_state_file(config.state_file_path, compute_max_hint_ppb(config.node.oscillator))
        .value_or(SavedState{})
        .frequency_ppb;
  } catch (const InputError& error) {
    log_event(LogLevel::kWarning, "state_file_ignored",
              {{"path", config.state_file_path}, {"error", error.what()}});
    return 0;
  }
}

StateSaver::StateSaver(EventLoop& loop, const NodeRuntime& runtime, std::string path)
    : runtime_(runtime), path_(std::move(path)), timer_(loop, [this] { save_if_locked(); }) {
  timer_.set_period(kHintPollInterval);
}

void StateSaver::save_if_locked() {
  const HintUpdate update = compute_hint_update(runtime_.read_clock_sample());
  timer_.set_period(update.next_poll_delay);
  if (!update.frequency_ppb) return;
  try {
    save_state_file(path_, {*update.frequency_ppb});
  } catch (const std::system_error& error) {
    log_event(LogLevel::kWarning, "state_file_not_saved",
              {{"path", path_}, {"error", error.what()}});
  }
}

}  // namespace synctree
