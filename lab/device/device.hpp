// The simulated hardware of the nodes that this process runs.
#pragma once

#include <map>
#include <optional>
#include <string_view>

#include "lab/device/node_clocks.hpp"
#include "lab/device/node_port.hpp"

namespace synctree::lab {

/// Returns N for a `name` that consists of `prefix` and N.
[[nodiscard]] std::optional<NodeIndex> parse_node_name(std::string_view prefix,
                                                       std::string_view name);

struct SimulatedNode {
  SimulatedNode(const SharedState& state, NodeDescription description);

  NodeIndex index;
  NodePort port;
  NodeClocks clocks;
};

/// Thread-safe.
class Device {
 public:
  /// Blocks until the scenario starts. Without `primary_node` the process is an observer.
  Device(const char* state_path, std::optional<NodeIndex> primary_node);

  [[nodiscard]] const SharedState& get_state() const { return state_; }
  [[nodiscard]] const NicProfile& get_nic() const {
    return get_nic_profile(state_.get_run_settings().nic);
  }
  [[nodiscard]] ScenarioTime read_true_time() const;

  /// Returns null unless this process runs `node` or is an observer.
  [[nodiscard]] SimulatedNode* find_node(NodeIndex node);
  /// Finds the node N for a `name` that consists of `prefix` and N.
  [[nodiscard]] SimulatedNode* find_named_node(std::string_view prefix, std::string_view name);
  /// Returns the node whose system clocks this process has; null for an observer.
  [[nodiscard]] SimulatedNode* get_primary_node() const { return primary_node_; }

  /// Reads the process's `kSystem` or `kMonotonic` clock. Those of an observer have no error.
  [[nodiscard]] Duration read_process_clock(ClockKind clock) const;
  /// Returns the true duration of a `timeout` on the process's clocks; zero if it is not positive.
  [[nodiscard]] Duration to_true_duration(Duration timeout) const;

 private:
  SharedState state_;
  std::optional<NodeIndex> primary_index_;
  SimulatedNode* primary_node_ = nullptr;
  std::mutex mutex_;
  std::map<NodeIndex, SimulatedNode> nodes_;
};

/// Returns the device that the environment describes. Ends the process if there is none.
[[nodiscard]] Device& get_device();

}  // namespace synctree::lab
