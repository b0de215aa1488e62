// What a link keeps about its delay floor across a restart.
#pragma once

namespace synctree {

struct SavedFloor {
  double round_trip_ns = 0;
  bool has_flat_tail = false;  ///< The density of both directions' delays is flat at the floor.

  friend bool operator==(const SavedFloor&, const SavedFloor&) = default;
};

}  // namespace synctree
