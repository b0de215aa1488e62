#include "lab/sweep/random_assistance.hpp"

#include <regex>

#include "lab/sweep/random_classes.hpp"
#include "lab/sweep/random_events.hpp"

namespace synctree::lab {
namespace {

void enable_calibration(RandomChoices& random, bool has_receiver, std::string& link) {
  static const std::regex kDeclaredLimit("max_asymmetry_ns = [0-9]+");
  static const std::regex kAsymmetry(R"(, asymmetry_ns = (\[[^\]]*\]|[^,]*))");
  if (!std::regex_search(link, kDeclaredLimit)) return;
  std::string declared =
      fmt::format("max_asymmetry_change_ns = {}", random.draw_element({0, 0, 20, 200}));
  if (random.draw_bernoulli(0.5))
    declared +=
        fmt::format(", max_round_trip_change_ns = {}", random.draw_element({0, 100, 500, 5000}));
  if (random.draw_bernoulli(has_receiver ? 0.7 : 0)) {
    link = std::regex_replace(link, kAsymmetry,
                              fmt::format(", asymmetry_ns = [-{0}, {0}]", kMinFloorNs / 2));
  } else {
    declared += ", $&";
  }
  link = std::regex_replace(link, kDeclaredLimit, declared);
}

}  // namespace

void add_assistance(RandomChoices& random, Schedule& schedule) {
  ScheduleEvent jamming = draw_event_span(random, schedule);
  jamming.action = EventAction::kReferenceLoss;
  double max_offset_ppb = HUGE_VAL;
  const double receiver_probability = random.draw_element({0.0, 0.3, 0.3, 1.0});
  for (std::size_t index = 0; index < schedule.nodes.size(); ++index) {
    ScheduleNode& node = schedule.nodes[index];
    if (node.role == Role::kGrandmaster) {
      jamming.targets.insert(index);
      max_offset_ppb = std::min(max_offset_ppb, node.max_offset_ppb);
      continue;
    }
    const bool has_receiver = random.draw_bernoulli(receiver_probability);
    if (random.draw_bernoulli(has_receiver ? 0.9 : 0.2))
      enable_calibration(random, has_receiver, node.link);
    if (!has_receiver) continue;
    node.keys += fmt::format(", gnss_error_ns = {}", random.draw_element({0, 30, 100, 500}));
    if (random.draw_bernoulli(0.5)) jamming.targets.insert(index);
    if (random.draw_bernoulli(0.3)) continue;
    ScheduleEvent& loss = schedule.events.emplace_back(draw_event_span(random, schedule));
    loss.action = EventAction::kReferenceLoss;
    loss.targets = {index};
  }
  jamming.keys = fmt::format(", step_ppb = {}", random.draw_element({-1, 0, 1}) * max_offset_ppb);
  if (random.draw_bernoulli(0.7)) schedule.events.push_back(jamming);
}

}  // namespace synctree::lab
