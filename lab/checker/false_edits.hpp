// When a node's time may rest on a limit that a `reconfigure` event has made false.
#pragma once

#include <span>
#include <vector>

#include "lab/checker/network_history.hpp"

namespace synctree::lab {

/// Returns how far all false edits together can move a set from the truth.
[[nodiscard]] double compute_max_edit_error_ns(const Scenario& scenario);

/// Returns whole seconds for each node: from a false edit of the node or an ancestor until the
/// correction has reached the node. `exchanges` has one entry for each node.
[[nodiscard]] std::vector<SpanSet> list_false_limit_spans(
    const NetworkHistory& history, std::span<const ExchangeSeconds* const> exchanges);

}  // namespace synctree::lab
