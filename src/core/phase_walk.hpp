// The random walk and the dither of a periodic schedule. See journal/request-dither.md.
#pragma once

#include "core/time.hpp"

namespace synctree {

/// Returns a step of up to 5% of `period` in either direction. The steps reach the phases of a long
/// link frame that dither alone does not. `draw_delay(max)` is uniform in [0, `max`].
[[nodiscard]] Duration draw_phase_step(Duration period, auto draw_delay) {
  return draw_delay(period / 10) - period / 20;
}

/// Returns the next position of a triangle sweep with random steps; its magnitude is the dither.
/// The 80 exchanges that a survey may have without a queue then cover a link frame of up to 20 ms.
/// With the walk, intervals stay within the 30% of their mean that IEEE 1588 allows.
[[nodiscard]] Duration advance_dither(Duration position, Duration period, auto draw_delay) {
  constexpr Duration kMaxDither = 20ms;
  return (position + kMaxDither + draw_delay(period / 4)) % (2 * kMaxDither) - kMaxDither;
}

}  // namespace synctree
