#include "daemon/state_saver.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "core/text_format.hpp"
#include "daemon/event_log.hpp"
#include "store/state_file.hpp"
#include "util/path_lock.hpp"

namespace synctree {
namespace {

constexpr std::string_view kDescription = "state file";
/// No configuration allows a larger frequency, so a file that has one is damaged.
constexpr double kMaxFrequencyPpb = 1e7;
constexpr Duration kCompletionPollInterval = 10ms;

SavedState extract_measurements(const SavedState& state) {
  return {.frequency_ppb = state.frequency_ppb,
          .surveys_ns = state.surveys_ns,
          .calibrations = state.calibrations};
}

}  // namespace

SavedState load_saved_state(const DaemonConfig& config) {
  try {
    const std::optional<SavedState> stored =
        load_state_file(config.state_file_path, kMaxFrequencyPpb);
    SavedState state = restrict_frequency(stored.value_or(SavedState{}), config.node.oscillator);
    state.is_legacy_file = stored && !stored->evidence;
    if (state.is_legacy_file &&
        !matches_legacy_file(config.state_file_path, make_declarations(config)))
      return {.frequency_ppb = state.frequency_ppb, .is_legacy_file = true};
    if (state.is_copy && !state.has_current_measurements) {
      log_event(LogLevel::kWarning, "state_file_copied",
                {{"path", config.state_file_path},
                 {"message",
                  "its surveys and calibrations may be outdated, and are discarded; to use those "
                  "of a current copy, delete its file_id key before the start"}});
    }
    return state;
  } catch (const InputError& error) {
    log_event(LogLevel::kWarning, "state_file_ignored",
              {{"path", config.state_file_path}, {"error", error.what()}});
    return {};
  }
}

Declarations make_declarations(const DaemonConfig& config) {
  const bool is_hardware = config.runtime.timestamp_mode == TimestampMode::kHardware;
  return make_declarations(
      config.node,
      fmt::format("{} {} {}", format_identity(config.node.port.identity),
                  is_hardware ? "hardware" : "software", config.runtime.interface_name));
}

StateSaver::StateSaver(EventLoop& loop, NodeRuntime& runtime, const DaemonConfig& config,
                       AlarmSet& alarms, SavedState stored_state)
    : runtime_(runtime),
      config_(config),
      alarms_(alarms),
      path_(resolve_path(config.state_file_path)),
      legacy_measurements_(stored_state.is_legacy_file
                               ? std::optional{extract_measurements(stored_state)}
                               : std::nullopt),
      schedule_(std::move(stored_state)),
      timer_(loop, [this] { poll_state(); }) {
  try {
    lock_ = lock_path(path_, kDescription);
  } catch (const std::system_error&) {
    // Each save tries again, and logs the cause.
  }
  // The configuration may have withdrawn the premises of a stored measurement.
  timer_.set_period(kCompletionPollInterval);
  runtime_.set_checkpoint_callback([this](const CheckpointRecord& record) {
    const CombinerEvidence evidence = record.combiner.export_evidence();
    const bool has_new_edit = std::exchange(edits_, record.edits) != record.edits;
    if (evidence.outdates(std::exchange(evidence_, evidence)) || has_new_edit)
      timer_.set_deadline({});
  });
}

StateSaver::~StateSaver() { runtime_.set_checkpoint_callback({}); }

void StateSaver::request_update(std::function<void()> callback) {
  callbacks_.push_back(std::move(callback));
  start_save_if_due();
  timer_.set_period(kCompletionPollInterval);
}

void StateSaver::flush_state() {
  if (save_.valid()) finish_save();
  start_save_if_due();
  if (save_.valid()) finish_save();
}

void StateSaver::poll_state() {
  const bool has_failed =
      save_.valid() && save_.wait_for(0s) != std::future_status::timeout && !finish_save();
  if (!has_failed) start_save_if_due();
  timer_.set_period(save_.valid() ? kCompletionPollInterval : SaveSchedule::kPollInterval);
  if (save_.valid() && schedule_.is_file_outdated()) return;
  for (const auto& callback : std::exchange(callbacks_, {})) callback();
}

void StateSaver::start_save_if_due() {
  ExportedState exported;
  runtime_.call_node([&](Node& node, Instant now) { exported = node.export_state(now); });
  exported.state.declarations = make_declarations(config_);
  if (auto state = schedule_.select_state(read_monotonic_time(), std::move(exported))) {
    save_ = std::async(&StateSaver::replace_file, this, *std::move(state),
                       schedule_.is_file_outdated());
  }
}

bool StateSaver::finish_save() {
  const bool has_replaced = save_.get();
  schedule_.record_result(has_replaced);
  std::optional<std::string> message;
  if (!has_replaced && schedule_.is_file_outdated()) {
    message = fmt::format(
        "{} must change and cannot be saved; repair the disk before the next start", path_);
  }
  alarms_.update_alarm(Alarm::kStateFileOutdated, message);
  return has_replaced;
}

bool StateSaver::replace_file(const SavedState& state, bool is_file_outdated) {
  if (save_or_log_failure(state)) return true;
  if (!is_file_outdated || !lock_.is_open()) return false;
  if (overwritten_state_ && !overwritten_state_->is_outdated_by(state)) return false;
  if (preserve_legacy_file(state)) return false;
  legacy_measurements_.reset();
  if (overwrite_state_file(path_, state)) {
    overwritten_state_ = state;
    return false;  // A backup has the same file_id until a save succeeds.
  }
  overwritten_state_.reset();
  // The deletion comes last: if it frees no usable block, a later refusal cannot be stored.
  std::error_code error;
  return std::filesystem::remove(path_, error) && save_or_log_failure(state);
}

bool StateSaver::preserve_legacy_file(const SavedState& state) {
  return legacy_measurements_ && !legacy_measurements_->is_outdated_by(state) &&
         !extend_state_file(path_, state) &&
         mark_legacy_file(path_, *legacy_measurements_, state.declarations.value());
}

bool StateSaver::save_or_log_failure(const SavedState& state) {
  try {
    renew_path_lock(lock_, path_, kDescription);
    save_state_file(path_, state);
    overwritten_state_.reset();
    legacy_measurements_.reset();
    last_error_.clear();
    return true;
  } catch (const std::runtime_error& error) {
    if (std::exchange(last_error_, error.what()) != error.what())
      log_event(LogLevel::kWarning, "state_file_not_saved",
                {{"path", path_}, {"error", last_error_}});
    return false;
  }
}

}  // namespace synctree
