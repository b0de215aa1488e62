// The delay that each packet gains on top of a path's floor.
#pragma once

#include <span>

#include "lab/model/random_stream.hpp"
#include "lab/model/scenario.hpp"

namespace synctree::lab {

/// The inputs of the models that depend on time.
struct JitterContext {
  ScenarioTime time{};
  std::uint64_t path_seed = 0;
  std::span<const double> trace_delays_ns;
};

/// `random` is the stream of the packet.
[[nodiscard]] double draw_jitter_ns(const Jitter& jitter, const JitterContext& context,
                                    RandomStream& random);

}  // namespace synctree::lab
