#include "lab/runner/parent_numbering.hpp"

#include "lab/model/config_edits.hpp"
#include "lab/model/timeline.hpp"

namespace synctree::lab {
namespace {

/// A signal may be 1 s late, and the standbys of a record expire with their leases of 1.75 s.
constexpr Duration kMaxRecordAge = 3s;

}  // namespace

ParentNumbering::ParentNumbering(const Scenario& scenario, NodeIndex node) {
  const std::vector<ParentLink>& parents = scenario.nodes[node].parents;
  for (const auto& [span, config] : list_config_periods(scenario, node)) {
    Period& period = periods_.emplace_back(Period{{span.start, span.end + kMaxRecordAge}});
    // A daemon that is paused before it has handled the signal can publish once more.
    for (const TimeSpan& pause : build_node_timeline(scenario, node).pauses) {
      if (pause.end >= span.end && pause.start < period.span.end) {
        period.span.end = pause.end + kMaxRecordAge;
      }
    }
    for (const ParentConfig& parent : config.parents) {
      const NodeIndex parent_node = AddressPlan{}.to_node_index(parent.endpoint.address);
      period.parent_indices.push_back(std::ranges::find(parents, parent_node, &ParentLink::node) -
                                      parents.begin());
    }
  }
}

ParentMask ParentNumbering::intersect_conversions(ParentMask mask, ScenarioTime time) const {
  std::optional<ParentMask> result;
  for (const Period& period : periods_) {
    if (!period.span.contains(time)) continue;
    ParentMask converted = 0;
    for (std::size_t index = 0; index < period.parent_indices.size(); ++index) {
      converted |= (mask >> index & 1U) << period.parent_indices[index];
    }
    result = result.value_or(converted) & converted;
  }
  return result.value_or(mask);
}

}  // namespace synctree::lab
