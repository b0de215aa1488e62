// The time source of a relay or radio: its candidate parents, joined with their selection.
#pragma once

#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <functional>
#include <random>
#include <vector>

#include "core/client_objection.hpp"
#include "estimation/drift_arbiter.hpp"
#include "integrity/source_combiner.hpp"
#include "node/node_config.hpp"
#include "node/node_status.hpp"
#include "node/saved_state.hpp"
#include "ptp/multicast/frame_port.hpp"
#include "selection/chain_lease.hpp"
#include "selection/first_lock.hpp"
#include "selection/parent_selector.hpp"
#include "source/local_reference.hpp"
#include "source/request_scheduler.hpp"
#include "source/root_alignment.hpp"
#include "source/source.hpp"
#include "source/time_state.hpp"

namespace synctree {

class ParentFollower {
 public:
  /// Returns the Ethernet port of an interface.
  using PortFinder = std::function<FramePort&(const std::string&)>;

  /// The references must outlive the follower. Call `apply_parent_list` after changing `config`.
  ParentFollower(MonotonicTime now, const NodeConfig& config, MessagePort& port, EditLog& edits,
                 PortFinder find_ethernet_port, std::uint32_t random_seed);

  void apply_parent_list();
  /// Call these before the first request.
  void restore_combiner(MonotonicTime now, const CombinerRecord& combiner);
  void restore_estimate(const ClockRecord& record) {
    steering_ = {record.get_estimate(), record.get_time_set().get_radius_ns()};
    drift_arbiter_.add_rate(record.activation_time, record.rate_ppb);
  }
  void restore_surveys(const SavedState& state);
  void export_surveys(SavedState& state) const;
  void restore_samples(const SamplesByAddress& samples);
  [[nodiscard]] SamplesByAddress export_samples() const;
  void discard_calibrations() {
    for (const auto& source : sources_) source->get_bound().discard_calibrations();
  }
  [[nodiscard]] bool is_drain_blocked() const {
    return !follows_reference_ && selector_.is_drain_blocked();
  }
  [[nodiscard]] CombinerRecord export_combiner() const { return combiner_.export_record(); }
  [[nodiscard]] bool take_combiner_change() { return combiner_.take_record_change(); }
  void clear_evidence() {
    combiner_.clear_evidence();
    for (const auto& source : sources_) source->discard_samples();
  }
  /// Sets the properties that hold until a parent reports its own.
  void restore_time_properties(const TimeProperties& properties) {
    grandmaster_.time_properties = properties;
  }
  /// Returns true if `message` is a new reply of the active parent.
  bool handle_message(MonotonicTime now, const IncomingPacket& packet, const Message& message);
  /// The same, for a message that arrived on the client port `port`.
  bool handle_frame(MonotonicTime now, const FramePort& port, const IncomingFrame& frame,
                    const Message& message);
  void handle_timestamp(TimestampToken token, OscillatorTime transmit_time);
  /// Sends the requests that are due. Called once per `tick_period`.
  void send_requests(MonotonicTime now, Duration tick_period);
  /// Sends the requests that replace lost exchanges. Call it at `get_replacement_time()`.
  void send_replacements(MonotonicTime now) { scheduler_.send_replacements(now); }
  /// The objections of this node's clients count for the next `decide_state`.
  void add_objections(MonotonicTime now, const ClientObjections& objections);
  void record_client_need(MonotonicTime time) { scheduler_.record_client_need(time); }
  void set_needs_standbys(bool needs_standbys) { scheduler_.set_needs_standbys(needs_standbys); }
  /// These two are as in `RootAlignment`.
  void set_client_offset(const std::optional<HoldoverOffset>& offset) {
    alignment_.set_client_offset(offset);
  }
  [[nodiscard]] std::optional<HoldoverOffset> find_holdover_offset(const Candidate& parent) const {
    return alignment_.find_offset(sources_, follows_reference_ ? nullptr : selector_.get_active(),
                                  parent);
  }
  /// `record` is the newest committed record of the clock page.
  [[nodiscard]] TimeState decide_state(Instant now, const ClockRecord& record, bool has_locked);
  /// Returns whether a source has missed a reply or reported a fault since `decide_state`.
  [[nodiscard]] bool has_urgent_input() const {
    return std::ranges::any_of(sources_, &Source::has_urgent_input);
  }
  void add_frequency_report(Instant now, const FrequencyReport& report) {
    combiner_.add_frequency_report(now, report);
  }
  bool adopt_suspect(Instant now) { return combiner_.adopt_suspect(now); }
  void record_first_lock() { combiner_.record_first_lock(); }
  void reset_time(MonotonicTime now);
  void handle_oscillator_jump(double max_jump_ns, JumpKind kind);
  void cancel_grants();

