// What a node saves in its state file, and when.
#pragma once

#include <cmath>
#include <map>
#include <string>
#include <utility>

#include "core/interval.hpp"
#include "core/limits.hpp"
#include "core/time.hpp"
#include "integrity/combiner_record.hpp"
#include "node/declarations.hpp"
#include "path/calibration.hpp"
#include "proof/edit_log.hpp"

namespace synctree {

/// Hints that shorten the next start. A survey applies only once new round trips match it.
struct SavedState {
  double frequency_ppb = 0;  ///< Rate of the locked clock against the oscillator.
  /// From the surveyed floor to the lowest round trip, by `format_source_address`.
  std::map<std::string, Interval> surveys_ns;
  /// Likewise. The delays are not corrected by `delay_asymmetry_ns`, which may change.
  std::map<std::string, RouteCalibrations> calibrations;
  /// Empty in a file of release 0.6.0 or earlier, which is taken to match the configuration.
  std::optional<Declarations> declarations;
  std::optional<CombinerEvidence> evidence;  ///< Empty in such a file too.
  std::optional<EditRecord> edits;           ///< Likewise.
  /// The file is not the one that the daemon wrote, so it may predate a discard.
  bool is_copy = false;
  /// The operator has deleted the copy's `file_id`, to declare that its measurements are current.
  bool has_current_measurements = false;
  /// A grandmaster's file of release 0.6.0 or earlier has only default values, but is not lost.
  bool is_legacy_file = false;

  /// Returns whether a start from this state would restore something that `state` has discarded.
  [[nodiscard]] bool is_outdated_by(const SavedState& state) const;
  /// Returns whether `state` has a new calibration, or a much narrower one.
  [[nodiscard]] bool lacks_route_of(const SavedState& state) const;
  /// Returns whether `state` has a new survey, or one with a clearly higher floor.
  [[nodiscard]] bool lacks_survey_of(const SavedState& state) const;
  /// Returns the part whose premises follow from `declared`, with those declarations. A copy keeps
  /// no measurement, unless `has_current_measurements` is set.
  [[nodiscard]] SavedState restrict_to(const Declarations& declared) const;

  friend bool operator==(const SavedState&, const SavedState&) = default;
};

/// Returns `state` without a frequency that `limits` exclude. Its evidence outlasts any limit.
[[nodiscard]] inline SavedState restrict_frequency(SavedState state,
                                                   const OscillatorLimits& limits) {
  if (std::abs(state.frequency_ppb) > limits.max_offset_ppb + limits.max_wander_ppb)
    state.frequency_ppb = 0;
  return state;
}

struct ExportedState {
  SavedState state;
  bool is_frequency_measured = false;
};

/// A file that is outdated or lacks a route or a survey is replaced at once. Other saves need a
/// measured frequency. They are frequent while the floors still improve, and then rare to spare a
/// radio's flash.
class SaveSchedule {
 public:
  /// The time between calls of `select_state`.
  static constexpr Duration kPollInterval = 2s;

  explicit SaveSchedule(SavedState stored_state = {}) : stored_state_(std::move(stored_state)) {}

  /// Returns the state to write, if a save is due and none is in progress.
  [[nodiscard]] std::optional<SavedState> select_state(MonotonicTime now, ExportedState exported);
  /// Ends the save of the selected state.
  void record_result(bool has_saved);
  [[nodiscard]] bool is_file_outdated() const { return is_file_outdated_; }

 private:
  static constexpr Duration kMaxSaveInterval = 1h;

  SavedState stored_state_;
  std::optional<SavedState> pending_state_;
  bool is_file_outdated_ = false;
  bool is_pending_outdated_ = false;
  MonotonicTime save_time_ = MonotonicTime::min();
  Duration save_interval_ = 1min;
};

}  // namespace synctree
