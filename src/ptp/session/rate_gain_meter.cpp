#include "ptp/session/rate_gain_meter.hpp"

#include <cmath>
#include <utility>

namespace synctree {
namespace {

/// An edge that no sample has reached for this long may precede a step of either oscillator.
constexpr double kMaxEdgeAgeS = 300;
/// Limits the weight of a restarted edge in the mean.
constexpr double kMaxSampleGainNs = 500;

}  // namespace

void RateGainMeter::add_sample(const Sample& sample) {
  if (!link_rate_ppb_) return;
  EdgePair& pair = pairs_[sample.direction];
  if (sample.local_time <= pair.time) return;
  const Duration offset =
      sample.remote_time.time_since_epoch() - sample.local_time.time_since_epoch();
  const Duration delay = sample.direction == kUpstream ? offset : -offset;
  if (pair.time != OscillatorTime::min()) {
    const double elapsed_s = to_seconds(sample.local_time - pair.time);
    const double rise_ns = link_rate_ppb_->scale(get_sign(sample.direction)).high * elapsed_s;
    const double change_ns = to_nanoseconds(delay - pair.delay);
    for (Edge& edge : pair.edges)
      edge = {edge.distance_ns + change_ns - rise_ns, edge.age_s + elapsed_s};
    auto& [own, other] = pair.edges;
    if (own.distance_ns < 0 || own.age_s > kMaxEdgeAgeS) own = {};
    // All samples give the lower of the two edges, and half of them give either one.
    pair.gain_sum_ns +=
        std::min(std::abs(own.distance_ns - other.distance_ns) / 2, kMaxSampleGainNs);
    std::swap(own, other);
  }
  ++pair.sample_count;
  pair.time = sample.local_time;
  pair.delay = delay;
}

std::optional<RateGain> RateGainMeter::take_gain() {
  auto& [downstream, upstream] = pairs_;
  if (downstream.sample_count == 0 || upstream.sample_count == 0) return std::nullopt;
  RateGain gain{.downstream_ratio =
                    static_cast<double>(downstream.sample_count) / upstream.sample_count};
  for (EdgePair& pair : pairs_)
    gain.radius_ns += std::exchange(pair.gain_sum_ns, 0) / std::exchange(pair.sample_count, 0) / 2;
  return gain;
}

}  // namespace synctree
