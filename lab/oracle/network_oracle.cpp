#include "lab/oracle/network_oracle.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <set>

#include "lab/model/config_edits.hpp"
#include "lab/model/gnss_receiver.hpp"
#include "lab/model/healthy_holdover.hpp"
#include "lab/model/oscillator.hpp"
#include "lab/model/timeline.hpp"
#include "lab/oracle/declared_clock.hpp"

namespace synctree::lab {
namespace {

/// A slack that is lower than all later ones by this share of the budget gets a knot.
constexpr double kSlackResolution = 0.05;
/// A slack above this many budgets cannot bring the bound within the budget.
constexpr double kMaxRelevantSlack = 2;
/// A history of this length is cheap, and gives a bound that is only a few percent too wide.
constexpr int kShortHistoryS = 200;
/// About 2 s of one core. It is enough for every second of a timeout in a network of a few clocks.
constexpr double kMaxSearchWork = 1e8;

double compute_bound_ns(ValueRange error_ns, SteeredTo target) {
  return target == SteeredTo::kMidpoint ? (error_ns.high - error_ns.low) / 2
                                        : std::max(-error_ns.low, error_ns.high);
}

double find_lowest(const std::vector<double>& values, int first_index, int last_index) {
  return *std::min_element(values.begin() + first_index, values.begin() + last_index + 1);
}

}  // namespace

NetworkOracle::NetworkOracle(const Scenario& scenario, const DelayRecord& record, NodeIndex node,
                             double max_work)
    : budget_ns_(scenario.phase_budget_ns), max_work_(max_work) {
  const std::vector<NodeIndex> nodes = list_with_ancestors(scenario, {node});
  const auto find_index = [&nodes](NodeIndex member) -> std::size_t {
    return std::ranges::lower_bound(nodes, member) - nodes.begin();
  };
  node_index_ = find_index(node);
  for (const NodeIndex child : nodes) {
    clocks_.push_back(describe_clock(scenario, child));
    for (const ParentLink& parent : scenario.nodes[child].parents) {
      if (parent.node == node) continue;
      for (LinkSlacks& slacks : list_slacks(scenario, record, child, parent)) {
        links_.push_back({find_index(parent.node), find_index(child), std::move(slacks)});
      }
    }
  }
}

NetworkOracle::NetworkOracle(const NetworkOracle& network, const Link& link)
    : budget_ns_(network.budget_ns_),
      max_work_(network.max_work_),
      node_index_(1),
      links_{{0, 1, link.slacks}} {
  const Clock& parent = network.clocks_[link.parent_index];
  const std::size_t second_count = parent.phases_ns.size();
  Clock relative = network.clocks_[link.child_index];
  relative.limits.max_offset_ppb += parent.limits.max_offset_ppb;
  relative.limits.max_drift_ppb_per_s += parent.limits.max_drift_ppb_per_s;
  relative.limits.max_wander_ppb += parent.limits.max_wander_ppb;
  for (std::size_t index = 0; index < second_count; ++index) {
    relative.phases_ns[index] -= parent.phases_ns[index];
    relative.segment_numbers[index] += parent.segment_numbers[index];
    relative.reference_ranges_ns[index] = {};
  }
  clocks_.push_back({{0, 0, 0},
                     std::vector<double>(second_count),
                     std::vector<int>(second_count),
                     std::vector<ValueRange>(second_count, {0, 0})});
  clocks_.push_back(std::move(relative));
}

NetworkOracle::Clock NetworkOracle::describe_clock(const Scenario& scenario, NodeIndex node) {
  const NodeConfig config = make_widest_config(scenario, node);
  const NodeTimeline timeline = build_node_timeline(scenario, node);
  std::vector<TimeSpan> unlimited_spans = timeline.silent_faults;
  const bool is_grandmaster = config.role == Role::kGrandmaster;
  if (is_grandmaster) {
    std::ranges::copy(timeline.reference_losses, std::back_inserter(unlimited_spans));
  }
  for (const ScenarioTime time : list_reset_times(scenario, node)) {
    unlimited_spans.push_back({time, time});
  }

  const std::vector<TimeSpan> holdovers = list_healthy_holdovers(scenario, node);
  Oscillator oscillator(describe_oscillator(scenario, node));
  Clock clock{.limits = config.oscillator};
  int segment_number = 0;
  for (ScenarioTime time{}; time <= scenario.duration; time += 1s) {
    const bool is_unlimited = std::ranges::any_of(unlimited_spans, [time](const TimeSpan& span) {
      return span.start <= time && time - 1s < span.end;
    });
    const bool has_pulse = config.has_local_reference && timeline.reads_reference(time);
    const bool has_reference = is_grandmaster ? !is_unlimited : has_pulse;
    double max_error_ns = has_reference ? config.max_reference_error_ns : HUGE_VAL;
    if (is_within_any(holdovers, time) && !is_within_any(timeline.silent_faults, time))
      max_error_ns = config.healthy_holdover_ns;
    const double phase_ns = oscillator.compute_phase_ns(time);
    const double error_ns = std::clamp(
        has_pulse ? to_nanoseconds(read_gnss_time(scenario, node, time) - to_reference_time(time))
                  : phase_ns,
        -max_error_ns, max_error_ns);
    clock.phases_ns.push_back(phase_ns);
    clock.segment_numbers.push_back(is_unlimited ? ++segment_number : segment_number);
    clock.reference_ranges_ns.push_back({-max_error_ns - error_ns, max_error_ns - error_ns});
  }
  return clock;
}

std::optional<int> NetworkOracle::find_over_budget_time(int first_s, int last_s, SteeredTo target) {
  const auto is_over = [&](ValueRange error_ns) {
    return compute_bound_ns(error_ns, target) > budget_ns_;
  };
  // A node's misses overlap, and each is judged for both targets, so earlier programs often answer.
  for (auto entry = known_errors_ns_.lower_bound(last_s);
       entry != known_errors_ns_.end() && entry->first >= first_s; ++entry) {
    if (is_over(entry->second)) return entry->first;
  }
  const auto solve_second = [&](int time_s) {
    const auto [entry, is_new] = known_errors_ns_.try_emplace(time_s);
    if (is_new) entry->second = compute_error_ns(time_s);
    return entry->second;
  };
  // Only the seconds whose outer limit is over the budget need a program. The highest come first,
  // and of similar ones the latest.
  std::set<std::pair<double, int>, std::greater<>> candidates;
  for (int time_s = last_s; time_s >= first_s; --time_s) {
    if (!is_over(compute_static_error_ns(time_s, time_s))) continue;
    if (is_over(compute_static_error_ns(0, time_s))) return time_s;
    const double ratio = compute_bound_ns(compute_composed_error_ns(time_s), target) / budget_ns_;
    if (ratio > kMaxRelevantSlack && candidates.empty() && is_over(solve_second(time_s))) {
      return time_s;
    }
    if (ratio > 1) candidates.emplace(std::round(ratio / kSlackResolution), time_s);
  }
  const double max_total_work = total_work_ + kMaxSearchWork;
  for (const auto& [rank, time_s] : candidates) {
    if (total_work_ > max_total_work) break;
    if (time_s > 2 * kShortHistoryS && !is_over(compute_error_ns(time_s, kShortHistoryS))) continue;
    if (is_over(solve_second(time_s))) return time_s;
  }
  return std::nullopt;
}

ValueRange NetworkOracle::compute_static_error_ns(int start_s, int end_s) const {
  return sum_link_errors_ns(start_s, end_s, [&](const Link& link) -> ValueRange {
    if (start_s == end_s && !link.slacks.route_indices.empty()) return {};
    const auto& [down_ns, up_ns] = link.slacks.values_ns;
    return {-find_lowest(up_ns, start_s, end_s), find_lowest(down_ns, start_s, end_s)};
  });
}

ValueRange NetworkOracle::compute_composed_error_ns(int time_s) const {
  return sum_link_errors_ns(time_s, time_s, [&](const Link& link) {
    return NetworkOracle(*this, link).compute_error_ns(time_s, kShortHistoryS);
  });
}

ValueRange NetworkOracle::sum_link_errors_ns(
    int start_s, int end_s,
    const std::function<ValueRange(const Link&)>& compute_link_error_ns) const {
  std::vector<ValueRange> link_errors_ns(links_.size());
  std::ranges::transform(links_, link_errors_ns.begin(), compute_link_error_ns);
  std::vector<ValueRange> ranges_ns(clocks_.size());
  for (std::size_t index = 0; index < clocks_.size(); ++index) {
    for (int time_s = start_s; time_s <= end_s; ++time_s) {
      const ValueRange& reference_ns = clocks_[index].reference_ranges_ns[time_s];
      ranges_ns[index] = {std::max(ranges_ns[index].low, reference_ns.low),
                          std::min(ranges_ns[index].high, reference_ns.high)};
    }
  }
  // Bellman-Ford from parents to children only, because a server does not measure its links.
  for (std::size_t round = 1; round < clocks_.size(); ++round) {
    for (std::size_t index = 0; index < links_.size(); ++index) {
      const ValueRange& parent_ns = ranges_ns[links_[index].parent_index];
      ValueRange& child_ns = ranges_ns[links_[index].child_index];
      child_ns = {std::max(child_ns.low, parent_ns.low + link_errors_ns[index].low),
                  std::min(child_ns.high, parent_ns.high + link_errors_ns[index].high)};
    }
  }
  return ranges_ns[node_index_];
}

ValueRange NetworkOracle::compute_error_ns(int time_s, int history_s) const {
  for (int duration_s = std::min(time_s, history_s); duration_s > 0; duration_s /= 2) {
    if (const auto error_ns = solve_program(time_s - duration_s, time_s)) return *error_ns;
  }
  return compute_static_error_ns(time_s, time_s);
}

std::vector<int> NetworkOracle::list_knot_times(int start_s, int end_s) const {
  std::vector<double> thresholds_ns(2 * links_.size() + clocks_.size(),
                                    kMaxRelevantSlack * budget_ns_);
  std::vector<int> times_s;
  int rise_time_s = end_s;
  for (int time_s = end_s; time_s >= start_s; --time_s) {
    auto next_threshold = thresholds_ns.begin();
    const auto observe_slack = [&](double slack_ns) {
      double& threshold_ns = *next_threshold++;
      if (slack_ns >= threshold_ns) return;
      threshold_ns = slack_ns - kSlackResolution * budget_ns_;
      rise_time_s = time_s;
    };
    for (const Link& link : links_) {
      for (const auto& slacks_ns : link.slacks.values_ns) observe_slack(slacks_ns[time_s]);
    }
    for (const Clock& clock : clocks_) observe_slack(clock.reference_ranges_ns[time_s].high);
    if (std::has_single_bit<unsigned>(rise_time_s - time_s + 1)) times_s.push_back(time_s);
  }
  return times_s;
}

std::optional<ValueRange> NetworkOracle::solve_program(int start_s, int end_s) const {
  PhaseProgram program(max_work_);
  std::optional<ValueRange> error_ns;
  try {
    error_ns = program.compute_range(build_program(start_s, end_s, program).phase_column);
  } catch (const SolverError&) {
    error_ns = compute_static_error_ns(0, end_s);
  }
  total_work_ += program.get_work();
  return error_ns;
}

Knot NetworkOracle::build_program(int start_s, int end_s, PhaseProgram& program) const {
  const std::vector<int> times_s = list_knot_times(start_s, end_s);
  // The variables are relative to the true phase at the last knot of their segment. A step of
  // seconds would otherwise leave them less precise than the solver's tolerance.
  std::vector<double> origins_ns(clocks_.size());
  const auto get_phase_ns = [&](std::size_t clock_index, int time_s) {
    return clocks_[clock_index].phases_ns[time_s] - origins_ns[clock_index];
  };
  std::vector<std::vector<Knot>> knots(clocks_.size());
  for (std::size_t step = 0; step < times_s.size(); ++step) {
    const int time_s = times_s[step];
    for (std::size_t index = 0; index < clocks_.size(); ++index) {
      const Clock& clock = clocks_[index];
      const Knot knot = program.add_knot(time_s, clock.limits);
      if (step > 0 && clock.segment_numbers[time_s] == clock.segment_numbers[times_s[step - 1]]) {
        program.connect_distant_knots(knot, knots[index].back(), clock.limits);
      } else {
        origins_ns[index] = clock.phases_ns[time_s];
      }
      const ValueRange& reference_ns = clock.reference_ranges_ns[time_s];
      const double phase_ns = get_phase_ns(index, time_s);
      program.limit_phase(knot, {phase_ns + reference_ns.low, phase_ns + reference_ns.high});
      knots[index].push_back(knot);
    }
    const int first_s = step + 1 < times_s.size() ? times_s[step + 1] + 1 : start_s;
    for (const auto& [parent, child, slacks] : links_) {
      const auto& [down_ns, up_ns] = slacks.values_ns;
      const double true_ns = get_phase_ns(child, time_s) - get_phase_ns(parent, time_s);
      std::vector<Term> terms{{knots[child].back().phase_column, 1},
                              {knots[parent].back().phase_column, -1}};
      if (!slacks.route_indices.empty()) {
        terms.push_back(program.get_asymmetry_term(parent, child, slacks.route_indices[time_s]));
      }
      program.add_row(terms, {true_ns - find_lowest(up_ns, first_s, time_s),
                              true_ns + find_lowest(down_ns, first_s, time_s)});
    }
  }
  return knots[node_index_].front();
}

}  // namespace synctree::lab
