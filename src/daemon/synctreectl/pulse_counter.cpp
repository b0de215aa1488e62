#include "daemon/synctreectl/pulse_counter.hpp"

#include <algorithm>
#include <utility>

namespace synctree {
namespace {

/// ts2phc has no second, or a wrong one, for two pulses at a leap second.
constexpr Duration kMaxCountedDuration = 2s;
/// A longer delay of ts2phc cannot be told from a step of the PHC by 1 s.
constexpr Duration kMaxHandlingDelay = 750ms;
/// Linux corrects the frequency of CLOCK_MONOTONIC by up to 500 ppm.
constexpr int kLogDriftDivisor = 2000;

}  // namespace

Duration PulseCounter::measure_shift(const PulseReport& pulse, Duration log_time) {
  const Duration max_drift = abs(log_time - std::exchange(log_time_, log_time)) / kLogDriftDivisor;
  if (!log_offset_) return 0s;
  const Duration difference = pulse.true_time - log_time - *log_offset_;
  const Duration shift = std::chrono::round<std::chrono::seconds>(difference);
  *log_offset_ += std::clamp(difference - shift, -max_drift, max_drift);
  return max_drift < 500ms ? shift : 0s;
}

bool PulseCounter::add_prompt_pulse(const PulseReport& pulse, Duration log_time) {
  if (measure_shift(pulse, log_time) < 0s && has_late_pulse_) return false;
  prompt_pulse_ = pulse;
  log_offset_ = pulse.true_time - log_time;
  has_late_pulse_ = false;
  return true;
}

void PulseCounter::add_late_pulse(const PulseReport& pulse, Duration log_time) {
  measure_shift(pulse, log_time);
  has_late_pulse_ = true;
}

std::optional<Duration> PulseCounter::find_true_time(Duration clock_time, Duration log_time) const {
  if (!prompt_pulse_ || !log_offset_) return std::nullopt;
  const Duration elapsed =
      std::chrono::round<std::chrono::seconds>(clock_time - prompt_pulse_->clock_time);
  if (elapsed <= 0s || elapsed > kMaxCountedDuration) return std::nullopt;
  const Duration true_time = prompt_pulse_->true_time + elapsed;
  if (abs(true_time - log_time - *log_offset_) > kMaxHandlingDelay) return std::nullopt;
  return true_time;
}

}  // namespace synctree
