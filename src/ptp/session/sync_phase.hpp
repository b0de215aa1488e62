// The jitter of a server's periodic Sync. The survey compares it with the delays.
#pragma once

#include <cmath>
#include <optional>

#include "core/time.hpp"

namespace synctree {

class SyncPhase {
 public:
  /// Returns how much later `transmit_time` is than the earlier times and `period` predict.
  [[nodiscard]] float add_transmit_time(RemoteTime transmit_time, Duration period) {
    const Duration interval = transmit_time - transmit_time_.value_or(transmit_time);
    transmit_time_ = transmit_time;
    // Two high-pass filters remove the phase and the frequency error of the server's timer.
    phase_ns_ +=
        std::remainder(to_nanoseconds(interval), to_nanoseconds(period)) - kPhaseGain * phase_ns_;
    mean_phase_ns_ += kFrequencyGain * (phase_ns_ - mean_phase_ns_);
    return static_cast<float>(std::round(phase_ns_ - mean_phase_ns_));
  }

 private:
  static constexpr double kPhaseGain = 1.0 / 4;  ///< High, because a new grant can move the phase.
  static constexpr double kFrequencyGain = 1.0 / 128;

  std::optional<RemoteTime> transmit_time_;
  double phase_ns_ = 0;
  double mean_phase_ns_ = 0;
};

}  // namespace synctree
