// Checks the second that ts2phc gives a pulse against the count of pulses since an undoubted one.
#pragma once

#include <optional>

#include "daemon/control/reference_client.hpp"

namespace synctree {

/// Each `log_time` is the CLOCK_MONOTONIC time at which ts2phc handled the pulse.
class PulseCounter {
 public:
  /// Returns false if `pulse` is still behind the count after a late RMC. Its RMC is then over 1 s
  /// late, and only appears prompt.
  [[nodiscard]] bool add_prompt_pulse(const PulseReport& pulse, Duration log_time);
  void add_late_pulse(const PulseReport& pulse, Duration log_time);
  /// Returns the true time of the pulse at `clock_time`, if it closely follows a prompt one.
  [[nodiscard]] std::optional<Duration> find_true_time(Duration clock_time,
                                                       Duration log_time) const;
  /// `find_true_time` fails until the next prompt pulse.
  void stop_counting() { prompt_pulse_.reset(); }

 private:
  /// Follows the drift of the log's clock. Returns how far `pulse` is ahead of the count.
  Duration measure_shift(const PulseReport& pulse, Duration log_time);

  std::optional<PulseReport> prompt_pulse_;
  std::optional<Duration> log_offset_;  ///< The counted time minus the log's.
  Duration log_time_{};
  bool has_late_pulse_ = false;  ///< Since the last prompt one.
};

}  // namespace synctree
