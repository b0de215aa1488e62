// Counts the surveyed links whose floor ever exceeds the true one, for several tails of the jitter.
// The asymmetry is at its limit and timestamps are exact, so nothing else protects the set.
#include <fmt/core.h>
#include <tbb/parallel_for.h>

#include <CLI/CLI.hpp>
#include <functional>

#include "lab/model/jitter.hpp"
#include "path/link_bound.hpp"

namespace synctree::lab {
namespace {

constexpr Duration kFloor = 1ms;
constexpr Duration kPeriod = 62'500us;
constexpr OscillatorLimits kTcxo{5270, 0.351, 1.9};

using JitterSource = std::function<double(RandomStream&)>;

struct Tail {
  const char* name;
  JitterSource draw_ns;
  bool is_two_way = true;
  OscillatorLimits oscillator = kTcxo;
};

JitterSource make_power_law(double exponent) {
  return [=](RandomStream& random) { return 3000 * std::pow(random.draw_unit(), 1 / exponent); };
}

JitterSource make_gamma(double shape) {
  return [=](RandomStream& random) { return random.draw_gamma(shape, 1000); };
}

JitterSource make_switches(JitterModel model, std::uint32_t count, double load) {
  const Jitter jitter{.model = model, .switch_count = count, .scale_ns = 1200, .load = load};
  return [=](RandomStream& random) { return draw_jitter_ns(jitter, {}, random); };
}

/// On average, 20 packets of 1,600 are unqueued.
double draw_rarely_idle_ns(RandomStream& random) {
  return random.draw_bernoulli(20.0 / 1600) ? 0 : random.draw_uniform({1500, 1550});
}

std::vector<Tail> list_tails() {
  return {{"exponential", make_gamma(1)},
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

struct TrialResult {
  double floor_excess_ns = 0;
  double set_excess_ns = 0;  ///< The distance from the set to the truth.
};

TrialResult run_trial(const Tail& tail, std::uint64_t seed, Duration duration) {
  RandomStream random(seed);
  LinkBound link({.path = {.max_asymmetry_ns = 0, .floor_window_s = 100},
                  .local_oscillator = tail.oscillator,
                  .remote_oscillator = {0, 0, 0}});
  TrialResult result;
  for (Duration time{}; time < duration; time += kPeriod) {
    const Duration up = kFloor + round_to_duration(tail.is_two_way ? tail.draw_ns(random) : 0);
    const Duration down = kFloor + round_to_duration(tail.draw_ns(random));
    link.add_sample({kUpstream, OscillatorTime{time - up}, RemoteTime{time}});
    link.add_sample({kDownstream, OscillatorTime{time + down}, RemoteTime{time}});
    const std::optional<LinkSet> set = link.compute_set(OscillatorTime{time});
    const Interval error_ns = set ? set->compute_error_ns(RemoteTime{time}) : Interval{};
    result = {std::max(result.floor_excess_ns, link.get_floor_ns() - to_nanoseconds(2 * kFloor)),
              std::max({result.set_excess_ns, error_ns.low, -error_ns.high})};
  }
  return result;
}

void print_misses(const std::vector<TrialResult>& results, double TrialResult::*excess_ns) {
  fmt::print(" {:8} {:8.0f}",
             std::ranges::count_if(
                 results, [](double value_ns) { return value_ns > 0; }, excess_ns),
             std::ranges::max(results, {}, excess_ns).*excess_ns);
}

void measure_tails(std::size_t link_count, Duration duration) {
  fmt::print("{:30} {:>17} {:>17}\n", "Links that miss, and worst ns", "floor", "set");
  for (const Tail& tail : list_tails()) {
    std::vector<TrialResult> results(link_count);
    tbb::parallel_for(std::size_t{0}, link_count, [&](std::size_t index) {
      results[index] = run_trial(tail, derive_seed(1, index), duration);
    });
    fmt::print("{:30}", tail.name);
    print_misses(results, &TrialResult::floor_excess_ns);
    print_misses(results, &TrialResult::set_excess_ns);
    fmt::print("\n");
  }
}

}  // namespace
}  // namespace synctree::lab

int main(int argc, char** argv) {
  CLI::App app("Measures the miss probability of the floor survey at 16 Hz");
  std::size_t link_count = 1000;
  double duration_s = 110;
  app.add_option("--count", link_count, "Links for each tail")->check(CLI::PositiveNumber);
  app.add_option("--duration-s", duration_s, "Duration of each link")->check(CLI::Range(1.0, 1e7));
  CLI11_PARSE(app, argc, argv);
  synctree::lab::measure_tails(link_count, synctree::from_seconds(duration_s));
}
