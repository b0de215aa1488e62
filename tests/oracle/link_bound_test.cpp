// Compares the node's set with the oracle's on random proven links.
#include "path/link_bound.hpp"

#include <fmt/core.h>
#include <tbb/parallel_for.h>

#include "lab/model/jitter.hpp"
#include "lab/oracle/link_oracle.hpp"
#include "tests/bound/link_world.hpp"
#include "tests/bound/trial_count.hpp"

namespace synctree::lab {
namespace {

class RandomLink {
 public:
  explicit RandomLink(std::uint64_t seed) : random_(seed) {
    is_at_limits_ = random_.draw_bernoulli(0.4);
    const double period_ns = 1e9 / draw_element({0.25, 1, 2, 4, 8, 16, 32, 64, 128});
    const auto exchange_count = static_cast<int>(draw_element({3, 20, 60, 150, 400}));
    const double duration_ns = period_ns * exchange_count;
    query_time_ns = duration_ns * draw_element({1, 1, 1, 1.1, 3});
    limits.local_oscillator = draw_oscillator_limits();
    limits.remote_oscillator = draw_oscillator_limits();
    world = {draw_clock(limits.local_oscillator), draw_clock(limits.remote_oscillator)};
    max_timestamp_error_ns_ = draw_element({0, 4, 20, 2000});
    limits.max_sample_error_ns = 2 * max_timestamp_error_ns_ + 1;

    const double floor_ns = draw_element({2000, 50'000, 5e6});
    const double max_asymmetry_ns = draw_element({0, 60, 2000});
    if (random_.draw_bernoulli(0.9)) {
      limits.path = {max_asymmetry_ns, 2 * floor_ns - draw_element({0, 50})};
    }
    const double asymmetry_ns = draw_within(max_asymmetry_ns);
    const PerDirection<Route> routes{draw_route(floor_ns + asymmetry_ns, duration_ns),
                                     draw_route(floor_ns - asymmetry_ns, duration_ns)};
    const double reply_delay_ns = period_ns * draw_element({0.01, 0.4});
    const double loss = draw_element({0, 0, 0.01, 0.3});
    for (int index = 0; index < exchange_count; ++index) {
      const double time_ns = period_ns * (index + random_.draw_uniform({0, 0.5}));
      for (const Direction direction : {kUpstream, kDownstream}) {
        // A sample waits for its pair, so the last two exchanges are complete.
        if (index + 2 < exchange_count && random_.draw_bernoulli(loss)) continue;
        samples.push_back(world.make_sample(direction,
                                            time_ns + (direction == kUpstream ? 0 : reply_delay_ns),
                                            draw_flight(routes[direction], time_ns)));
      }
    }
  }

  LinkLimits limits;
  LinkWorld world;
  std::vector<Sample> samples;
  double query_time_ns;
  std::vector<ExactNs> change_times_ns;  ///< Of the drift of either clock.

 private:
  struct Route {
    double floor_ns;
    Jitter jitter;
    Interval burst_span_ns;
    Interval burst_delay_ns;
    double corrected_share;  ///< Of the queueing, by transparent clocks.
    double correction_error_ppm;
    std::optional<double> timestamp_bias_ns;
  };

  double draw_element(std::initializer_list<double> values) {
    return values.begin()[random_.draw_bits() % values.size()];
  }
  double draw_within(double limit) {
    return is_at_limits_ ? draw_element({-limit, limit}) : random_.draw_uniform({-limit, limit});
  }
  OscillatorLimits draw_oscillator_limits() {
    return {draw_element({0, 10, 1100, 5000, 100'000}), draw_element({0, 0.07, 0.35, 20}),
            draw_element({0, 0.13, 2, 100})};
  }

  ExactClock draw_clock(const OscillatorLimits& oscillator) {
    ExactClock clock(draw_within(oscillator.max_offset_ppb));
    const auto segment_count = static_cast<int>(draw_element({1, 5, 200}));
    const double segment_s = (query_time_ns / 1e9 + 1) / segment_count;
    for (int index = 0; index < segment_count; ++index) {
      const ExactNs time_ns = index * segment_s * kSecondNs;
      change_times_ns.push_back(time_ns);
      const auto start_ppb = static_cast<double>(clock.compute_slow_ppb(time_ns));
      const double end_ppb =
          std::clamp(start_ppb + draw_within(oscillator.max_drift_ppb_per_s) * segment_s,
                     -oscillator.max_offset_ppb, oscillator.max_offset_ppb);
      clock.change_frequency(time_ns, (end_ppb - start_ppb) / segment_s,
                             draw_within(oscillator.max_wander_ppb));
    }
    return clock;
  }

  Route draw_route(double floor_ns, double duration_ns) {
    constexpr std::array kModels{JitterModel::kNone,     JitterModel::kExponential,
                                 JitterModel::kGamma,    JitterModel::kUniform,
                                 JitterModel::kPriority, JitterModel::kFifo};
    Route route{floor_ns};
    route.jitter.model = kModels.at(random_.draw_bits() % kModels.size());
    route.jitter.switch_count = 5;
    route.jitter.scale_ns = draw_element({30, 1500, 12'000});
    route.jitter.load = random_.draw_uniform({0.1, 0.8});
    route.jitter.shape = random_.draw_uniform({1, 6});
    route.jitter.range_ns = {0, route.jitter.scale_ns};
    route.burst_span_ns = Interval{0, duration_ns * draw_element({0, 0, 0.1, 0.5, 1})}.shift(
        random_.draw_uniform({-0.2, 1}) * duration_ns);
    route.burst_delay_ns =
        Interval{draw_element({0, 0.1, 1}), 1}.scale(draw_element({500, 2e4, 2e6}));
    route.corrected_share = draw_element({0, 0, 0, 0.5, 1});
    route.correction_error_ppm = draw_within(0.999 * limits.path.max_correction_error_ppm);
    if (random_.draw_bernoulli(0.5)) route.timestamp_bias_ns = draw_within(max_timestamp_error_ns_);
    return route;
  }

  Flight draw_flight(const Route& route, double time_ns) {
    double queueing_ns = draw_jitter_ns(route.jitter, {}, random_);
    if (route.burst_span_ns.contains(time_ns))
      queueing_ns += random_.draw_uniform(route.burst_delay_ns);
    return {route.floor_ns + queueing_ns * (1 - route.corrected_share),
            route.timestamp_bias_ns.value_or(draw_within(max_timestamp_error_ns_)),
            route.timestamp_bias_ns.value_or(draw_within(max_timestamp_error_ns_)),
            queueing_ns * route.corrected_share, route.correction_error_ppm};
  }

  RandomStream random_;
  bool is_at_limits_;
  double max_timestamp_error_ns_;
};

/// Sets `width_ratio` to the width of the node's interval over that of the oracle's.
void compare_with_oracle(std::uint64_t seed, double& width_ratio) {
  constexpr double kSolverTolerance = 1e-4;
  SCOPED_TRACE(fmt::format("seed {}", seed));
  const RandomLink link(seed);
  LinkBound bound(link.limits);
  for (const Sample& sample : link.samples) bound.add_sample(sample);
  EXPECT_EQ(bound.get_break_count(), 0);
  EXPECT_EQ(bound.get_refutation_count(), 0);

  const OscillatorTime time = link.world.local.read_time(link.query_time_ns);
  const auto origin = round_time<RemoteTime>(link.world.remote.read_ns(link.query_time_ns));
  std::vector<OscillatorTime> knot_times(link.change_times_ns.size());
  std::ranges::transform(link.change_times_ns, knot_times.begin(),
                         [&](ExactNs time_ns) { return link.world.local.read_time(time_ns); });
  const LinkOracle oracle(link.limits, link.samples, time, origin, knot_times);
  const std::optional<ValueRange> expected_ns = oracle.compute_phase_ns();
  const std::optional<ValueRange> expected_ppb = oracle.compute_slow_rate_ppb();
  const std::optional<LinkSet> set = bound.compute_set(time);
  if (!set) FAIL() << "the node has no set";
  if (!expected_ns || !expected_ppb) FAIL() << "the oracle's program is infeasible";

  EXPECT_TRUE(link.world.is_within(set));
  const Interval phase_ns = set->compute_error_ns(origin);
  EXPECT_LE(phase_ns.low, expected_ns->low + kSolverTolerance);
  EXPECT_GE(phase_ns.high, expected_ns->high - kSolverTolerance);
  EXPECT_LE(set->get_rate_ppb().low, expected_ppb->low + kSolverTolerance);
  EXPECT_GE(set->get_rate_ppb().high, expected_ppb->high - kSolverTolerance);
  width_ratio = phase_ns.get_width() / (expected_ns->high - expected_ns->low);
}

TEST(LinkBoundTest, ContainsTheOracleAndIsNearlyAsNarrow) {
  std::vector<double> ratios(get_trial_count(200));
  tbb::parallel_for(std::size_t{0}, ratios.size(),
                    [&](std::size_t index) { compare_with_oracle(index, ratios[index]); });
  std::ranges::sort(ratios);
  const auto get_percentile = [&](std::size_t percent) {
    return ratios.at((ratios.size() - 1) * percent / 100);
  };
  fmt::print("{} links, width ratio: median {:.4f}, p90 {:.4f}, p99 {:.4f}, maximum {:.4f}\n",
             ratios.size(), get_percentile(50), get_percentile(90), get_percentile(99),
             get_percentile(100));
  EXPECT_LE(get_percentile(50), 1.02);
}

}  // namespace
}  // namespace synctree::lab
