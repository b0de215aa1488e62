#include "lab/sweep/random_faults.hpp"

#include "lab/sweep/random_classes.hpp"
#include "lab/sweep/random_events.hpp"

namespace synctree::lab {
namespace {

std::string format_kind(std::string_view name, double phase_change_ns) {
  return fmt::format("{}{}", phase_change_ns < 1000 ? "small_" : "", name);
}

std::size_t draw_client_index(RandomChoices& random, const Schedule& schedule) {
  return random.draw_integer(schedule.grandmaster_count, schedule.nodes.size() - 1);
}

std::string add_silent_fault(RandomChoices& random, Schedule& schedule) {
  struct SilentFault {
    EventAction action;
    const char* key;
    Interval magnitudes;
    double phase_ns_per_unit;  ///< After 10 s.
  };
  const double max_step_ns = random.draw_element({1e6, 1e6, 4e10});
  const auto fault = random.draw_element<SilentFault>(
      {{EventAction::kPhaseStep, "step_ns", {10, max_step_ns}, 1},
       {EventAction::kFrequencyStep, "step_ppb", {1, 50'000}, 10},
       {EventAction::kFrequencyRamp, "ppb_per_s", {0.05, 500}, 50}});
  ScheduleEvent event = draw_event_span(random, schedule);
  event.action = fault.action;
  event.targets = {random.draw_integer(0, schedule.nodes.size() - 1)};
  const double magnitude = random.draw_rounded(fault.magnitudes);
  event.keys = fmt::format(", {} = {}", fault.key, random.draw_element({-magnitude, magnitude}));
  schedule.events.push_back(event);
  return format_kind(to_string(fault.action), magnitude * fault.phase_ns_per_unit);
}

std::string add_route_change(RandomChoices& random, Schedule& schedule) {
  ScheduleEvent event = draw_event_span(random, schedule);
  event.action = EventAction::kShiftDelay;
  event.targets = {draw_client_index(random, schedule)};
  if (random.draw_bernoulli(0.3)) {
    event.ramp_s = random.draw_rounded({0.5, schedule.profile.max_event_duration_s});
  }
  const bool is_one_way = random.draw_bernoulli(0.5);
  const double shift_ns = random.draw_rounded({50, 200'000});
  double down_ns = is_one_way ? random.draw_element({shift_ns, -shift_ns}) : -shift_ns;
  double up_ns = is_one_way ? 0 : down_ns;
  if (random.draw_bernoulli(0.5)) std::swap(down_ns, up_ns);
  event.keys = fmt::format(", down_ns = {}, up_ns = {}", down_ns, up_ns);
  schedule.events.push_back(event);
  return format_kind(is_one_way ? "one_way_route" : "shorter_route", shift_ns);
}

std::string add_false_link_limit(RandomChoices& random, Schedule& schedule) {
  ScheduleNode& node = schedule.nodes[draw_client_index(random, schedule)];
  const double excess_ns = random.draw_rounded({20, 50'000});
  const bool is_asymmetry = random.draw_bernoulli(0.5);
  node.link = draw_link(random, schedule.profile,
                        is_asymmetry ? LinkExcess{excess_ns, 0} : LinkExcess{0, excess_ns});
  return format_kind(is_asymmetry ? "false_asymmetry" : "false_round_trip", excess_ns);
}

std::string add_false_oscillator_limit(RandomChoices& random, Schedule& schedule) {
  ScheduleNode& node = schedule.nodes[random.draw_integer(0, schedule.nodes.size() - 1)];
  if (node.role != Role::kGrandmaster) {
    node.oscillator =
        draw_oscillator(random, schedule.profile, node.role, random.draw_rounded({1.5, 100}));
    return "false_oscillator_limit";
  }
  const double excess_ns = random.draw_rounded({20, 50'000});
  node.oscillator = draw_reference(random, schedule.profile, node.max_offset_ppb, excess_ns);
  return format_kind("false_reference_error", excess_ns);
}

std::string add_queue_beyond_window(RandomChoices& random, Schedule& schedule) {
  ScheduleEvent event = draw_event_span(random, schedule);
  draw_standing_queue(random, schedule, event);
  event.duration_s = schedule.profile.floor_window_s.value_or(0) * random.draw_rounded({1, 6});
  if (random.draw_bernoulli(0.3)) event.start_s = 0;
  schedule.events.push_back(event);
  return "false_floor_window";
}

}  // namespace

std::string add_slow_spoof(RandomChoices& random, Schedule& schedule) {
  ScheduleEvent event = draw_event_span(random, schedule);
  event.action = EventAction::kFrequencyRamp;
  event.targets = {random.draw_integer(0, schedule.grandmaster_count - 1)};
  const double duration_s = random.draw_rounded({200, 800});
  event.duration_s = duration_s;
  schedule.profile.max_duration_s += duration_s;
  const double phase_change_ns = random.draw_element({-1, 1}) * random.draw_rounded({1000, 20'000});
  event.keys = fmt::format(", ppb_per_s = {:.4f}", 2 * phase_change_ns / duration_s / duration_s);
  schedule.events.push_back(event);
  return "slow_spoof";
}

std::string add_fault(RandomChoices& random, Schedule& schedule) {
  if (schedule.profile.floor_window_s && random.draw_bernoulli(0.1)) {
    return add_queue_beyond_window(random, schedule);
  }
  if (random.draw_bernoulli(0.6)) return add_silent_fault(random, schedule);
  const auto add_other_fault = random.draw_element(
      {&add_route_change, &add_route_change, &add_false_link_limit, &add_false_oscillator_limit});
  return add_other_fault(random, schedule);
}

}  // namespace synctree::lab
