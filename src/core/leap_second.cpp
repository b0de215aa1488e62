#include "core/leap_second.hpp"

#include <algorithm>
#include <cstdlib>
#include <functional>

namespace synctree {
namespace {

using HalfYears =
    std::chrono::duration<int, std::ratio_divide<std::chrono::years::period, std::ratio<2>>>;

/// A source updates its UTC fields within this time of a leap second.
constexpr Duration kMaxUpdateSkew = 60s;

void copy_utc_fields(const TimeProperties& source, TimeProperties& destination) {
  destination.current_utc_offset = source.current_utc_offset;
  destination.current_utc_offset_valid = source.current_utc_offset_valid;
  destination.leap61 = source.leap61;
  destination.leap59 = source.leap59;
}

}  // namespace

bool is_possible_utc_offset(int utc_offset_s, ReferenceTime time) {
  const Duration age =
      std::max<Duration>(time.time_since_epoch() - kKnownUtcDate.time_since_epoch(), 0s);
  return std::abs(utc_offset_s - kKnownUtcOffsetS) <= std::chrono::ceil<HalfYears>(age).count();
}

bool can_end_with_leap_second(Duration utc_time) {
  return find_next_leap_time(utc_time) <= utc_time + 24h;
}

TimeProperties vote_on_utc(TimeProperties preferred, std::span<const TimeProperties> reports,
                           ReferenceTime time) {
  const auto count_votes = [&](auto predicate) {
    return std::ranges::count_if(reports, [&](const TimeProperties& report) {
      return report.current_utc_offset_valid && predicate(report) &&
             is_possible_utc_offset(report.current_utc_offset, time);
    });
  };
  const auto vote_count = count_votes([](const TimeProperties&) { return true; });
  if (vote_count == 0) return preferred;
  preferred.current_utc_offset_valid = preferred.leap61 = preferred.leap59 = false;
  for (const TimeProperties& candidate : reports) {
    const auto has_majority = [&](auto get_field) {
      return 2 * count_votes([&](const TimeProperties& report) {
               return std::invoke(get_field, report) == std::invoke(get_field, candidate);
             }) >
             vote_count;
    };
    if (!has_majority(&TimeProperties::current_utc_offset)) continue;
    preferred.current_utc_offset = candidate.current_utc_offset;
    preferred.current_utc_offset_valid = true;
    if (!has_majority(&TimeProperties::get_leap_s)) continue;
    preferred.leap61 = candidate.get_leap_s() > 0;
    preferred.leap59 = candidate.get_leap_s() < 0;
    break;
  }
  return preferred;
}

bool LeapSecondTracker::Announcement::overrides_report(const TimeProperties& report,
                                                       ReferenceTime time) const {
  if (time < midnight - kMaxUpdateSkew) return false;
  return time < midnight + kMaxUpdateSkew ||
         (report.get_leap_s() == properties.get_leap_s() &&
          std::abs(report.current_utc_offset - properties.current_utc_offset) <= 1);
}

TimeProperties LeapSecondTracker::update_properties(TimeProperties report, ReferenceTime time,
                                                    bool is_current) {
  if (is_current || !report_time_) report_time_ = time;
  if (announcement_ && !announcement_->overrides_report(report, time)) announcement_.reset();
  if (!announcement_ && !is_possible_utc_offset(report.current_utc_offset, time)) {
    copy_utc_fields({.current_utc_offset = utc_offset_s_}, report);
  }
  const std::chrono::seconds utc_offset{report.current_utc_offset};
  const Duration utc_time = time.time_since_epoch() - utc_offset;
  if (is_current && report.current_utc_offset_valid && report.get_leap_s() == 0) {
    unflagged_offset_s_ = report.current_utc_offset;
    if (utc_time >= unflagged_expiry_) unflagged_expiry_ = find_next_leap_time(utc_time);
  }
  if (!announcement_ && (report.leap61 || report.leap59)) {
    // From the leap second on, a report with a flag may have the old offset or the new one.
    const bool is_ambiguous =
        can_end_with_leap_second(utc_time + 1s - 24h) ||
        ((utc_time >= unflagged_expiry_ || report.current_utc_offset != unflagged_offset_s_) &&
         is_leap_flag_stale(utc_time));
    if (report.get_leap_s() != 0 && can_end_with_leap_second(utc_time) && !is_ambiguous) {
      announcement_ = {report, ReferenceTime{std::chrono::floor<std::chrono::days>(utc_time) + 24h +
                                             utc_offset}};
    }
    report.current_utc_offset_valid &= !is_ambiguous;
    report.leap61 = report.leap59 = false;
  }
  if (announcement_) {
    copy_utc_fields(
        apply_leap_second(announcement_->properties, announcement_->midnight - 1h, time), report);
    if (time >= announcement_->midnight - kMaxUpdateSkew)
      report_time_ = std::max(*report_time_, announcement_->midnight + kMaxUpdateSkew);
  }
  // A source counts as current for some time after its last report.
  const ReferenceTime report_time = *report_time_ - (is_current ? 0s : kMaxUtcReportAge);
  // A reader takes the time of a record for that of the report, so the record must expire early.
  if (is_utc_report_expired(report.current_utc_offset, report_time, time + kMinLeapNotice))
    report.current_utc_offset_valid = false;
  utc_offset_s_ = report.current_utc_offset;
  return report;
}

}  // namespace synctree
