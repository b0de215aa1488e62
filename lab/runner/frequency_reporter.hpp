// Plays the feeder of a node's frequency reference.
#pragma once

#include <thread>

#include "lab/runner/run_context.hpp"

namespace synctree::lab {

/// Each node needs a thread of its own, because a request to a paused daemon blocks.
[[nodiscard]] std::jthread start_frequency_reporter(const RunContext& context, NodeIndex node);

}  // namespace synctree::lab
