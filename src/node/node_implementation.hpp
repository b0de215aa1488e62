// A node's components, and the decision that joins them. node.cpp routes the inputs to them.
#pragma once

#include "core/leap_second.hpp"
#include "neighbor/neighbor_service.hpp"
#include "node/grandmaster_record.hpp"
#include "node/node.hpp"
#include "node/node_monitor.hpp"
#include "node/pause_tracker.hpp"
#include "node/tick_schedule.hpp"
#include "ptp/multicast/port_set.hpp"
#include "source/parent_follower.hpp"

namespace synctree {

class Node::Implementation {
 public:
  Implementation(NodeConfig config, const NodeStartup& startup, NodeOutput& output);

 private:
  friend class Node;

  [[nodiscard]] static Duration compute_tick_period(const NodeConfig& config,
                                                    double survey_rate_hz = 0);
  void configure_ethernet_ports(MonotonicTime now);
  /// Creates the monitor if necessary.
  NodeMonitor& get_monitor();
  [[nodiscard]] NodeStatus get_status(Instant now) const;
  void configure_neighbors();
  /// Needs `neighbors_` or `server_`.
  void update_neighbors(Instant now);

  [[nodiscard]] bool has_server() const {
    return server_ || (ethernet_ && ethernet_->has_server());
  }

  [[nodiscard]] MonotonicTime get_ethernet_timeout() const {
    return ethernet_ ? std::max(ethernet_->get_next_timeout(), reference_.get_service_time())
                     : MonotonicTime::max();
  }

  /// The class follows the page at `now`, which may have aged since the last decision.
  void serve_ethernet_ports(Instant now);
  void declare_reference_limits(MonotonicTime now);
  [[nodiscard]] CombinerRecord export_combiner() const;
  void update_state(Instant now);
  void publish_state(Instant now);
  /// At the end of a long chain, little of each lease is left. A bound can also grow fast.
  [[nodiscard]] bool is_lock_expiring(OscillatorTime now) const;
  /// Returns whether a tick at `time` would publish only an urgent change. A relay's clients see
  /// each decision at once.
  [[nodiscard]] bool is_between_publications(MonotonicTime time) const {
    return is_steady_ && time < next_publication_time_;
  }

  void store_checkpoint(Instant now);
  void update_time_properties(Instant now);
  [[nodiscard]] ClockReading read_clock(Instant now) const;

  [[nodiscard]] bool is_serving() const { return has_server() && has_locked_ && !state_.is_quiet; }

  [[nodiscard]] SourceCondition get_reason(const ClockReading& reading) const;
  [[nodiscard]] GrandmasterData compute_announced_data(const ClockReading& reading) const;
  void update_snapshot(Instant now, const ClockReading& reading);
  void report_changes(const TimeState& previous, const ClockReading& reading);

  NodeOutput& output_;
  NodeConfig config_;
  MessagePort port_;
  PublishedClock clock_;
  Duration tick_period_;
  TickSchedule ticks_;
  PauseTracker pauses_;
  MonotonicTime next_publication_time_;
  MonotonicTime next_checkpoint_time_ = MonotonicTime::min();
  /// When a relay received a reply that it has not passed on to its clients yet, or when a
  /// grandmaster repeats a publication.
  MonotonicTime reply_time_ = MonotonicTime::max();
  std::uint32_t oscillator_epoch_ = 0;
  ClockState reported_state_ = ClockState::kFreeRunning;
  bool has_published_ = false;
  bool has_locked_ = false;
  bool is_draining_ = false;
  /// A radio's last decision was routine, and its lock outlasts the next one.
  bool is_steady_ = false;
  std::unique_ptr<Server> server_;
  std::unique_ptr<EthernetPortSet> ethernet_;  ///< Null until the node has such a port.
  std::unique_ptr<NeighborService> neighbors_;
  TimeState state_;
  LeapSecondTracker leap_second_tracker_;
  EditLog edits_;
  std::optional<ParentFollower> parents_;
  ReferenceFollower reference_;
  GrandmasterRecord grandmaster_record_;
  ServiceSnapshot snapshot_;
  std::string port_name_;  ///< As in `Declarations`.
  std::uint64_t ethernet_seed_;
  ClientObjections worker_objections_;
  std::unique_ptr<NodeMonitor> monitor_;  ///< Null until the node sends or receives a probe.
};

}  // namespace synctree
