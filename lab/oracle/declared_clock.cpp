#include "lab/oracle/declared_clock.hpp"

#include "lab/model/timeline.hpp"

namespace synctree::lab {

DeclaredClock::DeclaredClock(const Scenario& scenario, NodeIndex node, KnotGrid grid)
    : config_(make_node_config(scenario, node, {})),
      grid_(grid),
      reset_times_(list_reset_times(scenario, node)),
      oscillator_(describe_oscillator(scenario, node)) {
  for (const ScenarioTime time : reset_times_) event_times_.insert({time - 1ns, time});
  if (config_.role != Role::kGrandmaster) return;
  holdovers_ = build_node_timeline(scenario, node).reference_losses;
  for (const TimeSpan& span : holdovers_) event_times_.insert({span.start, span.end});
}

void DeclaredClock::add_state(ScenarioTime time, PhaseProgram& program) {
  const bool is_grandmaster = config_.role == Role::kGrandmaster;
  State state{time, program.add_knot(to_seconds(time), config_.oscillator),
              is_grandmaster ? 0 : oscillator_.compute_phase_ns(time), config_.oscillator};
  if (!states_.empty() && !reset_times_.contains(time)) {
    const State& previous = states_.back();
    state.origin_ns = previous.origin_ns;
    if (is_within_any(holdovers_, previous.time)) {
      program.limit_advance(previous.knot, state.knot, previous.limits);
    } else if (grid_.approximation == Approximation::kInner) {
      program.connect_knots(previous.knot, state.knot, previous.limits);
    } else {
      program.connect_distant_knots(previous.knot, state.knot, previous.limits);
    }
  }
  const bool is_in_holdover = is_within_any(holdovers_, time);
  if (is_in_holdover) {
    // Without its reference, a grandmaster's whole frequency error may change at once.
    const double max_steering_ppb = std::max(config_.max_steering_ppb, state.limits.max_offset_ppb);
    state.limits = {0, 0, max_steering_ppb + state.limits.max_wander_ppb};
  }
  if (is_grandmaster && (!is_in_holdover || !is_within_any(holdovers_, time - 1ns))) {
    program.limit_phase(state.knot,
                        {-config_.max_reference_error_ns, config_.max_reference_error_ns});
  }
  states_.push_back(state);
}

PhaseError DeclaredClock::interpolate_error(ScenarioTime time, PhaseProgram& program) {
  if (states_.empty()) add_state(0s, program);
  while (states_.back().time <= time) {
    const ScenarioTime grid_time = (states_.back().time / grid_.interval + 1) * grid_.interval;
    add_state(std::min(grid_time, *event_times_.upper_bound(states_.back().time)), program);
  }
  const auto next_state = std::ranges::upper_bound(states_, time, {}, &State::time);
  const State& earlier = *std::prev(next_state);
  const double interval_s = to_seconds(next_state->time - earlier.time);
  const double weight = to_seconds(time - earlier.time) / interval_s;
  const double curvature_s = interval_s * weight * (1 - weight) / 2;
  // The terms are exact for a constant drift and wander. Each can change by twice its limit.
  const double tolerance_ns = curvature_s * (4 * earlier.limits.max_wander_ppb +
                                             earlier.limits.max_drift_ppb_per_s * interval_s / 2);
  const Knot& later = next_state->knot;
  return {{{{earlier.knot.phase_column, 1 - weight},
            {later.phase_column, weight},
            {earlier.knot.rate_column, curvature_s},
            {later.rate_column, -curvature_s}}},
          earlier.origin_ns - oscillator_.compute_phase_ns(time),
          grid_.approximation == Approximation::kOuter ? tolerance_ns : 0};
}

std::set<ScenarioTime> list_reset_times(const Scenario& scenario, NodeIndex node) {
  std::set<ScenarioTime> times;
  for (const PhaseTerm& term : describe_oscillator(scenario, node).event_terms) {
    if (term.is_power_on || term.is_link_down) times.insert(term.span.start);
  }
  return times;
}

}  // namespace synctree::lab
