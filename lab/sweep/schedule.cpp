#include "lab/sweep/schedule.hpp"

#include <fmt/ranges.h>

#include <algorithm>

namespace synctree::lab {
namespace {

class ScheduleFormatter {
 public:
  explicit ScheduleFormatter(const Schedule& schedule) : schedule_(schedule) {}

  std::string format_node(const ScheduleNode& node) {
    std::string text = fmt::format(R"(name = "{}", role = "{}")", node.name, to_string(node.role));
    if (!node.parents.empty()) text += fmt::format(", parents = {}", list_names(node.parents));
    text += define_class("oscillator", "oscillator", node.name, node.oscillator);
    text += define_class("frequency_reference", "oscillator", node.name + "-synce",
                         node.frequency_reference);
    text += define_path_classes(node, node.name);
    return fmt::format("  {{ {}{} }},\n", text, node.keys);
  }

  std::string format_event(const ScheduleEvent& event, std::size_t index) {
    std::string text = fmt::format(R"(at_s = {:.3f}, action = "{}", nodes = {})", event.start_s,
                                   to_string(event.action), list_names(event.targets));
    if (event.duration_s) text += fmt::format(", duration_s = {:.3f}", *event.duration_s);
    if (event.ramp_s > 0) text += fmt::format(", ramp_s = {:.3f}", event.ramp_s);
    text += define_path_classes(event, fmt::format("event-{}", index));
    return fmt::format("  {{ {}{} }},\n", text, event.keys);
  }

  [[nodiscard]] const std::string& get_classes() const { return classes_; }

 private:
  [[nodiscard]] std::vector<std::string> list_names(const auto& indices) const {
    std::vector<std::string> names;
    names.reserve(indices.size());
    for (const std::size_t index : indices) names.push_back(schedule_.nodes[index].name);
    return names;
  }

  /// Returns the `key` that refers to the new class, preceded by a comma.
  std::string define_class(const char* key, const char* table, const std::string& name,
                           const std::string& definition) {
    if (definition.empty()) return "";
    classes_ += fmt::format("{}.{} = {}\n", table, name, definition);
    return fmt::format(R"(, {} = "{}")", key, name);
  }

  std::string define_path_classes(const auto& owner, const std::string& name) {
    std::string text = define_class("link", "link", name, owner.link);
    text += define_class("burst_down", "burst", name + "-down", owner.burst_down);
    return text + define_class("burst_up", "burst", name + "-up", owner.burst_up);
  }

  const Schedule& schedule_;
  std::string classes_;
};

}  // namespace

std::string format_schedule(const Schedule& schedule) {
  ScheduleFormatter formatter(schedule);
  std::string nodes;
  for (const ScheduleNode& node : schedule.nodes) nodes += formatter.format_node(node);
  std::vector<ScheduleEvent> sorted_events = schedule.events;
  std::ranges::stable_sort(sorted_events, {}, &ScheduleEvent::start_s);
  std::string events;
  double last_change_s = schedule.profile.startup_s;
  for (std::size_t index = 0; index < sorted_events.size(); ++index) {
    const ScheduleEvent& event = sorted_events[index];
    events += formatter.format_event(event, index);
    last_change_s = std::max(last_change_s, event.get_last_edge_s() + event.ramp_s);
  }
  return fmt::format("duration_s = {:.0f}\n{}node = [\n{}]\nevent = [\n{}]\n{}",
                     last_change_s + schedule.settling_s, schedule.settings, nodes, events,
                     formatter.get_classes());
}

}  // namespace synctree::lab
