// Bounds the error of the system clock by comparison with the published clock. Nothing is assumed
// about the program that steers it.
#pragma once

#include "clock/page/page_reader.hpp"

namespace synctree {

/// CLOCK_REALTIME was in [`earliest`, `latest`] at the instant of `sample`.
struct SystemClockBracket {
  Duration earliest{};
  Duration latest{};
  Duration tai_offset{};  ///< CLOCK_TAI minus CLOCK_REALTIME.
  PageSample sample;

  [[nodiscard]] Duration get_midpoint() const { return earliest + (latest - earliest) / 2; }
  /// Includes the truncation of `latest`.
  [[nodiscard]] double get_radius_ns() const { return to_nanoseconds(latest - get_midpoint()) + 1; }
  [[nodiscard]] synctree_system_reading compute_reading(synctree_system_clock clock) const;
};

[[nodiscard]] synctree_result read_system_clock_bracket(const PageReader& reader,
                                                        SystemClockBracket& result);

/// Rounds `bound_ns` up for the C API.
[[nodiscard]] inline std::int64_t round_bound_ns(double bound_ns) {
  const bool is_bounded = bound_ns < static_cast<double>(SYNCTREE_UNBOUNDED);
  return is_bounded ? static_cast<std::int64_t>(bound_ns) + 1 : SYNCTREE_UNBOUNDED;
}

}  // namespace synctree
