// What a link keeps about its delay floor across a restart.
#pragma once

namespace synctree {

struct SavedFloor {
  double round_trip_ns = 0;

  friend bool operator==(const SavedFloor&, const SavedFloor&) = default;
};

}  // namespace synctree
