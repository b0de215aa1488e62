#include "lab/sweep/random_frequency.hpp"

#include "lab/sweep/random_events.hpp"

namespace synctree::lab {
namespace {

/// The offset and the wander are at their limits, which are `scale` times those of a good chain.
std::string draw_reference_class(RandomChoices& random, double scale) {
  const double offset_ppb = random.draw_element({0.0, 0.01, 0.01, 16.0});
  const double wander_ppb = scale * random.draw_element({0.0, 0.004, 0.04});
  const int sign = random.draw_element({-1, 1});
  const double period_s = random.draw_rounded({2, 1000});
  return fmt::format(
      "{{ constant_offset_ppb = {}, square_wander_ppb = {}, square_wander_period_s = {}, "
      "declared = {{ max_offset_ppb = {}, max_drift_ppb_per_s = 0, max_wander_ppb = {}, "
      "max_detection_s = {} }} }}",
      sign * offset_ppb, sign * wander_ppb, period_s, offset_ppb, wander_ppb,
      random.draw_element({0, 1, 5, 5, 30}));
}

}  // namespace

void add_frequency_references(RandomChoices& random, Schedule& schedule) {
  const double probability = random.draw_element({0.3, 1.0});
  const double scale = random.draw_element({0.0, 0.1, 1.0, 1.0, 10.0});
  ScheduleEvent common_loss = draw_event_span(random, schedule);
  common_loss.action = EventAction::kFrequencyReferenceLoss;
  for (std::size_t index = schedule.grandmaster_count; index < schedule.nodes.size(); ++index) {
    if (!random.draw_bernoulli(probability)) continue;
    schedule.nodes[index].frequency_reference = draw_reference_class(random, scale);
    if (random.draw_bernoulli(0.5)) common_loss.targets.insert(index);
    while (random.draw_bernoulli(0.4)) {
      ScheduleEvent& loss = schedule.events.emplace_back(draw_event_span(random, schedule));
      loss.action = EventAction::kFrequencyReferenceLoss;
      loss.targets = {index};
    }
  }
  if (!common_loss.targets.empty()) schedule.events.push_back(common_loss);
}

void add_isolated_losses(RandomChoices& random, Schedule& schedule) {
  for (std::size_t index = schedule.grandmaster_count; index < schedule.nodes.size(); ++index) {
    if (schedule.nodes[index].frequency_reference.empty() || !random.draw_bernoulli(0.4)) continue;
    const auto add_event = [&](EventAction action, double start_s, double duration_s) {
      ScheduleEvent& event = schedule.events.emplace_back(ScheduleEvent{.start_s = start_s});
      event.action = action;
      event.targets = {index};
      event.duration_s = duration_s;
    };
    const double start_s = schedule.profile.last_event_start_s;
    const double loss_start_s = start_s + random.draw_rounded({1, 40});
    const double loss_duration_s = random.draw_rounded({5, 60});
    add_event(EventAction::kPartition, start_s, loss_start_s - start_s + loss_duration_s + 40);
    add_event(EventAction::kFrequencyReferenceLoss, loss_start_s, loss_duration_s);
    if (random.draw_bernoulli(0.3))
      add_event(EventAction::kPause, loss_start_s - 0.5, loss_duration_s + 10);
  }
}

}  // namespace synctree::lab
