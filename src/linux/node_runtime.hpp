// Joins one node to its sockets, oscillator and clock page.
#pragma once

#include <ctime>
#include <functional>
#include <memory>
#include <vector>

#include "clock/record_ring.hpp"
#include "linux/loop/event_loop.hpp"
#include "linux/phc/nic_monitor.hpp"
#include "linux/runtime_config.hpp"
#include "linux/udp/client_contact.hpp"
#include "node/node.hpp"

namespace synctree {

class FastPath;
class PageWriter;

/// Any number of runtimes may share a loop. Use each only on its loop's thread.
/// When a bond changes its PHC, the runtime replaces its node, sockets and clock page.
class NodeRuntime {
 public:
  /// Must not call back into the runtime or the node.
  using EventCallback = std::function<void(const NodeEvent&)>;
  /// Likewise.
  using CheckpointCallback = std::function<void(const CheckpointRecord&)>;
  using NodeCall = std::function<void(Node&, Instant)>;

  /// Starts the node, which runs while `loop` does. Throws an exception that names the cause if a
  /// socket, the oscillator or the page cannot be opened, or if another process writes the page.
  /// Worker threads inherit the caller's signal mask. Any `fast_path` must outlive the runtime.
  NodeRuntime(
      EventLoop& loop, const RuntimeConfig& runtime_config, NodeConfig node_config,
      EventCallback event_callback = {}, SavedState saved_state = {},
      WarningCallback warning_callback = [](std::string_view, std::string_view) {},
      FastPath* fast_path = nullptr);
  NodeRuntime(const NodeRuntime&) = delete;
  NodeRuntime& operator=(const NodeRuntime&) = delete;
  /// Leaves the page in place and sends nothing; see `cancel_grants`.
  ~NodeRuntime();

  /// Runs `call` with the node and the current time, then sends the node's packets and updates
  /// its timer. Prefer the methods below where they exist: they include the worker threads.
  void call_node(const NodeCall& call);

  /// `callback` receives each record that the node stores from now on.
  void set_checkpoint_callback(CheckpointCallback callback) {
    checkpoint_callback_ = std::move(callback);
  }

  void reconfigure(const NodeConfig& node_config);
  /// Continues on an interface that was created again with `index`. Throws if the sockets are bound
  /// to it, which requires a restart, or if it has another PHC.
  void replace_interface(const std::string& name, std::uint32_t index);
  /// Call only before destruction: it stops the worker threads.
  void cancel_grants();
  /// Sends CANCEL to the clients of an earlier process.
  void cancel_lost_grants(const std::vector<ClientContact>& contacts);
  [[nodiscard]] std::vector<ClientContact> list_contacts() const;
  [[nodiscard]] NodeStatus get_status() const;
  [[nodiscard]] std::vector<ClientStatus> list_clients() const;
  [[nodiscard]] RuntimeCounters get_counters() const;
  [[nodiscard]] PageWriter& get_page_writer();

  /// Returns the oscillator's identifier for clock_gettime.
  [[nodiscard]] clockid_t get_clock_id() const;
  /// Returns N of the oscillator /dev/ptpN; empty with software timestamps.
  [[nodiscard]] std::optional<int> find_phc_index() const;

 private:
  class Implementation;

  PhcAttachment restart_node();

  CheckpointCallback checkpoint_callback_;
  NodeConfig node_config_;
  SavedState saved_state_;
  std::function<std::unique_ptr<Implementation>()> create_implementation_;
  std::unique_ptr<Implementation> implementation_;
  std::optional<NicMonitor> nic_monitor_;
};

}  // namespace synctree
