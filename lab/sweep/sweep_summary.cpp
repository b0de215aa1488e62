#include "lab/sweep/sweep_summary.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "util/json.hpp"

namespace synctree::lab {
namespace {

const char* get_link_group(const GeneratedScenario& scenario) {
  return scenario.is_surveyed ? "surveyed" : "proven";
}

Json describe_counts(const ScheduleCounts& counts) {
  Json json{{"schedules", counts.total}, {"failed", counts.failed}, {"unsafe", counts.unsafe}};
  for (std::size_t index = 0; index < kPromiseCount; ++index) {
    json["violations"][kPromiseNames.at(index)] = counts.violations.at(index);
    if (!is_liveness_promise(static_cast<Promise>(index))) continue;
    json["misses"][kPromiseNames.at(index)] = counts.misses.at(index);
  }
  for (const char* name : kDetectabilityNames) json[name] = Json::object();
  for (std::size_t index = 0; index < kPromiseCount; ++index) {
    for (const auto& [detectability, count] : counts.verdicts.at(index)) {
      json[to_string(detectability)][kPromiseNames.at(index)] = count;
    }
  }
  json["avoidable_by_centering"] = counts.avoidable_by_centering;
  json["late_locks"] = counts.late_locks;
  json["needless_revocations"] = counts.needless_revocations;
  if (counts.disasters.count_schedules() == 0) return json;
  json["transmit_ppm_sum"] = counts.disasters.transmit_ppm_sum;
  json["recovery_s"]["never"] = counts.disasters.unrecovered_count;
  for (const auto& [recovery_s, count] : counts.disasters.counts_by_recovery_s)
    json["recovery_s"][std::to_string(recovery_s)] = count;
  return json;
}

std::string format_counts(const std::string& name, const ScheduleCounts& counts) {
  std::string safety;
  std::string liveness;
  for (std::size_t index = 0; index < kPromiseCount; ++index) {
    std::vector<std::string> details;
    if (counts.misses.at(index) > 0) {
      details.push_back(fmt::format("{} avoidable", counts.violations.at(index)));
    }
    for (const auto& [detectability, count] : counts.verdicts.at(index)) {
      details.push_back(fmt::format("{} {}", count, to_string(detectability)));
    }
    const std::string suffix =
        details.empty() ? "" : fmt::format(" ({})", fmt::join(details, ", "));
    if (counts.misses.at(index) > 0) {
      liveness +=
          fmt::format("; {} {}{}", kPromiseNames.at(index), counts.misses.at(index), suffix);
    } else if (counts.violations.at(index) > 0) {
      safety +=
          fmt::format(", {} {}{}", kPromiseNames.at(index), counts.violations.at(index), suffix);
    }
  }
  if (counts.avoidable_by_centering > 0) {
    liveness += fmt::format("; {} avoidable only by centering", counts.avoidable_by_centering);
  }
  if (counts.late_locks > 0) liveness += fmt::format("; {} late locks", counts.late_locks);
  if (counts.needless_revocations > 0)
    liveness += fmt::format("; {} revocations without an edit", counts.needless_revocations);
  if (counts.disasters.count_schedules() > 0) liveness += "; " + counts.disasters.format_line();
  return fmt::format("{}: {} schedules, {} unsafe{}{}", name, counts.total, counts.unsafe, safety,
                     liveness);
}

}  // namespace

void ScheduleCounts::add_result(const CheckResult& result, LifecycleFailures lifecycle) {
  ++total;
  if (result.has_violations() || lifecycle.has_failure()) ++failed;
  if (lifecycle.has_late_lock) ++late_locks;
  if (lifecycle.has_needless_revocation) ++needless_revocations;
  bool is_unsafe = false;
  for (std::size_t index = 0; index < kPromiseCount; ++index) {
    const auto promise = static_cast<Promise>(index);
    const auto matches = [&](const LivenessMiss& miss) { return miss.failure.promise == promise; };
    if (std::ranges::any_of(result.liveness_misses, matches)) ++misses.at(index);
    if (result.get_promise(promise).violation_count == 0) continue;
    ++violations.at(index);
    if (const auto detectability = result.find_detectability(promise)) {
      ++verdicts.at(index)[*detectability];
    }
    is_unsafe = is_unsafe || !is_liveness_promise(promise);
  }
  if (is_unsafe) ++unsafe;
  if (std::ranges::any_of(result.liveness_misses, &LivenessMiss::is_avoidable_by_centering)) {
    ++avoidable_by_centering;
  }
}

void SweepSummary::add_result(const GeneratedScenario& scenario, const CheckResult& result,
                              LifecycleFailures lifecycle) {
  const std::string links = get_link_group(scenario);
  totals_.add_result(result, lifecycle);
  counts_by_links_[links].add_result(result, lifecycle);
  if (scenario.fault_kind.empty()) return;
  counts_by_fault_[fmt::format("{}/{}", links, scenario.fault_kind)].add_result(result, lifecycle);
}

void SweepSummary::add_disaster(const GeneratedScenario& scenario, const DisasterResult& result) {
  totals_.disasters.add_result(result);
  counts_by_links_[get_link_group(scenario)].disasters.add_result(result);
}

std::vector<std::string> SweepSummary::format_lines() const {
  std::vector<std::string> lines;
  for (const auto* groups : {&counts_by_fault_, &counts_by_links_}) {
    for (const auto& [name, counts] : *groups) lines.push_back(format_counts(name, counts));
  }
  return lines;
}

std::string SweepSummary::format_json() const {
  Json json{{"total", describe_counts(totals_)}};
  for (const auto* groups : {&counts_by_links_, &counts_by_fault_}) {
    for (const auto& [name, counts] : *groups) json[name] = describe_counts(counts);
  }
  return serialize_json(json, 2) + "\n";
}

}  // namespace synctree::lab
