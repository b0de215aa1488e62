// Counts the surveyed links whose floor ever exceeds the true one, for several tails of the jitter.
// The asymmetry is at its limit and timestamps are exact or biased to theirs, so nothing else
// protects the set.
#include <fmt/core.h>
#include <tbb/parallel_for.h>

#include <CLI/CLI.hpp>
#include <functional>
#include <map>

#include "lab/model/jitter.hpp"
#include "path/link_bound.hpp"

namespace synctree::lab {
namespace {

constexpr Duration kFloor = 1ms;
constexpr Duration kQueueDelay = 5us;
constexpr double kQueuePeriodS = 3600;
constexpr double kMaxTimestampErrorNs = 21;
constexpr OscillatorLimits kTcxo{5270, 0.351, 1.9};

using JitterSource = std::function<double(RandomStream&)>;

struct Tail {
  const char* name;
  JitterSource draw_ns;
  bool is_two_way = true;
  OscillatorLimits oscillator = kTcxo;
};

JitterSource make_power_law(double exponent, double scale_ns = 3000) {
  return
      [=](RandomStream& random) { return scale_ns * std::pow(random.draw_unit(), 1 / exponent); };
}

JitterSource make_gamma(double shape, double scale_ns = 1000) {
  return [=](RandomStream& random) { return random.draw_gamma(shape, scale_ns); };
}

JitterSource make_switches(JitterModel model, std::uint32_t count, double load,
                           double frame_ns = 1200) {
  const Jitter jitter{.model = model, .switch_count = count, .scale_ns = frame_ns, .load = load};
  return [=](RandomStream& random) { return draw_jitter_ns(jitter, {}, random); };
}

/// On average, 20 packets of 1,600 are unqueued.
double draw_rarely_idle_ns(RandomStream& random) {
  return random.draw_bernoulli(20.0 / 1600) ? 0 : random.draw_uniform({1500, 1550});
}

std::vector<Tail> list_tails() {
  return {{"idle", make_power_law(1, 0)},
          {"2 FIFO switches at 45%", make_switches(JitterModel::kFifo, 2, 0.45)},
          {"the same, 12 us frames", make_switches(JitterModel::kFifo, 2, 0.45, 12000)},
          {"4 FIFO switches at 70%, 20 ns", make_switches(JitterModel::kFifo, 4, 0.7, 20)},
          {"10 priority at 100%, 10 ns", make_switches(JitterModel::kPriority, 10, 1, 10)},
          {"gamma 4, 5 ns", make_gamma(4, 5)},
          {"gamma 4, 12 ns", make_gamma(4, 12)},
          {"x^4, 60 ns", make_power_law(4, 60)},
          {"exponential, 100 ns", make_gamma(1, 100)},
          {"exponential", make_gamma(1)},
          {"gamma 2", make_gamma(2)},
          {"gamma 4", make_gamma(4)},
          {"x^4, downstream only", make_power_law(4), false},
          {"x^4", make_power_law(4)},
          {"rarely idle", draw_rarely_idle_ns},
          {"rarely idle, crystal", draw_rarely_idle_ns, true, {}},
          {"5 FIFO switches at 80%", make_switches(JitterModel::kFifo, 5, 0.8)},
          {"10 FIFO switches at 90%", make_switches(JitterModel::kFifo, 10, 0.9)},
          {"10 priority switches at 100%", make_switches(JitterModel::kPriority, 10, 1)},
          {"the same, downstream only", make_switches(JitterModel::kPriority, 10, 1), false}};
}

enum class Timestamps : std::uint8_t { kExact, kNoisy, kBiased };

struct Options {
  std::size_t link_count = 1000;
  double duration_s = 110;
  double rate_hz = 16;
  Timestamps timestamps = Timestamps::kExact;
  double cooling_ns = 0;
  double queue_s = 0;
};

struct TrialResult {
  double floor_excess_ns = 0;
  double set_excess_ns = 0;  ///< The distance from the set to the truth.
  double missed_s = 0;       ///< The time for which the set excluded the truth.
  double slack_ns = 0;       ///< At the end.
};

/// The lab's default timestamps have a sigma of 4 ns and a quantum of 8 ns.
Duration draw_timestamp(Duration time, double bias_sign, Timestamps timestamps,
                        RandomStream& random) {
  if (timestamps == Timestamps::kExact) return time;
  if (timestamps == Timestamps::kBiased)
    return time + round_to_duration(bias_sign * kMaxTimestampErrorNs);
  const double noise_ns = 4 * std::clamp(random.draw_gaussian(), -4.0, 4.0);
  return (time + round_to_duration(noise_ns + 4)) / 8 / 1ns * 8ns;
}

TrialResult run_trial(const Tail& tail, std::uint64_t seed, const Options& options) {
  RandomStream random(seed);
  PathLimits path{.max_asymmetry_ns = 0, .floor_window_s = 100};
  if (options.cooling_ns > 0) {
    path.min_round_trip_ns = to_nanoseconds(2 * kFloor) - options.cooling_ns;
    path.cooling_allowance_ns = options.cooling_ns;
  }
  LinkBound link({.path = path,
                  .local_oscillator = tail.oscillator,
                  .remote_oscillator = {0, 0, 0},
                  .max_sample_error_ns =
                      options.timestamps == Timestamps::kExact ? 0 : 2 * kMaxTimestampErrorNs});
  const double period_s = 1 / options.rate_hz;
  link.set_exchange_period(from_seconds(period_s));
  const auto make_sample = [&](Direction direction, Duration local_time, Duration remote_time) {
    return Sample{direction,
                  OscillatorTime{draw_timestamp(local_time, 1, options.timestamps, random)},
                  RemoteTime{draw_timestamp(remote_time, -1, options.timestamps, random)}};
  };
  TrialResult result;
  for (int index = 1; index * period_s < options.duration_s; ++index) {
    const double time_s = index * period_s;
    // The fraction moves the packets against the quantum of the timestamps.
    const Duration time = from_seconds(time_s) + round_to_duration(8 * random.draw_unit());
    const Duration floor =
        kFloor - round_to_duration(options.cooling_ns / 2 * time_s / options.duration_s);
    const bool is_queued = std::fmod(time_s, kQueuePeriodS) > kQueuePeriodS - options.queue_s;
    const Duration up = floor + round_to_duration(tail.is_two_way ? tail.draw_ns(random) : 0);
    const Duration down =
        floor + round_to_duration(tail.draw_ns(random)) + (is_queued ? kQueueDelay : 0us);
    link.add_sample(make_sample(kUpstream, time - up, time));
    link.add_sample(make_sample(kDownstream, time + down, time));
    const std::optional<LinkSet> set = link.compute_set(OscillatorTime{time});
    const Interval error_ns = set ? set->compute_error_ns(RemoteTime{time}) : Interval{};
    result.slack_ns = to_nanoseconds(2 * floor) - link.get_floor_ns();
    result.floor_excess_ns = std::max(result.floor_excess_ns, -result.slack_ns);
    result.set_excess_ns = std::max({result.set_excess_ns, error_ns.low, -error_ns.high});
    result.missed_s += error_ns.contains(0) ? 0 : period_s;
  }
  return result;
}

void print_misses(const std::vector<TrialResult>& results, double TrialResult::*excess_ns) {
  fmt::print(" {:8} {:8.0f}",
             std::ranges::count_if(
                 results, [](double value_ns) { return value_ns > 0; }, excess_ns),
             std::ranges::max(results, {}, excess_ns).*excess_ns);
}

void measure_tails(const Options& options) {
  fmt::print("{:30} {:>17} {:>17} {:>12} {:>19}\n", "Links that miss, and worst ns", "floor", "set",
             "missed time", "slack least, median");
  for (const Tail& tail : list_tails()) {
    std::vector<TrialResult> results(options.link_count);
    tbb::parallel_for(std::size_t{0}, results.size(), [&](std::size_t index) {
      results[index] = run_trial(tail, derive_seed(1, index), options);
    });
    fmt::print("{:30}", tail.name);
    print_misses(results, &TrialResult::floor_excess_ns);
    print_misses(results, &TrialResult::set_excess_ns);
    double missed_s = 0;
    for (const TrialResult& result : results) missed_s += result.missed_s;
    std::ranges::sort(results, {}, &TrialResult::slack_ns);
    fmt::print(" {:12.2g} {:10.0f} {:8.0f}\n",
               missed_s / options.duration_s / static_cast<double>(results.size()),
               results.front().slack_ns, results[results.size() / 2].slack_ns);
  }
}

}  // namespace
}  // namespace synctree::lab

