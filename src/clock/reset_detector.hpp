// Detects a reset of the oscillator by comparison with another clock of its host. It is part of the
// clock page, so readers notice a reset before the daemon does. See journal/oscillator-resets.md.
#pragma once

#include <atomic>
#include <cstdint>

#include "clock/record_ring.hpp"

namespace synctree {

/// The oscillator minus the host clock was in [`low`, `high`] at `host_time`, which is positive.
struct HostOffset {
  Duration low{};
  Duration high{};
  Duration host_time{};

  [[nodiscard]] Duration get_midpoint() const { return low + (high - low) / 2; }
  [[nodiscard]] double get_radius_ns() const {
    constexpr double kClockResolutionNs = 100;
    return to_nanoseconds(high - low) / 2 + kClockResolutionNs;
  }
};

/// One writer, any number of readers. It only invalidates records, and never narrows a bound.
class ResetDetector {
 public:
  /// A larger jump is a reset. `OffsetForecast` shows smaller ones.
  static constexpr Duration kThreshold = 500us;
  /// The oscillator and the host clock are each within 100 ppm of the true rate.
  static constexpr double kMaxDivergenceRatio = 200e-6;

  [[nodiscard]] Duration get_host_time() const { return host_time_.load(); }

  /// Returns whether `sample.record` applies to the reading from which `offset` was measured.
  /// After a reset, none does until the next lock, so a reader that has seen bounded time is never
  /// given arbitrary time.
  [[nodiscard]] bool accepts_reading(const HostOffset& offset, const ClockSample& sample) const {
    // After a backward jump, an active lock can appear as the successor. A jump invalidates nothing
    // on a page without a lock or a parent, which thus stays readable with a stopped oscillator.
    const bool has_expiry =
        sample.record.has_locked || sample.record.parent != 0 || sample.has_locked_successor;
    return !(has_expiry && is_jump(offset)) && accepts_record(sample.record);
  }

  [[nodiscard]] bool accepts_record(const ClockRecord& record) const {
    const std::uint64_t awaited_epoch = awaited_epoch_.load();
    return awaited_epoch == 0 || (record.epoch >= (awaited_epoch & ~kNeverLockedFlag) &&
                                  (record.has_locked || (awaited_epoch & kNeverLockedFlag) != 0));
  }

  /// Returns false for a state that no writer leaves with the record `newest` by `host_time`.
  [[nodiscard]] bool is_possible(const ClockRecord& newest, Duration host_time) const {
    return (awaited_epoch_.load() & ~kNeverLockedFlag) <= newest.epoch + std::uint64_t{1} &&
           host_time_.load() >= Duration{} && host_time_.load() <= host_time;
  }

  /// With `is_reset`, the caller then starts an epoch after that of `newest`, the page's newest
  /// record.
  void update_offset(const HostOffset& offset, const ClockRecord& newest, bool is_reset) {
    const std::uint64_t next_epoch = newest.epoch + std::uint64_t{1};
    if (is_reset && newest.has_locked) {
      awaited_epoch_ = next_epoch;
    } else if (is_reset && newest.parent != 0 && accepts_record(newest)) {
      awaited_epoch_ = next_epoch | kNeverLockedFlag;
    }
    low_.store(offset.low, std::memory_order_release);
    high_.store(offset.high, std::memory_order_release);
    host_time_.store(offset.host_time, std::memory_order_release);
  }

  /// Call with the record in force before its successor is published.
  void confirm_record(const ClockRecord& record) {
    if (accepts_record(record)) awaited_epoch_.store(0, std::memory_order_release);
  }

  [[nodiscard]] bool is_jump(const HostOffset& offset) const {
    if (host_time_.load() == Duration{}) return false;  // Before the first `update_offset`.
    // `host_time_` is stored last and loaded first, so a concurrent update only adds tolerance.
    const Duration age = abs(offset.host_time - host_time_.load());
    const Duration tolerance =
        kThreshold + round_to_duration(kMaxDivergenceRatio * to_nanoseconds(age));
    return offset.high < low_.load() - tolerance || offset.low > high_.load() + tolerance;
  }

 private:
  /// In `awaited_epoch_`: only a parent's expiry was invalidated, so no lock is awaited.
  static constexpr std::uint64_t kNeverLockedFlag = std::uint64_t{1} << 63U;

  std::atomic<Duration> low_{};
  std::atomic<Duration> high_{};
  std::atomic<Duration> host_time_{};
  std::atomic<std::uint64_t> awaited_epoch_{0};  ///< Nonzero while a reset fails reads.
};

}  // namespace synctree
