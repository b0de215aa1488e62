// The adjustments made to a steered PHC, from which raw oscillator time is rebuilt. It is part of
// the clock page, so readers and a restarted daemon rebuild the same time.
#pragma once

#include <array>
#include <atomic>
#include <optional>

#include "clock/clock_record.hpp"

namespace synctree {

struct PhcTimescale;
/// A reading or timestamp of the PHC, which includes its adjustments.
using PhcTime = std::chrono::time_point<PhcTimescale, Duration>;

/// Readers convert timestamps up to this age.
inline constexpr Duration kMaxTimestampAge = 1500ms;

enum class AdjustmentLifetime : std::uint16_t {
  kLasting = 0,
  kClearable = 0xC1EA,  ///< The driver may return to the raw rate at any instant.
};

/// The PHC between two adjustments. The default is an unsteered clock.
struct PhcSegment {
  PhcTime start;
  OscillatorTime raw_start;
  double raw_fraction_ns = 0;  ///< Rounding remainder of `raw_start`.
  double adjustment_ppb = 0;   ///< Rate of the PHC against the raw oscillator.
  /// Error of the rebuilt time that records activated up to `last_unaware_activation` lack.
  double jump_error_ns = 0;
  OscillatorTime last_unaware_activation;
  /// Set after a step or jump, while timestamps taken before it may still be queued.
  bool rejects_timestamps = false;
  /// For `kMaxTimestampAge` before `start`, the PHC did not jump, and its adjustment was within
  /// 2^`spread_exponent` ppb of `adjustment_ppb`. 0 if that is not known.
  std::uint8_t spread_exponent = 0;
  AdjustmentLifetime lifetime = AdjustmentLifetime::kLasting;
  /// In a planned segment, the log's sequence number during that adjustment. Otherwise even, and
  /// the segment's checksum.
  std::uint32_t plan_sequence = 0;

  [[nodiscard]] std::uint32_t compute_checksum() const {
    return static_cast<std::uint32_t>(
        2 * compute_field_checksum(start, raw_start, raw_fraction_ns, adjustment_ppb, jump_error_ns,
                                   last_unaware_activation, rejects_timestamps, spread_exponent,
                                   lifetime));
  }
  [[nodiscard]] bool is_intact() const { return plan_sequence == compute_checksum(); }

  [[nodiscard]] double compute_correction_ns(PhcTime time) const {
    return raw_fraction_ns -
           adjustment_ppb / (1 + adjustment_ppb * 1e-9) * to_seconds(time - start);
  }
  [[nodiscard]] OscillatorTime compute_raw_time(PhcTime time) const {
    return raw_start + (time - start) + round_to_duration(compute_correction_ns(time));
  }
  /// Returns by how much the driver can change the rate of `compute_raw_time`.
  [[nodiscard]] double get_clearable_ppb() const {
    return lifetime == AdjustmentLifetime::kClearable ? std::abs(adjustment_ppb) : 0;
  }
  /// Returns the error of `compute_raw_time` if the driver cleared the adjustment at `start`.
  [[nodiscard]] double compute_clearing_error_ns(PhcTime time) const {
    return std::abs(adjustment_ppb * to_seconds(time - start));
  }
  [[nodiscard]] double get_jump_error_ns(const ClockRecord& record) const {
    return record.activation_time <= last_unaware_activation ? jump_error_ns : 0;
  }
};

struct PhcSample {
  PhcTime time;
  PhcSegment segment;
  double pending_error_ns = 0;    ///< Limit on the effect of adjustments that `segment` lacks.
  double pending_change_ppb = 0;  ///< What an adjustment in progress adds to the frequency.

  [[nodiscard]] OscillatorTime compute_raw_time() const { return segment.compute_raw_time(time); }

  /// Returns the reading of `record`, with bounds and a state that hold for the PHC as well.
  [[nodiscard]] ClockReading compute_reading(const ClockRecord& record) const {
    ClockReading reading = record.compute_reading(compute_raw_time());
    const Duration deviation = abs(reading.time.time_since_epoch() - time.time_since_epoch());
    record.widen_reading(
        to_nanoseconds(deviation) + segment.get_jump_error_ns(record) + pending_error_ns, reading);
    const bool is_clearable = segment.lifetime == AdjustmentLifetime::kClearable;
    if (is_clearable) record.widen_reading(segment.compute_clearing_error_ns(time), reading);
    for (const double change_ppb :
         {0.0, pending_change_ppb, is_clearable ? -segment.adjustment_ppb : 0}) {
      reading.frequency_bound_ppb =
          std::max(reading.frequency_bound_ppb,
                   record.compute_frequency_bound_ppb(compute_raw_time(),
                                                      segment.adjustment_ppb + change_ppb));
    }
    return reading;
  }
};

/// A sequence lock with one writer. Its readers give up instead of waiting for a stopped writer.
class AdjustmentLog {
 public:
  AdjustmentLog() { segments_[0].plan_sequence = segments_[0].compute_checksum(); }

  /// Call before the PHC is adjusted. It also takes over an adjustment of a dead writer.
  void begin_adjustment() { sequence_.fetch_or(1); }
  /// As `begin_adjustment`, for a change of frequency alone that takes effect after `earliest`.
  /// Readers continue meanwhile, because a driver can take milliseconds.
  void begin_frequency_change(PhcTime earliest, double adjustment_ppb) {
    const std::uint64_t sequence = sequence_.load(std::memory_order_relaxed) + 1;
    segments_[(sequence / 2 + 1) % kSlotCount] = {
        .start = earliest,
        .adjustment_ppb = adjustment_ppb,
        .plan_sequence = static_cast<std::uint32_t>(sequence)};
    begin_adjustment();
  }
  void commit_adjustment(const PhcSegment& segment) {
    const std::uint64_t next = sequence_.load(std::memory_order_relaxed) + 1;
    (segments_[next / 2 % kSlotCount] = segment).plan_sequence = segment.compute_checksum();
    sequence_.store(next, std::memory_order_release);
  }

