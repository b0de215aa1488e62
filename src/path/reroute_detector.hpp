// Checks that a changeable route lasts a horizon. It narrows nothing.
#pragma once

#include <boost/circular_buffer.hpp>

#include "path/delay_limits.hpp"

namespace synctree {

/// If an oscillator leaves the rates of a link's set, the route's limits follow the error: one
/// rises, and the other expires. To `RouteTracker`, that is a sequence of reroutes, and the set
/// does not empty. This class fits the packets to one route of any asymmetry, so only a reroute
/// empties its polygon.
class RerouteDetector {
 public:
  /// `constraint` must hold for every packet of one route, apart from a constant offset. Returns
  /// false if the rates of `link_set` need two reroutes of the same sign within a horizon.
  [[nodiscard]] bool add_constraint(const LinkConstraint& constraint,
                                    const PhaseSet<RemoteTime>& link_set);

 private:
  std::optional<PhaseSet<RemoteTime>> route_set_;
  Direction shortened_direction_ = kDownstream;
  /// When packets of `shortened_direction_` last emptied `route_set_`. A reroute lies between each
  /// two of these times, but can be long before the first.
  boost::circular_buffer<OscillatorTime> empty_times_{3};
};

}  // namespace synctree
