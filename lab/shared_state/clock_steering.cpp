#include "lab/shared_state/clock_steering.hpp"

#include <algorithm>

namespace synctree::lab {

void ClockSteering::adjust_clock(ScenarioTime time, OscillatorTime oscillator_time, Duration step,
                                 double frequency_ppb, DriverEffects effects) {
  const Segment previous = find_segment(kNever);
  const double gain_ns = previous.compute_gain_ns(oscillator_time);
  const Duration gain = round_to_duration(gain_ns);
  append_segment({.start = time,
                  .anchor = oscillator_time,
                  .offset = previous.offset + gain + step,
                  .fraction_ns = gain_ns - to_nanoseconds(gain),
                  .frequency_ppb = frequency_ppb,
                  .effects = effects});
}

void ClockSteering::reset_clock(ScenarioTime time) { append_segment({.start = time}); }

Duration ClockSteering::compute_clock_value(ScenarioTime time,
                                            OscillatorTime oscillator_time) const {
  const Segment segment = find_segment(time);
  return oscillator_time.time_since_epoch() + segment.offset +
         round_to_duration(segment.compute_gain_ns(oscillator_time));
}

double ClockSteering::compute_applied_frequency_ppb(ScenarioTime time) const {
  const Segment segment = find_segment(time);
  return time - segment.start < segment.effects.lifetime
             ? segment.frequency_ppb - segment.effects.truncated_ppb
             : 0;
}

ClockSteering::Segment ClockSteering::find_segment(ScenarioTime time) const {
  while (true) {
    const std::uint64_t count = segment_count_.load(std::memory_order_acquire);
    Segment segment;
    bool found = false;
    for (std::uint64_t age = 1; age <= std::min(count, kHistorySize) && !found; ++age) {
      segment = segments_[(count - age) % segments_.size()];
      found = segment.start <= time;
    }
    std::atomic_thread_fence(std::memory_order_acquire);
    if (segment_count_.load(std::memory_order_relaxed) != count) continue;
    return found || count > kHistorySize ? segment : Segment{};
  }
}

void ClockSteering::append_segment(const Segment& segment) {
  const std::uint64_t count = segment_count_.load();
  segments_[count % segments_.size()] = segment;
  segment_count_.store(count + 1);
}

}  // namespace synctree::lab
