// The temporary files of a run: configurations, clock pages, state files and control sockets.
#pragma once

#include <sys/types.h>

#include <filesystem>

#include "lab/model/scenario.hpp"
#include "util/file_descriptor.hpp"

namespace synctree::lab {

/// Files in the directory of a node. Its disk holds those whose names start with `kStateFileName`.
/// Only these and the configurations survive a power cycle.
inline constexpr const char* kConfigFileName = "synctreed.toml";
inline constexpr const char* kPeerConfigFileName = "peer.conf";
inline constexpr const char* kClockPageName = "clock";
inline constexpr const char* kControlSocketName = "control";
inline constexpr const char* kStateFileName = "state";

/// A cleanup process removes the directory once this object is destroyed, or its process is killed,
/// and every child process that was started meanwhile has exited.
class RunDirectory {
 public:
  /// Forks, so no other thread may exist.
  explicit RunDirectory(const Scenario& scenario);
  RunDirectory(const RunDirectory&) = delete;
  RunDirectory& operator=(const RunDirectory&) = delete;
  /// Waits for the removal.
  ~RunDirectory();

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] std::filesystem::path get_shared_state_path() const { return path_ / ".lab-state"; }
  /// A link to the device library, because LD_PRELOAD cannot quote a space or colon in its path.
  [[nodiscard]] std::filesystem::path get_device_path() const { return path_ / ".device.so"; }
  [[nodiscard]] std::filesystem::path get_node_directory(NodeIndex node) const {
    return path_ / scenario_.nodes[node].name;
  }

 private:
  const Scenario& scenario_;
  std::filesystem::path path_;
  FileDescriptor lifetime_pipe_;  ///< Its write end, which every child process inherits.
  pid_t cleanup_pid_ = 0;
};

}  // namespace synctree::lab
