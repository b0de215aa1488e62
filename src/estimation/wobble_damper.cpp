#include "estimation/wobble_damper.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace synctree {
namespace {

/// The time constant times the bandwidth. The square root of 2 just flattens a second-order loop.
constexpr double kTimeConstantFactor = 1.75;
/// Limits the lag on links that rarely reach their floor.
constexpr double kMaxTimeConstantS = 80;
/// The mean adds a gain of 1 + time constant / averaging time, which this keeps at 0.03 dB.
constexpr double kMaxAveragingFactor = 300;
/// A larger change of rate restarts the mean: the lag would cost more than the peaking.
constexpr double kMaxWobblePpb = 4;
/// Damping starts this long after a restart of the mean, and is complete after twice as long.
constexpr double kFadeTimeS = 50;

}  // namespace

LinkEstimate WobbleDamper::damp_estimate(LinkEstimate link, double bandwidth) {
  const double time_constant_s =
      kTimeConstantFactor / std::max(bandwidth, kTimeConstantFactor / kMaxTimeConstantS);
  update_lag(link, time_constant_s);
  const double weight = std::clamp(averaging_time_s_ / kFadeTimeS - 1, 0.0, 1.0);
  link.time -= round_to_duration(weight * lag_ns_);
  link.rate_ppb = std::lerp(link.rate_ppb, mean_rate_ppb_ + lag_ns_ / time_constant_s, weight);
  return link;
}

void WobbleDamper::update_lag(const LinkEstimate& link, double time_constant_s) {
  const Duration elapsed = link.anchor - std::exchange(anchor_, link.anchor).value_or(link.anchor);
  const RemoteTime previous_estimate = std::exchange(estimate_, link.time);
  if (elapsed == Duration{}) return;
  if (elapsed < Duration{} || std::abs(link.rate_ppb - mean_rate_ppb_) > kMaxWobblePpb) {
    mean_rate_ppb_ = link.rate_ppb;
    averaging_time_s_ = lag_ns_ = 0;
    return;
  }
  const double elapsed_s = to_seconds(elapsed);
  const double max_lag_ns = kMaxWobblePpb * time_constant_s;
  lag_ns_ += to_nanoseconds(link.time - previous_estimate - elapsed) - mean_rate_ppb_ * elapsed_s;
  lag_ns_ = std::clamp(lag_ns_ / (1 + elapsed_s / time_constant_s), -max_lag_ns, max_lag_ns);
  const double max_averaging_time_s = 2 * kFadeTimeS + kMaxAveragingFactor * time_constant_s;
  averaging_time_s_ = std::min(averaging_time_s_, max_averaging_time_s) + elapsed_s;
  mean_rate_ppb_ += lag_ns_ / time_constant_s * elapsed_s / (averaging_time_s_ + time_constant_s);
}

}  // namespace synctree
