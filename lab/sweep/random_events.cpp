#include "lab/sweep/random_events.hpp"

#include <algorithm>

#include "lab/sweep/random_classes.hpp"

namespace synctree::lab {
namespace {

/// The survey assumes that 5% of every window is free of standing queues.
constexpr double kMaxQueueShareOfWindow = 0.949;

class EventGenerator {
 public:
  EventGenerator(RandomChoices& random, const Schedule& schedule)
      : random_(random), schedule_(schedule), event_(draw_event_span(random, schedule)) {}

  ScheduleEvent draw_event() {
    using enum EventAction;
    event_.action = random_.draw_element({kCrash, kCrash, kCrash, kCrash, kPause, kPause,
                                          kPartition, kPartition, kSetLink, kSetBurst, kSetBurst,
                                          kSetBurst, kSetBurst, kSetBurst, kShiftDelay, kShiftDelay,
                                          kTemperatureRamp, kReferenceLoss});
    draw_action_keys();
    return event_;
  }

 private:
  void draw_action_keys() {
    switch (event_.action) {
      case EventAction::kCrash:
        return draw_crash();
      case EventAction::kPartition:
        return draw_partition();
      case EventAction::kSetLink:
        draw_client();
        event_.link = draw_link(random_, schedule_.profile);
        return;
      case EventAction::kSetBurst:
        return draw_burst_change();
      case EventAction::kShiftDelay:
        return draw_route_change();
      case EventAction::kTemperatureRamp:
        draw_client();
        return add_number("c_per_min", draw_within(kMaxRampCPerMin));
      case EventAction::kReferenceLoss:
        return add_number("step_ppb",
                          draw_within(draw_target(0, schedule_.grandmaster_count).max_offset_ppb));
      default:
        return draw_any_targets();
    }
  }

  /// A third of the draws are at the limit.
  double draw_within(double limit) {
    return std::clamp(random_.draw_symmetric(1.5 * limit), -limit, limit);
  }

  void add_number(std::string_view key, double value) {
    event_.keys += fmt::format(", {} = {:.2f}", key, value);
  }

  void draw_string(std::string_view key, std::initializer_list<const char*> values) {
    event_.keys += fmt::format(R"(, {} = "{}")", key, random_.draw_element(values));
  }

  const ScheduleNode& draw_target(std::size_t first_index, std::size_t end_index) {
    const std::size_t index = random_.draw_integer(first_index, end_index - 1);
    event_.targets.insert(index);
    return schedule_.nodes[index];
  }

  const ScheduleNode& draw_client() {
    return draw_target(schedule_.grandmaster_count, schedule_.nodes.size());
  }

  void draw_any_targets() {
    for (int count = random_.draw_element({1, 1, 1, 2, 4}); count > 0; --count) {
      draw_target(0, schedule_.nodes.size());
    }
  }

  void draw_crash() {
    draw_any_targets();
    draw_string("disk", {"kept", "kept", "stale", "corrupt", "empty"});
    if (random_.draw_bernoulli(0.3)) event_.keys += ", power_cycle = true";
  }

  void draw_partition() {
    draw_string("direction", {"both", "both", "in", "out"});
    if (random_.draw_bernoulli(0.4)) return draw_any_targets();
    const ScheduleNode& target = draw_client();
    std::string peer = schedule_.nodes[random_.draw_element(target.parents)].name;
    if (target.role == Role::kRelay && random_.draw_bernoulli(0.3)) {
      // Cuts all relays from the grandmasters and leaves them connected to each other: an island.
      for (std::size_t relay = schedule_.grandmaster_count; relay < schedule_.server_count;
           ++relay) {
        event_.targets.insert(relay);
      }
      peer = "gm-*";
    }
    event_.keys += fmt::format(R"(, peers = ["{}"])", peer);
  }

  void draw_burst_change() {
    if (random_.draw_bernoulli(0.15)) {
      draw_target(0, schedule_.server_count);
      std::string& burst = random_.draw_bernoulli(0.5) ? event_.burst_down : event_.burst_up;
      burst = draw_burst(random_, schedule_.profile);
      return;
    }
    draw_standing_queue(random_, schedule_, event_);
    if (const std::optional<double> window_s = schedule_.profile.floor_window_s) {
      const double share = schedule_.profile.survey_cap == SurveyCap::kAtFloor
                               ? random_.draw_rounded({0.5, 6})
                               : std::min(kMaxQueueShareOfWindow, random_.draw_uniform({0.1, 1.2}));
      event_.duration_s = *window_s * share;
    }
    if (random_.draw_bernoulli(0.15)) {
      event_.start_s = 0;
    } else if (!schedule_.events.empty() && random_.draw_bernoulli(0.4)) {
      // The undo of the other event, such as a restart, falls within the queue.
      const double edge_s = random_.draw_element(schedule_.events).get_last_edge_s();
      event_.start_s =
          std::max(0.0, edge_s - random_.draw_unit() * event_.duration_s.value_or(10) / 2);
    }
  }

