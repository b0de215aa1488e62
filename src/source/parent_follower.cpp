#include "source/parent_follower.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

#include "clock/checksum.hpp"
#include "clock/transmit_centering.hpp"
#include "estimation/fusion.hpp"
#include "ptp/multicast/client.hpp"
#include "ptp/unicast/grant_client.hpp"
#include "selection/utc_vote.hpp"
#include "source/drifting_sources.hpp"

namespace synctree {
namespace {

static_assert(kMaxParentCount <= std::numeric_limits<ParentMask>::digits);

/// For this long after the first lock, the set narrows by itself, so centering would add hundreds
/// of nanoseconds of error for a second or two of transmission.
constexpr Duration kCenteringDelay = 30s;
/// Before the first lock, a source replaces the held estimate unless its deviation is larger by
/// this much. It admits a link in a one-way queue that has a declared floor.
constexpr double kRestartToleranceNs = 100;
/// About half of the 200 ns that a locked radio should stay within. It admits the same link.
constexpr double kMaxFirstStepSigmaNs = 110;

OscillatorTime to_oscillator_time(Instant now, MonotonicTime time) {
  return now.oscillator + (time - now.monotonic);
}

SourceTrust get_source_trust(const Candidate& active, const TimeState& state, bool has_locked) {
  if (active.get_bound().is_suspect() || !active.get_bound().owns_lease())
    return SourceTrust::kDisputed;
  if (active.get_condition() != SourceCondition::kUsable || state.is_disputed)
    return SourceTrust::kUnchecked;
  if (has_locked) return SourceTrust::kAccepted;
  return state.target.time ? SourceTrust::kOffered : SourceTrust::kUnchecked;
}

/// Returns whether each candidate has voted, over a link that exceeds `phase_budget_ns` even
/// without queueing. No later vote can then be within the budget.
bool are_all_votes_over_budget(const CandidateList& candidates, double phase_budget_ns) {
  return std::ranges::all_of(candidates, [&](const Candidate* candidate) {
    if (!candidate->is_available() || !candidate->get_bound().is_truechimer()) return false;
    const LinkBound& link = candidate->get_bound().get_link().value();
    return link.get_floor_ns() + link.compute_margin_ns() > 2 * phase_budget_ns;
  });
}

/// The errors that steering adds to the oscillator's wander add to the reference's too.
std::optional<FrequencyReferenceLimits> make_frequency_limits(const NodeConfig& config) {
  std::optional<FrequencyReferenceLimits> limits = config.frequency_reference;
  const double wander_ppb = config.oscillator.max_wander_ppb;
  if (limits)
    limits->frequency.max_wander_ppb +=
        wander_ppb - config.declared_wander_ppb.value_or(wander_ppb);
  return limits;
}

}  // namespace

ParentFollower::ParentFollower(MonotonicTime now, const NodeConfig& config, MessagePort& port,
                               EditLog& edits, PortFinder find_ethernet_port,
                               std::uint32_t random_seed)
    : config_(config),
      port_(port),
      selector_(now, config.role == Role::kRelay),
      random_engine_(random_seed),
      combiner_(config.role == Role::kRelay, edits),
      find_ethernet_port_(std::move(find_ethernet_port)) {
  if (config.has_local_reference) reference_ = std::make_unique<LocalReference>(config);
  apply_parent_list();
}

std::unique_ptr<Source> ParentFollower::make_source(const ParentConfig& parent) {
  const auto seed = static_cast<std::uint32_t>(random_engine_());
  std::unique_ptr<ParentService> service;
  if (parent.ethernet) {
    service = std::make_unique<MulticastClient>(find_ethernet_port_(parent.interface_name));
  } else {
    service = std::make_unique<GrantClient>(parent.endpoint, port_, seed);
  }
  return std::make_unique<Source>(
      ParentSession{parent, std::move(service), ++session_count_, seed, config_.leap_table},
      config_);
}

void ParentFollower::apply_parent_list() {
  parent_indices_.resize(config_.parents.size());
  std::iota(parent_indices_.begin(), parent_indices_.end(), std::uint8_t{0});
  std::ranges::stable_sort(parent_indices_, {}, [&](std::size_t index) {
    return config_.parents[index].local_priority;
  });
  auto previous = std::exchange(sources_, {});
  for (const std::size_t index : parent_indices_) {
    const ParentConfig& parent = config_.parents[index];
    const auto unchanged = std::ranges::find_if(
        previous, [&](const auto& source) { return source->try_reconfigure(parent); });
    if (unchanged != previous.end()) {
      sources_.push_back(std::move(*unchanged));
      previous.erase(unchanged);
    } else {
      sources_.push_back(make_source(parent));
    }
  }
  for (const auto& removed : previous) {
    removed->get_session().cancel_grants();
    selector_.remove_source(removed->get_candidate());
  }
  candidates_.clear();
  time_sources_.clear();
  if (reference_) time_sources_.push_back(reference_.get());
  for (const auto& source : sources_) {
    candidates_.push_back(&source->get_candidate());
    time_sources_.push_back(source.get());
  }
  std::vector<SourceBound*> bounds;
  for (TimeSource* source : time_sources_) bounds.push_back(&source->get_bound());
  combiner_.set_sources(std::move(bounds));
  combiner_.declare_frequency_reference(make_frequency_limits(config_));
  declare_limits();
}

void ParentFollower::declare_limits() {
  const Duration age = combiner_.get_checkpoint_age();
  for (TimeSource* source : time_sources_)
    source->get_bound().declare_limits(source->make_limits(config_), age);
}

void ParentFollower::restore_combiner(MonotonicTime now, const CombinerRecord& combiner) {
  combiner_.restore_record(now, combiner);
  declare_limits();
}

void ParentFollower::restore_surveys(const SavedState& state) {
  for (const auto& source : sources_) source->restore_measurements(state);
}

void ParentFollower::export_surveys(SavedState& state) const {
  for (const auto& source : sources_) source->export_measurements(state);
}

void ParentFollower::restore_samples(const SamplesByAddress& samples) {
  for (const auto& source : sources_) {
    const auto stored = samples.find(format_source_address(source->get_session().get_config()));
    if (stored != samples.end()) source->restore_samples(stored->second);
  }
}

SamplesByAddress ParentFollower::export_samples() const {
  SamplesByAddress samples;
  for (const auto& source : sources_) {
    // A radio's standbys have too few samples to be worth their encoding each second.
    if (config_.role == Role::kRadio && selector_.get_primary() != nullptr &&
        &source->get_candidate() != selector_.get_primary())
      continue;
    if (std::optional<LinkSamples> link = source->export_samples())
      samples[format_source_address(source->get_session().get_config())] = std::move(*link);
  }
  return samples;
}

bool ParentFollower::handle_message(MonotonicTime now, const IncomingPacket& packet,
                                    const Message& message) {
  Source* sender = nullptr;
  SenderMatch best_match = SenderMatch::kNone;
  for (const auto& source : sources_) {
    const SenderMatch match = source->get_session().get_service().match_sender(packet, message);
    if (match <= best_match) continue;
    sender = source.get();
    best_match = match;
    if (match == SenderMatch::kExact) break;
  }
  return sender != nullptr && deliver_message(now, *sender, packet, message);
}

bool ParentFollower::handle_frame(MonotonicTime now, const FramePort& port,
                                  const IncomingFrame& frame, const Message& message) {
  const auto sender = std::ranges::find(sources_, port.get_identity(), [](const auto& source) {
    return source->get_session().get_service().get_port_identity();
  });
  return sender != sources_.end() &&
         deliver_message(now, **sender,
                         {.payload = frame.payload, .receive_time = frame.receive_time}, message);
}

bool ParentFollower::deliver_message(MonotonicTime now, Source& sender,
                                     const IncomingPacket& packet, const Message& message) {
  const bool is_active_reply = sender.handle_message(now, packet, message) &&
                               &sender.get_candidate() == selector_.get_active();
  if (is_active_reply) ++active_exchange_count_;
  return is_active_reply;
}

void ParentFollower::handle_timestamp(TimestampToken token, OscillatorTime transmit_time) {
  for (const auto& source : sources_) source->handle_timestamp(token, transmit_time);
}

void ParentFollower::send_requests(MonotonicTime now, Duration tick_period) {
  const Candidate* const primary = selector_.get_primary();
  if (primary == nullptr) return;
  // Before the first lock no link is learned, so no other candidate would lock the node sooner.
  const bool has_working_parent = last_parent_ == 0
                                      ? primary->get_condition() > SourceCondition::kDisputed
                                      : primary->is_within_budget();
  scheduler_.send_requests(now, tick_period, *primary, has_working_parent, follows_reference_);
}

void ParentFollower::add_objections(MonotonicTime now, const ClientObjections& objections) {
  for (const ClientObjection& objection : objections) {
    if (objection.expiry <= now) continue;
    const auto parent = std::ranges::find_if(sources_, [&](const auto& source) {
      const std::optional<LinkReply>& reply = source->get_session().get_link_reply();
      const IpAddress& address = source->get_session().get_config().endpoint.address;
      return reply && reply->identity.clock_identity == objection.client &&
             objection.address.value_or(address) == address;
    });
    combiner_.add_objection(objection.offset_ns,
                            parent != sources_.end() ? &(*parent)->get_bound() : nullptr);
  }
}

void ParentFollower::select_parent(Instant now) {
  for (TimeSource* source : time_sources_) source->update_time(now);
  combiner_.assess_sources(now);
  std::optional<TimeSet> checkpoint = combiner_.compute_checkpoint(now.oscillator);
  if (checkpoint) checkpoint = combiner_.syntonize_set(*checkpoint);
  for (const auto& source : sources_) {
    const std::optional<SourceEstimate>& estimate = source->get_estimate();
    source->get_candidate().update_condition(
        now.monotonic, checkpoint,
        estimate ? std::optional{estimate->clamp_estimate()} : std::nullopt,
        config_.phase_budget_ns);
  }
  mark_drifting_sources(drift_arbiter_, config_.oscillator, sources_);
  selector_.select_parent(now.monotonic, candidates_, config_.phase_budget_ns);
  selector_.select_weighted_standbys(now.monotonic, candidates_, lease_.get_grandmaster(),
                                     config_.phase_budget_ns);
}

TimeState ParentFollower::decide_state(Instant now, const ClockRecord& record, bool has_locked) {
  scheduler_.record_clock(now, record);
  select_parent(now);
  const Candidate* const active = selector_.get_active();
  // A reference whose declared error exceeds the budget only limits a holdover.
  const bool needs_parent = config_.max_reference_error_ns >= config_.phase_budget_ns &&
                            active != nullptr &&
                            active->get_condition() == SourceCondition::kUsable;
  follows_reference_ = reference_ && !needs_parent && reference_->is_usable(now.monotonic);
  if (follows_reference_) return follow_reference(now, record, has_locked);
  const std::optional<TimeResult> result =
      combiner_.decide_time(now, active != nullptr ? &active->get_bound() : nullptr, has_locked);

  TimeState state{.adoption_count = combiner_.get_adoption_count(),
                  .is_disputed = combiner_.has_alarm(),
                  .is_quiet = selector_.is_quiet(now.monotonic)};
  claim_time(now, result);
  if (result)
    describe_time(now.monotonic, *result, fuse_sources(now, state.target), has_locked, state);
  if (!has_locked && !first_lock_gate_.update_readiness(now.monotonic, candidates_)) {
    // A relay must lock before it serves, so a start in holdover would only cost it its step.
    state.target.may_start_in_holdover =
        config_.role == Role::kRadio && active != nullptr && !state.is_disputed &&
        active->get_condition() <= SourceCondition::kGrandmasterHoldover &&
        holdover_gate_.update_readiness(now.monotonic, candidates_, &Candidate::can_start_holdover);
    if (!state.target.may_start_in_holdover) state.target.time.reset();
  } else if (!has_locked && config_.role == Role::kRadio &&
             first_lock_gate_.awaits_accuracy(now.monotonic) &&
             !is_estimate_accurate(now.monotonic, state.status.estimate)) {
    // A relay does not wait: it serves its estimate, and the delays would add up along a chain.
    state.target.time.reset();
  }
  if (active != nullptr) {
    lease_.check_publication(record.parent, record.grandmaster);
    describe_route(now, *active, has_locked, state);
  } else if (const Candidate* primary = selector_.get_primary()) {
    state.condition = std::min(primary->get_condition(), SourceCondition::kCheckingFrequency);
    if (primary->is_available() && config_.role == Role::kRelay) {
      // The loop rule is not the cause while the candidate has no chain either.
      state.condition = state.condition > SourceCondition::kStaleChain
                            ? SourceCondition::kLoopRule
                            : SourceCondition::kNoResponse;
    }
  }
  if (state.target.time && record.parent == state.target.parent &&
      (record.weighted_standbys & ~state.target.weighted_standbys) == 0 &&
      now.oscillator >= record.activation_time) {
    selector_.advance_label(now.monotonic,
                            state.target.time->set.clamp(ReferenceTime::max(), 0).time,
                            config_.port.identity);
  }
  state.status.served.branch = branch_;
  state.status.label = selector_.get_label();
  state.status.grandmaster = grandmaster_;
  return state;
}

// A deviation leaves out the path's asymmetry and the parent's error, which only a second path
// averages.
bool ParentFollower::is_estimate_accurate(MonotonicTime now, const TimeEstimate& fused) const {
  const Candidate* const active = selector_.get_active();
  if (active == nullptr || steering_.get_sigma_ns() > kMaxFirstStepSigmaNs) return false;
  int possible_count = 0;
  int accurate_count = 0;
  for (const auto& source : sources_) {
    const Candidate& candidate = source->get_candidate();
    const std::optional<SourceEstimate>& estimate = source->get_estimate();
    const bool has_weight = &candidate == active ||
                            std::ranges::count(selector_.get_weighted_standbys(), &candidate) > 0;
    if (has_weight || may_gain_weight(now, candidate, *active)) ++possible_count;
    if (has_weight && estimate && estimate->deviations.time_ns <= kMaxFirstStepSigmaNs &&
        std::abs(estimate->compute_offset_ns(fused)) <= kMaxFirstStepSigmaNs)
      ++accurate_count;
  }
  return accurate_count >= std::min(possible_count, 2);
}

void ParentFollower::claim_time(Instant now, const std::optional<TimeResult>& result) {
  const Candidate* const active = selector_.get_active();
  if (!result || active == nullptr || !active->get_bound().is_current()) return;
  for (const auto& source : sources_) {
    if (source->get_session().is_link_only())
      source->claim_time(now, result->own_set, combiner_.get_detecting_set());
  }
}

std::optional<SourceEstimate> ParentFollower::fuse_sources(Instant now, ClockTarget& target) {
  const auto active_source = std::ranges::find(candidates_, selector_.get_active());
  if (active_source == candidates_.end()) return std::nullopt;
  Source& parent = *sources_[active_source - candidates_.begin()];
  const std::optional<SourceEstimate>& active = parent.get_estimate();
  if (!active || !(*active_source)->get_bound().is_truechimer()) return std::nullopt;
  if ((*active_source)->get_condition() <= SourceCondition::kGrandmasterHoldover)
    return parent.get_fusion_offset().correct_estimate(*active);
  boost::container::static_vector<const SourceEstimate*, kMaxParentCount> standbys;
  ParentMask mask = 0;
  MonotonicTime expiry = now.monotonic + kLeaseDuration;
  for (std::size_t index = 0; index < sources_.size(); ++index) {
    const Candidate* const candidate = candidates_[index];
    const std::optional<SourceEstimate>& estimate = sources_[index]->get_estimate();
    if (!estimate || !candidate->get_bound().is_truechimer() ||
        std::ranges::count(selector_.get_weighted_standbys(), candidate) == 0)
      continue;
    // Before its frequency check, a filter can be confident and hundreds of nanoseconds off.
    if (candidate->get_condition() != SourceCondition::kUsable &&
        !are_estimates_close(*active, *estimate))
      continue;
    standbys.push_back(&*estimate);
    mask |= static_cast<ParentMask>(1U << parent_indices_[index]);
    expiry = std::min(expiry, candidate->get_reply().chain_expiry);
  }
  if (!standbys.empty()) {
    target.weighted_standbys = mask;
    target.standby_expiry = to_oscillator_time(now, expiry);
  }
  const SourceEstimate fused = fuse_estimates(*active, {standbys.data(), standbys.size()});
  for (const auto& source : sources_) {
    if (const auto& estimate = source->get_estimate();
        estimate && source->get_candidate().get_condition() == SourceCondition::kUsable)
      source->get_fusion_offset().update_mean(*estimate, fused);
  }
  return fused;
}

// The selector's choice has no edge meanwhile. It is only measured at the full rate.
TimeState ParentFollower::follow_reference(Instant now, const ClockRecord& record,
                                           bool has_locked) {
  const TimeResult result =
      combiner_.decide_time(now, &reference_->get_bound(), has_locked).value();
  TimeState state{.adoption_count = combiner_.get_adoption_count(),
                  .is_disputed = combiner_.has_alarm(),
                  .is_quiet = selector_.is_quiet(now.monotonic)};
  describe_time(now.monotonic, result, reference_->compute_estimate(now.oscillator), has_locked,
                state);
  // The parents have a horizon to outvote a spoofed receiver.
  if (!has_locked && !first_lock_gate_.update_readiness(now.monotonic, candidates_) &&
      reference_->get_healthy_duration(now.monotonic) < kHorizon &&
      !are_all_votes_over_budget(candidates_, config_.phase_budget_ns)) {
    state.target.time.reset();
  }
  lease_ = {};
  branch_ = 0;
  reference_->describe_route(now, record, grandmaster_, state);
  if (has_locked && record.parent == 0 && now.oscillator >= record.activation_time)
    selector_.advance_root_label(now.monotonic, state.status.estimate.time);
  state.status.label = selector_.get_label();
  state.status.grandmaster = grandmaster_;
  return state;
}

void ParentFollower::describe_time(MonotonicTime now, const TimeResult& result,
                                   const std::optional<SourceEstimate>& source, bool has_locked,
                                   TimeState& state) {
  if (!has_locked) {
    // A held estimate with a young rate is soon farther off than its deviation, and the handover
    // from it would keep that error for the first step.
    if (source && source->deviations.time_ns <= steering_.get_sigma_ns() + kRestartToleranceNs)
      steering_ = {};
    centering_start_ = now + kCenteringDelay;
  }
  TimeSet set = result.own_set;
  // The set allows for a recent loss of the frequency reference, which the steering need not.
  const FrequencyReference* const reference = combiner_.get_frequency_reference();
  if (const auto rate_ppb =
          reference != nullptr ? reference->find_likely_rate_ppb(now) : std::nullopt) {
    set = {set.get_anchor(), set.get_origin(), set.compute_error_ns(set.get_origin()),
           set.get_rate_ppb().intersect(*rate_ppb).value_or(set.get_rate_ppb()), set.get_limits()};
  }
  steering_.allow_radius(compute_holdover_radius_ns(selector_.get_active(), set));
  const bool is_root = !source && selector_.get_active() == nullptr;
  steering_.shift_rate(alignment_.update_rate_ppb(now, is_root, selector_.get_label(), set));
  const TimeEstimate estimate = steering_.update_estimate(set, source, config_.phase_budget_ns);
  state.status.served = result.served;
  state.status.estimate = result.own_set.clamp(estimate.time, estimate.rate_ppb);
  if (source && !state.is_disputed && source->deviations.rate_ppb <= DriftArbiter::kMaxRateSigmaPpb)
    drift_arbiter_.add_rate(estimate.anchor, estimate.rate_ppb);
  state.target.time = {result.served.time, state.status.estimate};
  // The middle of a cover for a suspect is neither side's time. The clients of an Ethernet port
  // have no bound, so they would get only the error.
  state.target.may_center = config_.role == Role::kRadio && now >= centering_start_ &&
                            !config_.has_ethernet_port(EthernetRole::kServer) &&
                            result.served.time == result.own_set;
  if (state.target.may_center) {
    state.target.time->estimate =
        center_for_transmission(result.own_set, state.status.estimate, steering_.get_sigma_ns());
  }
}

void ParentFollower::describe_route(Instant now, const Candidate& active, bool has_locked,
                                    TimeState& state) {
  const ParentReply& reply = active.get_reply();
  state.status.lease_age_ms = static_cast<std::uint16_t>(
      std::min(now.monotonic - reply.request_time, kLeaseDuration) / 1ms);
  const std::uint32_t branch = reply.status.served.branch;
  branch_ = branch != 0 ? branch
                        : static_cast<std::uint32_t>(compute_field_checksum(config_.port.identity));
  const ClockIdentity parent = reply.identity.clock_identity;
  if (last_parent_ != 0 && last_parent_ != parent) ++parent_change_count_;
  if (state.target.time) last_parent_ = parent;
  grandmaster_ = reply.status.grandmaster;
  grandmaster_.time_properties = vote_on_time_properties(reply, candidates_, config_.role);
  grandmaster_.steps_removed = std::max(grandmaster_.steps_removed,
                                        static_cast<std::uint16_t>(grandmaster_.steps_removed + 1));

  if (has_locked) lease_.accept_offered_time();
  lease_.renew(now.monotonic + kActivationDelay, reply,
               get_source_trust(active, state, has_locked));
  grandmaster_.identity = lease_.get_grandmaster();
  const OscillatorTime lease_expiry = to_oscillator_time(now, lease_.get_expiry(now.monotonic));
  state.condition = active.get_condition();
  if (lease_expiry <= now.oscillator && state.condition != SourceCondition::kGrandmasterHoldover)
    state.condition = SourceCondition::kStaleChain;
  const bool has_fresh_chain = state.condition > SourceCondition::kGrandmasterHoldover;
  // Clients would lock on this node's checkpoint to a grandmaster that it has not checked yet.
  const bool is_unchecked =
      reply.is_grandmaster() && state.condition == SourceCondition::kCheckingFrequency;
  if (has_fresh_chain && (!is_unchecked || served_lease_expiry_ > now.oscillator)) {
    state.status.chain_expiry = served_lease_expiry_ = lease_expiry;
    state.status.chain_pause = lease_.get_pause();
  }
  if (state.condition == SourceCondition::kUsable) state.target.lock_expiry = lease_expiry;
  state.status.has_healthy_holdover = reply.status.has_healthy_holdover;
  state.target.parent = parent;
  state.target.parent_expiry = to_oscillator_time(now, reply.get_edge_expiry());
  state.parent_name = active.get_session().get_config().name;
}

void ParentFollower::reset_time(MonotonicTime now) {
  for (TimeSource* source : time_sources_) source->reset_time();
  combiner_.reset_time();
  first_lock_gate_.reset();
  holdover_gate_.reset();
  steering_ = Steering{};
  drift_arbiter_ = {};
  selector_.reset_label(now);
}

void ParentFollower::handle_oscillator_jump(double max_jump_ns, JumpKind kind) {
  for (TimeSource* source : time_sources_) source->discard_measurements();
  combiner_.handle_oscillator_jump(max_jump_ns, kind);
}

void ParentFollower::cancel_grants() {
  for (const auto& source : sources_) source->get_session().cancel_grants();
}

const AnnounceRecord* ParentFollower::find_active_announce() const {
  const Candidate* const active = selector_.get_active();
  return active != nullptr && !follows_reference_ ? &active->get_session().get_announce() : nullptr;
}

void ParentFollower::describe_working_set(bool decides, WorkingSet& working_set) const {
  working_set.add_range(this, &combiner_);
  working_set.add_elements(sources_);
  working_set.add_elements(candidates_);
  for (const auto& source : sources_) source->describe_working_set(decides, working_set);
  if (!decides) return;
  working_set.add_range(&combiner_, this + 1);
  combiner_.describe_working_set(working_set);
}

std::uint32_t ParentFollower::find_awaited_sources() const {
  std::uint32_t mask = 0;
  for (const Candidate* candidate : candidates_)
    mask = 2 * mask + (candidate->get_session().get_unanswered_count() > 0 ? 1 : 0);
  return mask;
}

void ParentFollower::describe_parents(Instant now, NodeStatus& status) const {
  status.active_exchange_count = active_exchange_count_;
  status.parent_change_count = parent_change_count_;
  if (const FrequencyReference* reference = combiner_.get_frequency_reference())
    status.frequency_reference = reference->get_state(now.monotonic);
  status.rate_need = scheduler_.get_need();
  if (reference_) status.local_reference = reference_->get_status(now, status.clock);
  for (const auto& source : sources_) {
    const Candidate& candidate = source->get_candidate();
    ParentStatus& parent = status.parents.emplace_back(source->get_status(now, status.clock));
    parent.active = !follows_reference_ && &candidate == selector_.get_active();
    // A standby that needs the checkpoint could not keep the lock after a failover.
    if (!parent.active && !candidate.is_within_budget())
      parent.condition = std::min(parent.condition, SourceCondition::kBoundOverBudget);
  }
}

}  // namespace synctree
