#include "source/rate_controller.hpp"

#include <array>
#include <cmath>
#include <span>

#include "core/transmit_limits.hpp"

namespace synctree {
namespace {

/// Eight times the rate narrows a bound by less than this factor.
constexpr double kMaxReachableRatio = 2.5;
constexpr double kNormalNeedRatio = 0.6;
constexpr double kHighNeedRatio = 0.8;
/// Halving the rates of a whole chain widens its bound by about this share of the limit.
constexpr double kRatioHysteresis = 0.12;
constexpr double kMinGainNs = 12;
/// With this hidden gain, few packets narrow the set, and the next may take tens of seconds at any
/// rate.
constexpr double kStarvedGainNs = 100;
/// A raised rate stays until its gain is this much smaller than the one that raises it.
constexpr double kGainHysteresisFactor = 3;
constexpr double kMinDownstreamRatio = 0.75;
constexpr double kFilterGain = 1.0 / 8;

// In updates.
/// A younger link narrows by itself, and all links are young at once after a blackout.
constexpr int kMinLinkAge = 30;
/// Most locks take less than this at the configured rate.
constexpr int kMaxRelayLockDelay = 3;
constexpr int kMaxRadioLockDelay = 12;
constexpr int kRaisingDelay = 3;
constexpr int kLoweringDelay = 30;
/// Between halvings near a limit, where the bound must have time to show the previous one.
constexpr int kHalvingDelay = 15;
constexpr int kMaxAge = 3600;

RateNeed classify_need(double need_ratio) {
  if (need_ratio >= kHighNeedRatio) return RateNeed::kHigh;
  return need_ratio >= kNormalNeedRatio ? RateNeed::kNormal : RateNeed::kLow;
}

/// A rate rises from `need_ratio` and `gain_ns`, and stays from `held_need_ratio`.
struct Threshold {
  double need_ratio = 0;
  double held_need_ratio = 0;
  double gain_ns = 0;
};

constexpr std::array kRelayThresholds{
    Threshold{kHighNeedRatio, kHighNeedRatio - kRatioHysteresis, kMinGainNs}};
/// A radio's packets narrow only its own bound, so it needs a large gain until it is off the air.
constexpr std::array kRadioThresholds{Threshold{0.9, 0.9 - kRatioHysteresis, 3 * kMinGainNs},
                                      Threshold{1, 0.96, kMinGainNs}};

}  // namespace

double compute_need_ratio(double bound_ns, double frequency_bound_ppb, double phase_budget_ns) {
  const auto limit_ratio = [](double ratio) { return ratio <= kMaxReachableRatio ? ratio : 0; };
  const double phase_ratio = limit_ratio(bound_ns / kMaxTransmitBoundNs);
  return std::max(
      {limit_ratio(bound_ns / phase_budget_ns), phase_ratio,
       phase_ratio > 0 ? limit_ratio(frequency_bound_ppb / kMaxTransmitFrequencyPpb) : 0});
}

void RateController::update_need(std::optional<double> need_ratio) {
  // A bound that is out of reach has no margin to give up.
  const double ratio = need_ratio > 0 ? *need_ratio : kNormalNeedRatio;
  const RateNeed held_need = classify_need(ratio + kRatioHysteresis);
  need_ = std::max(need_, classify_need(ratio));
  if (held_need >= need_ || need_age_ >= kLoweringDelay || link_age_ < kMinLinkAge) {
    need_ = std::min(need_, held_need);
    need_age_ = 0;
  }
}

void RateController::update_starvation(double need_ratio, bool can_gain) {
  const double gain_ns = mean_gain_.hidden_radius_ns;
  is_starved_ = can_gain && need_ratio >= kNormalNeedRatio &&
                (is_starved_ ? gain_ns * kGainHysteresisFactor >= kStarvedGainNs
                             : gain_ns >= kStarvedGainNs && link_age_ >= kMinLinkAge);
}

void RateController::update_rate(const Input& input) {
  for (int* age : {&rate_age_, &surplus_age_, &need_age_}) *age = std::min(*age + 1, kMaxAge);
  update_need(input.need_ratio);
  has_client_in_need_ = input.has_client_in_need;
  if (input.gain) {
    link_age_ = std::min(link_age_ + 1, kMaxAge);
    const double weight = std::max(kFilterGain, 1.0 / link_age_);
    mean_gain_ = {std::lerp(mean_gain_.radius_ns, input.gain->radius_ns, weight),
                  std::lerp(mean_gain_.downstream_ratio, input.gain->downstream_ratio, weight),
                  std::lerp(mean_gain_.hidden_radius_ns, input.gain->hidden_radius_ns, weight)};
  }
  // Below that ratio, more requests would take transmit timestamps from the server's other clients.
  const bool can_gain =
      input.need_ratio && input.gain && mean_gain_.downstream_ratio >= kMinDownstreamRatio;
  const double gain_ns = can_gain ? mean_gain_.radius_ns : 0;
  const double need_ratio = has_client_in_need_ ? kHighNeedRatio : input.need_ratio.value_or(0);
  bool needs_more = false;
  for (const Threshold& threshold :
       input.is_relay ? std::span<const Threshold>{kRelayThresholds} : kRadioThresholds) {
    needs_more |= need_ratio >= threshold.need_ratio && gain_ns >= threshold.gain_ns;
    if (need_ratio >= threshold.held_need_ratio &&
        gain_ns * kGainHysteresisFactor >= threshold.gain_ns)
      surplus_age_ = 0;
  }

  const double rate_hz = get_rate_hz(input.base_rate_hz);
  lock_delay_ = input.delays_lock ? lock_delay_ + 1 : 0;
  update_starvation(need_ratio, can_gain);
  if (is_starved_ || (lock_delay_ > (input.is_relay ? kMaxRelayLockDelay : kMaxRadioLockDelay) &&
                      gain_ns >= kMinGainNs)) {
    raised_rate_hz_ = input.max_rate_hz;
    surplus_age_ = 0;
  } else if (needs_more && link_age_ >= kMinLinkAge && rate_age_ >= kRaisingDelay) {
    // A grant can state only a power of two.
    raised_rate_hz_ = std::exp2(std::floor(std::log2(rate_hz)) + 1);
    rate_age_ = 0;
  } else if (surplus_age_ >= kLoweringDelay) {
    raised_rate_hz_ = rate_hz / 2 > input.base_rate_hz ? rate_hz / 2 : 0;
    surplus_age_ = kLoweringDelay - (get_need() == RateNeed::kHigh ? kHalvingDelay : kRaisingDelay);
  }
  raised_rate_hz_ = std::min(raised_rate_hz_, input.max_rate_hz);
}

}  // namespace synctree
