// Counts the seconds of pulses whose age is known, across leap seconds of UTC.
#pragma once

#include "feeder/pulse_counter.hpp"

namespace synctree {

class SecondCounter {
 public:
  /// `pulse` was stamped `age` before `clocks` were read. It is ignored unless `age` is 0 to 2 s.
  void add_pulse(PulseReport pulse, Duration age, const HostClocks& clocks);
  /// Sets the flags of `pulse` if the last added pulse is whole seconds from the count.
  void mark_changed_second(PulseReport& pulse) const;
  [[nodiscard]] bool has_changed_second() const { return counted_pulse_.has_changed_second; }

 private:
  PulseCounter counter_;
  std::optional<PulseReport> previous_pulse_;
  PulseReport counted_pulse_;  ///< On the PHC, or else on CLOCK_MONOTONIC_RAW.
};

}  // namespace synctree
