// A simulated host's state file.
#pragma once

#include <optional>

#include "lab/model/scenario.hpp"
#include "node/saved_state.hpp"

namespace synctree::lab {

class SimulatedDisk {
 public:
  void save_state(const SavedState& state) {
    state_ = state;
    if (!first_state_) first_state_ = state;
  }

  /// The default state stands for an absent file.
  [[nodiscard]] const SavedState& get_file() const { return state_; }
  void replace_file(const SavedState& state, bool is_snapshot = false) {
    state_ = state;
    state_.is_copy |= !is_snapshot && state != SavedState{};
  }

  /// Applies the `disk` key of a crash. The daemon treats a corrupt file as an absent one.
  void apply_disk_state(DiskState disk) {
    if (disk == DiskState::kKept) return;
    // A stale disk is a snapshot, which the daemon cannot recognize.
    state_ = disk == DiskState::kStale ? first_state_.value_or(SavedState{}) : SavedState{};
  }

  /// Returns the default state without a usable file.
  [[nodiscard]] SavedState load_state(const OscillatorLimits& limits) const {
    return restrict_frequency(state_, limits);
  }

 private:
  SavedState state_;
  std::optional<SavedState> first_state_;
};

}  // namespace synctree::lab
