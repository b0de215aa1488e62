#include "lab/model/config_edits.hpp"

#include <algorithm>

#include "lab/model/path_limits.hpp"
#include "lab/model/timeline.hpp"
#include "proof/premises.hpp"

namespace synctree::lab {
namespace {

bool names_parent(const ScenarioEvent& event, const ParentConfig& parent) {
  return event.has_peer(AddressPlan{}.to_node_index(parent.endpoint.address));
}

/// A limit that is not declared stays so.
void add_to_limit(std::optional<double>& limit, double change, double minimum = 0) {
  if (limit) limit = std::max(*limit + change, minimum);
}

void apply_reload_keys(const ScenarioEvent& event, const ConfigEdit& edit, NodeConfig& config) {
  config.max_reference_error_ns = std::max(config.max_reference_error_ns + edit.max_error_ns, 0.0);
  for (ParentConfig& parent : config.parents) {
    if (!names_parent(event, parent)) continue;
    add_to_limit(parent.path.max_asymmetry_ns, edit.max_asymmetry_ns);
    add_to_limit(parent.path.max_asymmetry_change_ns, edit.max_asymmetry_change_ns);
    add_to_limit(parent.path.max_round_trip_change_ns, edit.max_round_trip_change_ns);
    add_to_limit(parent.path.min_round_trip_ns, edit.min_round_trip_ns);
    add_to_limit(parent.path.floor_window_s, edit.floor_window_s, 1);
    add_to_limit(parent.third_party.max_error_ns, edit.max_error_ns);
    parent.delay_asymmetry_ns += edit.delay_asymmetry_ns;
    parent.local_priority = static_cast<std::uint8_t>(
        std::clamp(parent.local_priority + edit.local_priority, 1.0, 255.0));
  }
}

void apply_restart_keys(const ConfigEdit& edit, NodeConfig& config) {
  config.max_timestamp_error_ns =
      std::max(config.max_timestamp_error_ns + edit.max_timestamp_error_ns, 0.0);
  config.oscillator.max_offset_ppb *= edit.oscillator_scale.max_offset_ppb;
  config.oscillator.max_drift_ppb_per_s *= edit.oscillator_scale.max_drift_ppb_per_s;
  config.oscillator.max_wander_ppb *= edit.oscillator_scale.max_wander_ppb;
}

void commission_parents(const Scenario& scenario, NodeIndex node, ScenarioTime time,
                        NodeConfig& config) {
  const ScenarioNode& entry = scenario.nodes[node];
  for (const ScenarioEvent& event : scenario.list_events(entry)) {
    if (!event.edit.is_commissioned || !event.span.contains(time)) continue;
    for (std::size_t index = 0; index < entry.parents.size(); ++index) {
      if (event.has_peer(entry.parents[index].node))
        config.parents[index].path = compute_path_limits(scenario, entry.parents[index].link, true);
    }
  }
}

/// Returns the time of the last change that `event` has made to the running configuration, or 0.
EditTime find_edit_time(const ScenarioEvent& event, ScenarioTime start_time, ScenarioTime time) {
  if (event.action != EventAction::kReconfigure) return 0;
  NodeConfig config;
  apply_restart_keys(event.edit, config);
  const bool needs_restart = config.oscillator != NodeConfig{}.oscillator ||
                             config.max_timestamp_error_ns != NodeConfig{}.max_timestamp_error_ns;
  const ScenarioTime read_time = needs_restart ? start_time : time;
  const ScenarioTime edge = event.span.end <= read_time ? event.span.end : event.span.start;
  // An edit that is in force at 0 s is a day old. Those of the first nodes are the newest.
  if (edge == 0s) return to_edit_time(to_reference_time(-24h - event.nodes.front() * 1s));
  return edge <= read_time ? to_edit_time(to_reference_time(edge)) : 0;
}

void remove_narrowing(ConfigEdit& edit) {
  for (double* change :
       {&edit.max_asymmetry_ns, &edit.max_asymmetry_change_ns, &edit.max_round_trip_change_ns,
        &edit.floor_window_s, &edit.max_error_ns, &edit.max_timestamp_error_ns}) {
    *change = std::max(*change, 0.0);
  }
  edit.min_round_trip_ns = std::min(edit.min_round_trip_ns, 0.0);
  edit.delay_asymmetry_ns = 0;
  auto& [offset_scale, drift_scale, wander_scale] = edit.oscillator_scale;
  for (double* scale : {&offset_scale, &drift_scale, &wander_scale}) *scale = std::max(*scale, 1.0);
}

}  // namespace

NodeConfig make_edited_config(const Scenario& scenario, NodeIndex node, ScenarioTime start_time,
                              ScenarioTime time) {
  NodeConfig config = make_node_config(scenario, node, {});
  commission_parents(scenario, node, time, config);
  for (const ScenarioEvent& event : scenario.list_events(scenario.nodes[node])) {
    if (scenario.edit_times) {
      config.limits_edit_time_ms =
          std::max(config.limits_edit_time_ms, find_edit_time(event, start_time, time));
    }
    if (event.span.contains(start_time)) apply_restart_keys(event.edit, config);
    if (!event.span.contains(time)) continue;
    apply_reload_keys(event, event.edit, config);
    if (event.edit.removes_parents) {
      std::erase_if(config.parents,
                    [&](const ParentConfig& parent) { return names_parent(event, parent); });
    }
  }
  return config;
}

std::vector<ConfigPeriod> list_config_periods(const Scenario& scenario, NodeIndex node) {
  if (std::ranges::none_of(scenario.nodes[node].events, [&](std::uint32_t index) {
        return scenario.events[index].action == EventAction::kReconfigure;
      })) {
    return {};
  }
  std::vector<ConfigPeriod> periods;
  ScenarioTime start_time{};
  for (const Transition& transition : list_transitions(scenario, node)) {
    if (transition.time >= scenario.duration) break;
    if (transition.type == TransitionType::kStart) {
      start_time = transition.time;
    } else if (transition.type != TransitionType::kReload) {
      continue;
    }
    if (!periods.empty()) periods.back().span.end = transition.time;
    periods.push_back(
        {{transition.time}, make_edited_config(scenario, node, start_time, transition.time)});
  }
  return periods;
}

NodeConfig make_widest_config(const Scenario& scenario, NodeIndex node) {
  NodeConfig config = make_node_config(scenario, node, {});
  for (const ScenarioEvent& event : scenario.list_events(scenario.nodes[node])) {
    ConfigEdit edit = event.edit;
    remove_narrowing(edit);
    apply_restart_keys(edit, config);
    apply_reload_keys(event, edit, config);
  }
  return config;
}

}  // namespace synctree::lab
