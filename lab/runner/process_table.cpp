#include "lab/runner/process_table.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <csignal>

namespace synctree::lab {

ProcessTable::ProcessTable(const Scenario& scenario, const RunDirectory& directory,
                           std::vector<NodeProgram> programs, std::filesystem::path log_directory)
    : scenario_(scenario),
      directory_(directory),
      log_directory_(std::move(log_directory)),
      null_file_(open_file("/dev/null", O_RDONLY)),
      entry_indices_(scenario.nodes.size()) {
  std::filesystem::create_directory(log_directory_);
  for (NodeProgram& program : programs) {
    for (const NodeIndex node : program.process.nodes) entry_indices_[node] = entries_.size();
    entries_.push_back({std::move(program)});
    open_file(get_log_path(entries_.back()), O_WRONLY | O_CREAT | O_TRUNC);
  }
}

ProcessTable::~ProcessTable() {
  // Signalling all before waiting for any lets them exit in parallel.
  for (const Entry& entry : entries_) {
    if (entry.child) entry.child->send_signal(SIGKILL);
  }
}

void ProcessTable::start_node(NodeIndex node) {
  reap_node(node);
  Entry& entry = entries_[entry_indices_[node]];
  const bool is_radio_host = entry.program.process.is_radio_host;
  if (!entry.child) {
    if (is_radio_host) entry.host_input = create_pipe(O_CLOEXEC);
    const FileDescriptor& input = is_radio_host ? entry.host_input.read_end : null_file_;
    const FileDescriptor log_file = open_file(get_log_path(entry), O_WRONLY | O_CREAT | O_APPEND);
    entry.child =
        std::make_unique<ChildProcess>(entry.program.command, input.get(), log_file.get());
    ++spawn_count_;
  }
  if (is_radio_host) {
    // The lines of `kMaxRadiosPerHost` radios fit in the pipe, so this never blocks.
    const std::string line =
        (directory_.get_node_directory(node) / kConfigFileName).string() + '\n';
    check_system_call(::write(entry.host_input.write_end.get(), line.data(), line.size()),
                      "cannot write to a radio host");
  }
}

void ProcessTable::signal_node(NodeIndex node, int signal_number) {
  Entry& entry = entries_[entry_indices_[node]];
  if (!entry.child) return;
  entry.child->send_signal(signal_number);
  entry.is_killed |= signal_number == SIGKILL || signal_number == SIGTERM;
}

void ProcessTable::reap_node(NodeIndex node) {
  Entry& entry = entries_[entry_indices_[node]];
  if (!std::exchange(entry.is_killed, false)) return;
  constexpr Duration kOrderlyExitTimeout = 1s;
  entry.child->wait_for_exit(kOrderlyExitTimeout);
  entry.child.reset();
}

void ProcessTable::check_processes() const {
  for (const Entry& entry : entries_) {
    if (!entry.child || entry.is_killed) continue;
    if (const std::string exit = entry.child->describe_exit(); !exit.empty()) {
      throw std::runtime_error(fmt::format("{} {}; its output is in {}",
                                           describe_process(scenario_, entry.program.process), exit,
                                           get_log_path(entry).string()));
    }
  }
}

std::filesystem::path ProcessTable::get_log_path(const Entry& entry) const {
  return log_directory_ / (scenario_.nodes[entry.program.process.nodes.front()].name + ".log");
}

}  // namespace synctree::lab
