// Checks dates and UTC data, and applies an announced leap second without a new report.
#pragma once

#include <optional>
#include <span>

#include "core/data_sets.hpp"
#include "core/time.hpp"

namespace synctree {

/// TAI - UTC was `kKnownUtcOffsetS` on this date, which precedes this version.
inline constexpr std::chrono::sys_days kKnownUtcDate{std::chrono::year{2026} / 1 / 1};
inline constexpr std::int16_t kKnownUtcOffsetS = 37;
/// Covers a GNSS receiver's message interval, or the way down the tree.
inline constexpr Duration kMaxUtcReportAge = 10s;
/// A report without a leap flag rules out a leap second that is at most this far ahead.
inline constexpr Duration kMinLeapNotice = 1s;

/// Rejects an unset clock, and a GPS receiver that is behind by a rollover of 1,024 weeks.
[[nodiscard]] constexpr bool is_possible_date(ReferenceTime time) {
  return time.time_since_epoch() >= kKnownUtcDate.time_since_epoch();
}

/// Returns whether one leap second in each half-year that has begun can give `utc_offset_s`.
[[nodiscard]] bool is_possible_utc_offset(int utc_offset_s, ReferenceTime time);

/// Returns whether `utc_time` is on 30 June or 31 December, the only days that have had one.
[[nodiscard]] bool can_end_with_leap_second(Duration utc_time);

/// Returns the first end of such a day after `utc_time`.
[[nodiscard]] constexpr Duration find_next_leap_time(Duration utc_time) {
  const std::chrono::year_month_day date{
      std::chrono::sys_days{std::chrono::floor<std::chrono::days>(utc_time)}};
  const std::chrono::year_month_day next = date.month() < std::chrono::July
                                               ? date.year() / 7 / 1
                                               : (date.year() + std::chrono::years{1}) / 1 / 1;
  return std::chrono::sys_days{next}.time_since_epoch();
}

/// Returns whether a leap flag at `utc_time` may be that of a past leap second. NTP announces
/// one from the start of its month.
[[nodiscard]] constexpr bool is_leap_flag_stale(Duration utc_time) {
  return find_next_leap_time(utc_time) > utc_time + std::chrono::days{31};
}

[[nodiscard]] constexpr bool is_near_leap_time(Duration utc_time, Duration margin) {
  return find_next_leap_time(utc_time - margin) <= utc_time + margin;
}

/// Returns whether a leap second can have occurred by `time` that a report did not announce.
[[nodiscard]] constexpr bool is_utc_report_expired(int utc_offset_s, ReferenceTime report_time,
                                                   ReferenceTime time) {
  const ReferenceTime utc_epoch{std::chrono::seconds{utc_offset_s}};
  return time - report_time > kMinLeapNotice &&
         find_next_leap_time(report_time - utc_epoch + kMinLeapNotice) <= time - utc_epoch;
}

/// Returns `preferred` with the UTC fields that most of the valid and possible `reports` have. If
/// no offset has a majority of them, the result's offset is not valid.
[[nodiscard]] TimeProperties vote_on_utc(TimeProperties preferred,
                                         std::span<const TimeProperties> reports,
                                         ReferenceTime time);

/// Returns the properties at `time`, given that `properties` held at `report_time`.
[[nodiscard]] constexpr TimeProperties apply_leap_second(TimeProperties properties,
                                                         ReferenceTime report_time,
                                                         ReferenceTime time) {
  const int leap_s = properties.get_leap_s();
  if (is_utc_report_expired(properties.current_utc_offset, report_time + (leap_s == 0 ? 0h : 24h),
                            time))
    properties.current_utc_offset_valid = false;
  if (leap_s == 0) return properties;
  const std::chrono::seconds utc_offset{properties.current_utc_offset};
  const Duration midnight =
      std::chrono::floor<std::chrono::days>(report_time.time_since_epoch() - utc_offset) + 24h;
  // As in the kernel, the offset changes at the start of the inserted or deleted second.
  if (time.time_since_epoch() - utc_offset < midnight - (leap_s < 0 ? 1s : 0s)) return properties;
  properties.current_utc_offset = static_cast<std::int16_t>(utc_offset.count() + leap_s);
  properties.leap61 = false;
  properties.leap59 = false;
  return properties;
}

/// Removes impossible UTC data from a source's reports, and applies each leap second exactly once.
/// A source may stop reporting, and may change its offset and its flag at different times.
class LeapSecondTracker {
 public:
  /// Returns the properties at `time`, given the source's last `report`. Unless that `is_current`,
  /// its offset is valid only until the next possible leap second that it has not announced.
  [[nodiscard]] TimeProperties update_properties(TimeProperties report, ReferenceTime time,
                                                 bool is_current = true);

 private:
  struct Announcement {
    TimeProperties properties;
    ReferenceTime midnight;  ///< Under the offset in `properties`.

    [[nodiscard]] bool overrides_report(const TimeProperties& report, ReferenceTime time) const;
  };

  std::optional<Announcement> announcement_;
  /// The next possible leap second after the last valid report without a flag, in UTC.
  Duration unflagged_expiry_{};
  std::int16_t unflagged_offset_s_ = 0;           ///< Of that report.
  std::optional<ReferenceTime> report_time_;      ///< All leap seconds until then are known.
  std::int16_t utc_offset_s_ = kKnownUtcOffsetS;  ///< The last result.
};

}  // namespace synctree
