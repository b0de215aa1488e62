// Reads a mapped clock page together with its oscillator. It needs no C++ runtime.
#pragma once

#include <bit>

#include "clock/page/oscillator_check.hpp"
#include "clock/page_sample.hpp"
#include "synctree/synctree.h"

namespace synctree {

/// Thread-safe and async-signal-safe.
class PageReader {
 public:
  /// `clock_id` is the oscillator that `page` names.
  PageReader(const ClockPage& page, clockid_t clock_id) : page_(page), clock_id_(clock_id) {}

  [[nodiscard]] const ClockPage& get_page() const { return page_; }
  [[nodiscard]] clockid_t get_clock_id() const { return clock_id_; }

  [[gnu::always_inline]] [[nodiscard]] synctree_result read_sample(PageSample& sample) const {
    return read_sample([this] { return read_posix_clock(clock_id_); }, sample);
  }

  /// `read_device` returns a fresh reading of the oscillator, or zero. `sample` uses the last one.
  [[gnu::always_inline]] [[nodiscard]] synctree_result read_sample(auto&& read_device,
                                                                   PageSample& sample) const {
    const bool has_checksums = page_.has_checksums();
    const std::optional<OffsetForecast> forecast =
        has_checksums ? page_.forecasts.load_forecast() : OffsetForecast{};
    if (!forecast) return SYNCTREE_ERROR_STALE_PAGE;
    const ReadStatus status = read_checked_sample(*forecast, sample, [&] {
      if (page_.oscillator.kind != OscillatorKind::kSteeredPhc) {
        return page_.records.read_sample([&] { return OscillatorTime{read_device()}; }, sample);
      }
      return page_.read_steered_sample([&] { return PhcTime{read_device()}; }, sample,
                                       sample.phc.emplace());
    });
    if (is_erased() || status == ReadStatus::kRetired) return SYNCTREE_ERROR_STALE_PAGE;
    if (has_checksums && status != ReadStatus::kUndecidedUpdate && !sample.matches_checksums()) {
      return SYNCTREE_ERROR_STALE_PAGE;
    }
    if (sample.get_device_time() == Duration{}) return SYNCTREE_ERROR_OSCILLATOR_ACCESS;
    if (status == ReadStatus::kOk) return SYNCTREE_OK;
    return status == ReadStatus::kOscillatorReset ? SYNCTREE_ERROR_OSCILLATOR_RESET
                                                  : SYNCTREE_ERROR_UNAVAILABLE;
  }

  /// Turns `sample`, a result of `read_sample`, into that of the earlier `device_time`.
  [[nodiscard]] synctree_result rewind_sample(Duration device_time, PageSample& sample) const;

 private:
  /// Call it after a read: the file may be zeroed or truncated at any instant.
  [[nodiscard]] bool is_erased() const {
    return std::bit_cast<std::uint64_t>(page_.magic) !=
               std::bit_cast<std::uint64_t>(kClockPageMagic) ||
           !page_.records.has_possible_header();
  }

  /// Returns true only if the host has not been suspended since it booted.
  [[nodiscard]] bool excludes_suspend() const {
    const Duration realtime_offset = read_coarse_realtime_offset();
    if (realtime_offset != measured_offset_.load()) measure_suspended_time(realtime_offset);
    return realtime_offset == unsuspended_offset_.load();
  }
  void measure_suspended_time(Duration realtime_offset) const;

  /// Calls `read_unchecked`, which fills `sample`, and checks that the oscillator was not reset.
  /// The first two branches accept most reads at a fraction of the cost of the full measurement.
  [[gnu::always_inline]] ReadStatus read_checked_sample(const OffsetForecast& forecast,
                                                        PageSample& sample,
                                                        auto&& read_unchecked) const {
    const ResetDetector& detector = page_.reset_detector;
    const auto accepts_offset = [&](const HostOffset& offset) {
      const OscillatorCheck check =
          check_reading(detector, forecast, offset, sample.record,
                        sample.phc ? sample.phc->segment.get_clearable_ppb() : 0);
      sample.jump_error_ns = check.max_jump_ns;
      return !check.is_reset;
    };
    ReadStatus status{};
    if (is_monotonic(page_.oscillator.kind)) {
      status = read_unchecked();
      if (read_coarse_realtime_offset() == page_.realtime_offset.load() &&
          detector.accepts_record(sample.record)) {
        return status;
      }
    } else if (detector.has_offset()) {
      const Duration before = read_posix_clock(CLOCK_MONOTONIC_RAW);
      status = read_unchecked();
      const Duration after = read_posix_clock(CLOCK_MONOTONIC_RAW);
      const Duration reading = sample.oscillator_time.time_since_epoch();
      if (after - before <= kMaxHostOffsetWidth && excludes_suspend() &&
          accepts_offset({reading - after, reading - before, after})) {
        return status;
      }
    }
    const HostOffset offset = measure_host_offset(page_.oscillator.kind, [&] {
      status = read_unchecked();
      return sample.oscillator_time;
    });
    if (status != ReadStatus::kOk) return status;
    const bool is_reset = detector.has_offset()
                              ? !accepts_offset(offset)
                              : detect_legacy_reset(page_, sample.record, sample.oscillator_time);
    return is_reset ? ReadStatus::kOscillatorReset : status;
  }

  const ClockPage& page_;
  clockid_t clock_id_;
  // Values of `read_coarse_realtime_offset`, which every suspend changes: the last at which the
  // suspended time was measured, and the last at which it was zero.
  mutable std::atomic<Duration> measured_offset_{Duration::min()};
  mutable std::atomic<Duration> unsuspended_offset_{Duration::min()};
};

}  // namespace synctree