int main(int argc, char** argv) {
  using synctree::lab::Timestamps;
  CLI::App app("Measures the miss probability and the slack of the floor survey");
  synctree::lab::Options options;
  app.add_option("--count", options.link_count, "Links for each tail")->check(CLI::PositiveNumber);
  app.add_option("--duration-s", options.duration_s, "Duration of each link")
      ->check(CLI::Range(1.0, 1e7));
  app.add_option("--rate-hz", options.rate_hz, "Exchanges a second")->check(CLI::Range(1, 128));
  const std::map<std::string, Timestamps> timestamp_names{{"exact", Timestamps::kExact},
                                                          {"noisy", Timestamps::kNoisy},
                                                          {"biased", Timestamps::kBiased}};
  app.add_option("--timestamps", options.timestamps, "The last two have an error limit of 21 ns")
      ->transform(CLI::CheckedTransformer(timestamp_names));
  app.add_option("--cooling-ns", options.cooling_ns,
                 "Caps the survey, and shortens the round trip by this allowance during the run")
      ->check(CLI::Range(0.0, 1e6));
  app.add_option("--queue-s", options.queue_s,
                 "Duration of a downstream queue of 5 us in each hour; the window is 100 s")
      ->check(CLI::Range(0, 3600));
  CLI11_PARSE(app, argc, argv);
  synctree::lab::measure_tails(options);
}
