#include "lab/sweep/random_outage.hpp"

#include <fmt/format.h>

#include <regex>

#include "lab/sweep/random_events.hpp"

namespace synctree::lab {

void add_outage(RandomChoices& random, Schedule& schedule) {
  static const std::regex kErrorLimit("max_error_ns = [0-9]+");
  ScheduleEvent jamming = draw_event_span(random, schedule);
  jamming.action = EventAction::kReferenceLoss;
  const double duration_s = schedule.profile.max_event_duration_s;
  if (jamming.duration_s) jamming.duration_s = duration_s;
  double max_offset_ppb = HUGE_VAL;
  for (std::size_t index = 0; index < schedule.grandmaster_count; ++index) {
    ScheduleNode& node = schedule.nodes[index];
    if (random.draw_bernoulli(0.9)) jamming.targets.insert(index);
    max_offset_ppb = std::min(max_offset_ppb, node.max_offset_ppb);
    const int limit_ns = random.draw_element({0, 300, 1000, 1000, 4000, 20'000});
    node.oscillator = std::regex_replace(node.oscillator, kErrorLimit,
                                         fmt::format("$&, healthy_holdover_ns = {}", limit_ns));
  }
  jamming.keys = fmt::format(", step_ppb = {}", random.draw_element({-1, 0, 1}) * max_offset_ppb);
  // No loss is within the limits of a third party whose Announce can be delayed.
  if (!jamming.targets.empty()) schedule.events.push_back(jamming);

  for (int count = random.draw_element({1, 2, 4}); count > 0; --count) {
    ScheduleEvent& crash = schedule.events.emplace_back();
    crash.start_s = jamming.start_s + std::round(random.draw_uniform({0, duration_s * 10})) / 10;
    crash.duration_s = random.draw_element({0.2, 2.0, 10.0});
    const bool is_radio = random.draw_bernoulli(0.5);
    crash.targets = {
        random.draw_integer(is_radio ? schedule.server_count : 0, schedule.nodes.size() - 1)};
    if (random.draw_bernoulli(is_radio ? 0.9 : 0.4)) crash.keys = ", power_cycle = true";
  }
}

}  // namespace synctree::lab