  [[nodiscard]] MonotonicTime get_replacement_time() const {
    return scheduler_.get_replacement_time();
  }
  [[nodiscard]] const CandidateList& get_candidates() const { return candidates_; }
  /// Null without `has_local_reference`.
  [[nodiscard]] LocalReference* get_reference() { return reference_.get(); }
  [[nodiscard]] double get_max_rate_hz() const { return scheduler_.get_max_rate_hz(); }
  [[nodiscard]] AwaitedRelay find_awaited_relay(MonotonicTime now) const {
    return synctree::find_awaited_relay(now, candidates_, config_.port.identity);
  }
  /// Returns the active parent's Announce, or null.
  [[nodiscard]] const AnnounceRecord* find_active_announce() const;
  /// Sets the members of `status` that describe the parents; `status.clock` must be set.
  void describe_parents(Instant now, NodeStatus& status) const;
  /// `decides` is true for a tick that calls `decide_state`.
  void describe_working_set(bool decides, WorkingSet& working_set) const;
  /// Returns one bit for each source with an unanswered request.
  [[nodiscard]] std::uint32_t find_awaited_sources() const;

 private:
  [[nodiscard]] std::unique_ptr<Source> make_source(const ParentConfig& parent);
  bool deliver_message(MonotonicTime now, Source& sender, const IncomingPacket& packet,
                       const Message& message);
  void declare_limits();
  void select_parent(Instant now);
  /// Returns whether a radio's first step to `fused` has little to gain from a wait.
  [[nodiscard]] bool is_estimate_accurate(MonotonicTime now, const TimeEstimate& fused) const;
  /// Has the parents that serve only their links check the time of `result`.
  void claim_time(Instant now, const std::optional<TimeResult>& result);
  /// Returns the weighted mean of the parents that steer, and names its standbys in `target`.
  [[nodiscard]] std::optional<SourceEstimate> fuse_sources(Instant now, ClockTarget& target);
  [[nodiscard]] TimeState follow_reference(Instant now, const ClockRecord& record, bool has_locked);
  void describe_time(MonotonicTime now, const TimeResult& result,
                     const std::optional<SourceEstimate>& source, bool has_locked,
                     TimeState& state);
  void describe_route(Instant now, const Candidate& active, bool has_locked, TimeState& state);

  const NodeConfig& config_;
  MessagePort& port_;
  std::vector<std::unique_ptr<Source>> sources_;
  CandidateList candidates_;  ///< Those of `sources_`.
  /// `reference_`, and then `sources_`.
  boost::container::static_vector<TimeSource*, kMaxParentCount + 1> time_sources_;
  /// The index in `config_.parents` of each of `sources_`.
  boost::container::static_vector<std::uint8_t, kMaxParentCount> parent_indices_;
  RequestScheduler scheduler_{config_, candidates_};
  ParentSelector selector_;
  ChainLease lease_;
  GrandmasterData grandmaster_;
  OscillatorTime served_lease_expiry_ = OscillatorTime::min();
  MonotonicTime centering_start_ = MonotonicTime::min();
  ClockIdentity last_parent_ = 0;
  std::uint32_t branch_ = 0;  ///< Of the last active parent, whose error a holdover keeps.
  std::uint64_t parent_change_count_ = 0;
  std::uint64_t active_exchange_count_ = 0;
  std::uint32_t session_count_ = 0;
  std::minstd_rand random_engine_;
  FirstLockGate first_lock_gate_{config_.port.identity};
  /// The same wait, for a radio's start in holdover.
  FirstLockGate holdover_gate_{config_.port.identity};
  std::unique_ptr<LocalReference> reference_;
  bool follows_reference_ = false;
  SourceCombiner combiner_;
  Steering steering_;
  RootAlignment alignment_;
  DriftArbiter drift_arbiter_;
  PortFinder find_ethernet_port_;
};

}  // namespace synctree
