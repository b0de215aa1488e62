// Applies crashes, `delete_files` and `restore_files` to a node's files.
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

  /// Copies the files that `event`, whose index is `event_index`, will restore.
  void back_up_files(NodeIndex node, const ScenarioEvent& event, std::uint32_t event_index) const;
  /// Replaces the files of `event` by those copies, or by nothing.
  void replace_files(NodeIndex node, const ScenarioEvent& event, std::uint32_t event_index) const;

 private:
  [[nodiscard]] std::filesystem::path get_backup_path(NodeIndex node, NodeFile file,
                                                      std::uint32_t event_index) const;

  const RunDirectory& directory_;
  std::set<NodeIndex> nodes_without_snapshot_;
};

}  // namespace synctree::lab
