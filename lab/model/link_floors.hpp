// Both directions of a link, and how their floors change during a run.
#pragma once

#include <vector>

#include "lab/model/path.hpp"

namespace synctree::lab {

struct LinkDescription {
  LinkDescription(const Scenario& scenario, LinkIndex link);

  PathDescription down;
  PathDescription up;
  std::size_t event_message_size;
};

/// The floors of a link's event messages at one time.
struct FloorVertex {
  ScenarioTime time{};
  double down_ns = 0;
  double up_ns = 0;
  /// The start of the `shift_delay` event that causes this vertex.
  std::optional<ScenarioTime> shift_time;

  [[nodiscard]] double get_round_trip_ns() const { return down_ns + up_ns; }
};

/// Returns vertices in time order, the first at time 0. The floors are linear between them, and
/// constant from the last until `end_time`.
[[nodiscard]] std::vector<FloorVertex> list_floor_vertices(const LinkDescription& link,
                                                           ScenarioTime end_time);

}  // namespace synctree::lab
