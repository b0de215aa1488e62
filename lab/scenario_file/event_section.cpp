// Reads the `event` array and resolves its patterns.
#include "lab/model/timeline.hpp"
#include "lab/scenario_file/sections.hpp"

namespace synctree::lab {
namespace {

constexpr std::size_t kMaxEventCount = 10'000;
/// Limits the memory of the compiled events: the sum over all events of the nodes that each names.
constexpr std::size_t kMaxEventTargetCount = 20'000'000;

/// A pattern that matches nothing is an error, unless `radio_scale` may have removed its radios.
std::vector<NodeIndex> resolve_patterns(const TomlValue& value, const Scenario& scenario) {
  const std::vector<TomlValue> patterns = value.to_array();
  if (patterns.empty()) value.throw_error("must contain at least one pattern");
  std::vector<NodeIndex> nodes;
  for (const TomlValue& pattern : patterns) {
    const std::vector<NodeIndex> matches = scenario.match_nodes({pattern.to_string()});
    if (matches.empty() && scenario.radio_scale >= 1) {
      pattern.throw_error(fmt::format("matches no node: {:?}", pattern.to_string()));
    }
    std::vector<NodeIndex> merged;
    std::ranges::set_union(nodes, matches, std::back_inserter(merged));
    nodes = std::move(merged);
  }
  return nodes;
}

void read_crash(const TomlTable& table, ScenarioEvent& event) {
  if (const auto disk = table.find_value("disk")) event.disk = read_enum(*disk, DiskState::kEmpty);
  event.power_cycle = table.get_boolean("power_cycle", false);
  event.is_orderly = table.get_boolean("orderly", false);
}

void read_peers(const TomlTable& table, const Scenario& scenario, ScenarioEvent& event) {
  if (const auto peers = table.find_value("peers")) {
    event.peers = resolve_patterns(*peers, scenario);
  }
}

void read_partition(const TomlTable& table, const Scenario& scenario, ScenarioEvent& event) {
  read_peers(table, scenario, event);
  if (const auto direction = table.find_value("direction")) {
    event.direction = read_enum(*direction, PartitionDirection::kOut);
  }
}

void read_link_flap(const TomlTable& table, const Scenario& scenario, ScenarioEvent& event) {
  constexpr double kMinStepNs = 1e4;
  constexpr double kMinGrandmasterStepNs = 1e6;
  // The driver sets the PHC, which had TAI, to the system's UTC.
  const double default_step_ns = get_nic_profile(scenario.nic).link_flap_resets_phc ? -37e9 : 0;
  event.step_ns = table.get_number("step_ns", default_step_ns, kPhaseRange);
  if (event.step_ns == 0) return;
  if (std::abs(event.step_ns) < kMinStepNs) {
    table.throw_error("step_ns", fmt::format("must be 0 or at least {} in magnitude for link_flap; "
                                             "a smaller step is a phase_step",
                                             kMinStepNs));
  }
  if (std::abs(event.step_ns) >= kMinGrandmasterStepNs) return;
  for (const NodeIndex node : event.nodes) {
    if (scenario.nodes[node].role != Role::kGrandmaster) continue;
    table.throw_error(
        "step_ns",
        fmt::format("must be 0 or at least {} in magnitude for a link_flap of the grandmaster {:?}",
                    kMinGrandmasterStepNs, scenario.nodes[node].name));
  }
}

void read_set_burst(const TomlTable& table, const Scenario& scenario, ScenarioEvent& event) {
  event.burst_down = find_burst_class(table, "burst_down", scenario);
  event.burst_up = find_burst_class(table, "burst_up", scenario);
  if (!event.burst_down && !event.burst_up) {
    table.throw_error("burst_down", "or burst_up is required for set_burst");
  }
}

void read_reference_loss(const TomlTable& table, const Scenario& scenario, ScenarioEvent& event) {
  event.step_ppb = table.get_number("step_ppb", 0, kSignedFrequencyRange);
  for (const NodeIndex node : event.nodes) {
    if (scenario.nodes[node].role == Role::kGrandmaster || scenario.nodes[node].gnss_error_ns)
      continue;
    table.throw_error("nodes", fmt::format("must match only grandmasters and nodes with "
                                           "gnss_error_ns for reference_loss, got {:?}",
                                           scenario.nodes[node].name));
  }
}

void read_reconfigure(const TomlTable& table, const Scenario& scenario, ScenarioEvent& event) {
  constexpr NumberRange kChangeRange{-1e9, 1e9};
  constexpr NumberRange kScaleRange{0, 10};
  read_peers(table, scenario, event);
  const TomlTable added = table.get_table("add");
  const TomlTable scale = table.get_table("scale");
  event.edit = {
      .removes_parents = table.get_boolean("remove", false),
      .is_commissioned = table.get_boolean("commissioned", false),
      .max_asymmetry_ns = added.get_number("max_asymmetry_ns", 0, kChangeRange),
      .max_asymmetry_change_ns = added.get_number("max_asymmetry_change_ns", 0, kChangeRange),
      .max_round_trip_change_ns = added.get_number("max_round_trip_change_ns", 0, kChangeRange),
      .min_round_trip_ns = added.get_number("min_round_trip_ns", 0, kChangeRange),
      .floor_window_s = added.get_number("floor_window_s", 0, {-1e6, 1e6}),
      .delay_asymmetry_ns = added.get_number("delay_asymmetry_ns", 0, kChangeRange),
      .local_priority = added.get_number("local_priority", 0, {-127, 127}),
      .max_error_ns = added.get_number("max_error_ns", 0, kChangeRange),
      .max_timestamp_error_ns = added.get_number("max_timestamp_error_ns", 0, kChangeRange),
      .oscillator_scale = {scale.get_number("max_offset_ppb", 1, kScaleRange),
                           scale.get_number("max_drift_ppb_per_s", 1, kScaleRange),
                           scale.get_number("max_wander_ppb", 1, kScaleRange)}};
}

void read_file_operation(const TomlTable& table, ScenarioEvent& event) {
  if (event.span.end != kNever)
    table.throw_error("duration_s", fmt::format("is not allowed for {}", to_string(event.action)));
  event.span.end = event.span.start;
  for (const TomlValue& value : table.get_value("files").to_array())
    event.files.push_back(read_enum(value, NodeFile::kPage));
  if (event.files.empty()) table.throw_error("files", "must name at least one file");
  if (event.action != EventAction::kRestoreFiles) return;
  const double backup_s =
      table.get_value("backup_s").to_number({0, table.get_value("at_s").to_number(kTimeRange)});
  event.backup_time = from_seconds(backup_s);
  event.is_snapshot = table.get_boolean("snapshot", false);
}

void check_remaining_parents(const TomlTable& root, const Scenario& scenario,
                             const ScenarioEvent& removal) {
  for (const NodeIndex node : removal.nodes) {
    if (std::ranges::all_of(scenario.nodes[node].parents, [&](const ParentLink& parent) {
          return is_within_any(list_removals(scenario, node, parent.node), removal.span.start);
        })) {
      root.throw_error("event",
                       fmt::format("with remove = true leaves {:?} no parent at {:g} s",
                                   scenario.nodes[node].name, to_seconds(removal.span.start)));
    }
  }
}

void read_action_keys(const TomlTable& table, const Scenario& scenario, ScenarioEvent& event) {
  switch (event.action) {
    case EventAction::kCrash:
      return read_crash(table, event);
    case EventAction::kPause:
      return;
    case EventAction::kPartition:
      return read_partition(table, scenario, event);
    case EventAction::kLinkFlap:
      return read_link_flap(table, scenario, event);
    case EventAction::kSetLink:
      event.link_class = read_class_index(table.get_value("link"), scenario.link_classes, "link");
      return;
    case EventAction::kSetBurst:
      return read_set_burst(table, scenario, event);
    case EventAction::kShiftDelay:
      event.down_ns = table.get_number("down_ns", 0, kSignedDelayRange);
      event.up_ns = table.get_number("up_ns", 0, kSignedDelayRange);
      event.ramp = from_seconds(table.get_number("ramp_s", 0, kTimeRange));
      return;
    case EventAction::kPhaseStep:
      event.step_ns = table.get_value("step_ns").to_number(kPhaseRange);
      return;
    case EventAction::kFrequencyStep:
      event.step_ppb = table.get_value("step_ppb").to_number(kSignedFrequencyRange);
      return;
    case EventAction::kFrequencyRamp:
      event.ppb_per_s = table.get_value("ppb_per_s").to_number({-1e5, 1e5});
      return;
    case EventAction::kTemperatureRamp:
      event.c_per_min = table.get_value("c_per_min").to_number({-1000, 1000});
      return;
    case EventAction::kReferenceLoss:
      return read_reference_loss(table, scenario, event);
    case EventAction::kFrequencyReferenceLoss:
      for (const NodeIndex node : event.nodes) {
        if (scenario.nodes[node].frequency_reference) continue;
        table.throw_error("nodes", fmt::format("must have a frequency_reference, which {:?} lacks",
                                               scenario.nodes[node].name));
      }
      return;
    case EventAction::kReconfigure:
      return read_reconfigure(table, scenario, event);
    case EventAction::kDeleteFiles:
    case EventAction::kRestoreFiles:
      return read_file_operation(table, event);
  }
}

ScenarioEvent read_event(const TomlTable& table, const Scenario& scenario) {
  ScenarioEvent event;
  event.action = read_enum(table.get_value("action"), EventAction::kRestoreFiles);
  event.span.start = from_seconds(table.get_value("at_s").to_number(kTimeRange));
  if (const auto duration_s = table.find_number("duration_s", kTimeRange)) {
    event.span.end = event.span.start + from_seconds(*duration_s);
  }
  const TomlValue patterns = table.get_value("nodes");
  event.nodes = resolve_patterns(patterns, scenario);
  for (const TomlValue& pattern : patterns.to_array()) {
    event.node_patterns.push_back(pattern.to_string());
  }
  read_action_keys(table, scenario, event);
  event.spoofs_gnss = is_silent_fault(event.action) && table.get_boolean("gnss", false);
  for (const NodeIndex node : event.nodes) {
    if (event.needs_daemon() && scenario.nodes[node].is_vendor_radio) {
      patterns.throw_error(
          fmt::format("matches {:?}, a vendor radio, but the event needs synctreed",
                      scenario.nodes[node].name));
    }
    if (!event.spoofs_gnss || scenario.nodes[node].gnss_error_ns) continue;
    table.throw_error(
        "gnss", fmt::format("requires gnss_error_ns, which {:?} lacks", scenario.nodes[node].name));
  }
  return event;
}

}  // namespace

void read_events(const TomlTable& root, Scenario& scenario) {
  const std::vector<TomlValue> values = root.get_array("event");
  if (values.size() > kMaxEventCount) {
    root.throw_error("event",
                     fmt::format("has {} entries; the limit is {}", values.size(), kMaxEventCount));
  }
  std::size_t target_count = 0;
  for (const TomlValue& value : values) {
    scenario.events.push_back(read_event(value.to_table(), scenario));
    target_count += scenario.events.back().nodes.size();
    if (target_count > kMaxEventTargetCount) {
      value.throw_error(fmt::format("exceeds the limit of {} matched nodes over all events",
                                    kMaxEventTargetCount));
    }
  }
  std::ranges::stable_sort(scenario.events, {},
                           [](const ScenarioEvent& event) { return event.span.start; });
  for (std::uint32_t index = 0; index < scenario.events.size(); ++index) {
    for (const NodeIndex node : scenario.events[index].nodes) {
      scenario.nodes[node].events.push_back(index);
    }
  }
  for (const ScenarioEvent& event : scenario.events) {
    if (event.edit.removes_parents) check_remaining_parents(root, scenario, event);
  }
}

}  // namespace synctree::lab
