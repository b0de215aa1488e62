#include "lab/oracle/liveness_oracle.hpp"

#include <tbb/parallel_for_each.h>
#include <tbb/task_arena.h>

#include "lab/checker/liveness_miss.hpp"
#include "lab/oracle/detectability.hpp"
#include "lab/oracle/false_edit_excuses.hpp"
#include "lab/oracle/network_oracle.hpp"
#include "lab/oracle/ramp_excuses.hpp"

namespace synctree::lab {
namespace {

/// Recording more links costs too much memory and time for a run that may have no miss.
constexpr std::size_t kMaxEagerLinkCount = 200;

CheckResult simulate_with_record(const Scenario& scenario, SimulationOptions options,
                                 DelayRecord& record) {
  options.observe_delay = std::bind_front(&DelayRecord::record_delay, &record);
  return simulate_scenario(scenario, options);
}

int floor_to_seconds(ScenarioTime time) { return static_cast<int>(time / 1s); }

/// Returns over-budget instants that split `miss.wait` into parts within the timeout, or
/// none if that is impossible.
std::vector<TimeSpan> split_wait(NetworkOracle& oracle, const LivenessMiss& miss,
                                 SteeredTo target) {
  std::vector<TimeSpan> instants;
  for (ScenarioTime start = miss.wait.start; start + miss.timeout < miss.wait.end;) {
    const std::optional<int> time_s = oracle.find_over_budget_time(
        floor_to_seconds(start + 1s - 1ns), floor_to_seconds(start + miss.timeout), target);
    if (!time_s) return {};
    start = *time_s * 1s + 1ns;
    instants.push_back({*time_s * 1s, start});
  }
  return instants;
}

/// A source confirms nothing if both ends of its set stay beyond the budget and the node's error.
bool lacks_confirmation(const Scenario& scenario, const DelayRecord& record,
                        const LivenessMiss& miss) {
  const auto is_narrow = [&](const std::vector<double>& slacks_ns) {
    return *std::min_element(slacks_ns.begin() + floor_to_seconds(miss.wait.start),
                             slacks_ns.begin() + floor_to_seconds(miss.wait.end) + 1) <=
           std::max(scenario.phase_budget_ns, miss.max_abs_error_ns);
  };
  std::vector<LockedSource> sources = miss.independent_sources;
  const auto removed_count = std::erase_if(sources, [&](const LockedSource& source) {
    return std::ranges::none_of(
        list_slacks(scenario, record, miss.failure.node, source.parent),
        [&](const LinkSlacks& slacks) { return std::ranges::any_of(slacks.values_ns, is_narrow); });
  });
  return removed_count > 0 && !spans_two_grandmasters(sources);
}

/// Returns `scenario` without the edits of the events from `first_index` on.
Scenario remove_edits(Scenario scenario, std::size_t first_index) {
  for (ScenarioEvent& event : std::span(scenario.events).subspan(first_index)) event.edit = {};
  return scenario;
}

void judge_node_misses(NetworkOracle& oracle, std::span<LivenessMiss* const> misses) {
  for (LivenessMiss* miss : misses) {
    if (miss->exceeds_bound) continue;
    miss->is_avoidable = is_avoidable(*miss, split_wait(oracle, *miss, SteeredTo::kTrueTime));
  }
  for (LivenessMiss* miss : misses) {
    miss->is_avoidable_by_centering = !miss->is_avoidable &&
                                      miss->wait.start + miss->timeout < miss->wait.end &&
                                      split_wait(oracle, *miss, SteeredTo::kMidpoint).empty();
  }
}

void judge_misses(const Scenario& scenario, const DelayRecord& record, unsigned thread_count,
                  CheckResult& result) {
  // A limit that widens after a miss cannot explain it.
  std::map<std::size_t, Scenario> scenarios_by_next_edit;
  const auto get_scenario = [&](const LivenessMiss& miss) -> const Scenario& {
    const auto next_edit = std::ranges::find_if(scenario.events, [&](const ScenarioEvent& event) {
      return event.action == EventAction::kReconfigure && event.span.start >= miss.wait.end;
    });
    if (next_edit == scenario.events.end()) return scenario;
    const auto index = static_cast<std::size_t>(next_edit - scenario.events.begin());
    const auto [entry, is_new] = scenarios_by_next_edit.try_emplace(index);
    if (is_new) entry->second = remove_edits(scenario, index);
    return entry->second;
  };
  for (LivenessMiss& miss : result.liveness_misses) {
    if (lacks_confirmation(get_scenario(miss), record, miss)) miss.timeout += kAdoptionTimeout;
  }
  std::map<std::pair<const Scenario*, NodeIndex>, std::vector<LivenessMiss*>> groups;
  for (LivenessMiss& miss : result.liveness_misses) {
    groups[{&get_scenario(miss), miss.failure.node}].push_back(&miss);
  }
  tbb::task_arena(thread_count == 0 ? tbb::task_arena::automatic : static_cast<int>(thread_count))
      .execute([&] {
        tbb::parallel_for_each(groups, [&](const auto& group) {
          NetworkOracle oracle(*group.first.first, record, group.first.second);
          judge_node_misses(oracle, group.second);
        });
      });
  count_avoidable_misses(result);
}

CheckResult simulate_and_judge_misses(const Scenario& scenario, const SimulationOptions& options) {
  if (scenario.links.size() <= kMaxEagerLinkCount) {
    DelayRecord record(scenario, scenario.match_nodes({"*"}));
    CheckResult result = simulate_with_record(scenario, options, record);
    judge_misses(scenario, record, options.thread_count, result);
    return result;
  }
  CheckResult result = simulate_scenario(scenario, options);
  if (result.liveness_misses.empty()) return result;
  std::vector<NodeIndex> nodes;
  nodes.reserve(result.liveness_misses.size());
  for (const LivenessMiss& miss : result.liveness_misses) nodes.push_back(miss.failure.node);
  DelayRecord record(scenario, nodes);
  simulate_with_record(
      scenario, {.thread_count = options.thread_count, .process_factory = options.process_factory},
      record);
  judge_misses(scenario, record, options.thread_count, result);
  return result;
}

}  // namespace

CheckResult simulate_with_oracle(const Scenario& scenario, const SimulationOptions& options) {
  CheckResult result = simulate_and_judge_misses(scenario, options);
  judge_ramp_excuses(scenario, options, result);
  result.detectability_verdicts = judge_detectability(scenario, options, result);
  // The program of those verdicts has the unedited limits, so it cannot judge these violations.
  judge_false_edit_excuses(scenario, options, result);
  return result;
}

}  // namespace synctree::lab
