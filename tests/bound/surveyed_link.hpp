// Drives a surveyed link through a schedule of delays.
#pragma once

#include <functional>

#include "lab/model/random_stream.hpp"
#include "path/link_bound.hpp"
#include "tests/bound/link_world.hpp"

namespace synctree {

/// The asymmetry is at its limit of 0, so any excess of the floor can exclude the truth.
struct SurveyedLink {
  static constexpr double kRoundTripNs = 200'000;

  explicit SurveyedLink(double window_s, std::uint64_t seed = 1,
                        const OscillatorLimits& oscillator = {5000, 0.35, 2})
      : link({.path = {.max_asymmetry_ns = 0, .floor_window_s = window_s},
              .local_oscillator = oscillator,
              .remote_oscillator = {0, 0, 0},
              .max_sample_error_ns = 1}),
        random(seed) {}

  /// Adds `down_ns` and `up_ns` to the floors and the jitter.
  void run_exchanges(double duration_s, double down_ns = 0, double up_ns = 0) {
    link.set_exchange_period(from_seconds(1 / rate_hz));
    const PerDirection<double> added_ns{down_ns, up_ns};
    for (std::int64_t count = std::llround(duration_s * rate_hz); count > 0; --count) {
      time_ns += kSecondNs / rate_hz;
      for (const Direction direction : {kUpstream, kDownstream}) {
        const Flight flight{kRoundTripNs / 2 + added_ns[direction] + draw_jitter_ns(direction)};
        Sample sample = world.make_sample(
            direction, time_ns + (direction == kUpstream ? 0 : reply_delay_ns), flight);
        sample.response_time = response_time;
        link.add_sample(sample);
      }
      if (!world.is_within(compute_covered_set())) ++miss_count;
    }
  }

  void skip_exchanges(double duration_s) { time_ns += duration_s * kSecondNs; }

  [[nodiscard]] std::optional<LinkSet> compute_covered_set() const {
    const OscillatorTime time = world.local.read_time(time_ns);
    const std::optional<LinkSet> set = link.compute_set(time);
    return set ? std::optional{set->compute_hull(link.compute_cover(time).value_or(*set))} : set;
  }

  LinkBound link;
  lab::RandomStream random;
  LinkWorld world{ExactClock(3000)};
  std::function<double(Direction)> draw_jitter_ns = [this](Direction /*direction*/) {
    return random.draw_uniform({0, 100});
  };
  double rate_hz = 16;
  double reply_delay_ns = 1e6;
  Duration response_time = Duration::max();
  ExactNs time_ns = 0;
  int miss_count = 0;  ///< Exchanges after which the set excluded the truth.
};

}  // namespace synctree
