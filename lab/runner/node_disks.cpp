#include "lab/runner/node_disks.hpp"

#include <fmt/format.h>

#include "util/file_writer.hpp"

namespace synctree::lab {
namespace {

/// A directory with the lab's own copies.
constexpr const char* kBackupDirectoryName = "backups";
constexpr const char* kSnapshotName = "backups/stale-state";

/// The page holds the checkpoint, so `kCheckpoint` names no file.
auto list_files(const ScenarioEvent& event) {
  std::vector<NodeFile> files = event.files;
  std::erase(files, NodeFile::kCheckpoint);
  return files;
}

const char* get_file_name(NodeFile file) {
  return file == NodeFile::kState ? kStateFileName : kClockPageName;
}

bool is_on_disk(const std::filesystem::path& path) {
  return path.filename().string().starts_with(kStateFileName);
}

}  // namespace

NodeDisks::NodeDisks(const RunDirectory& directory, std::span<const Transition> transitions)
    : directory_(directory) {
  for (const Transition& transition : transitions) {
    if (transition.disk == DiskState::kStale) nodes_without_snapshot_.insert(transition.node);
    if (transition.disk == DiskState::kStale || transition.type == TransitionType::kBackUpFiles) {
      create_directories(directory.get_node_directory(transition.node) / kBackupDirectoryName);
    }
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
    if (name != kConfigFileName && name != kPeerConfigFileName && !is_on_disk(name) &&
        name != kBackupDirectoryName) {
      remove_all(entry.path());
    }
  }
  // A daemon rejects a page of an earlier boot, but the lab's machine has not rebooted.
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(
           directory_.get_node_directory(node) / kBackupDirectoryName, error)) {
    if (entry.path().stem() == to_string(NodeFile::kPage)) remove(entry.path());
  }
}

void NodeDisks::prepare_disk(NodeIndex node, DiskState disk) const {
  if (disk == DiskState::kKept) return;
  const std::filesystem::path path = directory_.get_node_directory(node);
  for (const auto& entry : std::filesystem::directory_iterator(path)) {
    if (is_on_disk(entry.path())) remove_all(entry.path());
  }
  if (disk == DiskState::kCorrupt) write_file(path / kStateFileName, "{\"version\": \xFF\xFE");
  if (disk == DiskState::kStale && exists(path / kSnapshotName)) {
    copy_file(path / kSnapshotName, path / kStateFileName);
  }
}

void NodeDisks::back_up_files(NodeIndex node, const ScenarioEvent& event,
                              std::uint32_t event_index) const {
  for (const NodeFile file : list_files(event)) {
    const std::filesystem::path path = directory_.get_node_directory(node) / get_file_name(file);
    if (!exists(path)) continue;
    // The daemon saves its state to a new inode, and recognizes a copy by its different one.
    if (file == NodeFile::kState && event.is_snapshot) {
      create_hard_link(path, get_backup_path(node, file, event_index));
    } else {
      copy_file(path, get_backup_path(node, file, event_index));
    }
  }
}

void NodeDisks::replace_files(NodeIndex node, const ScenarioEvent& event,
                              std::uint32_t event_index) const {
  for (const NodeFile file : list_files(event)) {
    const std::filesystem::path path = directory_.get_node_directory(node) / get_file_name(file);
    if (const auto backup_path = get_backup_path(node, file, event_index); exists(backup_path)) {
      rename(backup_path, path);
    } else {
      remove(path);
    }
  }
}

std::filesystem::path NodeDisks::get_backup_path(NodeIndex node, NodeFile file,
                                                 std::uint32_t event_index) const {
  return directory_.get_node_directory(node) / kBackupDirectoryName /
         fmt::format("{}.{}", to_string(file), event_index);
}

}  // namespace synctree::lab
