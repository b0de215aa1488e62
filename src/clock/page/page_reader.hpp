// Reads a mapped clock page together with its oscillator. It needs no C++ runtime.
#pragma once

#include <bit>

#include "clock/jump_guard.hpp"
#include "clock/page/oscillator_check.hpp"
#include "clock/page_sample.hpp"
#include "synctree/synctree.h"

namespace synctree {

struct TimeNamespaceId {
  std::uint64_t inode = 0;  ///< 0 without /proc.
  pid_t process_id = 0;     ///< Of a process in the namespace. Compared if either `inode` is 0.
};

/// Returns the caller's. Async-signal-safe, and keeps errno.
[[nodiscard]] TimeNamespaceId read_time_namespace_id();

/// Thread-safe and async-signal-safe.
class PageReader {
 public:
  /// `clock_id` is the oscillator that `page` names. `namespace_id` is that of a time namespace
  /// with the writer's offsets; it is empty for the writer's own process.
  PageReader(const ClockPage& page, clockid_t clock_id,
             std::optional<TimeNamespaceId> namespace_id = std::nullopt)
      : page_(page), clock_id_(clock_id), namespace_id_(namespace_id) {}
  /// Reads the `PageMirror` of the page of `origin`, and shares its memory of earlier reads.
  PageReader(const ClockPage& mirror, const PageReader& origin)
      : page_(mirror),
        clock_id_(origin.clock_id_),
        namespace_id_(origin.namespace_id_),
        guard_(origin.guard_) {}

  [[nodiscard]] const ClockPage& get_page() const { return page_; }
  [[nodiscard]] clockid_t get_clock_id() const { return clock_id_; }

  [[gnu::always_inline]] [[nodiscard]] synctree_result read_sample(PageSample& sample) const {
    return read_sample([this] { return read_posix_clock(clock_id_); }, sample);
  }

  /// `read_device` returns a fresh reading of the oscillator, or zero. `sample` uses the last one.
  [[gnu::always_inline]] [[nodiscard]] synctree_result read_sample(auto&& read_device,
                                                                   PageSample& sample) const {
    const std::optional<OffsetForecast> forecast = page_.forecasts.load_forecast();
    if (!forecast) return SYNCTREE_ERROR_STALE_PAGE;
    const std::optional<ReadStatus> status = read_checked_sample(*forecast, sample, [&] {
      if (page_.oscillator.kind != OscillatorKind::kSteeredPhc) {
        return page_.records.read_sample([&] { return OscillatorTime{read_device()}; }, sample);
      }
      return page_.read_steered_sample([&] { return PhcTime{read_device()}; }, sample,
                                       sample.phc.emplace());
    });
    if (is_erased() || status == ReadStatus::kRetired) return SYNCTREE_ERROR_STALE_PAGE;
    if (!status) return SYNCTREE_ERROR_TIME_NAMESPACE;
    if (status != ReadStatus::kUndecidedUpdate && !is_intact(sample))
      return SYNCTREE_ERROR_STALE_PAGE;
    if (sample.get_device_time() == Duration{}) return SYNCTREE_ERROR_OSCILLATOR_ACCESS;
    if (status == ReadStatus::kOk) return SYNCTREE_OK;
    return status == ReadStatus::kOscillatorReset ? SYNCTREE_ERROR_OSCILLATOR_RESET
                                                  : SYNCTREE_ERROR_UNAVAILABLE;
  }

  /// As `read_sample`, on a mirror. Returns false if the file must decide.
  [[gnu::always_inline]] [[nodiscard]] bool try_read_mirror(PageSample& sample) const {
    if (!is_monotonic(page_.oscillator.kind)) return try_read_phc_mirror(sample);
    // Only its writer can change a mirror, so no checksum is verified.
    const auto read_oscillator = [this] { return OscillatorTime{read_posix_clock(clock_id_)}; };
    return page_.records.read_sample(read_oscillator, sample) == ReadStatus::kOk &&
           is_software_clock_continuous(sample);
  }

  /// Turns `sample`, a result of `read_sample`, into that of the earlier `device_time`.
  [[nodiscard]] synctree_result rewind_sample(Duration device_time, PageSample& sample) const;

 private:
  using Verdict = JumpGuard::Verdict;

  [[nodiscard]] bool try_read_phc_mirror(PageSample& sample) const;

  /// Returns true only if no suspend or time namespace has moved the clock since the last check.
  [[gnu::always_inline]] [[nodiscard]] bool is_software_clock_continuous(
      const PageSample& sample) const {
    return read_coarse_realtime_offset() == page_.realtime_offset.load() &&
           page_.reset_detector.accepts_record(sample.record);
  }

