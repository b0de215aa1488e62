#include "lab/checker/liveness_checks.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/icl/interval_map.hpp>

#include "lab/checker/event_lookup.hpp"
#include "lab/checker/surveys.hpp"
#include "lab/model/declared_limits.hpp"
#include "lab/model/path.hpp"
#include "lab/model/timeline.hpp"

namespace synctree::lab {
namespace {

/// A shorter gap in a working path expires no lease or grant, so it is only a loss of packets.
constexpr Duration kMinPathGap = 1s;

SpanSet fill_short_gaps(SpanSet path) {
  if (path.empty()) return path;
  for (const Span& gap : SpanSet(Span(lower(path), upper(path))) - path) {
    if (get_length(gap) < kMinPathGap) path += gap;
  }
  return path;
}

/// An event without an undo ends once its change is complete. A silent fault without an undo never
/// ends, except for a phase step of an oscillator whose phase is arbitrary.
ScenarioTime find_event_end(const Scenario& scenario, const ScenarioEvent& event) {
  if (event.span.end < scenario.duration) {
    return event.action == EventAction::kReferenceLoss ? compute_reference_return(event)
                                                       : event.span.end + event.ramp;
  }
  const auto is_grandmaster = [&](NodeIndex node) {
    return scenario.nodes[node].role == Role::kGrandmaster;
  };
  const bool is_instantaneous =
      event.action == EventAction::kPhaseStep && std::ranges::none_of(event.nodes, is_grandmaster);
  return is_silent_fault(event.action) && !is_instantaneous ? kNever
                                                            : event.span.start + event.ramp;
}

/// Returns whether `limit` is declared for `node`, its oscillator class or a class of its links.
bool is_limit_of_node(const Scenario& scenario, NodeIndex node, const BrokenLimit& limit) {
  const ScenarioNode& entry = scenario.nodes[node];
  const auto has_scope = [&](std::string_view table, std::string_view name) {
    return limit.key.starts_with(fmt::format("{}.{}.", table, name));
  };
  return has_scope("node", entry.name) ||
         has_scope("oscillator", scenario.oscillator_classes[entry.oscillator_class].name) ||
         std::ranges::any_of(entry.parents, [&](const ParentLink& parent) {
           return has_scope("link",
                            scenario.link_classes[scenario.links[parent.link].link_class].name);
         });
}

/// Returns whether `start` changed.
bool merge_recovery_start(const RecoveryStart& other, RecoveryStart& start) {
  const RecoveryStart merged{std::max(start.time, other.time),
                             start.follows_broken_limit || other.follows_broken_limit};
  return std::exchange(start, merged) != merged;
}

/// A running daemon reads neither its state file nor its checkpoint file, and a priority changes no
/// limit.
bool can_end_lock(const ScenarioEvent& event) {
  if (event.action == EventAction::kReconfigure) return changes_limits(event.edit);
  return event.files.empty() || std::ranges::count(event.files, NodeFile::kPage) > 0;
}

/// Returns whether a node of the chain that starts at `node` has a `frequency_ramp` at `time`.
bool has_ramp_on_chain(const NetworkHistory& network, NodeIndex node, ScenarioTime time) {
  const Scenario& scenario = network.get_scenario();
  bool found = false;
  network.visit_chains(node, {time, time + 1ns}, [&](auto chain, Span /*span*/) {
    for (const NodeIndex member : chain) {
      for (const ScenarioEvent& event : scenario.list_events(scenario.nodes[member]))
        found |= event.action == EventAction::kFrequencyRamp && event.span.contains(time);
    }
  });
  return found;
}

bool has_event_on_chain(const NetworkHistory& network, NodeIndex node, Span lock) {
  const Scenario& scenario = network.get_scenario();
  bool found = false;
  network.visit_chains(node, {lock.lower(), lock.upper()}, [&](auto chain, Span /*span*/) {
    for (const NodeIndex member : chain) {
      for (const ScenarioEvent& event : scenario.list_events(scenario.nodes[member])) {
        if (!can_end_lock(event)) continue;
        for (const ScenarioTime edge : {event.span.start, event.span.end}) {
          found = found || (lock.lower() < edge && edge <= lock.upper());
        }
      }
    }
  });
  return found;
}

}  // namespace

std::vector<RecoveryStart> list_recovery_starts(const Scenario& scenario) {
  std::vector<RecoveryStart> starts(scenario.nodes.size());
  RecoveryStart last_event;
  for (const ScenarioEvent& event : scenario.events) {
    if (event.span.start >= scenario.duration) break;
    const ScenarioTime end = find_event_end(scenario, event);
    merge_recovery_start({end == kNever ? event.span.start : end}, last_event);
    if (!is_silent_fault(event.action)) continue;
    for (const NodeIndex node : event.nodes) merge_recovery_start({end, true}, starts[node]);
  }
  for (const BrokenLimit& limit : find_broken_limits(scenario)) {
    for (NodeIndex node = 0; node < starts.size(); ++node) {
      if (is_limit_of_node(scenario, node, limit))
        merge_recovery_start({limit.end_time, true}, starts[node]);
    }
  }
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    for (NodeIndex node = 0; node < starts.size(); ++node) {
      for (const ParentLink& parent : scenario.nodes[node].parents)
        has_changed |= merge_recovery_start(starts[parent.node], starts[node]);
    }
  }
  for (RecoveryStart& start : starts) merge_recovery_start(last_event, start);
  return starts;
}

