// The timescales of clocks outside synctree, and the table that converts UTC to TAI.
#pragma once

#include <optional>
#include <vector>

#include "core/leap_second.hpp"

namespace synctree {

/// A timescale is identified by TAI minus its time on `kKnownUtcDate`, in seconds. Only UTC
/// changes that offset.
using Timescale = std::int16_t;
inline constexpr Timescale kTaiTimescale = 0;
inline constexpr Timescale kGpsTimescale = 19;
inline constexpr Timescale kUtcTimescale = kKnownUtcOffsetS;

/// TAI - UTC by date. All times are UTC. By default, it has what the IERS had published when this
/// version was written.
struct LeapTable {
  struct Entry {
    Duration time;
    std::int16_t offset_s;  ///< From `time` on.

    friend bool operator==(const Entry&, const Entry&) = default;
  };

  std::vector<Entry> leaps;  ///< Those after `kKnownUtcDate`, in order.
  /// The first possible leap second of which the table says nothing.
  Duration end_time = std::chrono::sys_days{std::chrono::year{2027} / 7 / 1}.time_since_epoch();

  /// Returns the offset of the last entry up to `time`, which is outdated from `end_time` on.
  [[nodiscard]] std::int16_t get_last_offset_s(Duration time) const;
  /// Empty from `end_time` on.
  [[nodiscard]] std::optional<std::int16_t> find_offset_s(Duration time) const;
  /// Returns the change of the offset at `time`. Empty from `end_time` on.
  [[nodiscard]] std::optional<int> find_leap_s(Duration time) const;
  /// Returns the change at the last possible leap second up to `time`, or 0 if that is unknown.
  [[nodiscard]] int get_last_leap_s(Duration time) const;
  /// Returns whether a listed leap second has replaced `offset_s` by `time`.
  [[nodiscard]] bool is_outdated(int offset_s, Duration time) const;
  /// Returns whether `offset_s`, which has no date, must include every leap second up to `time`:
  /// it differs from the table by one second for each possible one that the table lacks.
  [[nodiscard]] bool includes_every_leap(int offset_s, Duration time) const;

  friend bool operator==(const LeapTable&, const LeapTable&) = default;
};

inline const LeapTable kBuiltInLeapTable;

}  // namespace synctree
