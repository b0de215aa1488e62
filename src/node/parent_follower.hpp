// The time source of a relay or radio: its candidate parents, joined with their selection.
#pragma once

#include <cstdint>
#include <random>
#include <vector>

#include "node/node_config.hpp"
#include "node/node_status.hpp"
#include "node/request_scheduler.hpp"
#include "node/saved_state.hpp"
#include "node/time_state.hpp"
#include "selection/chain_lease.hpp"
#include "selection/parent_selector.hpp"
#include "selection/time_arbiter.hpp"

namespace synctree {

class ParentFollower {
 public:
  /// `config` must outlive the follower; call `apply_parent_list` after changing it.
  ParentFollower(MonotonicTime now, const NodeConfig& config, MessagePort& port,
                 const std::optional<RestoredTime>& restored_time, std::uint32_t random_seed);

  void apply_parent_list();
  /// Call it before the first request.
  void restore_floors(const SavedState& state);
  void export_floors(SavedState& state) const;
  /// Sets the properties that hold until a parent reports its own.
  void restore_time_properties(const TimeProperties& properties) {
    grandmaster_.time_properties = properties;
  }
  /// Returns true if `message` is a new reply of the active parent.
  bool handle_message(MonotonicTime now, const IncomingPacket& packet, const Message& message);
  void handle_timestamp(TimestampToken token, OscillatorTime transmit_time);
  /// Sends the requests that are due. Called once per `tick_period`.
  void send_requests(MonotonicTime now, Duration tick_period);
  /// Sends the requests that replace lost exchanges. Call it at `get_replacement_time()`.
  void send_replacements(MonotonicTime now) { scheduler_.send_replacements(now); }
  /// `record` is the newest committed record of the clock page.
  [[nodiscard]] TimeState decide_state(Instant now, const ClockRecord& record);
  void reset_time(MonotonicTime now);
  void handle_oscillator_jump(double max_jump_ns);
  void cancel_grants();
  void describe_working_set(WorkingSet& working_set) const;

  [[nodiscard]] MonotonicTime get_replacement_time() const {
    return scheduler_.get_replacement_time();
  }
  /// Returns the active parent's Announce, or null.
  [[nodiscard]] const AnnounceRecord* find_active_announce() const;
  /// Sets the members of `status` that describe the parents; `status.clock` must be set.
  void describe_parents(Instant now, NodeStatus& status) const;

 private:
  void describe_route(Instant now, const Source& active, TimeState& state);

  const NodeConfig& config_;
  MessagePort& port_;
  SourceList sources_;
  RequestScheduler scheduler_{config_, sources_};
  ParentSelector selector_;
  ChainLease lease_;
  GrandmasterData grandmaster_;
  OscillatorTime served_lease_expiry_ = OscillatorTime::min();
  ClockIdentity last_parent_ = 0;
  std::uint64_t parent_change_count_ = 0;
  std::uint64_t active_exchange_count_ = 0;
  std::uint32_t session_count_ = 0;
  std::minstd_rand random_engine_;
  TimeArbiter arbiter_;
};

}  // namespace synctree
