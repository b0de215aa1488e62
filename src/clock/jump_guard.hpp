// A reader's memory of its last read. A jump that the bound covers still steps the time, and under
// a stopped daemon only two close reads can tell it from drift.
#pragma once

#include "clock/offset_forecast.hpp"

namespace synctree {

/// Thread-safe and async-signal-safe.
class JumpGuard {
 public:
  enum class Verdict : std::uint8_t { kAccept, kRepeat, kReject };

  /// Judges a read that `check_reading` has accepted. Earlier attempts of the same call have taken
  /// `call_duration`.
  [[nodiscard]] Verdict check_read(const OffsetForecast& forecast, const HostOffset& offset,
                                   const ClockRecord& record, double clearable_ppb = 0,
                                   Duration call_duration = kMaxWait) {
    if (!record.has_locked || forecast.host_time == Duration{}) return Verdict::kAccept;
    const std::optional<Read> last = load_read();
    if (last && last->epoch != record.epoch) resume_time_ = Duration{};
    const bool has_last = last && last->epoch == record.epoch && last->offset.host_time > 0ns;
    bool needs_store = !has_last || offset.host_time >= last->offset.host_time + kStoreInterval;
    OffsetForecast newest = forecast;
    if (has_last) {
      OffsetForecast own = forecast;
      own.set_offset(last->offset);
      if (own.host_time > forecast.host_time) newest = own;
      if (check_step(own, offset, clearable_ppb)) {
        store_read({offset, record.epoch});
        return Verdict::kReject;
      }
    }
    if (offset.low - forecast.predict_offset(offset.host_time) > kMaxLead) return Verdict::kReject;
    if (const Duration wait = compute_wait(forecast, newest, offset, record, clearable_ppb);
        wait > 0ns) {
      needs_store = true;
      if (wait > kMaxWait) {
        reject_until(offset.host_time + wait);
      } else if (wait > call_duration) {
        return Verdict::kRepeat;
      }
    }
    if (needs_store) store_read({offset, record.epoch});
    return offset.host_time < resume_time_.load() ? Verdict::kReject : Verdict::kAccept;
  }

  /// Another reader may have read the time just before a backward jump, which may have undone a
  /// drift since `newest`. Returns how long after `offset` the time has passed every such reading.
  [[nodiscard]] static Duration compute_wait(const OffsetForecast& forecast,
                                             const OffsetForecast& newest, const HostOffset& offset,
                                             const ClockRecord& record, double clearable_ppb) {
    Duration max_offset = newest.predict_offset(offset.host_time);
    if (const double age_s = to_seconds(offset.host_time - forecast.host_time);
        age_s > OffsetForecast::kMaxCheckIntervalS) {
      const double newest_age_s = to_seconds(newest.host_time - forecast.host_time);
      const double drift_ns = forecast.compute_drift_ns(age_s, record, clearable_ppb) -
                              forecast.compute_drift_ns(newest_age_s, record, clearable_ppb);
      const Duration max_drift = forecast.predict_offset(offset.host_time) + kMaxLead - max_offset;
      max_offset += round_to_duration(std::min(drift_ns, to_nanoseconds(max_drift)));
    }
    const Duration lag = max_offset - offset.high;
    const Duration lag_error = round_to_duration(newest.offset_error_ns);
    return lag > lag_error ? lag + lag_error : Duration{};
  }

 private:
  struct Read {
    HostOffset offset;
    std::uint32_t epoch = 0;
  };

  /// No read succeeds further ahead of the forecast, which limits the wait of every other reader.
  static constexpr Duration kMaxLead = 250ms;
  static constexpr Duration kMaxWait = 2 * kMaxLead;
  /// Keeps the threads that share a reader from writing its cache line at each read.
  static constexpr Duration kStoreInterval = 1ms;
  /// Half of the limit of 100 ppm, which leaves the rest for drift and slews.
  static constexpr double kMaxRatePpb = 50'000;

  /// `last` has the offset of the last read. Returns true if the oscillator has stepped since.
  bool check_step(const OffsetForecast& last, const HostOffset& offset, double clearable_ppb) {
    const double step_ns = last.compute_deviation_ns(offset);
    const double error_ns = offset.get_radius_ns() + last.offset_error_ns + last.get_noise_ns();
    const double age_s = std::abs(to_seconds(offset.host_time - last.host_time));
    if (step_ns <= error_ns + (kMaxRatePpb + last.rate_error_ppb + clearable_ppb) * age_s)
      return false;
    reject_until(last.host_time + from_seconds((step_ns + error_ns) / kMaxRatePpb));
    return true;
  }

  void reject_until(Duration host_time) {
    Duration previous = resume_time_.load();
    while (previous < host_time && !resume_time_.compare_exchange_weak(previous, host_time)) {
    }
  }

  /// Empty while another thread stores one.
  [[nodiscard]] std::optional<Read> load_read() const {
    const std::uint64_t sequence = sequence_.load();
    const Read read = read_;
    std::atomic_thread_fence(std::memory_order_acquire);
    return sequence % 2 == 0 && sequence == sequence_.load() ? std::optional{read} : std::nullopt;
  }

  void store_read(const Read& read) {
    if (sequence_.fetch_or(1) % 2 != 0) return;
    std::atomic_thread_fence(std::memory_order_release);
    read_ = read;
    ++sequence_;
  }

  std::atomic<std::uint64_t> sequence_{0};  ///< A sequence lock for `read_`.
  Read read_;
  std::atomic<Duration> resume_time_{};  ///< Reads fail before this host time.
};

}  // namespace synctree
