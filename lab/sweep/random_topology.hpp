// Draws the nodes of a random scenario.
#pragma once

#include <bitset>
#include <optional>
#include <string>
#include <vector>

#include "core/data_sets.hpp"
#include "lab/sweep/random_choices.hpp"

namespace synctree::lab {

/// One element of the scenario's `node` array.
struct TopologyEntry {
  std::string name;
  Role role = Role::kRadio;
  std::vector<std::size_t> parents;
  std::string oscillator;
  std::string link;
  std::string burst_down;
  std::string burst_up;
  std::size_t radio_count = 0;
  std::optional<std::size_t> max_clients;
  double latest_start_s = 0;
  bool lock_required = true;
  /// A candidate may be full, so the radios also list every grandmaster.
  bool needs_overflow_parents = false;
};

/// A set of indices into `Topology::entries`.
using EntrySet = std::bitset<64>;

struct Topology {
  std::vector<TopologyEntry> entries;  ///< Grandmasters, then relays, then radios.
  std::size_t grandmaster_count = 0;
  std::size_t server_count = 0;  ///< Grandmasters and relays.
  bool has_bursts = false;
  bool has_poor_links = false;  ///< Links and events may make 5 us unprovable.

  /// Returns `roots` and every entry that can take time through one of them.
  [[nodiscard]] EntrySet collect_descendants(EntrySet roots) const;
  /// Clears `lock_required` of `roots` and their descendants.
  void make_lock_optional(EntrySet roots);
  [[nodiscard]] std::string format_nodes() const;
};

/// Returns a chain, tree, ladder, ring or mesh that uses the classes of `draw_classes`.
[[nodiscard]] Topology draw_topology(RandomChoices& random);

}  // namespace synctree::lab
