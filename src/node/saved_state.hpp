// What a node saves in its state file, and when.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "clock/clock_record.hpp"
#include "estimation/saved_floor.hpp"

namespace synctree {

/// An oscillator epoch, and one locked reading from it. A restarted server that keeps its epoch
/// spares its clients a new measurement of the phase.
struct SavedEpoch {
  std::uint32_t number = 0;
  OscillatorTime oscillator_time;
  ReferenceTime time;

  /// Returns false if the oscillator has jumped between the reading and `record`.
  [[nodiscard]] bool is_continued_by(const ClockRecord& record) const {
    return record.has_locked &&
           std::abs(to_nanoseconds(record.compute_time(oscillator_time) - time)) <=
               record.compute_bound_ns(oscillator_time) + record.phase_budget_ns;
  }

  friend bool operator==(const SavedEpoch&, const SavedEpoch&) = default;
};

/// Hints that shorten the next start. Each floor is still measured again.
struct SavedState {
  double frequency_ppb = 0;                  ///< Rate of the locked clock against the oscillator.
  std::map<std::string, SavedFloor> floors;  ///< By parent name.
  std::optional<SavedEpoch> epoch;           ///< Only a server has one.

  friend bool operator==(const SavedState&, const SavedState&) = default;
};

/// A starting node ignores a state whose frequency has a larger magnitude.
[[nodiscard]] inline double compute_max_saved_frequency(const OscillatorLimits& limits) {
  return limits.max_offset_ppb + limits.max_wander_ppb;
}

/// Saves are frequent while the floors still improve, and then rare to spare a radio's flash.
class SaveSchedule {
 public:
  /// The delay until the first attempt, and between attempts while the node is not locked.
  static constexpr Duration kPollInterval = 2s;

  /// Returns the delay from an attempt to the next one.
  [[nodiscard]] Duration record_attempt(bool has_saved) {
    if (!has_saved) return kPollInterval;
    return std::exchange(save_interval_, std::min(2 * save_interval_, kMaxSaveInterval));
  }

 private:
  static constexpr Duration kMaxSaveInterval = 1h;

  Duration save_interval_ = 1min;
};

}  // namespace synctree
