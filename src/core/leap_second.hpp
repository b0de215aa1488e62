// Applies an announced leap second at midnight, so that UTC stays right without a new report.
#pragma once

#include <tuple>

#include "core/data_sets.hpp"
#include "core/time.hpp"

namespace synctree {

/// Returns the properties at `time`, given that `properties` held at `report_time`.
[[nodiscard]] constexpr TimeProperties apply_leap_second(TimeProperties properties,
                                                         ReferenceTime report_time,
                                                         ReferenceTime time) {
  const int leap_s = properties.get_leap_s();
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

/// Ages the last report of a source that may have stopped reporting.
class LeapSecondTracker {
 public:
  /// Returns the properties at `time`. `report` counts from the first call with its UTC fields.
  [[nodiscard]] TimeProperties update_properties(const TimeProperties& report, ReferenceTime time) {
    const std::tuple fields{report.current_utc_offset, report.get_leap_s()};
    if (fields != reported_fields_) report_time_ = time;
    reported_fields_ = fields;
    return apply_leap_second(report, report_time_, time);
  }

 private:
  std::tuple<std::int16_t, int> reported_fields_;
  ReferenceTime report_time_;
};

}  // namespace synctree
