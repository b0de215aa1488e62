#include "lab/checker/false_edits.hpp"

#include <algorithm>
#include <cmath>

#include "lab/model/declared_limits.hpp"
#include "ptp/wire/message.hpp"

namespace synctree::lab {
namespace {

/// A running node publishes a decision within this time.
constexpr Duration kPublicationDelay = 250ms;

/// Returns the whole seconds from the start of `span` until a node has published what it knew at
/// its end.
Span extend_to_publication(const NodeHistory& node, TimeSpan span) {
  ScenarioTime end = kNever;
  for (const Span& active : SpanSet(node.active & Span(span.end, kNever))) {
    if (get_length(active) < kPublicationDelay) continue;
    end = std::chrono::ceil<std::chrono::seconds>(active.lower() + kPublicationDelay);
    break;
  }
  return {std::chrono::floor<std::chrono::seconds>(span.start), end};
}

/// Returns a time by which an answer that left after `time` has arrived. The answers of the first
/// of `answer_seconds` may have waited in a socket.
ScenarioTime find_answer_time(const SpanSet& answer_seconds, ScenarioTime time) {
  return std::min(find_deadline(answer_seconds & Span(time, kNever), 1s) + 1s, kNever);
}

/// Returns `span`, as extended by `extend_span`. A restored page from that time brings the false
/// time back, so the next start counts as another such span.
SpanSet include_restored_pages(const NetworkHistory& history, NodeIndex node, TimeSpan span,
                               const std::function<Span(TimeSpan)>& extend_span) {
  const Scenario& scenario = history.get_scenario();
  const std::vector<ProcessRun>& runs = history.get_node(node).runs;
  SpanSet spans(extend_span(span));
  for (const ScenarioEvent& event : scenario.list_events(scenario.nodes[node])) {
    if (event.action != EventAction::kRestoreFiles || !contains(spans, event.backup_time) ||
        std::ranges::count(event.files, NodeFile::kPage) == 0) {
      continue;
    }
    const auto run = std::ranges::find_if(runs, [&](const ProcessRun& candidate) {
      return candidate.span.start >= event.span.start;
    });
    if (run != runs.end()) spans += extend_span({run->span.start, run->span.start});
  }
  return spans;
}

/// Returns how far the false `edit` of one node can move a set that it has shaped for `duration_s`.
double compute_edit_error_ns(const ConfigEdit& edit, const OscillatorLimits& declared,
                             double duration_s) {
  const OscillatorLimits& scale = edit.oscillator_scale;
  const double rate_ppb =
      declared.max_offset_ppb * std::fdim(1, scale.max_offset_ppb) +
      2 * declared.max_wander_ppb * std::fdim(1, scale.max_wander_ppb) +
      declared.max_drift_ppb_per_s * std::fdim(1, scale.max_drift_ppb_per_s) * duration_s / 2;
  // Such a floor can be false by a whole round trip, of which the set moves by half.
  const bool has_measured_floor = edit.is_commissioned || edit.floor_window_s != 0;
  return std::abs(edit.max_asymmetry_ns) + std::abs(edit.max_asymmetry_change_ns) +
         std::abs(edit.max_round_trip_change_ns) + std::abs(edit.min_round_trip_ns) +
         std::abs(edit.delay_asymmetry_ns) + std::abs(edit.max_error_ns) +
         2 * std::abs(edit.max_timestamp_error_ns) + rate_ppb * duration_s +
         (has_measured_floor ? to_nanoseconds(kMaxRoundTrip) / 2 : 0);
}

}  // namespace

double compute_max_edit_error_ns(const Scenario& scenario) {
  double error_ns = 0;
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    const ScenarioNode& entry = scenario.nodes[node];
    const SpanSet false_spans = to_span_set(list_false_edit_spans(scenario, node));
    for (const ScenarioEvent& event : scenario.list_events(entry)) {
      if (event.action != EventAction::kReconfigure ||
          !intersects(false_spans, Span(event.span.start, event.span.end)))
        continue;
      error_ns += compute_edit_error_ns(
          event.edit, scenario.oscillator_classes[entry.oscillator_class].declared,
          to_seconds(scenario.duration - event.span.start));
    }
  }
  return error_ns;
}

std::vector<SpanSet> list_false_limit_spans(const NetworkHistory& history,
                                            std::span<const ExchangeSeconds* const> exchanges) {
  const Scenario& scenario = history.get_scenario();
  std::vector<SpanSet> spans(scenario.nodes.size());
  for (NodeIndex node = 0; node < spans.size(); ++node) {
    for (const TimeSpan& span : list_false_edit_spans(scenario, node))
      spans[node] += include_restored_pages(
          history, node, span,
          std::bind_front(extend_to_publication, std::cref(history.get_node(node))));
  }
  // Each round adds one hop, and no chain visits a relay twice.
  std::vector<SpanSet> previous;
  for (std::uint32_t hop = 0; hop <= scenario.count_nodes(Role::kRelay) && spans != previous;
       ++hop) {
    previous = spans;
    for (NodeIndex node = 0; node < spans.size(); ++node) {
      const std::vector<ParentLink>& parents = scenario.nodes[node].parents;
      for (std::size_t index = 0; index < parents.size(); ++index) {
        if (previous[parents[index].node].empty()) continue;
        const ParentSeconds& seconds = exchanges[node]->at(index);
        const auto extend_span = [&](TimeSpan span) {
          return extend_to_publication(history.get_node(node),
                                       {span.start, find_answer_time(seconds.answers, span.end)});
        };
        for (const Span& span : previous[parents[index].node]) {
          // A reply can arrive in the second after it left.
          const SpanSet used =
              seconds.exchanges & Span(span.lower(), std::min(span.upper() + 1s, kNever));
          if (used.empty()) continue;
          spans[node] +=
              include_restored_pages(history, node, {lower(used), span.upper()}, extend_span);
        }
      }
    }
  }
  return spans;
}

}  // namespace synctree::lab
