// Checks that the oscillator is still the one that a page's records refer to.
#pragma once

#include <ctime>

#include "clock/clock_page.hpp"

namespace synctree {

inline constexpr const char* kBootIdPath = "/proc/sys/kernel/random/boot_id";

/// Sets `identity.boot_id` to the running kernel's. On failure, returns false and sets errno.
[[nodiscard]] bool read_boot_id(OscillatorIdentity& identity);

/// Sets `identity.namespace_offsets` to the caller's. On failure, returns false and sets errno.
[[nodiscard]] bool read_namespace_offsets(OscillatorIdentity& identity);

/// Returns the clock of an open /dev/ptpN, encoded as in clock_gettime(2).
[[nodiscard]] constexpr clockid_t make_dynamic_clock_id(int descriptor) {
  return static_cast<clockid_t>(~static_cast<unsigned>(descriptor) << 3U | 3U);
}

/// The inverse of `make_dynamic_clock_id`, whose results are negative.
[[nodiscard]] constexpr int get_clock_descriptor(clockid_t clock_id) { return ~(clock_id >> 3); }

/// Returns the reading of `clock`, or zero, with errno set, if the read fails.
[[nodiscard]] inline Duration read_posix_clock(clockid_t clock) {
  timespec value{};
  clock_gettime(clock, &value);
  return std::chrono::seconds{value.tv_sec} + Duration{value.tv_nsec};
}

[[nodiscard]] constexpr bool is_monotonic(OscillatorKind kind) {
  return kind == OscillatorKind::kMonotonicRaw || kind == OscillatorKind::kMonotonic;
}

/// Returns CLOCK_REALTIME minus CLOCK_MONOTONIC, which is exact unless a timer tick interrupts.
[[nodiscard]] inline Duration read_coarse_realtime_offset() {
  return read_posix_clock(CLOCK_REALTIME_COARSE) - read_posix_clock(CLOCK_MONOTONIC_COARSE);
}

/// Returns CLOCK_REALTIME minus CLOCK_MONOTONIC, which only a step changes.
[[nodiscard]] inline Duration read_exact_realtime_offset() {
  constexpr int kMaxAttemptCount = 8;
  for (int attempt = 1;; ++attempt) {
    const Duration tick_time = read_posix_clock(CLOCK_MONOTONIC_COARSE);
    const Duration offset = read_posix_clock(CLOCK_REALTIME_COARSE) - tick_time;
    if (read_posix_clock(CLOCK_MONOTONIC_COARSE) == tick_time || attempt == kMaxAttemptCount) {
      return offset;
    }
  }
}

/// A wider measurement was preempted, and could hide a jump.
inline constexpr Duration kMaxHostOffsetWidth = 50us;
/// A measurement that is slow for its forecast is repeated for this long.
inline constexpr Duration kMaxRepeatDuration = 4ms;

/// Calls `read_oscillator` at least once, and returns the offset of its last reading. The host
/// clock is CLOCK_MONOTONIC_RAW, which nothing steers, plus the time that the host has been
/// suspended.
[[nodiscard]] HostOffset measure_host_offset(OscillatorKind kind,
                                             OscillatorReader auto&& read_oscillator,
                                             const OffsetForecast& forecast = {}) {
  if (is_monotonic(kind)) {
    // These have no drift against the host clock and jump only by a suspend, so `host_time` is
    // constant.
    read_oscillator();
    const Duration earliest = read_posix_clock(CLOCK_MONOTONIC);
    const Duration boot_time = read_posix_clock(CLOCK_BOOTTIME);
    return {earliest - boot_time, read_posix_clock(CLOCK_MONOTONIC) - boot_time, 1ns};
  }
  constexpr int kMinAttemptCount = 3;  // For a wide measurement.
  Duration deadline{};
  for (int attempt = 1;; ++attempt) {
    const Duration raw_before = read_posix_clock(CLOCK_MONOTONIC_RAW);
    const Duration reading = read_oscillator().time_since_epoch();
    const Duration raw_after = read_posix_clock(CLOCK_MONOTONIC_RAW);
    // The widths of both intervals add up, so the second excludes the slow oscillator read.
    const Duration monotonic_before = read_posix_clock(CLOCK_MONOTONIC);
    const Duration boot_offset = reading - read_posix_clock(CLOCK_BOOTTIME);
    const Duration monotonic_after = read_posix_clock(CLOCK_MONOTONIC);
    // The offset must hold at `raw_after`, and the clocks diverge during a preempted read.
    const Duration drift = round_to_duration(ResetDetector::kMaxDivergenceRatio *
                                             to_nanoseconds(raw_after - raw_before));
    const HostOffset offset{boot_offset + monotonic_before - raw_after - drift,
                            boot_offset + monotonic_after - raw_before + drift, raw_after};
    if (attempt <= kMinAttemptCount) deadline = raw_after + kMaxRepeatDuration;
    const bool is_wide =
        offset.high - offset.low > kMaxHostOffsetWidth && attempt < kMinAttemptCount;
    // The last attempt starts after the deadline, so that one preemption does not end the repeats.
    if (!is_wide && (!forecast.is_slow(offset) || raw_before > deadline)) return offset;
  }
}

}  // namespace synctree
