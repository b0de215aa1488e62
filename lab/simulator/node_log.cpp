#include "lab/simulator/node_log.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <system_error>

#include "lab/model/addressing.hpp"

namespace synctree::lab {
namespace {

constexpr std::string_view kAbsentValue = "-";

std::string format_optional(const std::optional<double>& value) {
  return value ? fmt::format("{:.1f}", *value) : std::string(kAbsentValue);
}

std::string format_parent(const ParentStatus& parent) {
  return fmt::format(
      "parent name={} active={} condition={:?} rate_hz={:g} offset_ns={} bound_ns={} "
      "frequency_ppb={} round_trip_floor_ns={} exchanges={} oscillator_faults={} route_changes={} "
      "assumed_round_trip_ns={} falseticker={}",
      parent.name, parent.active, std::string_view(to_string(parent.condition)), parent.rate_hz,
      format_optional(parent.offset_ns), format_optional(parent.bound_ns),
      format_optional(parent.frequency_ppb), format_optional(parent.round_trip_floor_ns),
      parent.exchange_count, parent.oscillator_fault_count, parent.route_change_count,
      format_optional(parent.assumed_round_trip_ns), to_string(parent.falseticker_reason));
}

}  // namespace

NodeLog::NodeLog(const Scenario& scenario, const NodeLogOptions& options)
    : scenario_(scenario), options_(options), nodes_(scenario.match_nodes(options.patterns)) {
  if (options.patterns.empty()) return;
  file_.open(options.path);
  flush_lines();
}

bool NodeLog::is_enabled(NodeIndex node) const { return std::ranges::binary_search(nodes_, node); }

void NodeLog::add_line(ScenarioTime time, NodeIndex node, std::string text) {
  const std::scoped_lock lock(mutex_);
  lines_.push_back({time, node, std::move(text)});
}

void NodeLog::add_event(ScenarioTime time, NodeIndex node, const NodeEvent& event) {
  add_line(time, node,
           fmt::format("{} state={} reason={:?} parent={} grandmaster={}", to_string(event.type),
                       to_string(event.state), std::string_view(to_string(event.reason)),
                       event.parent_name.empty() ? kAbsentValue : event.parent_name,
                       get_node_name(event.grandmaster)));
}

void NodeLog::add_status(ScenarioTime time, NodeIndex node, const NodeStatus& status) {
  add_line(time, node,
           fmt::format("status state={} reason={:?} error_ns={} bound_ns={:.0f} parent={} "
                       "grandmaster={} serving={} disputed={} active_clients={} standby_clients={}",
                       to_string(status.clock.state), std::string_view(to_string(status.reason)),
                       (status.clock.time - to_reference_time(time)).count(), status.clock.bound_ns,
                       get_node_name(status.clock.parent), get_node_name(status.clock.grandmaster),
                       status.serving, status.disputed, status.server.active_client_count,
                       status.server.standby_client_count));
  for (const ParentStatus& parent : status.parents) add_line(time, node, format_parent(parent));
}

void NodeLog::flush_lines() {
  if (options_.patterns.empty()) return;
  std::ranges::stable_sort(lines_, {},
                           [](const Line& line) { return std::pair(line.time, line.node); });
  for (const Line& line : lines_) {
    file_ << fmt::format("{:.6f} {} {}\n", to_seconds(line.time), scenario_.nodes[line.node].name,
                         line.text);
  }
  lines_.clear();
  if (!file_.flush()) {
    throw fmt::system_error(errno, "cannot write {}", options_.path.string());
  }
}

std::string_view NodeLog::get_node_name(ClockIdentity identity) const {
  const auto node = find_node(scenario_, identity);
  return node ? scenario_.nodes[*node].name : kAbsentValue;
}

}  // namespace synctree::lab
