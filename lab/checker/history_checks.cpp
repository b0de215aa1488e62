#include "lab/checker/history_checks.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "lab/checker/fault_attribution.hpp"
#include "lab/checker/liveness_checks.hpp"

namespace synctree::lab {
namespace {

/// Covers the uncertainty of an update's true time next to an oscillator fault.
constexpr Duration kServiceTolerance = 10us;

std::string format_chain(const Scenario& scenario, std::span<const NodeIndex> chain) {
  std::vector<std::string_view> names;
  for (const NodeIndex node : chain) names.push_back(get_node_name(scenario, node));
  return fmt::format("{}", fmt::join(names, " -> "));
}

/// Returns the times at which `node` was in a healthy chain to `grandmaster` during `span`.
SpanSet list_traced_spans(const NetworkHistory& network, NodeIndex node, NodeIndex grandmaster,
                          TimeSpan span) {
  SpanSet traced;
  network.visit_chains(node, span, [&](std::span<const NodeIndex> chain, Span part) {
    if (chain.back() == grandmaster) traced += network.compute_healthy_spans(chain, part);
  });
  return traced;
}

SpanSet extend_by_traceability_window(const SpanSet& spans) {
  SpanSet extended;
  for (const Span& span : spans) extended += Span(span.lower(), span.upper() + kTraceabilityWindow);
  return extended;
}

/// A node may join, or resume on, a chain that has just broken, before any packet can say so. The
/// chain still "ended at `grandmaster` within the last 2 s". Returns the part of `span` that this
/// covers.
SpanSet list_inherited_spans(const NetworkHistory& network, NodeIndex node, NodeIndex grandmaster,
                             Span span) {
  SpanSet inherited;
  const auto visit_chain = [&](std::span<const NodeIndex> chain, Span joined) {
    const TimeSpan window{joined.lower() - kTraceabilityWindow, joined.upper()};
    const auto inherit_spans = [&](const SpanSet& traced) {
      inherited += extend_by_traceability_window(traced) & Span(joined.lower(), kNever);
    };
    // A relay or radio can select its own reference just as that fails.
    if (chain.back() == grandmaster && network.get_scenario().nodes[grandmaster].gnss_error_ns) {
      inherit_spans(network.compute_healthy_spans(chain, Span(window.start, window.end)));
    }
    for (const NodeIndex ancestor : chain.subspan(1)) {
      inherit_spans(list_traced_spans(network, ancestor, grandmaster, window));
      if (!contains(network.get_node(ancestor).active, joined)) break;
    }
  };
  network.visit_chains(node, {span.lower() - kTraceabilityWindow, span.upper()}, visit_chain);
  return inherited & span;
}

/// Returns the part of `spans` that is more than 2 s after both `traced`, the times at which `node`
/// traced to `grandmaster`, and those of a chain that it has joined.
SpanSet list_expired_spans(const NetworkHistory& network, NodeIndex node, NodeIndex grandmaster,
                           const SpanSet& spans, const SpanSet& traced) {
  SpanSet expired;
  for (const Span& untraced : spans - extend_by_traceability_window(traced))
    expired += SpanSet(untraced) - list_inherited_spans(network, node, grandmaster, untraced);
  return expired;
}

/// Returns the times at which the parent with `parent_index` is a weighted standby of the locked
/// `node`, although it has not traced to the grandmaster of `node` within the last 2 s.
SpanSet list_untraceable_standby_spans(const NetworkHistory& network, NodeIndex node,
                                       std::size_t parent_index) {
  std::map<NodeIndex, SpanSet> weighted_by_grandmaster;
  network.get_node(node).status_log->visit_segments(
      {0s, network.get_end_time()}, [&](const StatusSegment& segment, TimeSpan overlap) {
        if (segment.status.is_locked() && segment.status.has_weighted_standby(parent_index))
          weighted_by_grandmaster[segment.status.grandmaster] += Span(overlap.start, overlap.end);
      });
  const NodeIndex standby = network.get_scenario().nodes[node].parents[parent_index].node;
  SpanSet untraceable;
  for (const auto& [grandmaster, weighted] : weighted_by_grandmaster) {
    const TimeSpan window{lower(weighted) - kTraceabilityWindow, upper(weighted)};
    untraceable += list_expired_spans(network, standby, grandmaster, weighted,
                                      list_traced_spans(network, standby, grandmaster, window));
  }
  return untraceable;
}

}  // namespace

HistoryChecks::HistoryChecks(const NetworkHistory& history, NodeIndex node)
    : network_(history),
      scenario_(history.get_scenario()),
      node_(node),
      history_(history.get_node(node)),
      excuses_(history, node) {
  trace_chains();
}

void HistoryChecks::trace_chains() {
  SpansByGrandmaster traced;
  const TimeSpan whole_run{0s, network_.get_end_time()};
  SpanSet standby_cycles = network_.list_cycle_spans(node_);
  network_.visit_chains(node_, whole_run, [&](std::span<const NodeIndex> chain, Span span) {
    // Only the member with the lowest index reports a cycle.
    if (chain.size() > 1 && chain.back() == node_ && std::ranges::min(chain) == node_) {
      loops_.push_back({Promise::kLoop, node_, span.lower(),
                        fmt::format("cycle {} for {:.6f} s", format_chain(scenario_, chain),
                                    to_seconds(get_length(span)))});
      standby_cycles -= span;
    }
    const SpanSet healthy = network_.compute_healthy_spans(chain, span);
    if (healthy.empty()) return;
    healthy_locks_ += healthy - network_.list_chain_outages(chain);
    traced[chain.back()] += healthy;
  });
  for (const Span& span : standby_cycles) {
    loops_.push_back({Promise::kLoop, node_, span.lower(),
                      fmt::format("cycle through a weighted standby for {:.6f} s",
                                  to_seconds(get_length(span)))});
  }
  healthy_locks_ &= history_.locked;
  untraceable_ = list_untraceable_spans(std::move(traced));
}

SpanSet HistoryChecks::list_untraceable_spans(SpansByGrandmaster traced) const {
  SpanSet untraceable;
  SpanSet consistent;  // Traced to the grandmaster that the node published at the same instant.
  const auto visit_segment = [&](const StatusSegment& segment, TimeSpan overlap) {
    const NodeIndex grandmaster = segment.status.grandmaster;
    const Span span(overlap.start, overlap.end);
    const SpanSet recent =
        traced[grandmaster] & Span(span.lower() - kTraceabilityWindow, span.upper());
    consistent += recent & span;
    if (!segment.status.is_locked()) return;
    untraceable += list_expired_spans(network_, node_, grandmaster, SpanSet(span), recent);
  };
  history_.status_log->visit_segments({0s, network_.get_end_time()}, visit_segment);
  // A new lock may be on a chain that has just broken. The check above limits its first 2 s.
  SpanSet allowed = extend_by_traceability_window(consistent);
  for (const Span& lock : history_.locked) {
    allowed += Span(lock.lower(), lock.lower() + kTraceabilityWindow);
  }
  return untraceable + (history_.locked - allowed);
}

std::vector<Failure> HistoryChecks::list_failures(std::vector<Failure> read_failures) const {
  std::vector<Failure> failures = std::move(read_failures);
  for (Failure& failure : failures) {
    failure.excused = contains(excuses_.get_excused_spans(failure.promise), failure.time);
    failure.is_below_ramp = excuses_.is_excused_only_by_ramp(failure.promise, failure.time);
    failure.follows_false_edit = excuses_.is_excused_only_by_edit(failure.promise, failure.time);
  }
  failures.insert(failures.end(), loops_.begin(), loops_.end());
  check_traceability(failures);
  check_standby_traceability(failures);
  check_early_service(failures);
  return failures;
}

void HistoryChecks::check_traceability(std::vector<Failure>& failures) const {
  const SpanSet excused = excuses_.get_excused_spans(Promise::kTraceability);
  for (const Span& span : SpanSet(untraceable_ & excused)) {
    failures.push_back(
        {.promise = Promise::kTraceability, .node = node_, .time = span.lower(), .excused = true});
  }
  for (const Span& span : untraceable_ - excused) {
    const ScenarioTime time = span.lower();
    const NodeIndex grandmaster = history_.status_log->find_status(time).grandmaster;
    network_.visit_chains(node_, {time, time + 1ns}, [&](auto chain, Span /*span*/) {
      failures.push_back(
          {Promise::kTraceability, node_, time,
           fmt::format(
               "locked for {:.3f} s without a healthy chain to grandmaster \"{}\"; chain {}",
               to_seconds(get_length(span)), get_node_name(scenario_, grandmaster),
               format_chain(scenario_, chain))});
    });
  }
}

void HistoryChecks::check_standby_traceability(std::vector<Failure>& failures) const {
  const SpanSet excused = excuses_.get_excused_spans(Promise::kTraceability);
  const std::vector<ParentLink>& parents = scenario_.nodes[node_].parents;
  for (std::size_t index = 0; index < parents.size(); ++index) {
    const SpanSet spans = list_untraceable_standby_spans(network_, node_, index) - untraceable_;
    for (const bool is_excused : {true, false}) {
      for (const Span& span : is_excused ? SpanSet(spans & excused) : spans - excused) {
        failures.push_back(
            {.promise = Promise::kTraceability,
             .node = node_,
             .time = span.lower(),
             .detail = fmt::format(
                 "locked for {:.3f} s with a weight on standby \"{}\", which has no "
                 "healthy chain to the published grandmaster",
                 to_seconds(get_length(span)), get_node_name(scenario_, parents[index].node)),
             .excused = is_excused});
      }
    }
  }
}

void HistoryChecks::check_early_service(std::vector<Failure>& failures) const {
  if (!scenario_.nodes[node_].serves_after_lock()) return;
  for (const ProcessRun& run : history_.runs) {
    if (!run.first_service) continue;
    if (*run.first_service + kServiceTolerance >= run.first_lock.value_or(kNever)) continue;
    failures.push_back({Promise::kEarlyService, node_, *run.first_service,
                        fmt::format("served without a lock since its start at {:.3f} s",
                                    to_seconds(run.span.start))});
  }
}

std::vector<Span> HistoryChecks::list_recoveries() const {
  if (scenario_.events.empty() || history_.locked.empty() ||
      !scenario_.nodes[node_].lock_required) {
    return {};
  }
  const ScenarioTime start =
      std::max(scenario_.events.front().span.start, history_.locked.begin()->lower());
  const SpanSet expected =
      history_.active & history_.working_path & Span(start, network_.get_end_time());
  SpanSet outages;
  for (const Span& outage : expected - select_stable_locks(network_, node_, healthy_locks_)) {
    if (outage.upper() <= scenario_.warmup) continue;
    // A fault that leaves the chain intact takes a moment to end the lock. Count from the fault.
    const std::optional<EventEdge> edge =
        find_cause(network_, node_, {outage.lower(), outage.upper()});
    const bool follows_event = edge && outage.lower() - edge->time <= kTraceabilityWindow;
    outages += Span(follows_event ? edge->time : outage.lower(), outage.upper());
  }
  outages &= expected;
  return {outages.begin(), outages.end()};
}

}  // namespace synctree::lab
