// POSIX clocks in the project's time types.
#pragma once

#include <ctime>

#include "core/time.hpp"
#include "util/file_descriptor.hpp"

namespace synctree {

[[nodiscard]] constexpr Duration to_duration(const timespec& time) {
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec};
}

[[nodiscard]] constexpr timespec to_timespec(Duration duration) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(duration);
  return {.tv_sec = seconds.count(), .tv_nsec = (duration - seconds).count()};
}

/// Returns the time since the epoch of `clock_id`. Throws std::system_error if it is unreadable.
[[nodiscard]] inline Duration read_clock(clockid_t clock_id) {
  // Some PHC drivers return EBUSY while another reader holds the device.
  constexpr int kMaxAttemptCount = 100;
  timespec time{};
  for (int attempt = 1; ::clock_gettime(clock_id, &time) < 0; ++attempt) {
    if (errno != EBUSY || attempt == kMaxAttemptCount) check_system_call(-1, "clock_gettime");
  }
  return to_duration(time);
}

[[nodiscard]] inline MonotonicTime read_monotonic_time() {
  return MonotonicTime{read_clock(CLOCK_MONOTONIC)};
}

/// Returns CLOCK_REALTIME minus CLOCK_MONOTONIC exactly. Only a step or a leap second changes it.
[[nodiscard]] inline Duration read_realtime_offset() {
  // The coarse clocks hold their values between timer ticks.
  while (true) {
    const Duration monotonic = read_clock(CLOCK_MONOTONIC_COARSE);
    const Duration realtime = read_clock(CLOCK_REALTIME_COARSE);
    if (monotonic == read_clock(CLOCK_MONOTONIC_COARSE)) return realtime - monotonic;
  }
}

}  // namespace synctree
