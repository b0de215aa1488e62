// Checks that the oscillator is still the one that a page's records refer to.
#pragma once

#include <ctime>

#include "clock/clock_page.hpp"

namespace synctree {

/// Sets `identity.boot_id` to the running kernel's. On failure, returns false and sets errno.
[[nodiscard]] bool read_boot_id(OscillatorIdentity& identity);

/// Returns the clock of an open /dev/ptpN, encoded as in clock_gettime(2).
[[nodiscard]] constexpr clockid_t make_dynamic_clock_id(int descriptor) {
  return static_cast<clockid_t>(~static_cast<unsigned>(descriptor) << 3U | 3U);
}

/// Returns the reading of `clock`, or zero, with errno set, if the read fails.
[[nodiscard]] inline Duration read_posix_clock(clockid_t clock) {
  timespec value{};
  clock_gettime(clock, &value);
  return std::chrono::seconds{value.tv_sec} + Duration{value.tv_nsec};
}

/// A jump above this is a reset, such as a driver reload: it would take over five hours to slew
/// away. A smaller jump is an oscillator fault, which the node measures against its parents.
inline constexpr Duration kOscillatorResetThreshold = 2s;

/// Returns whether the oscillator has jumped against CLOCK_MONOTONIC since the last update of
/// `page`, at `update_time`. `now` is a recent oscillator reading.
[[nodiscard]] bool detect_oscillator_reset(const ClockPage& page, OscillatorTime update_time,
                                           OscillatorTime now,
                                           OscillatorReader auto&& read_oscillator) {
  const Duration offset = page.monotonic_offset.load(std::memory_order_relaxed);
  const auto predict_oscillator = [offset](clockid_t clock) {
    return OscillatorTime{read_posix_clock(clock) + offset};
  };
  if (abs(now - predict_oscillator(CLOCK_MONOTONIC_COARSE)) <= kOscillatorResetThreshold) {
    return false;
  }
  // The caller may have been stopped after it read `now`, so bracket a new reading.
  const OscillatorTime earliest = predict_oscillator(CLOCK_MONOTONIC);
  const OscillatorTime reading = read_oscillator();
  const OscillatorTime latest = predict_oscillator(CLOCK_MONOTONIC);
  // The kernel steers CLOCK_MONOTONIC by up to 500 ppm; allow twice that.
  constexpr int kAgePerDivergence = 1000;
  const Duration tolerance =
      kOscillatorResetThreshold + abs(latest - update_time) / kAgePerDivergence;
  return reading < earliest - tolerance || reading > latest + tolerance;
}

}  // namespace synctree
