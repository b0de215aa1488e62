// The operating-system processes of a run.
#pragma once

#include <memory>

#include "lab/runner/node_programs.hpp"

namespace synctree::lab {

/// Use it on one thread, which must outlive it. Nodes that share a radio host have the same
/// transitions, so each method may be called once for each of them.
class ProcessTable {
 public:
  struct Entry {
    NodeProgram program;
    std::unique_ptr<ChildProcess> child;
    bool is_killed = false;
    Pipe host_input;  ///< The read end stays open here, so a write never raises SIGPIPE.
  };

  /// The output of each process goes to a file in `log_directory`, named after its first node.
  ProcessTable(const Scenario& scenario, const RunDirectory& directory,
               std::vector<NodeProgram> programs, std::filesystem::path log_directory);
  ProcessTable(const ProcessTable&) = delete;
  ProcessTable& operator=(const ProcessTable&) = delete;
  /// Kills every process and waits for it.
  ~ProcessTable();

  void start_node(NodeIndex node);
  void signal_node(NodeIndex node, int signal_number);
  /// Waits until the node's process has exited, if it was sent SIGKILL or SIGTERM.
  void reap_node(NodeIndex node);

  /// Throws `std::runtime_error` if a process has ended that the lab did not kill.
  void check_processes() const;
  [[nodiscard]] std::span<const Entry> get_entries() const { return entries_; }
  [[nodiscard]] std::uint32_t get_spawn_count() const { return spawn_count_; }

 private:
  [[nodiscard]] std::filesystem::path get_log_path(const Entry& entry) const;

  const Scenario& scenario_;
  const RunDirectory& directory_;
  std::filesystem::path log_directory_;
  FileDescriptor null_file_;
  std::vector<Entry> entries_;
  std::vector<std::size_t> entry_indices_;  ///< By node index.
  std::uint32_t spawn_count_ = 0;
};

}  // namespace synctree::lab
