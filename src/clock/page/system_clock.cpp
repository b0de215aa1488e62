#include "clock/page/system_clock.hpp"

#include <linux/ptp_clock.h>
#include <sys/ioctl.h>

#include <span>

#include "core/leap_second.hpp"

namespace synctree {
namespace {

// The narrowest of this many measurements is used, which excludes one that was preempted.
constexpr unsigned kMeasurementCount = 3;
constexpr int kMaxAttemptCount = 3;

/// The narrowest known pair of CLOCK_REALTIME readings around a reading of the oscillator.
struct ClockBracket {
  Duration earliest{};
  Duration device_time{};
  Duration latest = Duration::max();

  void add_measurement(const ClockBracket& other) {
    const Duration width = other.latest - other.earliest;
    if (width >= 0ns && width < latest - earliest) *this = other;
  }
};

Duration convert_ptp_time(const ptp_clock_time& time) {
  return std::chrono::seconds{time.sec} + Duration{time.nsec};
}

ClockBracket measure_bracket(clockid_t clock_id) {
  ClockBracket bracket;
  // The driver brackets the register access alone. Not every driver implements the request.
  if (clock_id < 0) {
    ptp_sys_offset_extended request{.n_samples = kMeasurementCount};
    if (ioctl(get_clock_descriptor(clock_id), PTP_SYS_OFFSET_EXTENDED, &request) == 0) {
      for (const auto& times : std::span{request.ts, kMeasurementCount}) {
        bracket.add_measurement(
            {convert_ptp_time(times[0]), convert_ptp_time(times[1]), convert_ptp_time(times[2])});
      }
      return bracket;
    }
  }
  for (unsigned index = 0; index < kMeasurementCount; ++index) {
    bracket.add_measurement({read_posix_clock(CLOCK_REALTIME), read_posix_clock(clock_id),
                             read_posix_clock(CLOCK_REALTIME)});
  }
  return bracket;
}

}  // namespace

synctree_result read_system_clock_bracket(const PageReader& reader, SystemClockBracket& result) {
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    const Duration tai_before = read_posix_clock(CLOCK_TAI);
    const ClockBracket bracket = measure_bracket(reader.get_clock_id());
    const Duration tai_after = read_posix_clock(CLOCK_TAI);
    if (const synctree_result status = reader.read_sample(result.sample); status != SYNCTREE_OK) {
      return status;
    }
    result.earliest = bracket.earliest;
    result.latest = bracket.latest;
    // The kernel's offset is a whole number of seconds. A step or a long pause leaves it ambiguous.
    result.tai_offset = std::chrono::ceil<std::chrono::seconds>(tai_before - bracket.earliest);
    if (result.tai_offset == std::chrono::floor<std::chrono::seconds>(tai_after - bracket.latest) &&
        reader.rewind_sample(bracket.device_time, result.sample) == SYNCTREE_OK) {
      return SYNCTREE_OK;
    }
  }
  return SYNCTREE_ERROR_UNAVAILABLE;
}

synctree_system_reading SystemClockBracket::compute_reading(synctree_system_clock clock) const {
  const ClockReading reading = sample.compute_reading();
  Duration offset = get_midpoint() - reading.time.time_since_epoch();
  double bound_ns = reading.bound_ns + get_radius_ns();
  if (clock == SYNCTREE_CLOCK_TAI) {
    offset += tai_offset;
  } else {
    const TimeProperties properties =
        apply_leap_second(sample.record.time_properties, sample.record.base_time, reading.time);
    offset += std::chrono::seconds{properties.current_utc_offset};
    if (!properties.current_utc_offset_valid) bound_ns = std::numeric_limits<double>::infinity();
  }
  bound_ns += to_nanoseconds(abs(offset));
  const bool is_within_budget = bound_ns <= sample.record.phase_budget_ns;
  return {.time_ns = (get_midpoint() + (clock == SYNCTREE_CLOCK_TAI ? tai_offset : 0ns)).count(),
          .bound_ns = round_bound_ns(bound_ns),
          .offset_ns = offset.count(),
          .state = is_within_budget ? static_cast<synctree_state>(reading.state)
                                    : SYNCTREE_FREE_RUNNING};
}

}  // namespace synctree
