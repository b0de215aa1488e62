#include "node/parent_follower.hpp"

#include <algorithm>
#include <utility>

namespace synctree {
namespace {

OscillatorTime to_oscillator_time(Instant now, MonotonicTime time) {
  return now.oscillator + (time - now.monotonic);
}

SourceTrust get_source_trust(const Source& active, const TimeState& state) {
  if (active.is_disputed()) return SourceTrust::kDisputed;
  return active.get_condition() == SourceCondition::kUsable && !state.is_disputed
             ? SourceTrust::kAccepted
             : SourceTrust::kUnchecked;
}

ParentStatus describe_parent(Instant now, const Source& source, const ClockReading& clock) {
  const ParentSession& session = source.get_session();
  ParentStatus status{.name = session.get_config().name,
                      .endpoint = session.get_config().endpoint,
                      .condition = source.get_condition(),
                      .rate_hz = session.get_rate_hz(),
                      .exchange_count = session.get_exchange_count()};
  if (const auto& reply = session.get_reply()) {
    status.identity = reply->identity;
    status.third_party = reply->is_third_party;
    status.grandmaster = reply->status.grandmaster;
  }
  if (const auto& estimator = session.get_estimator()) {
    status.round_trip_floor_ns = estimator->get_round_trip_floor_ns();
    status.oscillator_fault_count = estimator->get_oscillator_fault_count();
    status.route_change_count = estimator->get_route_change_count();
  }
  if (source.is_available()) {
    const TimeMap time = source.get_time().extrapolate(now.oscillator);
    status.offset_ns = to_nanoseconds(time.estimate - clock.time);
    status.bound_ns = time.error_ns.get_magnitude();
    status.frequency_ppb = time.rate_ppb;
  }
  return status;
}

}  // namespace

ParentFollower::ParentFollower(MonotonicTime now, const NodeConfig& config, MessagePort& port,
                               const std::optional<RestoredTime>& restored_time,
                               std::uint32_t random_seed)
    : config_(config),
      port_(port),
      selector_(now, config.role == Role::kRelay),
      random_engine_(random_seed),
      arbiter_(config.oscillator, restored_time) {
  apply_parent_list();
}

void ParentFollower::apply_parent_list() {
  std::vector<ParentConfig> parents = config_.parents;
  std::ranges::stable_sort(parents, {}, &ParentConfig::local_priority);
  SourceList previous = std::exchange(sources_, {});
  for (ParentConfig& parent : parents) {
    const auto unchanged = std::ranges::find_if(previous, [&](const auto& source) {
      return source->get_session().try_reconfigure(parent);
    });
    if (unchanged != previous.end()) {
      sources_.push_back(std::move(*unchanged));
      previous.erase(unchanged);
    } else {
      const LocalLimits limits{arbiter_.compute_link_limits(), config_.max_timestamp_error_ns,
                               arbiter_.compute_excess_drift()};
      sources_.push_back(
          std::make_unique<Source>(ParentSession{std::move(parent), limits, port_, ++session_count_,
                                                 static_cast<std::uint32_t>(random_engine_())}));
    }
  }
  for (const auto& removed : previous) {
    removed->get_session().cancel_grants();
    selector_.remove_source(*removed);
  }
}

void ParentFollower::restore_floors(const SavedState& state) {
  for (const auto& source : sources_) {
    const auto floor = state.floors.find(source->get_session().get_config().name);
    if (floor == state.floors.end()) continue;
    source->restore_floor(floor->second);
  }
}

void ParentFollower::export_floors(SavedState& state) const {
  for (const auto& source : sources_) {
    const ParentSession& session = source->get_session();
    if (const auto floor = session.export_floor()) state.floors[session.get_config().name] = *floor;
  }
}

bool ParentFollower::handle_message(MonotonicTime now, const IncomingPacket& packet,
                                    const Message& message) {
  for (const auto& source : sources_) {
    ParentSession& session = source->get_session();
    if (session.get_config().endpoint != packet.source) continue;
    const bool is_active_reply = session.handle_message(now, message, packet.receive_time) &&
                                 source.get() == selector_.get_active();
    if (is_active_reply) ++active_exchange_count_;
    return is_active_reply;
  }
  return false;
}

void ParentFollower::handle_timestamp(TimestampToken token, OscillatorTime transmit_time) {
  for (const auto& source : sources_) source->get_session().handle_timestamp(token, transmit_time);
}

void ParentFollower::send_requests(MonotonicTime now, Duration tick_period) {
  const Source* const primary = selector_.get_primary();
  if (primary == nullptr) return;
  // Before the first lock no link is learned, so no other candidate would lock the node sooner.
  const bool has_working_parent = last_parent_ == 0
                                      ? primary->get_condition() > SourceCondition::kDisputed
                                      : primary->confirms_held_clock();
  scheduler_.send_requests(now, tick_period, *primary, has_working_parent);
}

TimeState ParentFollower::decide_state(Instant now, const ClockRecord& record) {
  const double budget_ns = config_.phase_budget_ns;
  arbiter_.assess_sources(now, sources_, selector_.get_active(), budget_ns);
  selector_.select_parent(now.monotonic, sources_, budget_ns);
  const TimeVerdict verdict =
      arbiter_.decide_time(now, sources_, selector_.get_active(), budget_ns);

  TimeState state;
  state.target.time = verdict.time;
  state.target.dispute = verdict.dispute;
  state.is_disputed = verdict.disputed_time || verdict.has_grandmaster_conflict;
  if (const Source* active = selector_.get_active()) {
    lease_.check_publication(record.parent, record.grandmaster);
    describe_route(now, *active, state);
  } else if (const Source* primary = selector_.get_primary()) {
    state.condition = primary->is_available() && config_.role == Role::kRelay
                          ? SourceCondition::kLoopRule
                          : std::min(primary->get_condition(), SourceCondition::kCheckingFrequency);
  }
  if (verdict.time) {
    if (record.parent == state.target.parent && now.oscillator >= record.activation_time) {
      selector_.advance_label(
          now.monotonic, verdict.time->estimate + round_to_duration(verdict.time->error_ns.high));
    }
    state.status.time = verdict.disputed_time.value_or(*verdict.time);
    state.status.disputed_error_ns = verdict.disputed_error_ns;
    if (config_.role == Role::kRelay && selector_.get_active() != nullptr) {
      state.status.floor_margin_ns =
          selector_.get_active()->find_floor_margin_ns(state.status.time);
    }
  }
  state.status.label = selector_.get_label();
  state.status.grandmaster = grandmaster_;
  state.status.retraction_count = arbiter_.get_retraction_count();
  state.is_quiet = selector_.is_quiet(now.monotonic);
  return state;
}

void ParentFollower::describe_route(Instant now, const Source& active, TimeState& state) {
  const ParentReply& reply = active.get_reply();
  const ClockIdentity parent = reply.identity.clock_identity;
  if (last_parent_ != 0 && last_parent_ != parent) ++parent_change_count_;
  if (state.target.time) last_parent_ = parent;
  grandmaster_ = reply.status.grandmaster;
  grandmaster_.steps_removed = std::max(grandmaster_.steps_removed,
                                        static_cast<std::uint16_t>(grandmaster_.steps_removed + 1));

  lease_.renew(now.monotonic + kActivationDelay, reply, get_source_trust(active, state));
  grandmaster_.identity = lease_.get_grandmaster();
  const OscillatorTime lease_expiry = to_oscillator_time(now, lease_.get_expiry(now.monotonic));
  state.condition =
      lease_expiry > now.oscillator ? active.get_condition() : SourceCondition::kStaleChain;
  state.target.has_fresh_chain = state.condition > SourceCondition::kStaleChain;
  // Clients would lock on this node's held clock to a grandmaster that it has not checked yet.
  const bool is_unchecked =
      reply.is_grandmaster() && state.condition == SourceCondition::kCheckingFrequency;
  if (state.target.has_fresh_chain && (!is_unchecked || served_lease_expiry_ > now.oscillator)) {
    state.status.chain_expiry = served_lease_expiry_ = lease_expiry;
  }
  if (state.condition == SourceCondition::kUsable) state.target.lock_expiry = lease_expiry;
  state.target.parent = parent;
  state.target.parent_expiry = to_oscillator_time(now, reply.get_edge_expiry());
  state.parent_name = active.get_session().get_config().name;
}

void ParentFollower::reset_time(MonotonicTime now) {
  for (const auto& source : sources_) source->reset_phase();
  arbiter_.reset(sources_);
  selector_.reset_label(now);
}

void ParentFollower::handle_oscillator_jump(double max_jump_ns) {
  for (const auto& source : sources_) source->reset_phase();
  arbiter_.widen_held_clock(sources_, max_jump_ns);
}

void ParentFollower::cancel_grants() {
  for (const auto& source : sources_) source->get_session().cancel_grants();
}

void ParentFollower::describe_working_set(WorkingSet& working_set) const {
  working_set.add_range(sources_.data(), sources_.data() + sources_.size());
  for (const auto& source : sources_) {
    working_set.add_range(source.get(), &source->get_session());
    source->get_session().describe_working_set(working_set);
  }
}

const AnnounceRecord* ParentFollower::find_active_announce() const {
  const Source* const active = selector_.get_active();
  return active != nullptr ? &active->get_session().get_announce() : nullptr;
}

void ParentFollower::describe_parents(Instant now, NodeStatus& status) const {
  status.active_exchange_count = active_exchange_count_;
  status.parent_change_count = parent_change_count_;
  for (const auto& source : sources_) {
    status.parents.push_back(describe_parent(now, *source, status.clock));
    status.parents.back().active = source.get() == selector_.get_active();
  }
}

}  // namespace synctree
