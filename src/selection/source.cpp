#include "selection/source.hpp"

#include <cmath>
#include <utility>

#include "selection/map_arithmetic.hpp"

namespace synctree {
namespace {

// The frequency check passes when the rate's uncertainty needs this long to fill the phase
// budget. A first lock must outlast a burst; a node that holds the time knows its rate already.
constexpr Duration kFirstLockHorizon = 25s;
constexpr Duration kRelockHorizon = 5s;
constexpr Duration kGrandmasterHorizon = 100s;
/// Outside a burst, a new link needs about this long to show a wrong phase.
constexpr Duration kMinGrandmasterCheckDuration = 2s;
/// A precise estimate outside the held interval gets longer to prove itself wrong.
constexpr Duration kMaxGrandmasterCheckDuration = 5s;
/// A healthy link's estimate is within this share of the budget from the held interval.
constexpr double kRefutedBudgetRatio = 0.2;
/// The uncertainty of an estimated rate, in standard deviations.
constexpr double kRateSigmaCount = 4;

/// No measurement narrows the rate below what the declared wander and drift allow.
double compute_irreducible_rate_error(const LinkMap& link, double phase_budget_ns) {
  return 2 * link.max_wander_ppb + 2 * std::sqrt(link.max_drift_ppb_per_s * phase_budget_ns);
}

}  // namespace

bool Source::update_offer(Instant now, const OscillatorLimits& local_limits,
                          const HeldClock& held_clock, double phase_budget_ns) {
  if (session_.get_exchange_count() == exchange_count_) return false;
  exchange_count_ = session_.get_exchange_count();
  chain_expiry_ = std::max(chain_expiry_, get_reply().chain_expiry);
  const LinkEstimator& estimator = session_.get_estimator().value();
  const bool is_retracted = detect_retraction(now.monotonic, held_clock);
  if (has_offer_ && maturity_.has_left_start_up_queue(offer_, estimator, held_clock.get_map())) {
    session_.reset_estimator();
    offer_history_.clear();
  }

  const std::optional<LinkMap> link = estimator.compute_map(now.oscillator);
  has_offer_ = link.has_value() && !get_reply().has_lost_reference();
  if (link && has_offer_) {
    link_ = *link;
    const bool is_trusted = condition_ > SourceCondition::kDisputed && !is_fault_suspected_;
    if (std::exchange(history_grandmaster_, get_grandmaster()) != get_grandmaster() ||
        is_retracted || !is_trusted) {
      offer_history_.clear();
    }
    compose_offer(local_limits, phase_budget_ns);
    maturity_.record_offer(now.monotonic, offer_, estimator, phase_budget_ns);
    if (const auto& held_map = held_clock.get_map()) maturity_.cover_queue(*held_map, offer_);
    fault_history_.check_offer(now.monotonic, link_, offer_);
  } else {
    // A link that starts over takes nothing from its earlier offers.
    offer_history_.clear();
  }
  return is_retracted;
}

void Source::compose_offer(const OscillatorLimits& local_limits, double phase_budget_ns) {
  const LinkEstimator& estimator = session_.get_estimator().value();
  const ParentReply& reply = get_reply();
  // A synctree relay's wobble is in its map, which is composed and passes no filter.
  const bool is_filtered = reply.is_grandmaster() || reply.is_third_party;
  offer_ =
      compose_maps(is_filtered ? damper_.damp_map(link_, estimator.compute_bandwidth()) : link_,
                   reply.status.time, local_limits);
  // The local oscillator may be the one that ramps.
  offer_.max_drift_ppb_per_s += estimator.get_excess_drift_ppb_per_s();
  const double link_margin_ns = estimator.compute_floor_margin_ns();
  const double chain_margin_ns = reply.status.floor_margin_ns;
  offer_.error_ns = share_floor_margins(offer_.error_ns, link_margin_ns, chain_margin_ns);
  const Interval error_ns =
      std::exchange(offer_.error_ns, offer_history_.narrow_error(offer_, phase_budget_ns));
  // An end that earlier offers set includes only their margin.
  const double margin_ns = std::max(link_margin_ns, chain_margin_ns);
  floor_margin_ns_ =
      offer_.error_ns == error_ns ? margin_ns : std::min(margin_ns, floor_margin_ns_);
}

void Source::update_condition(MonotonicTime now, const HeldClock& held_clock,
                              const std::optional<TimeMap>& carried_map, double phase_budget_ns) {
  if (condition_ != SourceCondition::kUsable) usable_start_ = now;
  if (session_.is_silent()) demotion_time_ = now;
  is_precise_ = has_offer_ && get_bound_ns() <= phase_budget_ns;
  permits_carrying_ = has_offer_ && !is_fault_suspected_ &&
                      get_reply().status.time.error_ns.get_width() / 2 <= phase_budget_ns;
  if (const auto failure = find_service_failure(now)) {
    condition_ = *failure;
    // A link without samples drops its suspicion, so it is checked again afterwards.
    if (has_open_suspicion_) check_start_ = now;
    return;
  }
  decide_dispute(now, held_clock);
  has_open_suspicion_ =
      is_fault_suspected_ || (has_open_suspicion_ && (!is_precise_ || is_disputed_));
  const std::optional<TimeMap>& held_map = held_clock.get_map();
  if (has_offer_ && held_map && !is_disputed_ && session_.get_config().path.min_round_trip_ns) {
    const Interval held_error_ns = align_map(offer_, *held_map).error_ns;
    if (held_error_ns.contains(0)) session_.verify_floor(held_error_ns.get_magnitude());
  }
  condition_ = assess_offer(carried_map, phase_budget_ns);
  is_established_ |= is_precise_ && get_usable_duration(now) >= kHoldDown;
}

std::optional<SourceCondition> Source::find_service_failure(MonotonicTime now) const {
  const std::optional<ParentReply>& reply = session_.get_reply();
  const GrantClient& grant_client = session_.get_grant_client();
  // A slow standby's edge may expire between two exchanges without any failure.
  const bool is_between_exchanges =
      session_.get_unanswered_count() < 2 && grant_client.is_granted(now);
  if (!reply || (now >= reply->get_edge_expiry() && !is_between_exchanges)) {
    return grant_client.is_denied() ? SourceCondition::kDenied : SourceCondition::kNoResponse;
  }
  if (reply->has_lost_reference()) return SourceCondition::kReferenceLost;
  if (reply->is_undeclared) return SourceCondition::kUndeclaredThirdParty;
  if (reply->is_descendant) return SourceCondition::kLoopRule;
  return std::nullopt;
}

SourceCondition Source::assess_offer(const std::optional<TimeMap>& carried_map,
                                     double phase_budget_ns) const {
  if (chain_expiry_ <= get_reply().request_time) return SourceCondition::kStaleChain;
  if (is_disputed_) return SourceCondition::kDisputed;
  if (carried_map && remains_refuted(*carried_map, phase_budget_ns))
    return SourceCondition::kCheckingFrequency;
  // A checked frequency stays checked while congestion widens the interval; the bound decides.
  if (!has_offer_ || (condition_ != SourceCondition::kUsable &&
                      !is_frequency_checked(carried_map, phase_budget_ns))) {
    return SourceCondition::kCheckingFrequency;
  }
  return is_precise_ || (carried_map && can_carry_interval(*carried_map, phase_budget_ns))
             ? SourceCondition::kUsable
             : SourceCondition::kBoundOverBudget;
}

// A wide link may not have shown the fault for which a lost source refuted its grandmaster.
bool Source::remains_refuted(const TimeMap& carried_map, double phase_budget_ns) const {
  return has_offer_ && get_reply().is_grandmaster() &&
         refutation_time_ > get_reply().request_time - kUpstreamDetectionDuration &&
         !align_map(offer_, carried_map)
              .error_ns.widen(kRefutedBudgetRatio * phase_budget_ns)
              .contains(0);
}

bool Source::can_carry_interval(const TimeMap& carried_map, double phase_budget_ns) const {
  return permits_carrying_ &&
         merge_maps(offer_, carried_map).error_ns.get_width() / 2 <= phase_budget_ns;
}

bool Source::is_frequency_checked(const std::optional<TimeMap>& carried_map,
                                  double phase_budget_ns) const {
  // No other node checks a grandmaster for this one, so its rate must match more closely.
  if (get_reply().is_grandmaster() && carried_map) {
    const Duration check_duration = !is_precise_ || contains_estimate(*carried_map, offer_)
                                        ? kMinGrandmasterCheckDuration
                                        : kMaxGrandmasterCheckDuration;
    if (get_reply().request_time < check_start_ + check_duration) return false;
    const Interval rate_ppb =
        carried_map->slow_rate_ppb.widen(phase_budget_ns / to_seconds(kGrandmasterHorizon));
    if (!is_precise_ && !rate_ppb.contains(offer_.rate_ppb)) return false;
  }
  const Duration horizon = carried_map ? kRelockHorizon : kFirstLockHorizon;
  const double tolerance_ppb = phase_budget_ns / to_seconds(horizon) +
                               compute_irreducible_rate_error(link_, phase_budget_ns);
  if (link_.slow_rate_ppb.get_width() / 2 <= tolerance_ppb) return true;
  // During a one-way burst the interval stays wide, but the other direction shows the rate.
  const LinkEstimator& estimator = session_.get_estimator().value();
  const std::optional<double> variance = estimator.get_rate_variance();
  if (!carried_map || !variance) return false;
  const auto matches_held_rate = [&](double rate_ppb, double error_ppb) {
    const Interval difference_ppb = carried_map->slow_rate_ppb.shift(-rate_ppb).widen(error_ppb);
    return difference_ppb.contains(0) && difference_ppb.get_magnitude() <= tolerance_ppb;
  };
  if (matches_held_rate(offer_.rate_ppb, kRateSigmaCount * std::sqrt(*variance))) return true;
  // A young filter may need the whole burst to find the rate that the held clock predicts.
  const double link_rate_ppb = link_.rate_ppb + carried_map->rate_ppb - offer_.rate_ppb;
  return matches_held_rate(carried_map->rate_ppb, estimator.compute_rate_error_ppb(link_rate_ppb));
}

bool Source::can_outlast_burst(double phase_budget_ns) const {
  const double reducible_ppb =
      link_.slow_rate_ppb.get_width() / 2 - compute_irreducible_rate_error(link_, phase_budget_ns);
  return get_bound_ns() + reducible_ppb * to_seconds(kFirstLockHorizon) <= phase_budget_ns;
}

std::uint32_t Source::find_floor_margin_ns(const TimeMap& time) const {
  const Interval offered_ns = align_map(time, offer_).error_ns;
  const Interval rounded_ns = time.error_ns.widen(1);
  if (!rounded_ns.covers(offered_ns)) return 0;
  return static_cast<std::uint32_t>(std::min<double>(floor_margin_ns_, UINT32_MAX));
}

}  // namespace synctree
