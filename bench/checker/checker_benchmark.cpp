// Measures the checker's cost for one sample, with an exchange and every second time an update.
#include <benchmark/benchmark.h>
#include <fmt/format.h>

#include "lab/checker/checker.hpp"
#include "lab/model/addressing.hpp"
#include "lab/scenario_file/scenario_file.hpp"

namespace synctree::lab {
namespace {

constexpr Duration kSamplePeriod = 60ms;

Scenario make_star_scenario(std::int64_t radio_count) {
  return parse_scenario(fmt::format(R"(
duration_s = 1000
warmup_s = 0
node = [
  {{ name = "gm", role = "grandmaster", oscillator = "ideal" }},
  {{ name = "radio", role = "radio", oscillator = "ideal", link = "ideal", parents = ["gm"], count = {} }},
]
oscillator.ideal.declared.max_error_ns = 10
link.ideal.floor_ns = [1000, 1000]
)",
                                    radio_count));
}

void benchmark_sample(benchmark::State& state) {
  const Scenario scenario = make_star_scenario(state.range(0));
  Checker checker(scenario, {});
  ClockRecord record{.error_ns = {-500, 500},
                     .lock_expiry = OscillatorTime::max(),
                     .phase_budget_ns = 5000,
                     .parent_expiry = OscillatorTime::max(),
                     .parent = to_clock_identity(0),
                     .grandmaster = to_clock_identity(0),
                     .has_locked = true};
  for (ScenarioTime time = kSamplePeriod; state.KeepRunningBatch(state.range(0));
       time += kSamplePeriod) {
    const bool has_update = time / kSamplePeriod % 2 == 0;
    record.activation_time = OscillatorTime{time - 1ms};
    record.base_time = to_reference_time(time - 1ms);
    const ClockObservation sample{time, OscillatorTime{time},
                                  record.compute_reading(OscillatorTime{time})};
    for (NodeIndex node = 1; node < scenario.nodes.size(); ++node) {
      if (has_update) checker.observe_record(node, record);
      checker.observe_exchanges(node, 0);
      checker.observe_sample(node, sample);
    }
  }
  if (checker.get_progress().failure_count > 0) {
    state.SkipWithError("a correct read failed a check");
  }
}
BENCHMARK(benchmark_sample)->Arg(1000)->Arg(30'000)->Arg(300'000);

}  // namespace
}  // namespace synctree::lab
