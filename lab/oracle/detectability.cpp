#include "lab/oracle/detectability.hpp"

#include <boost/range/adaptor/map.hpp>

#include "lab/model/declared_limits.hpp"
#include "lab/oracle/contradiction_search.hpp"

namespace synctree::lab {
namespace {

bool breaks_limits(const Scenario& scenario) {
  return std::ranges::any_of(scenario.events, is_silent_fault, &ScenarioEvent::action) ||
         !find_broken_limits(scenario).empty();
}

/// Returns an undecided verdict for each node and promise, the earliest first.
std::vector<DetectabilityVerdict> list_violations(const CheckResult& result) {
  std::map<std::pair<NodeIndex, Promise>, DetectabilityVerdict> verdicts_by_key;
  const auto add_violation = [&](const Failure& failure, ScenarioTime last_time) -> auto& {
    const DetectabilityVerdict first{failure.promise, failure.node, failure.time, last_time};
    auto& verdict =
        verdicts_by_key.try_emplace({failure.node, failure.promise}, first).first->second;
    verdict.last_time = std::max(verdict.last_time, last_time);
    return verdict;
  };
  for (const Failure& failure : result.wrong_reads) add_violation(failure, failure.last_time);
  for (const LivenessMiss& miss : result.liveness_misses) {
    if (!miss.is_avoidable || miss.failure.promise != Promise::kRecovery) continue;
    add_violation(miss.failure, miss.wait.end).lacks_lock |= !miss.exceeds_bound;
  }
  std::vector<DetectabilityVerdict> verdicts;
  verdicts.reserve(verdicts_by_key.size());
  for (const auto& [key, verdict] : verdicts_by_key) verdicts.push_back(verdict);
  std::ranges::stable_sort(verdicts, {}, &DetectabilityVerdict::first_time);
  return verdicts;
}

/// Returns the nodes to judge, each with the time of its last violation.
std::map<NodeIndex, ScenarioTime> select_nodes(const Scenario& scenario,
                                               const std::vector<DetectabilityVerdict>& verdicts) {
  std::map<NodeIndex, ScenarioTime> end_times;
  for (const DetectabilityVerdict& verdict : verdicts) {
    if (end_times.size() == kMaxProgramCount && !end_times.contains(verdict.node)) continue;
    end_times[verdict.node] = std::max(end_times[verdict.node], verdict.last_time);
  }
  std::erase_if(end_times, [&](const auto& entry) {
    return std::ssize(list_with_ancestors(scenario, {entry.first})) * (entry.second / 1s) >
           kMaxClockSeconds;
  });
  return end_times;
}

void decide_verdict(DetectabilityVerdict& verdict, FeasibilityBracket bracket) {
  if (bracket.infeasible_from <= verdict.last_time) {
    verdict.contradiction_time = bracket.infeasible_from;
    verdict.detectability = Detectability::kDetectable;
  } else if (bracket.feasible_until + kMaxBracketWidth >= verdict.last_time) {
    // A node needs no contradiction to know that it has no lock.
    verdict.detectability =
        verdict.lacks_lock ? Detectability::kNoLock : Detectability::kUndetectable;
  }
}

}  // namespace

std::vector<MeasuredDelay> record_packets(const Scenario& scenario,
                                          const SimulationOptions& options, DelayRecord& record) {
  std::vector<std::vector<MeasuredDelay>> packets_by_receiver(scenario.nodes.size());
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    packets_by_receiver[node] = list_reference_pulses(scenario, node);
  }
  const auto observe_delay = [&](const MeasuredDelay& packet) {
    if (record.record_delay(packet)) packets_by_receiver[packet.receiver].push_back(packet);
  };
  std::ignore = simulate_scenario(scenario, {.thread_count = options.thread_count,
                                             .process_factory = options.process_factory,
                                             .observe_delay = observe_delay});
  std::vector<MeasuredDelay> packets;
  for (const auto& received : packets_by_receiver) {
    packets.insert(packets.end(), received.begin(), received.end());
  }
  std::ranges::stable_sort(packets, {}, &MeasuredDelay::arrival_time);
  return packets;
}

std::vector<DetectabilityVerdict> judge_detectability(const Scenario& scenario,
                                                      const SimulationOptions& options,
                                                      const CheckResult& result, double max_work) {
  std::vector<DetectabilityVerdict> verdicts = list_violations(result);
  if (verdicts.empty() || !breaks_limits(scenario)) return {};
  const std::map<NodeIndex, ScenarioTime> end_times = select_nodes(scenario, verdicts);
  if (end_times.empty()) return verdicts;
  DelayRecord record(scenario,
                     boost::copy_range<std::vector<NodeIndex>>(boost::adaptors::keys(end_times)));
  const std::vector<MeasuredDelay> packets = record_packets(scenario, options, record);
  for (const auto& [node, end_time] : end_times) {
    const FeasibilityBracket bracket = find_contradiction(
        scenario, list_packet_limits(scenario, record, packets, node, end_time), max_work);
    for (DetectabilityVerdict& verdict : verdicts) {
      if (verdict.node == node) decide_verdict(verdict, bracket);
    }
  }
  return verdicts;
}

}  // namespace synctree::lab
