#include "daemon/state_saver.hpp"

#include <nlohmann/json.hpp>

#include "daemon/event_log.hpp"
#include "daemon/state_file.hpp"

namespace synctree {
namespace {

constexpr Duration kLockPollInterval = 2s;
// Limits the wear on a radio's flash memory.
constexpr Duration kSaveInterval = 1h;

}  // namespace

double load_frequency_hint_ppb(const DaemonConfig& config) {
  if (config.state_file_path.empty()) return 0;
  const OscillatorLimits& limits = config.node.oscillator;
  try {
    return load_state_file(config.state_file_path, limits.max_offset_ppb + limits.max_wander_ppb)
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
  timer_.set_period(kLockPollInterval);
}

void StateSaver::save_if_locked() {
  const ClockSample sample = runtime_.read_clock_sample();
  const bool is_locked = sample.compute_reading().state == ClockState::kLocked;
  timer_.set_period(is_locked ? kSaveInterval : kLockPollInterval);
  if (!is_locked) return;
  try {
    save_state_file(path_, {sample.record.rate_ppb});
  } catch (const std::system_error& error) {
    log_event(LogLevel::kWarning, "state_file_not_saved",
              {{"path", path_}, {"error", error.what()}});
  }
}

}  // namespace synctree
