// The evidence against a link's declared round trip.
#pragma once

namespace synctree {

/// Round trips of at most `max_round_trip_ns` have refuted `min_round_trip_ns`.
struct LoweredFloor {
  double min_round_trip_ns = 0;
  double max_round_trip_ns = 0;

  friend bool operator==(const LoweredFloor&, const LoweredFloor&) = default;
};

}  // namespace synctree
