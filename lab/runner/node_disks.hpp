// Applies the `disk` and `power_cycle` keys of a crash to a node's files.
#pragma once

#include <set>
#include <span>

#include "lab/model/timeline.hpp"
#include "lab/runner/run_directory.hpp"

namespace synctree::lab {

class NodeDisks {
 public:
  NodeDisks(const RunDirectory& directory, std::span<const Transition> transitions);

  /// Copies the first state file of each node that will need a stale one. Call it periodically.
  void save_snapshots();
  /// Removes every file of `node` that a reboot removes. Call it while `node` has no process.
  void remove_volatile_files(NodeIndex node) const;
  /// Call before `node` starts.
  void prepare_disk(NodeIndex node, DiskState disk) const;

 private:
  const RunDirectory& directory_;
  std::set<NodeIndex> nodes_without_snapshot_;
};

}  // namespace synctree::lab
