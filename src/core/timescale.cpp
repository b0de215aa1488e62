#include "core/timescale.hpp"

#include <algorithm>
#include <cstdlib>

namespace synctree {

std::int16_t LeapTable::get_last_offset_s(Duration time) const {
  const auto next = std::ranges::upper_bound(leaps, time, {}, &Entry::time);
  return next == leaps.begin() ? kKnownUtcOffsetS : std::prev(next)->offset_s;
}

std::optional<std::int16_t> LeapTable::find_offset_s(Duration time) const {
  return time < end_time ? std::optional{get_last_offset_s(time)} : std::nullopt;
}

std::optional<int> LeapTable::find_leap_s(Duration time) const {
  if (time >= end_time) return std::nullopt;
  return get_last_offset_s(time) - get_last_offset_s(time - 1s);
}

int LeapTable::get_last_leap_s(Duration time) const {
  // A half-year has 181 to 184 days.
  return find_leap_s(find_next_leap_time(find_next_leap_time(time) - std::chrono::days{185}))
      .value_or(0);
}

bool LeapTable::is_outdated(int offset_s, Duration time) const {
  return offset_s != get_last_offset_s(time) && std::ranges::any_of(leaps, [&](const Entry& leap) {
           return leap.time <= time && get_last_offset_s(leap.time - 1s) == offset_s;
         });
}

bool LeapTable::includes_every_leap(int offset_s, Duration time) const {
  Duration leap_time = end_time;
  for (int count = std::abs(offset_s - get_last_offset_s(time)); count > 0 && leap_time <= time;
       --count)
    leap_time = find_next_leap_time(leap_time);
  return time < leap_time && !is_outdated(offset_s, time);
}

}  // namespace synctree
