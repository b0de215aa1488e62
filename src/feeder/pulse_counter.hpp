// Checks the second of a pulse against the count of pulses since an undoubted one.
#pragma once

#include <optional>

#include "feeder/feeder_event.hpp"

namespace synctree {

/// Each `log_time` is the CLOCK_MONOTONIC_RAW time at which the GNSS program handled the pulse.
class PulseCounter {
 public:
  /// Returns `pulse` with `has_changed_second`, `has_late_sentence` and
  /// `has_system_clock_moved` set.
  [[nodiscard]] PulseReport add_prompt_pulse(PulseReport pulse, Duration log_time,
                                             const HostClocks& clocks);
  void add_late_pulse(const PulseReport& pulse, Duration log_time);
  /// Returns the pulse at `clock_time`, if it closely follows a prompt one.
  [[nodiscard]] std::optional<PulseReport> count_pulse(Duration clock_time,
                                                       Duration log_time) const;
  /// `count_pulse` fails until the next prompt pulse.
  void stop_counting() { is_counting_ = false; }
  /// The next prompt pulse may have any second, as after a leap second of pulses in UTC.
  void restart_count() { prompt_pulse_.reset(); }

 private:
  /// Follows the drift of the log's clock. Returns how far `pulse` is ahead of the count.
  Duration measure_shift(const PulseReport& pulse, Duration log_time);

  std::optional<PulseReport> prompt_pulse_;
  Duration log_offset_{};  ///< The counted time minus the log's.
  Duration log_time_{};
  Duration shift_{};          ///< Of `prompt_pulse_`, from the adopted count.
  Duration shift_time_{};     ///< The log's time of the first pulse, or of the last shift.
  Duration system_offset_{};  ///< CLOCK_REALTIME minus the log's clock, while `shift_` was 0.
  bool is_counting_ = false;
  bool has_adopted_count_ = false;
  bool has_late_pulse_ = false;  ///< Since the last prompt one.
};

}  // namespace synctree
