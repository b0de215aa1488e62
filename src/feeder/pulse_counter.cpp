#include "feeder/pulse_counter.hpp"

#include <algorithm>
#include <utility>

namespace synctree {
namespace {

/// ts2phc has no second, or a wrong one, for two pulses at a leap second.
constexpr Duration kMaxCountedDuration = 2s;
/// A longer delay of ts2phc cannot be told from a step of the PHC by 1 s.
constexpr Duration kMaxHandlingDelay = 750ms;
/// Linux supports a host crystal that is up to 500 ppm off.
constexpr int kLogDriftDivisor = 2000;
/// A shorter run of pulses gives no lease, so nothing has relied on its second.
constexpr Duration kFirstAdoptionDelay = 2500ms;
/// As for any source that steps. A default leap second count lasts at most 12.5 minutes.
constexpr Duration kAdoptionDelay = 1h;
/// A larger or less exact change of the offset in an outage is the PHC's.
constexpr Duration kMaxShift = 60s;
constexpr Duration kMaxHoldoverError = 10ms;

}  // namespace

Duration PulseCounter::measure_shift(const PulseReport& pulse, Duration log_time) {
  const Duration max_drift = abs(log_time - std::exchange(log_time_, log_time)) / kLogDriftDivisor;
  if (!prompt_pulse_) return 0s;
  if (max_drift < 500ms) {
    const Duration difference = pulse.true_time - log_time - log_offset_;
    const Duration shift = std::chrono::round<std::chrono::seconds>(difference);
    log_offset_ += std::clamp(difference - shift, -max_drift, max_drift);
    return shift;
  }
  const Duration difference =
      (pulse.true_time - prompt_pulse_->true_time) - (pulse.clock_time - prompt_pulse_->clock_time);
  Duration shift = std::chrono::round<std::chrono::seconds>(difference);
  if (abs(shift) > kMaxShift || abs(difference - shift) > kMaxHoldoverError) shift = 0s;
  log_offset_ = pulse.true_time - shift - log_time;
  return shift;
}

PulseReport PulseCounter::add_prompt_pulse(PulseReport pulse, Duration log_time,
                                           const HostClocks& clocks) {
  const Duration shift = measure_shift(pulse, log_time);
  if (!prompt_pulse_ || shift != 0s) shift_time_ = log_time;
  shift_ += shift;
  const bool has_fallen_behind = std::exchange(has_late_pulse_, false) && shift < 0s;
  pulse.has_late_sentence =
      shift_ < 0s && (has_fallen_behind || (prompt_pulse_ && prompt_pulse_->has_late_sentence));
  if (!pulse.has_late_sentence &&
      log_time >= shift_time_ + (has_adopted_count_ ? kAdoptionDelay : kFirstAdoptionDelay)) {
    has_adopted_count_ = true;
    shift_ = 0s;
  }
  pulse.has_changed_second = has_adopted_count_ && shift_ != 0s;
  const Duration system_offset = clocks.realtime - clocks.raw;
  if (shift_ == 0s) system_offset_ = system_offset;
  pulse.has_system_clock_moved = abs(system_offset - system_offset_) >= kMinStepOffset;
  prompt_pulse_ = pulse;
  log_offset_ = pulse.true_time - log_time;
  is_counting_ = true;
  return pulse;
}

void PulseCounter::add_late_pulse(const PulseReport& pulse, Duration log_time) {
  measure_shift(pulse, log_time);
  has_late_pulse_ = true;
}

std::optional<PulseReport> PulseCounter::count_pulse(Duration clock_time, Duration log_time) const {
  if (!prompt_pulse_ || !is_counting_) return std::nullopt;
  PulseReport pulse = *prompt_pulse_;
  const Duration elapsed = std::chrono::round<std::chrono::seconds>(
      clock_time - std::exchange(pulse.clock_time, clock_time));
  if (elapsed <= 0s || elapsed > kMaxCountedDuration) return std::nullopt;
  pulse.true_time += elapsed;
  if (abs(pulse.true_time - log_time - log_offset_) > kMaxHandlingDelay) return std::nullopt;
  return pulse;
}

}  // namespace synctree
