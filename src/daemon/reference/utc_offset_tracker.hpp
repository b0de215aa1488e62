// Follows TAI - UTC of a node's own reference across leap seconds. It stores nothing.
#pragma once

#include <optional>

#include "core/timescale.hpp"

namespace synctree {

/// This close to a leap second, a clock or a receiver may be on either side of it.
inline constexpr Duration kLeapStepMargin = 3500ms;

enum class UtcOrigin : std::uint8_t {
  kSetting,   ///< An option or the kernel's value, which may be older than a leap second.
  kCaller,    ///< The caller of `reference renew` vouches for the present.
  kReceiver,  ///< The receiver derived its UTC with this offset.
};

/// What a healthy reference says about UTC.
struct UtcReport {
  std::optional<std::int16_t> utc_offset_s;  ///< Absent if unknown.
  int leap_s = 0;
  UtcOrigin origin = UtcOrigin::kSetting;

  friend bool operator==(const UtcReport&, const UtcReport&) = default;
};

struct UtcSample {
  Duration utc_time{};
  /// `utc_time` minus a clock that never steps. Absent unless the reference keeps UTC.
  std::optional<Duration> realtime_offset;
  UtcReport report;
  /// The reference has been healthy since the last sample, so no slew can have hidden a leap
  /// second.
  bool is_continuous = true;
};

/// The offset comes from a report or the table. At a leap second, UTC steps and those change at
/// different times, so this class changes the offset with the step, and TAI stays continuous.
class UtcOffsetTracker {
 public:
  /// `table` may change. `configured_offset_s` stands for a missing report. Without a report, no
  /// offset is known that contradicts `stored_offset_s`.
  explicit UtcOffsetTracker(const LeapTable& table,
                            std::optional<std::int16_t> configured_offset_s = {},
                            std::optional<std::int16_t> stored_offset_s = {})
      : table_(table),
        configured_offset_s_(configured_offset_s),
        stored_offset_s_(stored_offset_s) {}

  /// Returns the UTC fields at `sample`, whose date and offset must be possible. Empty if the
  /// offset is unknown.
  [[nodiscard]] std::optional<TimeProperties> add_sample(const UtcSample& sample);
  /// Returns the last known offset, or else the configured or listed one at `utc_time`.
  [[nodiscard]] std::int16_t guess_offset_s(Duration utc_time) const;

 private:
  struct Offset {
    std::int16_t value_s = 0;
    Duration expiry{};     ///< The next possible leap second.
    int next_leap_s = 0;   ///< Announced or listed for `expiry`.
    int last_leap_s = 0;   ///< The one that led to `value_s`.
    int stale_leap_s = 0;  ///< The same, for as long as every report still announces it.
    bool is_last_leap_confirmed = false;  ///< By a step of UTC.
    bool is_observed = false;  ///< The samples have been continuous since before `expiry`.
    Duration step_sum{};       ///< Of the steps of UTC that were no leap second.
    /// Until then, a time daemon may still slew away a leap second that nothing announced.
    Duration slew_deadline{};
    Duration step_deadline{};  ///< The same for a step.
  };

  /// Carries `offset_` to `sample`. Returns false if a leap second may have been missed.
  [[nodiscard]] bool try_follow_clock(const UtcSample& sample);
  /// The same from shortly before its expiry. `step_s` is a pending step of 1 s, or 0.
  [[nodiscard]] bool try_cross_expiry(const UtcSample& sample, int step_s);
  /// The same if an observed clock has not stepped at the expiry.
  [[nodiscard]] bool try_cross_without_step(const UtcSample& sample);
  void pass_expiry(int leap_s);
  void apply_leap(int leap_s);
  /// Replaces `offset_` if the report or the table gives another one.
  void select_offset(const UtcSample& sample);
  [[nodiscard]] bool accepts_report(const UtcSample& sample) const;
  [[nodiscard]] std::optional<std::int16_t> find_unreported_offset_s(Duration utc_time) const;
  [[nodiscard]] bool is_offset_known(Duration utc_time) const;

  const LeapTable& table_;
  std::optional<std::int16_t> configured_offset_s_;
  std::optional<std::int16_t> stored_offset_s_;
  std::optional<std::int16_t> last_offset_s_;
  std::optional<Offset> offset_;
  UtcSample previous_;
};

}  // namespace synctree