  /// Call it after a read: the file may be zeroed or truncated at any instant.
  [[nodiscard]] bool is_erased() const {
    return std::bit_cast<std::uint64_t>(page_.magic) !=
               std::bit_cast<std::uint64_t>(kClockPageMagic) ||
           !page_.records.has_possible_header();
  }

  [[nodiscard]] bool is_intact(const PageSample& sample) const {
    return sample.record.is_intact(sample.generation) &&
           (!sample.phc || sample.phc->segment.is_intact());
  }

  /// Returns true only if the host has not been suspended since it booted.
  [[nodiscard]] bool excludes_suspend() const {
    const Duration realtime_offset = read_coarse_realtime_offset();
    if (realtime_offset != measured_offset_.load()) measure_suspended_time(realtime_offset);
    return realtime_offset == unsuspended_offset_.load();
  }
  void measure_suspended_time(Duration realtime_offset) const;
  /// Returns whether the caller has left `namespace_id_`, by fork or setns, and its CLOCK_MONOTONIC
  /// is not known to equal the writer's.
  [[nodiscard]] bool has_other_namespace_offset() const;

  /// Calls `read_unchecked`, which fills `sample`, and checks that the oscillator was not reset.
  /// The first two branches accept most reads at a fraction of the cost of the full measurement.
  /// Empty if the caller's time namespace shifts the oscillator.
  [[gnu::always_inline]] std::optional<ReadStatus> read_checked_sample(
      const OffsetForecast& forecast, PageSample& sample, auto&& read_unchecked) const {
    const ResetDetector& detector = page_.reset_detector;
    std::optional<Duration> first_host_time;
    const auto check_offset = [&](const HostOffset& offset) {
      const double clearable_ppb = sample.phc ? sample.phc->segment.get_clearable_ppb() : 0;
      const OscillatorCheck check =
          check_reading(detector, forecast, offset, sample, clearable_ppb);
      sample.jump_error_ns = check.max_jump_ns;
      if (check.is_reset) return Verdict::kReject;
      if (!first_host_time) first_host_time = offset.host_time;
      return guard_.check_read(forecast, offset, sample.record, clearable_ppb,
                               offset.host_time - (offset.high - offset.low) - *first_host_time);
    };
    ReadStatus status{};
    if (is_monotonic(page_.oscillator.kind)) {
      status = read_unchecked();
      if (is_software_clock_continuous(sample)) return status;
      if (status != ReadStatus::kRetired && has_other_namespace_offset()) return std::nullopt;
    } else {
      const Duration before = read_posix_clock(CLOCK_MONOTONIC_RAW);
      status = read_unchecked();
      const Duration after = read_posix_clock(CLOCK_MONOTONIC_RAW);
      const Duration reading = sample.oscillator_time.time_since_epoch();
      const HostOffset offset{reading - after, reading - before, after};
      if (status == ReadStatus::kOk && after - before <= kMaxHostOffsetWidth &&
          !forecast.is_slow(offset) && excludes_suspend() &&
          check_offset(offset) == Verdict::kAccept) {
        return status;
      }
    }
    return read_measured_sample(forecast, sample, read_unchecked, check_offset);
  }

  /// Repeats the full measurement until `check_offset` accepts or rejects one.
  ReadStatus read_measured_sample(const OffsetForecast& forecast, PageSample& sample,
                                  auto&& read_unchecked, auto&& check_offset) const {
    ReadStatus status{};
    const auto read_oscillator = [&] {
      status = read_unchecked();
      return sample.oscillator_time;
    };
    while (true) {
      const HostOffset offset =
          measure_host_offset(page_.oscillator.kind, read_oscillator, forecast);
      if (status != ReadStatus::kOk) return status;
      if (const Verdict verdict = check_offset(offset); verdict != Verdict::kRepeat)
        return verdict == Verdict::kReject ? ReadStatus::kOscillatorReset : status;
    }
  }

  const ClockPage& page_;
  clockid_t clock_id_;
  std::optional<TimeNamespaceId> namespace_id_;
  mutable JumpGuard own_guard_;
  JumpGuard& guard_ = own_guard_;
  // Values of `read_coarse_realtime_offset`, which every suspend changes: the last at which the
  // suspended time was measured, and the last at which it was zero.
  mutable std::atomic<Duration> measured_offset_{Duration::min()};
  mutable std::atomic<Duration> unsuspended_offset_{Duration::min()};
};

}  // namespace synctree
