#include "source/request_scheduler.hpp"

#include <algorithm>
#include <utility>

#include "core/transmit_limits.hpp"

#include "path/route_proof_rate.hpp"

namespace synctree {
namespace {

// Shares of the active rate for all standbys together. With the probes, they stay within 25% for
// a radio and 100% for a relay.
constexpr double kRadioStandbyShare = 0.1875;
constexpr double kRelayStandbyShare = 0.9;
/// Time for two exchanges at a standby's rate, which show whether a known link is still usable.
constexpr Duration kTrialDuration = 1s;
/// A radio that leaves a full parent holds a slot at another for this long, to acquire its link.
constexpr Duration kMaxMoveDuration = 10s;
constexpr int kProbedStandbyCount = 2;
constexpr double kExchangesBetweenProbes = 56;
constexpr double kMaxSurveyRateHz = 64;
constexpr double kMaxRateHz = 128;
/// A client sends a request at least once a second, and a server's workers report less often.
constexpr Duration kClientNeedLifetime = 3s;
/// After this time at the full rate, a link's rate interval is limited by the oscillators' drift.
constexpr Duration kAcquisitionDuration = 60s;
/// A relay's first estimates are what its whole subtree steps to, and a burst can end its samples
/// after a second. So it measures each link this much faster while the estimator acquires it.
constexpr double kYoungLinkRateFactor = 8;
constexpr Duration kYoungLinkAge = 12s;

/// A higher rate would shorten a survey, which would then fit into a shorter queue.
double compute_max_rate(const FloorSurvey* survey) {
  return survey != nullptr &&
                 to_seconds(survey->get_window()) * kMaxSurveyRateHz < kSurveyExchangeCount
             ? kMaxSurveyRateHz
             : kMaxRateHz;
}

/// Returns a rate that a grant can state, or 0 if the link needs no survey. A source that is not
/// needed now gets that rate only for its first survey.
double compute_survey_rate(const Candidate& source, bool is_needed, bool is_relay) {
  if (!source.is_answering() && !source.is_link_only()) return 0;
  const FloorSurvey* const survey = source.get_bound().get_link().value().get_survey();
  if (survey == nullptr || (!is_needed && survey->compute_progress() == 1)) return 0;
  const double rate_hz = survey->compute_useful_rate_hz();
  // A relay's margin adds to the bound of its whole subtree, and relays are few.
  const double max_rate_hz = is_relay ? compute_max_rate(survey) : kMaxSurveyRateHz;
  return rate_hz > 0 ? std::min(std::exp2(std::ceil(std::log2(rate_hz))), max_rate_hz) : 0;
}

double compute_proof_rate(const Candidate& source) {
  constexpr double kProofRateHz = 128;
  const auto& link = source.get_bound().get_link();
  if (!link || !source.is_answering() || !source.is_within_budget()) return 0;
  return needs_frequent_route_proofs(*link) ? kProofRateHz : 0;
}

bool has_survey(const Candidate& source) {
  const auto& link = source.get_bound().get_link();
  return link ? link->get_survey() != nullptr
              : source.get_session().get_config().path.floor_window_s.has_value();
}

}  // namespace

void RequestScheduler::send_requests(MonotonicTime now, Duration tick_period,
                                     const Candidate& primary, bool has_working_parent,
                                     bool follows_reference) {
  if (primary.get_session().get_unanswered_count() >= 2) probe_standbys(now, primary);
  if (now >= next_update_time_) update_controller(now, primary, follows_reference);

  max_rate_hz_ = 0;
  int needed_standby_count = needs_standbys() ? kProbedStandbyCount : 0;
  const bool is_relay = config_.role == Role::kRelay;
  // A radio that is still on a full parent has no usable standby. It asks the others as an active
  // client, so that a full one makes room in turn.
  const std::uint8_t overflow_distance = has_working_parent && !is_relay && primary.is_available()
                                             ? primary.get_reply().status.overflow_distance
                                             : 0;
  for (const auto& source : sources_) {
    ParentSession& session = source->get_session();
    // A two-step transparent clock without the key would invalidate each short reply by setting its
    // twoStepFlag, so no authentic message could reveal it.
    const auto& authentication =
        config_.port.select_authentication(session.get_config().endpoint.address);
    const bool has_keyless_clocks = authentication && authentication->association.allow_mutable;
    const bool is_primary = source == &primary;
    // A full server admits an active client in place of a standby. So a node without a working
    // parent asks as an active client wherever it has no grant, and stays one for a trial.
    const bool is_destination = !is_primary && overflow_distance != 0 &&
                                session.get_service().get_grant_age(now) < kMaxMoveDuration;
    const bool is_standby =
        follows_reference ||
        (!is_primary && !is_destination &&
         (has_working_parent || session.get_service().get_grant_age(now) > kTrialDuration));
    double rate_hz = is_primary ? controller_.get_rate_hz(config_.rate_hz)
                                : compute_standby_rate(*source, primary);
    const bool is_needed = !is_primary && source->is_answering() && needed_standby_count-- > 0;
    rate_hz =
        std::max(rate_hz, compute_acquisition_rate(now, *source, is_destination || is_needed));
    rate_hz = std::max(
        rate_hz, compute_survey_rate(*source, is_primary || !primary.is_within_budget(), is_relay));
    if (is_primary && !follows_reference) rate_hz = std::max(rate_hz, compute_proof_rate(primary));
    max_rate_hz_ = std::max(max_rate_hz_, rate_hz);
    session.set_base_rate(config_.rate_hz);
    session.set_acquiring(is_primary && source->get_condition() != SourceCondition::kUsable);
    session.send_requests(
        now, tick_period,
        {.rate_hz = rate_hz,
         .grant_duration = config_.grant_duration,
         .session = {.is_relay = is_relay,
                     .is_standby = is_standby,
                     .short_exchange = !has_keyless_clocks && session.can_use_short_exchange(),
                     .accepts_sparse_timestamps = !has_survey(*source),
                     .accepts_link_only = true,
                     .rate_need = is_primary ? controller_.get_need() : RateNeed::kNormal,
                     .overflow_distance = is_destination ? overflow_distance : std::uint8_t{0}},
         .objection_ns = source->get_bound().get_objection_ns()});
    replacement_time_ = std::min(replacement_time_, session.get_replacement_time());
  }
}

void RequestScheduler::send_replacements(MonotonicTime now) {
  replacement_time_ = MonotonicTime::max();
  for (const auto& source : sources_) {
    source->get_session().send_replacement(now);
    replacement_time_ = std::min(replacement_time_, source->get_session().get_replacement_time());
  }
}

void RequestScheduler::record_clock(Instant now, const ClockRecord& record) {
  is_locked_ = now.oscillator < record.lock_expiry;
  if (is_locked_) lock_time_ = now.monotonic;
  if (!record.has_locked) {
    free_running_time_ = now.monotonic;
    return;
  }
  // A slew yields to the frequency limit, so it does not count.
  const double frequency_bound_ppb =
      record.max_wander_ppb < kMaxTransmitFrequencyPpb
          ? record.compute_frequency_bound_ppb(now.oscillator, record.rate_ppb)
          : HUGE_VAL;
  need_ratio_ = std::max(need_ratio_.value_or(0),
                         compute_need_ratio(record.compute_bound_ns(now.oscillator),
                                            frequency_bound_ppb, config_.phase_budget_ns));
}

std::optional<double> RequestScheduler::take_need_ratio(const Candidate& primary) {
  const std::optional<double> clock_ratio = std::exchange(need_ratio_, {});
  // Without a chain to a grandmaster, the bound grows at any rate.
  if (primary.get_condition() < SourceCondition::kCheckingFrequency) return std::nullopt;
  return clock_ratio.value_or(
      compute_need_ratio(primary.get_bound_ns(), HUGE_VAL, config_.phase_budget_ns));
}

void RequestScheduler::update_controller(MonotonicTime now, const Candidate& primary,
                                         bool follows_reference) {
  next_update_time_ = now + RateController::kUpdatePeriod;
  RateController::Input input{.need_ratio = take_need_ratio(primary),
                              .has_client_in_need = now < client_need_time_ + kClientNeedLifetime,
                              .base_rate_hz = config_.rate_hz,
                              .max_rate_hz = kMaxRateHz,
                              .is_relay = config_.role == Role::kRelay};
  input.delays_lock = is_acquiring(now, primary) && input.need_ratio &&
                      primary.get_condition() != SourceCondition::kUsable;
  for (const auto& source : sources_) {
    if (source != &primary || follows_reference) source->get_session().get_gain_meter() = {};
  }
  RateGainMeter& meter = primary.get_session().get_gain_meter();
  if (!meter.is_started()) controller_.change_link();
  if (primary.is_available() && !follows_reference) {
    const LinkBound& link = primary.get_bound().get_link().value();
    if (const std::optional<LinkSet> set = link.compute_set(link.get_exchange_time()))
      meter.set_link_rate(set->get_rate_ppb().widen(set->get_limits().max_wander_ppb));
    input.gain = meter.take_gain();
    input.max_rate_hz = compute_max_rate(link.get_survey());
  }
  controller_.update_rate(input);
}

// Any candidate may be the first to lock the node, and a first lock needs a majority of them.
bool RequestScheduler::is_acquiring(MonotonicTime now, const Candidate& source) const {
  const ParentService& service = source.get_session().get_service();
  return !is_locked_ && (now < lock_time_ + kAcquisitionDuration ||
                         service.get_grant_age(now) < kAcquisitionDuration);
}

double RequestScheduler::compute_acquisition_rate(MonotonicTime now, const Candidate& source,
                                                  bool needs_base_rate) const {
  const bool is_relay = config_.role == Role::kRelay;
  // The server has reserved the base rate for a standby.
  const double rate_hz = std::min(config_.rate_hz, get_base_rate_hz({.is_relay = is_relay}));
  const ParentService& service = source.get_session().get_service();
  // A third party would deny a rate that it does not offer, and a survey sets its own rate.
  if (is_relay && now < free_running_time_ + kYoungLinkAge &&
      service.get_grant_age(now) < kYoungLinkAge && !has_survey(source) &&
      (source.is_link_only() || (source.is_answering() && !source.get_reply().is_third_party)))
    return std::min(kYoungLinkRateFactor * rate_hz, kMaxRateHz);
  return needs_base_rate || is_acquiring(now, source) ? rate_hz : 0;
}

double RequestScheduler::compute_standby_rate(const Candidate& standby,
                                              const Candidate& primary) const {
  // A candidate without a grant gets no requests, so the others divide its share.
  const auto standby_count = std::ranges::count_if(sources_, [&](const auto& source) {
    return source == &standby || (source != &primary && source->get_session().get_rate_hz() > 0);
  });
  const double share = config_.role == Role::kRelay ? kRelayStandbyShare : kRadioStandbyShare;
  return config_.rate_hz * share / static_cast<double>(standby_count);
}

void RequestScheduler::probe_standbys(MonotonicTime now, const Candidate& primary) {
  if (now < next_probe_time_) return;
  next_probe_time_ = now + round_to_duration(1e9 * kExchangesBetweenProbes / config_.rate_hz);
  int probe_count = 0;
  for (const auto& source : sources_) {
    if (source != &primary && source->is_available() && probe_count++ < kProbedStandbyCount) {
      source->get_session().request_probe();
    }
  }
}

}  // namespace synctree