  [[nodiscard]] PhcSegment get_newest_segment() const {
    return segments_[sequence_.load(std::memory_order_acquire) / 2 % kSlotCount];
  }

  /// Returns false if the writer stopped inside an adjustment. `read_phc` returns a `PhcTime`.
  [[nodiscard]] bool read_sample(auto&& read_phc, PhcSample& sample) const {
    for (int attempt = 0; attempt < kMaxReadAttempts; ++attempt) {
      const std::uint64_t sequence = sequence_.load(std::memory_order_acquire);
      sample = {read_phc(), segments_[sequence / 2 % kSlotCount]};
      if (sequence % 2 != 0) {
        const PhcSegment plan = segments_[(sequence / 2 + 1) % kSlotCount];
        sample.pending_change_ppb = plan.adjustment_ppb - sample.segment.adjustment_ppb;
        sample.pending_error_ns =
            std::abs(sample.pending_change_ppb * to_seconds(sample.time - plan.start));
        if (plan.plan_sequence != static_cast<std::uint32_t>(sequence) ||
            sample.pending_error_ns > kMaxPendingErrorNs) {
          continue;
        }
      }
      if (is_unchanged(sequence)) return true;
    }
    return false;
  }

  /// Empty if `timestamp` is older than the log or the last jump, or during an adjustment.
  [[nodiscard]] std::optional<OscillatorTime> convert_timestamp(PhcTime timestamp) const {
    const std::uint64_t sequence = sequence_.load(std::memory_order_acquire);
    const PhcSegment segment = find_segment(timestamp, sequence);
    if (segment.rejects_timestamps || timestamp < segment.start || sequence == 0 ||
        sequence % 2 != 0 || !is_unchanged(sequence)) {
      return std::nullopt;
    }
    return segment.compute_raw_time(timestamp);
  }

  /// Turns `sample`, a result of `read_sample`, into that of `timestamp`, which is at most
  /// `kMaxTimestampAge` earlier. Returns false if the PHC may have jumped since.
  [[nodiscard]] bool rewind_sample(PhcTime timestamp, PhcSample& sample) const {
    for (int attempt = 0; attempt < kMaxReadAttempts; ++attempt) {
      const std::uint64_t sequence = sequence_.load(std::memory_order_acquire);
      const PhcSegment segment = find_segment(timestamp, sequence);
      if (!is_unchanged(sequence)) continue;
      sample.time = timestamp;
      sample.segment = segment;
      if (timestamp >= segment.start) return true;
      const auto spread_ppb = static_cast<double>(std::uint64_t{1} << segment.spread_exponent % 64);
      sample.pending_error_ns += spread_ppb * to_seconds(segment.start - timestamp);
      return segment.spread_exponent != 0;
    }
    return false;
  }

 private:
  static constexpr std::uint64_t kSlotCount = 8;
  /// Below the duration of a PHC read, so the end of an adjustment cannot make time go back.
  static constexpr double kMaxPendingErrorNs = 100;
  static constexpr int kMaxReadAttempts = 64;

  /// Returns the segment of `timestamp`, or else the oldest one since the last jump.
  [[nodiscard]] PhcSegment find_segment(PhcTime timestamp, std::uint64_t sequence) const {
    for (std::uint64_t index = sequence / 2;; --index) {
      const PhcSegment& segment = segments_[index % kSlotCount];
      const bool is_oldest = index <= 1 || sequence / 2 - index == kSlotCount - 2;
      if (timestamp >= segment.start || segment.rejects_timestamps || is_oldest) return segment;
    }
  }

  [[nodiscard]] bool is_unchanged(std::uint64_t sequence) const {
    std::atomic_thread_fence(std::memory_order_acquire);
    return sequence_.load(std::memory_order_relaxed) == sequence;
  }

  std::atomic<std::uint64_t> sequence_{0};  ///< Twice the segment count; odd during an adjustment.
  std::array<PhcSegment, kSlotCount> segments_{};
};

/// Changes a log and its copy on the shared page. It never reads that copy, which others can
/// damage.
class AdjustmentWriter {
 public:
  // NOLINTNEXTLINE(google-explicit-constructor): a log without a copy is its own writer.
  AdjustmentWriter(AdjustmentLog& log, AdjustmentLog* copy = nullptr) : log_(&log), copy_(copy) {}

  [[nodiscard]] PhcSegment get_newest_segment() const { return log_->get_newest_segment(); }
  void begin_adjustment() const { apply_change(&AdjustmentLog::begin_adjustment); }
  void begin_frequency_change(PhcTime earliest, double adjustment_ppb) const {
    apply_change(&AdjustmentLog::begin_frequency_change, earliest, adjustment_ppb);
  }
  void commit_adjustment(const PhcSegment& segment) const {
    apply_change(&AdjustmentLog::commit_adjustment, segment);
  }

 private:
  template <typename Change, typename... Arguments>
  void apply_change(Change change, const Arguments&... arguments) const {
    if (copy_ != nullptr) (copy_->*change)(arguments...);
    (log_->*change)(arguments...);
  }

  AdjustmentLog* log_;
  AdjustmentLog* copy_;
};

}  // namespace synctree
