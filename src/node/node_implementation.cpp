#include "node/node_implementation.hpp"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cmath>
#include <tuple>
#include <utility>

#include "node/configured_limits.hpp"
#include "node/limit_digest.hpp"

namespace synctree {
namespace {

/// Replies are read, and failures noticed, at least this often at any exchange rate.
constexpr double kMinTickRateHz = 16;
/// A grandmaster's tick renews the lease and the label of the whole tree.
constexpr double kGrandmasterTickRateHz = 32;
constexpr Duration kCheckpointInterval = 1s;
/// The longest PATH_TRACE that a relay repeats, in identities.
constexpr std::size_t kMaxPathLength = 64;

/// Returns the parts of `state` whose change is published without delay.
auto get_urgent_fields(const TimeState& state) {
  return std::tuple{state.target.parent,
                    state.target.weighted_standbys,
                    state.status.grandmaster.identity,
                    state.condition,
                    state.status.served.withdrawal_count,
                    state.status.premises,
                    state.status.served.followed_time.has_value(),
                    state.status.has_healthy_holdover,
                    state.is_disputed};
}

ClockQuality compute_holdover_quality(Role role, bool is_within_budget) {
  if (role == Role::kGrandmaster) {
    return {is_within_budget ? kClassGrandmasterHoldover : kClassGrandmasterOutOfSpecification};
  }
  return {is_within_budget ? kClassRelayHoldover : kClassRelayOutOfSpecification};
}

}  // namespace

Duration Node::Implementation::compute_tick_period(const NodeConfig& config,
                                                   double survey_rate_hz) {
  const double rate_hz = std::max(config.rate_hz, survey_rate_hz);
  const double tick_rate_hz = config.role == Role::kGrandmaster
                                  ? kGrandmasterTickRateHz
                                  : rate_hz * std::ceil(kMinTickRateHz / rate_hz);
  // Rounding up gives each tick its full credit for a request.
  return round_to_duration(1e9 / tick_rate_hz) + 1ns;
}

Node::Implementation::Implementation(NodeConfig config, const NodeStartup& startup,
                                     NodeOutput& output)
    : output_(output),
      config_(std::move(config)),
      port_(config_.port, output, startup.random_seed),
      clock_(config_.phase_budget_ns, config_.oscillator, startup.previous_record, output),
      tick_period_(compute_tick_period(config_)),
      next_publication_time_(startup.now.monotonic),
      edits_(recover_edits(clock_.get_record(), startup.checkpoint, startup.saved_state),
             config_.limits_edit_time_ms, std::mt19937_64{~startup.random_seed}()),
      ethernet_seed_(~startup.random_seed) {
  edits_.declare_limits(compute_limit_digest(config_), config_.limits_edit_time_ms);
  port_name_ = startup.saved_state.declarations.value_or(Declarations{}).port;
  clock_.set_free_running_rate(startup.saved_state.frequency_ppb);
  std::mt19937_64 random_engine{startup.random_seed};
  // A restarted server that keeps its epoch spares its clients a new measurement of the link.
  const ClockRecord& record = clock_.get_record();
  oscillator_epoch_ = static_cast<std::uint32_t>(random_engine());
  if (record.oscillator_epoch != 0) oscillator_epoch_ = record.oscillator_epoch;
  const bool has_checkpoint = startup.checkpoint && startup.checkpoint->belongs_to(record);
  if (has_checkpoint) oscillator_epoch_ = startup.checkpoint->oscillator_epoch;
  const CombinerEvidence evidence = startup.saved_state.evidence.value_or(CombinerEvidence{});
  const CombinerRecord combiner =
      recover_combiner(startup.now, record, startup.checkpoint, evidence, config_);
  ticks_ = {startup.now.monotonic, tick_period_, static_cast<std::uint32_t>(random_engine())};
  if (config_.role != Role::kRadio) {
    server_ = std::make_unique<Server>(config_.server, port_, random_engine());
  }
  configure_ethernet_ports(startup.now.monotonic);
  if (config_.role != Role::kGrandmaster) {
    parents_.emplace(
        startup.now.monotonic, config_, port_, edits_,
        [this](const std::string& name) -> FramePort& { return ethernet_->find_port(name); },
        static_cast<std::uint32_t>(random_engine()));
    parents_->restore_surveys(recover_measurements(startup.saved_state, record, startup.checkpoint,
                                                   make_declarations(config_, port_name_)));
    parents_->restore_samples(recover_samples(record, startup.checkpoint, config_));
    parents_->restore_combiner(startup.now.monotonic, combiner);
    if (record.has_locked) {
      parents_->restore_estimate(record);
      parents_->restore_time_properties(
          leap_second_tracker_.update_properties(record.time_properties, record.base_time));
    }
  } else {
    ClockRecord restored = record;
    restored.time_properties =
        leap_second_tracker_.update_properties(record.time_properties, record.base_time);
    reference_.restore_time(restored, config_);
  }
  if (config_.role == Role::kRadio) clock_.resume_commitments();
  configure_neighbors();
  if (parents_) return;
  grandmaster_record_ = GrandmasterRecord(combiner, has_checkpoint ? record.epoch : 0);
  declare_reference_limits(startup.now.monotonic);
  if (lacks_grandmaster_record(record, startup.checkpoint, evidence))
    reference_.handle_oscillator_jump(startup.now.monotonic, kMaxDeclarationErrorNs);
}

void Node::Implementation::configure_ethernet_ports(MonotonicTime now) {
  if (!ethernet_ && !config_.ethernet_ports.empty())
    ethernet_ = std::make_unique<EthernetPortSet>(snapshot_, output_, ethernet_seed_);
  if (ethernet_) ethernet_->reconfigure(now, config_.ethernet_ports, config_.port);
  if (monitor_ || !config_.monitors.empty()) get_monitor().reconfigure(ethernet_.get());
}

NodeMonitor& Node::Implementation::get_monitor() {
  if (!monitor_) {
    monitor_ = std::make_unique<NodeMonitor>(NodeMonitor::NodeView{
        config_, port_,
        [this] { return has_locked_ && !state_.is_quiet ? &clock_.get_record() : nullptr; },
        [this](Instant now) { return get_status(now); }});
  }
  return *monitor_;
}

NodeStatus Node::Implementation::get_status(Instant now) const {
  const ClockReading reading = read_clock(now);
  NodeStatus status{.role = config_.role,
                    .identity = config_.port.identity,
                    .clock = reading,
                    .reason = get_reason(reading),
                    .grandmaster = compute_announced_data(reading),
                    .serving = is_serving(),
                    .draining = is_draining_,
                    .disputed = state_.is_disputed,
                    .port = port_.get_counters()};
  status.premises = edits_.get_premises();
  if (server_) status.server = server_->get_counters();
  if (ethernet_) status.ethernet_ports = ethernet_->list_statuses();
  if (parents_) parents_->describe_parents(now, status);
  return status;
}

void Node::Implementation::serve_ethernet_ports(Instant now) {
  ethernet_->handle_timeout(now, compute_announced_data(read_clock(now)));
}

void Node::Implementation::declare_reference_limits(MonotonicTime now) {
  const auto revocation = grandmaster_record_.declare_limits(now, make_reference_limits(config_));
  if (!revocation) return;
  edits_.add_revocation(*revocation);
  if (revocation->shift_ns > 0) reference_.handle_oscillator_jump(now, revocation->shift_ns);
}

CombinerRecord Node::Implementation::export_combiner() const {
  return parents_ ? parents_->export_combiner() : grandmaster_record_.export_record();
}

void Node::Implementation::update_state(Instant now) {
  if (parents_ && server_) {
    parents_->add_objections(now.monotonic, server_->get_objections());
    parents_->add_objections(now.monotonic, worker_objections_);
  }
  const TimeState previous = std::exchange(
      state_, parents_ ? parents_->decide_state(now, clock_.get_record(), clock_.has_locked())
                       : reference_.decide_state(now, config_, ticks_.get_tick_time(),
                                                 clock_.has_locked()));
  if (!parents_) grandmaster_record_.update_count(state_.status.served);
  edits_.update_time(state_.target.time
                         ? std::optional{to_edit_time(state_.target.time->estimate.time)}
                         : std::nullopt);
  state_.status.premises = edits_.get_premises();
  if (!parents_ && state_.condition == SourceCondition::kUsable &&
      !state_.status.has_healthy_holdover)
    grandmaster_record_.record_health(now.monotonic);
  if (parents_ && server_) pauses_.update_lease(now, ticks_.get_tick_time(), state_.status);
  state_.target.grandmaster = state_.status.grandmaster.identity;
  update_time_properties(now);
  state_.target.oscillator_epoch = oscillator_epoch_;
  state_.target.has_healthy_holdover = state_.status.has_healthy_holdover;
  state_.target.unlock_reason =
      state_.is_disputed ? UnlockReason::kDisputed : to_unlock_reason(state_.condition);
  // Service starts only when readers can see a lock that this process made.
  has_locked_ |= has_published_ && now.oscillator >= clock_.get_record().activation_time &&
                 read_clock(now).state == ClockState::kLocked;
  // A restarted grandmaster continues the holdover of its page.
  has_locked_ |= has_published_ && clock_.has_locked() && state_.status.served.max_steering_ppb > 0;
  state_.target.has_shown_lock = has_locked_;

  const bool is_urgent = get_urgent_fields(state_) != get_urgent_fields(previous);
  if ((parents_ && parents_->take_combiner_change()) || is_urgent ||
      now.monotonic >= next_checkpoint_time_)
    store_checkpoint(now);
  if (is_urgent || is_lock_expiring(now.oscillator)) next_publication_time_ = now.monotonic;
  publish_state(now);
  const ClockReading reading = read_clock(now);
  if (has_server()) update_snapshot(now, reading);
  report_changes(previous, reading);
  is_steady_ = !server_ && reading.state == ClockState::kLocked &&
               state_.condition == SourceCondition::kUsable && !is_urgent && !state_.is_disputed &&
               !is_lock_expiring(now.oscillator + kPublicationInterval) &&
               !is_lock_expiring(now.oscillator);
}

void Node::Implementation::publish_state(Instant now) {
  const bool had_time = clock_.has_locked();
  if (now.monotonic >= next_publication_time_ && clock_.update(now.oscillator, state_.target)) {
    next_publication_time_ = now.monotonic + kPublicationInterval;
    has_published_ = true;
    if (parents_ && !had_time && clock_.has_locked()) {
      parents_->record_first_lock();
      store_checkpoint(now);
    }
  } else if (!parents_ && is_lock_expiring(now.oscillator)) {
    reply_time_ = now.monotonic + kActivationDelay;  // The previous record is still pending.
  }
}

bool Node::Implementation::is_lock_expiring(OscillatorTime now) const {
  const ClockRecord& record = clock_.get_record();
  const OscillatorTime time = now + 2 * kPublicationInterval;
  return record.lock_expiry > now &&
         (record.lock_expiry < time || record.compute_bound_ns(time) > record.phase_budget_ns);
}

void Node::Implementation::store_checkpoint(Instant now) {
  next_checkpoint_time_ = now.monotonic + kCheckpointInterval;
  CheckpointRecord record{clock_.get_record().epoch, oscillator_epoch_, export_combiner(),
                          now.oscillator, edits_.get_record()};
  SavedState measurements;
  if (parents_) parents_->export_surveys(measurements);
  if (parents_) record.samples = parents_->export_samples();
  record.surveys_ns = std::move(measurements.surveys_ns);
  if (!record.surveys_ns.empty()) record.declarations = make_declarations(config_, port_name_);
  output_.store_checkpoint(record);
}

void Node::Implementation::update_time_properties(Instant now) {
  TimeProperties& properties = state_.status.grandmaster.time_properties;
  const ClockRecord& record = clock_.get_record();
  if (record.has_locked) {
    properties = leap_second_tracker_.update_properties(
        properties, record.compute_time(now.oscillator + kActivationDelay),
        state_.condition >= SourceCondition::kBoundOverBudget);
  } else {
    leap_second_tracker_ = {};  // The date may still change.
    if (const auto& time = state_.target.time) {
      properties = leap_second_tracker_.update_properties(properties, time->estimate.time);
    }
  }
  state_.target.time_properties = properties;
}

ClockReading Node::Implementation::read_clock(Instant now) const {
  ClockReading reading = clock_.get_record().compute_reading(now.oscillator);
  // The unexpired lock of a previous process or epoch is not this node's own.
  if (reading.state == ClockState::kLocked &&
      !(has_published_ && output_.is_output_locked(clock_.get_record(), now.oscillator))) {
    reading.state = ClockState::kHoldover;
  }
  return reading;
}

SourceCondition Node::Implementation::get_reason(const ClockReading& reading) const {
  if (reading.state == ClockState::kLocked) return SourceCondition::kUsable;
  if (state_.is_disputed) return SourceCondition::kDisputed;
  // The page's lease can expire before the next decision.
  if (state_.condition == SourceCondition::kUsable && reading.bound_ns <= config_.phase_budget_ns &&
      clock_.get_record().lock_expiry != OscillatorTime::min())
    return SourceCondition::kStaleChain;
  return std::min(state_.condition, SourceCondition::kBoundOverBudget);
}

GrandmasterData Node::Implementation::compute_announced_data(const ClockReading& reading) const {
  GrandmasterData grandmaster = state_.status.grandmaster;
  if (reading.state == ClockState::kLocked) return grandmaster;
  const bool is_within_budget = reading.bound_ns <= config_.phase_budget_ns;
  if (reading.state == ClockState::kFreeRunning) {
    grandmaster.quality = {};
  } else if (state_.condition != SourceCondition::kGrandmasterHoldover ||
             (parents_ && !is_within_budget)) {
    grandmaster.quality = compute_holdover_quality(config_.role, is_within_budget);
  }
  grandmaster.time_properties.time_traceable = false;
  grandmaster.time_properties.frequency_traceable = false;
  return grandmaster;
}

void Node::Implementation::update_snapshot(Instant now, const ClockReading& reading) {
  snapshot_.serving = is_serving();
  std::tie(snapshot_.start_time, snapshot_.end_time) = reference_.compute_validity(now);
  snapshot_.clock = clock_.get_record();
  SourceStatus& status = snapshot_.status = state_.status;
  status.grandmaster = compute_announced_data(reading);
  status.max_timestamp_error_ns = config_.max_timestamp_error_ns;
  status.oscillator_epoch = oscillator_epoch_;
  status.draining = is_draining_;
  snapshot_.forwards_drain = parents_ && parents_->is_drain_blocked();

  snapshot_.link.reset();
  if (!snapshot_.serving && parents_) {
    snapshot_.link = status.get_link_status();
    snapshot_.checks_claims = status.served.time != TimeSet{} && !state_.is_disputed &&
                              state_.condition > SourceCondition::kDisputed;
    // The node may have no set yet.
    snapshot_.link->oscillator_limits = compute_relative_limits(config_.oscillator);
    // Only a relay without time waits for votes.
    snapshot_.link->awaited_relay = clock_.has_locked() && state_.target.parent != 0
                                        ? AwaitedRelay{AwaitedRelay::kUnblocked}
                                        : parents_->find_awaited_relay(now.monotonic);
  }

  std::vector<std::uint8_t>& path = snapshot_.path_trace;
  const AnnounceRecord* const announce = parents_ ? parents_->find_active_announce() : nullptr;
  path.clear();
  snapshot_.propagated_tlvs.clear();
  if (announce != nullptr) {
    path = announce->get_path_trace();
    snapshot_.propagated_tlvs = announce->get_propagated_tlvs();
  }
  const std::size_t offset = std::min(path.size(), (kMaxPathLength - 1) * sizeof(ClockIdentity));
  path.resize(offset + sizeof(ClockIdentity));
  boost::endian::store_big_u64(&path[offset], config_.port.identity);

  if (server_) server_->set_snapshot(snapshot_);
  output_.share_snapshot(snapshot_);
}

void Node::Implementation::report_changes(const TimeState& previous, const ClockReading& reading) {
  const ClockState state = reading.state;
  const auto report = [&](NodeEventType type) {
    output_.report_event(
        {type, state, get_reason(reading), state_.parent_name, state_.target.grandmaster});
  };
  if (state_.target.parent != previous.target.parent ||
      state_.target.grandmaster != previous.target.grandmaster) {
    report(NodeEventType::kSourceChanged);
  }
  if (state_.is_disputed != previous.is_disputed) {
    report(state_.is_disputed ? NodeEventType::kDisputeStarted : NodeEventType::kDisputeEnded);
  }
  if (state_.adoption_count != previous.adoption_count) report(NodeEventType::kTimeAdopted);
  if (state_.status.premises.revocation_count != previous.status.premises.revocation_count)
    report(NodeEventType::kTimeRevoked);
  if (!has_published_) return;  // Until then, the state is that of an earlier process or epoch.
  if (state != std::exchange(reported_state_, state)) report(NodeEventType::kStateChanged);
}

}  // namespace synctree
