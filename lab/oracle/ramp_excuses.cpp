#include "lab/oracle/ramp_excuses.hpp"

#include <fmt/format.h>

#include "lab/checker/excuses.hpp"
#include "lab/checker/liveness_miss.hpp"
#include "lab/oracle/detectability.hpp"

namespace synctree::lab {

void judge_ramp_excuses(const Scenario& scenario, const SimulationOptions& options,
                        CheckResult& result) {
  for (const ScenarioEvent& event : scenario.events) {
    if (event.action != EventAction::kFrequencyRamp) continue;
    CheckResult excused;
    std::ranges::copy_if(result.reads_below_ramps, std::back_inserter(excused.wrong_reads),
                         [&](const Failure& read) { return event.span.contains(read.time); });
    for (const DetectabilityVerdict& verdict : judge_detectability(scenario, options, excused)) {
      if (verdict.contradiction_time < event.span.start ||
          find_excuse_end(scenario, verdict.node, verdict.contradiction_time) >=
              verdict.last_time) {
        continue;
      }
      add_failure({verdict.promise, verdict.node, verdict.last_time,
                   fmt::format("wrong during a ramp that packets showed at {:.3f} s",
                               to_seconds(verdict.contradiction_time))},
                  result);
    }
  }
}

}  // namespace synctree::lab
