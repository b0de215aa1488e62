#include "lab/runner/node_disks.hpp"

#include "util/file_writer.hpp"

namespace synctree::lab {
namespace {

constexpr const char* kSnapshotName = "stale-state";

}  // namespace

NodeDisks::NodeDisks(const RunDirectory& directory, std::span<const Transition> transitions)
    : directory_(directory) {
  for (const Transition& transition : transitions) {
    if (transition.disk == DiskState::kStale) nodes_without_snapshot_.insert(transition.node);
  }
}

void NodeDisks::save_snapshots() {
  std::erase_if(nodes_without_snapshot_, [this](NodeIndex node) {
    const std::filesystem::path path = directory_.get_node_directory(node);
    return exists(path / kStateFileName) && copy_file(path / kStateFileName, path / kSnapshotName);
  });
}

void NodeDisks::remove_volatile_files(NodeIndex node) const {
  for (const auto& entry :
       std::filesystem::directory_iterator(directory_.get_node_directory(node))) {
    const std::filesystem::path name = entry.path().filename();
    if (name != kConfigFileName && name != kPeerConfigFileName && name != kDiskDirectoryName &&
        name != kSnapshotName) {
      remove_all(entry.path());
    }
  }
}

void NodeDisks::prepare_disk(NodeIndex node, DiskState disk) const {
  if (disk == DiskState::kKept) return;
  const std::filesystem::path path = directory_.get_node_directory(node);
  remove_all(path / kDiskDirectoryName);
  create_directory(path / kDiskDirectoryName);
  if (disk == DiskState::kCorrupt) write_file(path / kStateFileName, "{\"version\": \xFF\xFE");
  if (disk == DiskState::kStale && exists(path / kSnapshotName)) {
    copy_file(path / kSnapshotName, path / kStateFileName);
  }
}

}  // namespace synctree::lab
