#include "ptp/session/rate_gain_meter.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace synctree {
namespace {

/// An edge that no sample has reached for this long may precede a step of either oscillator.
constexpr double kMaxEdgeAgeS = 300;
/// A burst that is younger is likely to end before a higher rate would put a sample on the edge.
constexpr double kMinHiddenAgeS = 15;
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
    const double distance_ns = std::max(own.distance_ns, other.distance_ns);
    double& min_distance_ns = pair.min_distances_ns.at(pair.sample_count % 2);
    min_distance_ns = std::min(min_distance_ns, distance_ns);
    pair.growth_ns =
        distance_ns > 0 ? pair.growth_ns + link_rate_ppb_->get_width() / 2 * elapsed_s : 0;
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

// In a burst that scatters delays over milliseconds, both edges can grow alike for minutes. Unlike
// in a standing queue, the two halves' least distances then differ by about as much as they are.
double RateGainMeter::estimate_hidden_gain_ns(const EdgePair& pair) {
  const auto [low_ns, high_ns] = std::minmax(pair.min_distances_ns[0], pair.min_distances_ns[1]);
  if (std::min(pair.edges[0].age_s, pair.edges[1].age_s) < kMinHiddenAgeS ||
      !std::isfinite(high_ns) || high_ns < 2 * low_ns)
    return 0;
  return std::clamp(std::min(low_ns, pair.growth_ns), 0.0, kMaxSampleGainNs);
}

std::optional<RateGain> RateGainMeter::take_gain() {
  auto& [downstream, upstream] = pairs_;
  if (downstream.sample_count == 0 || upstream.sample_count == 0) return std::nullopt;
  RateGain gain{.downstream_ratio =
                    static_cast<double>(downstream.sample_count) / upstream.sample_count};
  for (EdgePair& pair : pairs_) {
    gain.radius_ns += std::exchange(pair.gain_sum_ns, 0) / std::exchange(pair.sample_count, 0) / 2;
    gain.hidden_radius_ns += estimate_hidden_gain_ns(pair) / 2;
    pair.min_distances_ns.fill(HUGE_VAL);
  }
  return gain;
}

}  // namespace synctree
