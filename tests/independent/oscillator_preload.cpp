// A library for LD_PRELOAD. It gives CLOCK_MONOTONIC_RAW an offset, a drift and a wander against
// CLOCK_MONOTONIC. audit/testbed/oscillator.py mirrors the formula.

#include <dlfcn.h>

#include <cmath>
#include <cstdint>
#include <cstdlib>
#include <ctime>
#include <sstream>

namespace {

constexpr std::int64_t kSecondNs = 1'000'000'000;

struct Oscillator {
  double origin_ns = 0;  ///< On CLOCK_MONOTONIC.
  double offset_ppb = 0;
  double drift_amplitude_ns = 0;
  double drift_radians_per_s = 0;
  double wander_amplitude_ns = 0;
  double wander_radians_per_s = 0;
};

Oscillator read_environment() {
  Oscillator oscillator;
  const char* text = secure_getenv("AUDIT_OSCILLATOR");
  std::istringstream(text == nullptr ? "" : text) >> oscillator.origin_ns >>
      oscillator.offset_ppb >> oscillator.drift_amplitude_ns >> oscillator.drift_radians_per_s >>
      oscillator.wander_amplitude_ns >> oscillator.wander_radians_per_s;
  return oscillator;
}

Oscillator& get_oscillator() {
  static Oscillator oscillator = read_environment();
  return oscillator;
}

std::int64_t compute_phase_ns(const Oscillator& oscillator, std::int64_t monotonic_ns) {
  const double time_s = (static_cast<double>(monotonic_ns) - oscillator.origin_ns) * 1e-9;
  return std::llround(
      oscillator.offset_ppb * time_s +
      oscillator.drift_amplitude_ns * std::sin(oscillator.drift_radians_per_s * time_s) +
      oscillator.wander_amplitude_ns * std::sin(oscillator.wander_radians_per_s * time_s));
}

}  // namespace

/// Lets one single-threaded process read the clock pages of several nodes.
extern "C" [[gnu::visibility("default")]] void audit_select_oscillator(const void* parameters) {
  get_oscillator() = *static_cast<const Oscillator*>(parameters);
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" [[gnu::visibility("default")]] int clock_gettime(clockid_t clock_id,
                                                            timespec* time) noexcept {
  static const auto read_kernel_clock =
      reinterpret_cast<int (*)(clockid_t, timespec*)>(dlsym(RTLD_NEXT, "clock_gettime"));
  if (clock_id != CLOCK_MONOTONIC_RAW) return read_kernel_clock(clock_id, time);
  const Oscillator& oscillator = get_oscillator();
  const int result = read_kernel_clock(CLOCK_MONOTONIC, time);
  const std::int64_t monotonic_ns = time->tv_sec * kSecondNs + time->tv_nsec;
  const std::int64_t raw_ns = monotonic_ns + compute_phase_ns(oscillator, monotonic_ns);
  *time = {raw_ns / kSecondNs, raw_ns % kSecondNs};
  return result;
}
