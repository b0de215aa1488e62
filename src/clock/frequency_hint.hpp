// Which frequency a node saves in its state file, and when.
#pragma once

#include <optional>

#include "clock/record_ring.hpp"

namespace synctree {

/// The delay until a node first reads its clock for a hint, and between reads while not locked.
inline constexpr Duration kHintPollInterval = 2s;
/// Limits the wear on a radio's flash memory.
inline constexpr Duration kHintSaveInterval = 1h;

struct HintUpdate {
  std::optional<double> frequency_ppb;  ///< Empty if the saved hint stays.
  Duration next_poll_delay = kHintPollInterval;
};

[[nodiscard]] inline HintUpdate compute_hint_update(const ClockSample& sample) {
  if (sample.compute_reading().state != ClockState::kLocked) return {};
  return {sample.record.rate_ppb, kHintSaveInterval};
}

/// A starting node ignores a hint of a larger magnitude.
[[nodiscard]] inline double compute_max_hint_ppb(const OscillatorLimits& limits) {
  return limits.max_offset_ppb + limits.max_wander_ppb;
}

}  // namespace synctree
