// What a link keeps about its delay floor across a restart.
#pragma once

#include "core/interval.hpp"

namespace synctree {

struct SavedFloor {
  Interval round_trip_ns;       ///< From the lower limit of the floor to the lowest round trip.
  double window_margin_ns = 0;  ///< The margin of the sharpest single window.
  bool has_flat_tail = false;   ///< The density of both directions' delays is flat at the floor.

  friend bool operator==(const SavedFloor&, const SavedFloor&) = default;
};

}  // namespace synctree
