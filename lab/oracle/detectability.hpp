// Decides whether a node could have known that a limit was broken before it violated a promise.
#pragma once

#include "lab/oracle/delay_record.hpp"
#include "lab/oracle/linear_program.hpp"
#include "lab/simulator/simulator.hpp"

namespace synctree::lab {

/// Limits on the time and memory for one run. Violations beyond them stay undecided.
inline constexpr std::size_t kMaxProgramCount = 32;
inline constexpr std::int64_t kMaxClockSeconds = 200'000;

/// Fills `record`, and returns the packets that it covers and all pulses, in the order of their
/// arrival.
[[nodiscard]] std::vector<MeasuredDelay> record_packets(const Scenario& scenario,
                                                        const SimulationOptions& options,
                                                        DelayRecord& record);

/// Judges the `bound`, `accuracy` and `recovery` violations in `result`, for which it simulates
/// `scenario` again. Returns nothing for a scenario without a silent fault or a broken limit.
[[nodiscard]] std::vector<DetectabilityVerdict> judge_detectability(
    const Scenario& scenario, const SimulationOptions& options, const CheckResult& result,
    double max_work = kMaxSolverWork);

}  // namespace synctree::lab
