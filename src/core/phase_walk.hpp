// The random walk of a periodic schedule. See journal/request-dither.md.
#pragma once

#include "core/time.hpp"

namespace synctree {

/// Returns a step of up to 5% of `period` in either direction. The steps reach the phases of a long
/// link frame that dither alone does not. `draw_delay(max)` is uniform in [0, `max`].
[[nodiscard]] Duration draw_phase_step(Duration period, auto draw_delay) {
  return draw_delay(period / 10) - period / 20;
}

}  // namespace synctree
