#include "source/source.hpp"

#include <utility>

#include "core/limit_implication.hpp"
#include "node/configured_limits.hpp"
#include "proof/compose.hpp"
#include "ptp/wire/version_1_adapter.hpp"

namespace synctree {
namespace {

/// A grandmaster's set allows for a loss of its reference until this long after its anchor.
constexpr Duration kServedSetLifetime = 100ms;
/// It exceeds the longest round trip of most links, and leaves most requests to the reports.
constexpr Duration kClaimInterval = 1s;

double compute_excess_radius_ns(const ServedTime& served, OscillatorTime time) {
  if (served.confirmed_radius_ns <= 0) return 0;
  return std::fdim(served.time.extrapolate(time).get_radius_ns(), served.confirmed_radius_ns);
}

/// Returns whether `served` allows for steering from its anchor on.
bool is_unconfirmed(const ServedTime& served) {
  constexpr double kToleranceNs = 1e-3;
  return served.confirmed_radius_ns > 0 &&
         served.confirmed_radius_ns <= served.time.get_radius_ns() + kToleranceNs;
}

/// Returns `served` at `link_set`, without the growth that the link's samples already include.
ServedTime remove_excess_radius(ServedTime served, const LinkSet& link_set) {
  const TimeSet time =
      served.time.extrapolate(OscillatorTime{link_set.compute_midpoint().time.time_since_epoch()});
  served.time = {time.get_anchor(),
                 time.compute_midpoint().time,
                 Interval{}.widen(served.confirmed_radius_ns),
                 time.get_rate_ppb(),
                 time.get_limits(),
                 time.get_assurance()};
  return served;
}

/// Returns the newest reply of `session`, or null if that is link-only.
const ParentReply* find_time_reply(const ParentSession& session) {
  return session.is_link_only() ? nullptr : &session.get_reply().value();
}

}  // namespace

Source::Source(ParentSession session, const NodeConfig& config)
    : local_limits_(config.oscillator),
      max_timestamp_error_ns_(config.max_timestamp_error_ns),
      session_(std::move(session)),
      bound_(compute_source_key(session_.get_config()), config.oscillator) {}

SourceLimits Source::make_limits(const NodeConfig& config) const {
  return make_parent_limits(config, session_.get_config());
}

bool Source::try_reconfigure(const ParentConfig& config) {
  std::optional<LinkBound>& link = bound_.get_link();
  const PathLimits earlier = session_.get_config().path;
  if (config.path == earlier) return session_.try_reconfigure(config);
  // Without a link, the source may still hold the measurements of the state file.
  if (!(link ? link->can_declare_path(config.path) : implies_limits(config.path, earlier)) ||
      !session_.try_reconfigure(config))
    return false;
  discard_samples();
  if (!config.path.floor_window_s) bound_.restore_survey(std::nullopt);
  if (!link) return true;
  link->declare_path(config.path);
  estimator_.value().set_path(config.path);
  link_key_.value().limits.path = config.path;
  return true;
}

bool Source::handle_message(MonotonicTime now, const IncomingPacket& packet,
                            const Message& message) {
  if (message.type == MessageType::kAnnounce) session_.set_has_time(bound_.get_set().has_value());
  const auto [is_newest_reply, samples] = session_.handle_message(now, packet, message);
  if (session_.is_objection(message))
    bound_.get_claim_objection().add_objection(now, message.objection_ns.get_magnitude());
  // An answer that precedes this reply is superseded by it.
  if (is_newest_reply) std::ignore = session_.take_signaled_premises();
  if (is_newest_reply) prepare_link();
  add_samples(samples);
  if (is_newest_reply) {
    has_new_reply_ = true;
    previous_served_.reset();
    if (const ParentReply* reply = find_time_reply(session_);
        reply != nullptr && reply->status.served.confirmed_radius_ns > 0)
      previous_served_ = reply->status.served;
  }
  return is_newest_reply;
}

void Source::handle_timestamp(TimestampToken token, OscillatorTime transmit_time) {
  add_samples(session_.handle_timestamp(token, transmit_time));
}

void Source::prepare_link() {
  const LinkReply& link_reply = session_.get_link_reply().value();
  const LinkStatus& status = link_reply.status;
  const ParentReply* const reply = find_time_reply(session_);
  // A third party's timestamps are taken to have the same limit as this node's.
  const double remote_error_ns = reply != nullptr && reply->is_third_party
                                     ? max_timestamp_error_ns_
                                     : status.max_timestamp_error_ns;
  const LinkKey key{link_reply.identity,
                    {.path = session_.get_config().path,
                     .local_oscillator = local_limits_,
                     .remote_oscillator = status.oscillator_limits,
                     .max_sample_error_ns = max_timestamp_error_ns_ + remote_error_ns,
                     .delay_asymmetry_ns = session_.get_config().delay_asymmetry_ns},
                    reply != nullptr ? reply->status.served.max_steering_ppb : 0};
  const std::uint32_t previous_epoch = std::exchange(oscillator_epoch_, status.oscillator_epoch);
  if (const std::optional<LinkKey> previous = std::exchange(link_key_, key); previous != key) {
    LinkLimits limits = key.limits;
    if (key.max_steering_ppb > 0)
      limits.remote_oscillator = add_steering(limits.remote_oscillator, key.max_steering_ppb);
    if (previous && previous->identity == key.identity &&
        previous->limits.max_sample_error_ns == limits.max_sample_error_ns &&
        previous->max_steering_ppb != key.max_steering_ppb) {
      bound_.get_link().value().set_limits(limits);
    } else {
      bound_.start_link(limits);
    }
    estimator_.emplace(key.limits);
    archive_.clear();
    has_only_unconfirmed_replies_ = true;
    if (stored_samples_) apply_stored_samples();
  } else if (previous_epoch != oscillator_epoch_) {
    bound_.get_link().value().handle_jump(classify_jump(previous_epoch, oscillator_epoch_));
    estimator_.value().reset_phase();
    archive_.clear();
    has_only_unconfirmed_replies_ = true;
  }
  has_only_unconfirmed_replies_ &= reply != nullptr && is_unconfirmed(reply->status.served);
}

LinkSamples Source::describe_link() const {
  const LinkKey& key = link_key_.value();
  LinkLimits limits = key.limits;
  if (key.max_steering_ppb > 0)
    limits.remote_oscillator = add_steering(limits.remote_oscillator, key.max_steering_ppb);
  return {key.identity.clock_identity, key.identity.port_number,
          oscillator_epoch_,           limits.remote_oscillator,
          limits.max_sample_error_ns,  bound_.get_link().value().get_floor_ns()};
}

void Source::apply_stored_samples() {
  LinkSamples stored = std::move(*std::exchange(stored_samples_, nullptr));
  const std::vector<Sample> samples = stored.merge_samples();
  LinkSamples present = describe_link();
  // A higher floor may be that of a later route.
  present.floor_ns = std::max(present.floor_ns, stored.floor_ns);
  stored.downstream = stored.upstream = {};
  if (stored != present || !bound_.get_link().value().restore_samples(samples)) return;
  for (const Sample& sample : samples) archive_.add_sample(sample);
  has_only_unconfirmed_replies_ = false;
}

std::optional<LinkSamples> Source::export_samples() const {
  if (!link_key_) return stored_samples_ ? std::optional{*stored_samples_} : std::nullopt;
  // A third party's epoch counts from this process's start, so the next one cannot compare it.
  if (const ParentReply* reply = find_time_reply(session_);
      reply != nullptr && reply->is_third_party)
    return std::nullopt;
  LinkSamples samples = describe_link();
  samples.downstream = archive_.get_samples(kDownstream);
  samples.upstream = archive_.get_samples(kUpstream);
  return samples;
}

// The transmit time of a reply or Sync arrives with the next reply, which can follow a renewal.
double Source::compute_steering_error_ns(RemoteTime remote_time) const {
  const OscillatorTime time{remote_time.time_since_epoch()};
  const ParentReply* const reply = find_time_reply(session_);
  if (reply == nullptr) return 0;  // Only a relay is link-only, and nothing steers its oscillator.
  const ServedTime& served = reply->status.served;
  const double error_ns = compute_excess_radius_ns(served, time);
  if (!previous_served_ || time >= served.time.get_anchor()) return error_ns;
  const double previous_error_ns = compute_excess_radius_ns(*previous_served_, time);
  return time < previous_served_->time.get_anchor() + kServedSetLifetime
             ? previous_error_ns
             : std::max(previous_error_ns, error_ns);
}

void Source::add_samples(const SampleList& samples) {
  if (samples.empty()) return;
  LinkBound& link = bound_.get_link().value();
  SourceEstimator& estimator = estimator_.value();
  if (session_.get_rate_hz() > 0)
    link.set_exchange_period(from_seconds(1 / session_.get_rate_hz()));
  for (Sample sample : samples) {
    sample.steering_error_ns = static_cast<float>(compute_steering_error_ns(sample.remote_time));
    last_timestamps_[sample.direction] = {sample.local_time, sample.remote_time};
    const std::uint32_t break_count = link.get_break_count();
    const std::uint32_t floor_change_count = link.get_floor_change_count();
    const LinkBound::AcceptedSamples accepted_samples = link.add_sample(sample);
    if (link.get_break_count() != break_count) estimator.reset_phase();
    if (link.get_break_count() != break_count ||
        link.get_floor_change_count() != floor_change_count)
      archive_.clear();
    for (const Sample& accepted : accepted_samples) {
      estimator.add_sample(accepted);
      archive_.add_sample(accepted);
    }
  }
}

Source::FaultState Source::get_fault_state() const {
  const LinkBound& link = bound_.get_link().value();
  const SourceStatus& status = session_.get_reply().value().status;
  return {link.get_break_count(),
          link.get_refutation_count(),
          status.served.withdrawal_count,
          status.served.followed_time.has_value(),
          status.draining,
          status.premises.revocation_count,
          status.premises.revocation_time_ms,
          status.grandmaster.identity};
}

bool Source::has_urgent_input() const {
  if (session_.get_unanswered_count() > 0) return true;
  if (session_.is_link_only()) return candidate_.is_answering();
  return has_new_reply_ && get_fault_state() != fault_state_;
}

void Source::update_time(Instant now) {
  const bool is_answering = candidate_.update_service(now.monotonic);
  bound_.set_answering(is_answering);
  bound_.set_usable(candidate_.get_condition() == SourceCondition::kUsable);
  const bool has_reply = std::exchange(has_new_reply_, false);
  if (has_reply && session_.is_link_only()) {
    process_premises(session_.get_link_reply().value().status.premises);
  } else if (has_reply && !candidate_.get_reply().is_third_party) {
    const SourceStatus& status = candidate_.get_reply().status;
    process_premises(status.premises, status.served.time.get_radius_ns());
  }
  // A parent that gives no time now can still revoke the time that it gave, and that of the reply.
  if (const std::optional<Premises> premises = session_.take_signaled_premises();
      premises && process_premises(*premises))
    return;
  if (!has_reply || !is_answering) return;
  const ParentReply& reply = candidate_.get_reply();
  const ServedTime& served = reply.status.served;
  fault_state_ = get_fault_state();
  const std::optional<LinkSet> link_set = bound_.get_link().value().compute_set(now.oscillator);
  if (link_set) archive_.set_rate(link_set->get_rate_ppb().get_midpoint());
  // After a confirmed reply, the growth can also cover earlier samples, which were not widened.
  bound_.update_set(
      now,
      has_only_unconfirmed_replies_ && link_set ? remove_excess_radius(served, *link_set) : served,
      reply.status.grandmaster, reply.chain_expiry > reply.request_time);

  estimate_.reset();
  const std::optional<TimeSet>& set = bound_.get_set();
  if (!link_set || !set) return;
  // The local oscillator may hold time better than a grandmaster without its reference.
  if (served.max_steering_ppb > 0 && served.time.get_radius_ns() > set->get_radius_ns()) return;
  const TimeEstimate estimate = estimator_.value().compute_estimate(
      *link_set, round_to_duration(bound_.get_link().value().estimate_asymmetry_ns()),
      reply.status.estimate, reply.is_grandmaster() || reply.is_third_party);
  const PathLimits& path = link_key_.value().limits.path;
  const double parent_radius_ns = served.followed_time.value_or(served.time).get_radius_ns();
  estimate_ = {estimate,
               *set,
               estimator_.value().compute_deviations(),
               compute_bias_variance(path.max_asymmetry_ns.value_or(link_set->get_radius_ns()),
                                     served.time.get_radius_ns()),
               link_set->get_radius_ns() + parent_radius_ns,
               path.max_asymmetry_ns || path.max_asymmetry_change_ns};
}

void Source::claim_time(Instant now, const TimeSet& time,
                        const std::optional<TimeSet>& checkpoint) {
  if (now.monotonic < next_claim_time_) return;
  const std::optional<LinkSet> link_set = bound_.get_link().value().compute_set(now.oscillator);
  if (!link_set) return;
  next_claim_time_ = now.monotonic + kClaimInterval;
  bound_.get_claim_objection().record_claim();
  session_.set_claim(make_time_claim(oscillator_epoch_, *link_set, time,
                                     bound_.awaits_first_set() ? std::nullopt : checkpoint));
}

bool Source::process_premises(const Premises& premises, double radius_ns) {
  std::optional<ParentPremises>& stored = bound_.get_premises();
  if (!stored) stored = ParentPremises::from_first(premises);
  std::optional<Revocation> revocation = premises.is_version_1 || stored->last.is_version_1
                                             ? layout::version_1::update_premises(*stored, premises)
                                             : stored->update_premises(premises);
  if (!revocation) return false;
  // A refuted second can be farther off than any declaration.
  if (radius_ns > kMaxDeclarationErrorNs) revocation->shift_ns = radius_ns;
  bound_.revoke_parent_time(*revocation);
  estimate_.reset();
  return true;
}

void Source::restore_measurements(const SavedState& state) {
  const ParentConfig& config = session_.get_config();
  const auto survey = state.surveys_ns.find(format_source_address(config));
  if (survey != state.surveys_ns.end() && config.path.floor_window_s)
    bound_.restore_survey(survey->second);
  const auto saved = state.calibrations.find(format_source_address(config));
  if (saved == state.calibrations.end() || !config.path.max_asymmetry_change_ns) return;
  RouteCalibrations routes = saved->second;
  for (RouteCalibration& route : routes) route = route.add_asymmetry(-config.delay_asymmetry_ns);
  bound_.restore_calibrations(std::move(routes));
}

void Source::export_measurements(SavedState& state) const {
  const ParentConfig& config = session_.get_config();
  // The survey that follows a refuted `min_round_trip_ns` has no declared window.
  if (const std::optional<Interval> range_ns = bound_.export_survey_ns();
      range_ns && config.path.floor_window_s)
    state.surveys_ns[format_source_address(config)] = *range_ns;
  for (const RouteCalibration& route : bound_.export_calibrations()) {
    state.calibrations[format_source_address(config)].push_back(
        route.add_asymmetry(config.delay_asymmetry_ns));
  }
}

void Source::discard_measurements() {
  session_.discard_exchanges();
  discard_samples();
  fusion_offset_ = {};
  estimate_.reset();
  if (estimator_) estimator_->reset_phase();
}

void Source::describe_working_set(bool decides, WorkingSet& working_set) const {
  const bool expects_reply = session_.get_unanswered_count() > 0;
  working_set.add_object(candidate_);
  session_.describe_working_set(working_set);
  if (decides || expects_reply) {
    working_set.add_range(&has_new_reply_, &session_);
    working_set.add_object(session_.get_reply());
    working_set.add_object(session_.get_config().rejected_clock_classes);
  }
  if (decides) bound_.describe_working_set(expects_reply, working_set);
  const std::optional<LinkBound>& link = bound_.get_link();
  working_set.add_last_line(link);
  if (!link) return;
  if (!expects_reply) return link->describe_working_set(working_set);
  working_set.add_object(*link);
  working_set.add_last_line(estimator_);
  if (estimator_) estimator_->describe_working_set(working_set);
}

ParentStatus Source::get_status(Instant now, const ClockReading& clock) const {
  ParentStatus status{.name = session_.get_config().name,
                      .address = format_source_address(session_.get_config()),
                      .condition = candidate_.get_condition(),
                      .falseticker_reason = bound_.get_falseticker_reason(),
                      .rate_hz = session_.get_rate_hz(),
                      .exchange_count = session_.get_exchange_count()};
  status.requested_rate_hz = session_.get_requested_rate_hz();
  status.key_id = session_.get_key_id();
  status.local_priority = session_.get_config().local_priority;
  status.floor_window_s = session_.get_config().path.floor_window_s;
  status.cooling_allowance_ns = session_.get_config().path.cooling_allowance_ns;
  if (const auto& reply = session_.get_link_reply()) status.identity = reply->identity;
  if (const auto& reply = session_.get_reply()) {
    status.third_party = reply->is_third_party;
    status.grandmaster = reply->status.grandmaster;
  }
  if (const auto& link = bound_.get_link()) {
    status.round_trip_floor_ns = link->get_lowest_round_trip_ns();
    status.assumed_round_trip_ns = link->get_floor_ns();
    if (const std::optional<RouteCalibration> route = link->find_route_calibration())
      status.asymmetry_ns =
          route->compute_asymmetry_ns().shift(session_.get_config().delay_asymmetry_ns);
    status.floor_lowered = link->is_floor_lowered();
    status.oscillator_fault_count = link->get_break_count();
    status.route_change_count = link->get_floor_change_count();
    if (const FloorSurvey* survey = link->get_survey()) {
      status.survey_progress = survey->compute_progress();

      if (survey->get_floor_ns() > 0)
        status.round_trip_floor_ns = survey->export_range_ns().value().high;
    }
  }
  if (candidate_.is_available() && estimate_) {
    const TimeEstimate estimate = estimate_->clamp_estimate().extrapolate(now.oscillator);
    status.offset_ns = to_nanoseconds(estimate.time - clock.time);
    const Interval error_ns =
        estimate_->set.extrapolate(now.oscillator).compute_error_ns(estimate.time);
    status.bound_ns = error_ns.get_magnitude();
    status.error_ns = error_ns.shift(*status.offset_ns);
    status.frequency_ppb = estimate.rate_ppb;
    status.assurance = estimate_->set.get_assurance();
  }
  if (const auto& reply = session_.get_reply()) {
    const TimeEstimate own{now.oscillator, clock.time, clock.frequency_ppb};
    for (const Direction direction : kDirections) {
      const auto [local_time, remote_time] = last_timestamps_[direction];
      if (abs(now.oscillator - local_time) > kLeaseDuration) continue;
      const OscillatorTime parent_time{remote_time.time_since_epoch()};
      status.delays_ns[direction] =
          get_sign(direction) *
          to_nanoseconds(reply->status.estimate.extrapolate(parent_time).time -
                         own.extrapolate(local_time).time);
    }
  }
  return status;
}

}  // namespace synctree
