// Integer time types. Floating point holds only differences between them.
#pragma once

#include <chrono>
#include <cmath>

namespace synctree {

using Duration = std::chrono::nanoseconds;
using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

struct OscillatorTimescale;
struct RemoteTimescale;
struct ReferenceTimescale;
struct MonotonicTimescale;

/// The local, unsteered oscillator that stamps packets.
using OscillatorTime = std::chrono::time_point<OscillatorTimescale, Duration>;
/// A parent's timestamps: its raw oscillator, or the published clock of a third-party parent.
using RemoteTime = std::chrono::time_point<RemoteTimescale, Duration>;
/// TAI since the PTP epoch.
using ReferenceTime = std::chrono::time_point<ReferenceTimescale, Duration>;
/// The timer clock. It never steps, and it takes no part in any measurement.
using MonotonicTime = std::chrono::time_point<MonotonicTimescale, Duration>;

/// One reading of both local clocks.
struct Instant {
  OscillatorTime oscillator;
  MonotonicTime monotonic;
};

[[nodiscard]] constexpr double to_nanoseconds(Duration duration) {
  return static_cast<double>(duration.count());
}

[[nodiscard]] constexpr double to_seconds(Duration duration) {
  return to_nanoseconds(duration) * 1e-9;
}

[[nodiscard]] inline Duration round_to_duration(double nanoseconds) {
  return Duration{std::llrint(nanoseconds)};
}

[[nodiscard]] inline Duration from_seconds(double seconds) {
  return round_to_duration(seconds * 1e9);
}

/// Returns 2^`log_interval` seconds. `log_interval` must be within [-30, 30].
[[nodiscard]] constexpr Duration to_period(int log_interval) {
  constexpr auto kSecond = Duration{1s}.count();
  return Duration{log_interval >= 0 ? kSecond << log_interval : kSecond >> -log_interval};
}

}  // namespace synctree
