// What a node saves in its state file, and when.
#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <utility>

#include "bound/calibration.hpp"
#include "core/interval.hpp"
#include "core/limits.hpp"
#include "core/time.hpp"

namespace synctree {

/// Hints that shorten the next start. A survey applies only once new round trips match it.
struct SavedState {
  double frequency_ppb = 0;  ///< Rate of the locked clock against the oscillator.
  /// From the surveyed floor to the lowest round trip, by the parent's formatted endpoint.
  std::map<std::string, Interval> surveys_ns;
  /// Likewise. The delays are not corrected by `delay_asymmetry_ns`, which may change.
  std::map<std::string, RouteCalibrations> calibrations;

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
