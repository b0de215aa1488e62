// A text log of the events and status of chosen nodes, for debugging a simulation.
#pragma once

#include <filesystem>
#include <fstream>
#include <mutex>
#include <string>
#include <vector>

#include "lab/model/scenario.hpp"
#include "node/node_status.hpp"

namespace synctree::lab {

struct NodeLogOptions {
  std::vector<std::string> patterns;  ///< fnmatch patterns of the nodes to log.
  std::filesystem::path path;         ///< Written if there are patterns.
  Duration status_interval = 1s;      ///< Zero logs events only.
};

class NodeLog {
 public:
  NodeLog(const Scenario& scenario, const NodeLogOptions& options);

  [[nodiscard]] bool is_enabled(NodeIndex node) const;
  [[nodiscard]] Duration get_status_interval() const { return options_.status_interval; }

  // The `add_` methods are thread-safe.
  void add_line(ScenarioTime time, NodeIndex node, std::string text);
  void add_event(ScenarioTime time, NodeIndex node, const NodeEvent& event);
  void add_status(ScenarioTime time, NodeIndex node, const NodeStatus& status);

  /// Writes the lines added so far, ordered by time and node.
  void flush_lines();

 private:
  struct Line {
    ScenarioTime time;
    NodeIndex node;
    std::string text;
  };

  [[nodiscard]] std::string_view get_node_name(ClockIdentity identity) const;

  const Scenario& scenario_;
  NodeLogOptions options_;
  std::vector<NodeIndex> nodes_;
  std::ofstream file_;
  std::mutex mutex_;
  std::vector<Line> lines_;
};

}  // namespace synctree::lab