  void draw_route_change() {
    const ScheduleProfile& profile = schedule_.profile;
    draw_client();
    double down_ns = random_.draw_rounded({20, random_.draw_element({3000.0, 500'000.0})});
    // A commissioned link declares its shortest route. A surveyed one must never shorten
    // below its cap.
    if (profile.is_commissioned && random_.draw_bernoulli(0.3)) {
      down_ns = -std::min(down_ns, kMinFloorNs / 2);
    }
    if (profile.floor_window_s && profile.survey_cap != SurveyCap::kAtFloor)
      event_.duration_s.reset();
    double up_ns =
        random_.draw_bernoulli(0.7) ? down_ns : random_.draw_element({down_ns + 20, 0.0});
    if (random_.draw_bernoulli(0.5)) std::swap(down_ns, up_ns);
    add_number("down_ns", down_ns);
    add_number("up_ns", up_ns);
    if (random_.draw_bernoulli(0.4)) {
      event_.ramp_s = random_.draw_rounded({0.5, profile.max_event_duration_s});
    }
  }

  RandomChoices& random_;
  const Schedule& schedule_;
  ScheduleEvent event_;
};

}  // namespace

ScheduleEvent draw_event_span(RandomChoices& random, const Schedule& schedule) {
  const ScheduleProfile& profile = schedule.profile;
  ScheduleEvent event{.start_s = random.draw_uniform(
                          random.draw_bernoulli(0.15)
                              ? Interval{0, profile.startup_s}
                              : Interval{profile.startup_s, profile.last_event_start_s})};
  if (!schedule.events.empty() && random.draw_bernoulli(0.5)) {
    const ScheduleEvent& other = schedule.events.back();
    const double edge_s = random.draw_element({other.start_s, other.get_last_edge_s()});
    const double delay_s = random.draw_bernoulli(0.2) ? 0 : random.draw_log_uniform({0.01, 20});
    if (edge_s + delay_s < profile.last_event_start_s) event.start_s = edge_s + delay_s;
  }
  if (random.draw_bernoulli(0.88)) {
    event.duration_s =
        random.draw_rounded({random.draw_element({0.05, profile.max_event_duration_s / 20}),
                             profile.max_event_duration_s});
  }
  return event;
}

void draw_standing_queue(RandomChoices& random, const Schedule& schedule, ScheduleEvent& event) {
  const ScheduleProfile& profile = schedule.profile;
  event.action = EventAction::kSetBurst;
  event.targets = {random.draw_integer(0, schedule.server_count - 1)};
  const double delay_ns = draw_queue_delay_ns(random);
  RandomChoices same_shape = random;
  std::string keys = draw_queue_keys(random, profile, delay_ns);
  if (random.draw_bernoulli(0.5)) {
    // Two queues of one shape and almost one size resemble a longer route.
    const double ratio = random.draw_element({1.0, 0.98, 0.9, 0.5});
    std::string other_keys = random.draw_bernoulli(0.7)
                                 ? draw_queue_keys(same_shape, profile, ratio * delay_ns)
                                 : draw_queue_keys(random, profile, draw_queue_delay_ns(random));
    if (!profile.uses_basic_keys && random.draw_bernoulli(0.3)) {
      const std::string alternation =
          fmt::format(", alternate_s = {}", random.draw_rounded({0.05, 40}));
      keys += alternation;
      other_keys += alternation;
    }
    event.burst_up = fmt::format("{{ {} }}", other_keys);
  }
  event.burst_down = fmt::format("{{ {} }}", keys);
  if (random.draw_bernoulli(0.5)) std::swap(event.burst_down, event.burst_up);
}

ScheduleEvent draw_event(RandomChoices& random, const Schedule& schedule) {
  return EventGenerator(random, schedule).draw_event();
}

}  // namespace synctree::lab
