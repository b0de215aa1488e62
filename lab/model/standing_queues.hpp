// When both directions of a link are free of a standing queue.
#pragma once

#include "lab/model/link_floors.hpp"

namespace synctree::lab {

/// Returns the least jitter of `path` over the run, which a node cannot distinguish from the floor.
/// A `set_link` class with a higher minimum is a standing queue.
[[nodiscard]] double compute_min_jitter_ns(const PathDescription& path);

struct QueueFreeTime {
  /// The longest time, from any start, that the link takes to accumulate the required time.
  Duration longest_window{};
  /// From this time on, no standing queue delays that by more than the declared window.
  ScenarioTime excess_end_time{};
};

/// Measures how long `link` takes to be free of standing queues for `free_ratio` of `window`.
[[nodiscard]] QueueFreeTime measure_queue_free_time(const LinkDescription& link, Duration window,
                                                    double free_ratio, ScenarioTime end_time);

}  // namespace synctree::lab
