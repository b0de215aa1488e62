// One grandmaster, relay or radio. It does no I/O, reads no clock and has no entropy source.
#pragma once

#include <memory>
#include <optional>

#include "core/frame.hpp"
#include "core/holdover_offset.hpp"
#include "core/oscillator_jump.hpp"
#include "core/working_set.hpp"
#include "node/checkpoint_record.hpp"
#include "node/node_config.hpp"
#include "node/node_status.hpp"
#include "node/saved_state.hpp"
#include "source/local_reference.hpp"
#include "source/reference_follower.hpp"

namespace synctree {

struct NeighborRecord;

/// Receives a node's actions. No method may call back into the node.
class NodeOutput : public PacketSink, public FrameSink, public ClockPublisher {
 public:
  virtual void report_event(const NodeEvent& event) = 0;
  /// Keeps `record` for `NodeStartup` for as long as the clock page exists.
  virtual void store_checkpoint(const CheckpointRecord& /*record*/) {}
  /// `record` is locked at `now`. Returns false if a steered PHC's deviation exceeds its budget.
  [[nodiscard]] virtual bool is_output_locked(const ClockRecord& /*record*/,
                                              OscillatorTime /*now*/) const {
    return true;
  }
  /// Reports each new snapshot, for servers on other threads.
  virtual void share_snapshot(const ServiceSnapshot& /*snapshot*/) {}
  /// Replaces the records that readers of the clock page get for `NodeConfig::neighbors`.
  virtual void publish_neighbors(std::span<const NeighborRecord> /*records*/) {}
};

struct NodeStartup {
  Instant now;
  std::uint64_t random_seed = 0;  ///< Must differ between starts.
  /// The record in force on a clock page of the same boot and oscillator.
  std::optional<ClockRecord> previous_record;
  SavedState saved_state;
  std::optional<CheckpointRecord> checkpoint;
};

class Node {
 public:
  Node(const NodeConfig& config, const NodeStartup& startup, NodeOutput& output);
  ~Node();

  /// `now` is read after the packet was received, and shortly before the call.
  void handle_packet(Instant now, const IncomingPacket& packet);
  /// Optional. Starts to load the state that `handle_packet` needs for the client at `source`.
  void prefetch_clients(std::span<const Endpoint> sources) const;
  /// Optional. The same for `handle_timestamp`.
  void prefetch_token(TimestampToken token) const;
  /// Optional. Adds the memory that the calls until `end_time` are likely to read.
  void describe_working_set(MonotonicTime end_time, WorkingSet& working_set) const;
  /// Returns a number that changes with that working set, unless memory is reallocated.
  [[nodiscard]] std::uint32_t compute_working_set_key(MonotonicTime end_time) const;
  void handle_timestamp(TimestampToken token, OscillatorTime transmit_time);
  /// These two are `handle_packet` and `handle_timestamp` for a port of `ethernet_ports`.
  void handle_frame(Instant now, IncomingFrame frame);
  void handle_frame_timestamp(std::size_t port_index, TimestampToken token,
                              OscillatorTime transmit_time);
  /// Optional. An Ethernet port starts with a link.
  void set_link_state(std::size_t port_index, bool has_link);
  /// Sends requests, selects the source and updates the clock. Pass all queued timestamps and
  /// packets first, then read `now`. A radio needs no wake-up other than this timeout.
  void handle_timeout(Instant now);
  /// Any other call may move the timeout.
  [[nodiscard]] MonotonicTime get_next_timeout() const;
  /// Like `get_next_timeout`, without a relay's work on received packets, which limits no rate.
  [[nodiscard]] MonotonicTime get_next_schedule_time() const;

  /// A node with a local reference takes only a `lease` of zero duration, which reports a loss.
  void set_reference_lease(Instant now, const ReferenceLease& lease);
  /// Needs `has_local_reference`.
  void add_reference_pulse(Instant now, const ReferencePulse& pulse);
  /// Needs `frequency_reference`.
  void add_frequency_report(Instant now, const FrequencyReport& report);
  /// `config` keeps the role, identity and oscillator. Unchanged parents keep their measurements.
  void reconfigure(Instant now, const NodeConfig& config);
  void set_draining(bool draining);
  /// See `Server::set_load`. A radio ignores it.
  void set_server_load(const ServerLoad& load);
  /// Takes the objections that the servers of other threads have received.
  void set_worker_objections(ClientObjections objections);
  /// Takes `Server::get_high_need_time` of a server that runs on another thread.
  void record_client_need(MonotonicTime time);
  /// The same for `AnchorResponder::get_demand_expiry`.
  void record_anchor_demand(MonotonicTime expiry);
  /// Takes the median holdover offset of another thread's clients.
  void add_holdover_offset(MonotonicTime now, const HoldoverOffset& offset);
  /// Accepts the time of the most preferred suspect that answers. Returns false if there is none.
  bool adopt_suspect(Instant now);
  /// Discards the knowledge of time and starts a new, free-running page epoch.
  void reset_clock(Instant now);
  /// Ends every suspicion and refutation on the operator's word. Call `reset_clock` next.
  void clear_evidence();
  /// Discards every calibration, because the time that they were measured against was wrong.
  void discard_calibrations();
  /// Reports that the oscillator may have jumped by up to `max_jump_ns` in either direction.
  /// `JumpKind::kPhase` is only for a node that has not locked in this epoch.
  void handle_oscillator_jump(Instant now, double max_jump_ns,
                              JumpKind kind = JumpKind::kPhaseAndRate);
  /// Cancels the grants that this node holds and gives, before an orderly exit.
  void cancel_grants();

  /// Returns what the next start can use. The frequency counts as measured if the node is locked,
  /// or has a local reference and was locked.
  [[nodiscard]] ExportedState export_state(Instant now) const;
  [[nodiscard]] NodeStatus get_status(Instant now) const;
  [[nodiscard]] std::vector<ClientStatus> list_clients(Instant now) const;
  /// Returns the clients of `NodeConfig::monitors`. `list_clients` has the unicast ones' grants.
  [[nodiscard]] std::vector<MonitoredClient> list_monitored_clients(Instant now) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace synctree
