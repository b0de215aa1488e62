#include "feeder/second_counter.hpp"

#include <utility>

#include "core/leap_second.hpp"

namespace synctree {

void SecondCounter::add_pulse(PulseReport pulse, Duration age, const HostClocks& clocks) {
  // The daemon refuses an older pulse.
  constexpr Duration kMaxAge = 2s;
  if (age < 0s || age > kMaxAge) return;
  const Duration raw_time = clocks.raw - age;
  const std::optional<PulseReport> previous = std::exchange(previous_pulse_, pulse);
  if (previous && !pulse.is_phc) {
    const Duration expected_time = previous->true_time + (raw_time - counted_pulse_.clock_time);
    if (previous->is_receiver_offset != pulse.is_receiver_offset ||
        find_next_leap_time(previous->true_time - kMaxUtcReportAge) <=
            expected_time + kMaxUtcReportAge)
      counter_.restart_count();
  }
  // A new leap second count moves the receiver's UTC, but not its TAI.
  if (pulse.is_receiver_offset) pulse.true_time += pulse.utc_offset_s.value_or(0) * 1s;
  if (!pulse.is_phc) pulse.clock_time = raw_time;
  counted_pulse_ = counter_.add_prompt_pulse(pulse, raw_time, clocks);
}

void SecondCounter::mark_changed_second(PulseReport& pulse) const {
  pulse.has_changed_second |= counted_pulse_.has_changed_second;
  pulse.has_system_clock_moved |= counted_pulse_.has_system_clock_moved;
}

}  // namespace synctree
