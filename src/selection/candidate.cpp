#include "selection/candidate.hpp"

namespace synctree {
namespace {

// The frequency check passes when the rate's uncertainty needs this long to fill the phase
// budget. A first lock must outlast a burst; a node with a checkpoint knows its rate already.
constexpr Duration kFirstLockFillTime = 25s;
constexpr Duration kRelockFillTime = 5s;
/// A one-way queue keeps the rate's interval wide, but the other direction gives an estimate.
/// That estimate passes the check once it has agreed with the checkpoint for this long.
constexpr Duration kRateAgreementDuration = 1s;

SourceCondition to_condition(TimeWarning warning) {
  if (warning == TimeWarning::kAmbiguousTimescale) return SourceCondition::kAmbiguousTimescale;
  return warning == TimeWarning::kImpossibleDate ? SourceCondition::kImpossibleDate
                                                 : SourceCondition::kSynchronizationUncertain;
}

}  // namespace

bool Candidate::update_service(MonotonicTime now) {
  const std::optional<ParentReply>& reply = session_.get_reply();
  const ParentService& service = session_.get_service();
  // A slow standby's edge may expire between two exchanges without any failure.
  const bool is_between_exchanges = session_.get_unanswered_count() < 2 && service.is_granted(now);
  service_failure_.reset();
  const std::optional<LinkReply>& link_reply = session_.get_link_reply();
  is_measured_ = link_reply && (now < link_reply->get_expiry() || is_between_exchanges);
  if (!is_measured_) {
    service_failure_ =
        service.is_denied() ? SourceCondition::kDenied : SourceCondition::kNoResponse;
  } else if (!reply || session_.is_link_only()) {
    service_failure_ = SourceCondition::kDenied;
  } else if (reply->has_lost_reference()) {
    service_failure_ = SourceCondition::kReferenceLost;
  } else if (session_.get_config()
                 .rejected_clock_classes[reply->status.grandmaster.quality.clock_class]) {
    service_failure_ = SourceCondition::kClockClassRejected;
  } else if (reply->warning != TimeWarning::kNone) {
    service_failure_ = to_condition(reply->warning);
  } else if (reply->is_undeclared) {
    service_failure_ = SourceCondition::kUndeclaredThirdParty;
  } else if (reply->is_descendant) {
    service_failure_ = SourceCondition::kLoopRule;
  } else {
    chain_expiry_ = std::max(chain_expiry_, reply->chain_expiry);
  }
  return is_answering();
}

void Candidate::update_condition(MonotonicTime now, const std::optional<TimeSet>& checkpoint,
                                 const std::optional<TimeEstimate>& estimate,
                                 double phase_budget_ns) {
  if (condition_ != SourceCondition::kUsable || session_.is_silent()) usable_start_ = now;
  if (condition_ < SourceCondition::kCheckingFrequency || !is_available() || !checkpoint ||
      !estimate ||
      !checkpoint->get_rate_ppb()
           .widen(compute_rate_tolerance_ppb(kRelockFillTime, phase_budget_ns))
           .contains(estimate->rate_ppb)) {
    rate_agreement_start_ = now;
  }
  if (const std::optional<TimeSet>& set = bound_.get_set()) {
    const bool has_estimate = estimate && estimate->anchor == set->get_anchor();
    bound_ns_ =
        has_estimate ? set->compute_error_ns(estimate->time).get_magnitude() : set->get_radius_ns();
  }
  update_vote(now, checkpoint.has_value(), phase_budget_ns);
  condition_ = compute_condition(now, checkpoint, phase_budget_ns);
  is_within_budget_ = condition_ == SourceCondition::kUsable && get_bound_ns() <= phase_budget_ns;
  const bool offers_holdover = !checkpoint && is_available() && get_reply().is_in_holdover() &&
                               !bound_.is_suspect() && bound_.owns_lease();
  holdover_condition_ = offers_holdover ? check_set(now, holdover_condition_, {}, phase_budget_ns)
                                        : SourceCondition::kNoResponse;
  can_start_holdover_ =
      holdover_condition_ == SourceCondition::kUsable && get_bound_ns() <= phase_budget_ns;
}

void Candidate::update_vote(MonotonicTime now, bool has_checkpoint, double phase_budget_ns) {
  if (has_checkpoint || !is_available() || bound_.is_suspect()) {
    narrow_vote_time_ = MonotonicTime::min();
    narrow_vote_start_ = MonotonicTime::max();
  } else if (const TimeSet& set = bound_.get_vote().value();
             set.get_radius_ns() <= phase_budget_ns &&
             bound_.get_link().value().is_confirmed(set.get_anchor())) {
    narrow_vote_time_ = now;
    narrow_vote_start_ = std::min(narrow_vote_start_, now);
  }
}

SourceCondition Candidate::compute_condition(MonotonicTime now,
                                             const std::optional<TimeSet>& checkpoint,
                                             double phase_budget_ns) const {
  if (service_failure_) return *service_failure_;
  if (get_reply().has_grandmaster_in_holdover()) {
    return bound_.is_suspect() || !bound_.owns_lease() ? SourceCondition::kStaleChain
                                                       : SourceCondition::kGrandmasterHoldover;
  }
  if (chain_expiry_ <= get_reply().request_time || !bound_.owns_lease())
    return SourceCondition::kStaleChain;
  if (bound_.is_suspect()) return SourceCondition::kDisputed;
  return check_set(now, condition_, checkpoint, phase_budget_ns);
}

SourceCondition Candidate::check_set(MonotonicTime now, SourceCondition previous,
                                     const std::optional<TimeSet>& checkpoint,
                                     double phase_budget_ns) const {
  const std::optional<TimeSet>& set = bound_.get_set();
  // A rate's interval is about twice the set's radius over the time, so a wide link would take up
  // to 50 s to pass the stricter check.
  const Duration fill_time =
      checkpoint || narrow_vote_start_ <= now - kHorizon ? kRelockFillTime : kFirstLockFillTime;
  // A checked frequency stays checked while congestion widens the interval; the bound decides.
  if (!set || (previous <= SourceCondition::kCheckingFrequency &&
               now < rate_agreement_start_ + kRateAgreementDuration &&
               set->get_rate_ppb().get_width() / 2 >
                   compute_rate_tolerance_ppb(fill_time, phase_budget_ns))) {
    return SourceCondition::kCheckingFrequency;
  }
  const bool is_usable =
      set->get_radius_ns() <= phase_budget_ns ||
      (checkpoint && checkpoint->intersect(*set).value_or(*set).get_radius_ns() <= phase_budget_ns);
  // A fault can squeeze a wide set through the budget.
  const bool needs_confirmation = checkpoint ? previous == SourceCondition::kBoundOverBudget
                                             : previous != SourceCondition::kUsable;
  if (needs_confirmation && !bound_.get_link().value().is_confirmed(set->get_anchor()))
    return SourceCondition::kBoundOverBudget;
  return is_usable ? SourceCondition::kUsable : SourceCondition::kBoundOverBudget;
}

double Candidate::compute_rate_tolerance_ppb(Duration fill_time, double phase_budget_ns) const {
  const OscillatorLimits& local = bound_.get_set().value().get_limits();
  const OscillatorLimits& remote = get_reply().status.served.time.get_limits();
  // No measurement narrows the rate below what the declared wander and drift allow.
  return phase_budget_ns / to_seconds(fill_time) +
         2 * (local.max_wander_ppb + remote.max_wander_ppb) +
         2 * std::sqrt((local.max_drift_ppb_per_s + remote.max_drift_ppb_per_s) * phase_budget_ns);
}

}  // namespace synctree