SpanSet select_stable_locks(const NetworkHistory& network, NodeIndex node, const SpanSet& locks) {
  SpanSet stable;
  for (const Span& lock : locks) {
    if (get_length(lock) >= kStableLockDuration || lock.upper() >= network.get_end_time() ||
        has_event_on_chain(network, node, lock)) {
      stable += lock;
    }
  }
  return stable;
}

LivenessChecks::LivenessChecks(const NetworkHistory& network, NodeIndex node,
                               const RecoveryStart& recovery_start)
    : network_(network),
      scenario_(network.get_scenario()),
      node_(node),
      history_(network.get_node(node)),
      excuses_(network, node) {
  if (scenario_.nodes[node].lock_required) {
    outages_ = (history_.active & fill_short_gaps(history_.surveyed_path)) -
               select_stable_locks(network, node, history_.locked) - list_undecidable_spans();
  }
  check_availability();
  check_relock();
  if (0s <= recovery_start.time && recovery_start.time < scenario_.duration)
    check_recovery(recovery_start);
}

void LivenessChecks::check_availability() {
  const Duration timeout = std::max(scenario_.warmup, kMinAvailabilityTimeout);
  for (const ProcessRun& run : history_.runs) {
    const SpanSet waits = outages_ & Span(run.span.start, run.first_lock.value_or(run.span.end));
    for (const Span& wait : waits) check_timeout(Promise::kAvailability, wait, timeout);
  }
}

void LivenessChecks::check_relock() {
  if (history_.locked.empty()) return;
  for (const Span& wait : SpanSet(outages_ & Span(history_.locked.begin()->upper(), kNever))) {
    check_timeout(Promise::kRelock, wait, kRelockTimeout + compute_slew_duration(wait));
  }
}

void LivenessChecks::check_recovery(const RecoveryStart& start) {
  if (history_.locked.empty()) return;
  Duration survey_duration{};
  for (const ParentLink& parent : scenario_.nodes[node_].parents) {
    survey_duration = std::max(survey_duration, compute_survey_duration(scenario_, parent.link));
  }
  const Span remainder(std::max(start.time + survey_duration, history_.locked.begin()->lower()),
                       kNever);
  for (const Span& span : SpanSet(history_.active & history_.surveyed_path & remainder)) {
    ScenarioTime deadline =
        span.lower() + kRecoveryTimeout + compute_slew_duration({start.time, span.upper()});
    if (deadline >= span.upper()) continue;
    if (const SpanSet excess = history_.outside_bound & Span(deadline, span.upper());
        !excess.empty()) {
      const TimeSpan wait{lower(excess), upper(excess)};
      const std::string detail =
          fmt::format("outside its bound until {:.3f} s; the last fault ended at {:.3f} s",
                      to_seconds(wait.end), to_seconds(start.time));
      misses_.push_back({.failure = {Promise::kRecovery, node_, wait.start, detail},
                         .wait = wait,
                         .exceeds_bound = true});
      continue;
    }
    std::vector<LockedSource> sources;
    if (start.follows_broken_limit && scenario_.nodes[node_].role != Role::kGrandmaster) {
      sources = list_locked_sources(deadline);
      if (!spans_two_grandmasters(sources)) {
        sources.clear();
        deadline += kAdoptionTimeout;
      }
    }
    // An outage that has only just begun at the deadline has the timeout of `relock`.
    if (const auto outage = outages_.find(deadline); outage != outages_.end()) {
      const Span wait = *outage & span;
      check_timeout(Promise::kRecovery, wait, std::max(deadline - wait.lower(), kRelockTimeout),
                    sources);
    }
  }
}

void LivenessChecks::check_timeout(Promise promise, Span wait, Duration timeout,
                                   const std::vector<LockedSource>& independent_sources) {
  for (const Span& gap : SpanSet(wait) - history_.surveyed_path) timeout += get_length(gap);
  if (get_length(wait) <= timeout) return;
  const ScenarioTime expiry = wait.lower() + timeout;
  const std::vector<LockedSource> sources = list_locked_sources(expiry);
  std::vector<LockedSource> unfaulted_sources = sources;
  std::erase_if(unfaulted_sources, [&](const LockedSource& source) {
    return has_ramp_on_chain(network_, source.parent.node, expiry);
  });
  SpanSet excuses = promise == Promise::kRelock && spans_two_grandmasters(unfaulted_sources)
                        ? excuses_.list_outvoted_relock_spans()
                        : excuses_.get_excused_spans(promise);
  // Only a second grandmaster tells a fault of the node's oscillator from one of the first.
  if (promise != Promise::kRecovery && !spans_two_grandmasters(sources)) {
    excuses += excuses_.get_whole_own_faults();
  }
  SpanSet counted(wait);
  for (const Span& excuse : excuses) {
    counted -= Span(excuse.lower(), excuse.upper() - kExcuseDuration);
  }
  ScenarioTime deadline = find_deadline(counted, timeout);
  if (const auto excuse = excuses.find(deadline); excuse != excuses.end()) {
    deadline = excuse->upper();
  }
  const std::string detail =
      fmt::format("no {} lock on a working path from {:.3f} s to {:.3f} s, limit {:.1f} s",
                  promise == Promise::kAvailability ? "first" : "stable", to_seconds(wait.lower()),
                  to_seconds(wait.upper()), to_seconds(timeout));
  misses_.push_back({.failure = {promise, node_, deadline, detail, 1, deadline >= wait.upper()},
                     .wait = {wait.lower(), wait.upper()},
                     .timeout = deadline - wait.lower(),
                     .independent_sources = independent_sources,
                     .max_abs_error_ns = find_max_error_ns(wait)});
}

double LivenessChecks::find_max_error_ns(Span span) const {
  double error_ns = 0;
  history_.status_log->visit_segments({span.lower(), span.upper()},
                                      [&](const StatusSegment& segment, TimeSpan /*overlap*/) {
                                        error_ns = std::max(error_ns, segment.max_abs_error_ns);
                                      });
  return error_ns;
}

Duration LivenessChecks::compute_slew_duration(Span span) const {
  return round_to_duration(
      std::min(find_max_error_ns(span) / kMaxSlewRatio, to_nanoseconds(kNever)));
}

SpanSet LivenessChecks::list_undecidable_spans() const {
  using Counts =
      boost::icl::interval_map<ScenarioTime, int, boost::icl::partial_absorber, std::less,
                               boost::icl::inplace_plus, boost::icl::inter_section, Span>;
  const std::vector<ParentLink>& parents = scenario_.nodes[node_].parents;
  SpanSet contested;
  for (const ParentLink& parent : parents) {
    const SpanSet& wrong = network_.get_node(parent.node).outside_bound;
    if (!wrong.empty()) contested += wrong & network_.list_service_spans(node_, parent);
  }
  if (contested.empty()) return {};
  // Correct sources minus wrong ones.
  Counts margins;
  for (const ParentLink& parent : parents) {
    const SpanSet service = network_.list_service_spans(node_, parent);
    const SpanSet& wrong = network_.get_node(parent.node).outside_bound;
    for (const Span& span : service - wrong) margins += std::pair{span, 1};
    for (const Span& span : SpanSet(service & wrong)) margins += std::pair{span, -1};
  }
  for (const auto& [span, margin] : margins) {
    if (margin > 0) contested -= span;
  }
  for (const Span& lock : history_.locked) {
    contested -= Span(lock.lower(), find_next_power_cycle(scenario_, node_, lock.lower()));
  }
  return contested;
}

std::vector<LockedSource> LivenessChecks::list_locked_sources(ScenarioTime time) const {
  std::vector<LockedSource> sources;
  for (const ParentLink& parent : scenario_.nodes[node_].parents) {
    const PublishedStatus& status = network_.get_node(parent.node).status_log->find_status(time);
    if (status.is_locked() && contains(network_.list_service_spans(node_, parent), time) &&
        std::ranges::none_of(describe_path(scenario_, parent.link, node_).shifts,
                             [&](const DelayShift& shift) { return shift.span.start <= time; })) {
      sources.push_back({parent, status.grandmaster});
    }
  }
  return sources;
}

}  // namespace synctree::lab
