// Each draw is a statement of its own, as in random_classes.cpp.
#include "lab/sweep/random_disasters.hpp"

#include <algorithm>

#include "lab/checker/surveys.hpp"

namespace synctree::lab {
namespace {

using enum EventAction;

constexpr std::size_t kGrandmasterCount = 2;
constexpr int kFloorWindowS = 60;
/// Each disaster starts within this time of the end of the warm-up.
constexpr double kMaxStartS = 60;

// The node and link classes are those of scenarios/carrier.toml.
constexpr const char* kOcxo =
    "{ offset_ppb = 1000, white_fm_ppb = 0.01, random_walk_ppb = 0.01, wobble_ppb = 1, "
    "wobble_period_s = [100, 600], declared = { max_offset_ppb = 1111, "
    "max_drift_ppb_per_s = 0.073, max_wander_ppb = 0.13 } }";
constexpr const char* kTcxo =
    "{ offset_ppb = 4600, white_fm_ppb = 0.3, random_walk_ppb = 0.1, temperature_ppb_per_c = 10, "
    "ambient_swing_c = 1, declared = { max_offset_ppb = 5270, max_drift_ppb_per_s = 0.351, "
    "max_wander_ppb = 1.9 } }";
constexpr const char* kCrossTraffic =
    R"({ delay_ns = [0, 2000000], on_s = { model = "exponential", mean = 2, max = 15 }, )"
    R"(off_s = { model = "exponential", mean = 4, min = 0.5 } })";

std::string format_link(const std::string& keys, int max_asymmetry_ns) {
  return fmt::format(
      "{{ {0}, asymmetry_ns = [-{1}, {1}], declared = {{ max_asymmetry_ns = {2}, "
      "floor_window_s = {3} }} }}",
      keys, max_asymmetry_ns * 4 / 5, max_asymmetry_ns, kFloorWindowS);
}

std::string format_switched_link(int frame_ns, int max_asymmetry_ns) {
  return format_link(
      fmt::format("floor_ns = [25000, 250000], loss = 0.0005, jitter_down = {{ {0}, load = 0.6 }}, "
                  "jitter_up = {{ {0}, load = 0.3 }}",
                  fmt::format(R"(model = "fifo", switches = 2, frame_ns = {})", frame_ns)),
      max_asymmetry_ns);
}

std::string format_microwave_link(int jitter_ns, double loss) {
  return format_link(
      fmt::format("floor_ns = [150000, 600000], loss = {0}, jitter_down = {1}, jitter_up = {1}",
                  loss, fmt::format(R"({{ model = "exponential", mean_ns = {} }})", jitter_ns)),
      60);
}

void add_grandmasters(RandomChoices& random, Schedule& schedule) {
  const bool has_rubidium = random.draw_bernoulli(0.75);
  const int healthy_holdover_ns = has_rubidium ? random.draw_element({0, 1000, 1000}) : 0;
  for (std::size_t index = 0; index < kGrandmasterCount; ++index) {
    const int offset_ns = random.draw_element({-25, 0, 25});
    const double max_offset_ppb = has_rubidium ? 0.05 : 10;
    schedule.nodes.push_back(
        {.name = fmt::format("gm-{}", index),
         .role = Role::kGrandmaster,
         .oscillator = fmt::format(
             "{{ phase_offset_ns = {}, declared = {{ max_offset_ppb = {}, max_drift_ppb_per_s = 0, "
             "max_wander_ppb = {}, max_error_ns = 40, healthy_holdover_ns = {} }} }}",
             offset_ns, max_offset_ppb, has_rubidium ? 0.02 : 2.5, healthy_holdover_ns),
         .max_offset_ppb = max_offset_ppb});
  }
  schedule.grandmaster_count = kGrandmasterCount;
}

/// The grandmasters feed opposite sides of the ring, and each relay prefers the nearer one.
void add_ring(RandomChoices& random, Schedule& schedule) {
  const std::size_t size = random.draw_bernoulli(0.1) ? 16 : random.draw_integer(4, 8);
  const std::size_t half = size / 2;
  for (std::size_t index = 0; index < size; ++index) {
    std::vector<std::size_t> parents{kGrandmasterCount + (index + size - 1) % size,
                                     kGrandmasterCount + (index + 1) % size};
    const std::size_t back_distance = index < half ? index : index - half;
    if (back_distance > (index < half ? half : size) - index) std::ranges::reverse(parents);
    if (back_distance == 0) parents.insert(parents.begin(), index / half);
    schedule.nodes.push_back({.name = fmt::format("ring-{}", index),
                              .role = Role::kRelay,
                              .parents = parents,
                              .oscillator = kOcxo,
                              .link = format_switched_link(1200, 30)});
  }
}

/// A chain is a spur, or returns to the ring at its far end.
void add_chain(RandomChoices& random, Schedule& schedule, std::size_t ring_end, int chain_index) {
  const std::size_t length = random.draw_integer(1, 4);
  const bool is_closed = length > 1 && random.draw_bernoulli(0.4);
  std::size_t previous = random.draw_integer(kGrandmasterCount, ring_end - 1);
  for (std::size_t hop = 0; hop < length; ++hop) {
    const std::size_t index = schedule.nodes.size();
    std::vector parents{std::exchange(previous, index)};
    if (is_closed) {
      parents.push_back(hop + 1 < length ? index + 1
                                         : random.draw_integer(kGrandmasterCount, ring_end - 1));
    }
    schedule.nodes.push_back({.name = fmt::format("chain-{}-{}", chain_index, hop),
                              .role = Role::kRelay,
                              .parents = parents,
                              .oscillator = kOcxo,
                              .link = format_microwave_link(1500, 0.002)});
  }
}

/// A radio's standbys are neighbors of its first parent.
void add_radio(RandomChoices& random, Schedule& schedule) {
  std::vector parents{random.draw_integer(kGrandmasterCount, schedule.server_count - 1)};
  for (const std::size_t neighbor : schedule.nodes[parents.front()].parents) {
    if (neighbor >= kGrandmasterCount && random.draw_bernoulli(0.6)) parents.push_back(neighbor);
  }
  schedule.nodes.push_back(
      {.name = fmt::format("radio-{}", schedule.nodes.size() - schedule.server_count),
       .parents = parents,
       .oscillator = kTcxo,
       .link = format_switched_link(12'000, 100)});
}

std::size_t draw_relay(RandomChoices& random, const Schedule& schedule) {
  return random.draw_integer(kGrandmasterCount, schedule.server_count - 1);
}

ScheduleEvent draw_span(RandomChoices& random, const Schedule& schedule, EventAction action,
                        Interval duration_s) {
  const double start_s = schedule.profile.startup_s + random.draw_uniform({0, kMaxStartS});
  return {.action = action, .start_s = start_s, .duration_s = random.draw_rounded(duration_s)};
}

/// The relays of a region lose power together, and return one by one, some of them twice.
void add_power_cut(RandomChoices& random, Schedule& schedule) {
  const ScheduleEvent cut = draw_span(random, schedule, kCrash, {1, 30});
  const std::size_t first = random.draw_bernoulli(0.15) ? 0 : draw_relay(random, schedule);
  const std::size_t end = std::min(first + random.draw_integer(1, 12), schedule.server_count);
  const double spread_s = random.draw_element({0.0, 3.0, 20.0});
  const double lost_disk_probability = random.draw_element({0.0, 0.3, 1.0});
  const double radio_probability = random.draw_element({0.0, 0.5, 1.0});
  for (std::size_t index = 0; index < schedule.nodes.size(); ++index) {
    const ScheduleNode& node = schedule.nodes[index];
    const std::size_t site = node.role == Role::kRadio ? node.parents.front() : index;
    if (site < first || site >= end) continue;
    if (node.role == Role::kRadio && !random.draw_bernoulli(radio_probability)) continue;
    ScheduleEvent event = cut;
    event.targets = {index};
    event.duration_s = cut.duration_s.value() + random.draw_uniform({0, spread_s});
    event.keys = ", power_cycle = true";
    if (random.draw_bernoulli(lost_disk_probability))
      event.keys +=
          fmt::format(R"(, disk = "{}")", random.draw_element({"empty", "corrupt", "stale"}));
    schedule.events.push_back(event);
    if (!random.draw_bernoulli(0.1)) continue;
    event.start_s = event.get_last_edge_s() + random.draw_uniform({0.5, 10});
    event.duration_s = 1;
    schedule.events.push_back(event);
  }
}

/// Daemons restart on running machines, as in an upgrade.
void add_restarts(RandomChoices& random, Schedule& schedule) {
  for (std::size_t count = random.draw_integer(1, 4); count > 0; --count) {
    ScheduleEvent restart = draw_span(random, schedule, kCrash, {0.2, 5});
    restart.targets = {random.draw_integer(0, schedule.nodes.size() - 1)};
    if (random.draw_bernoulli(0.5)) restart.keys = R"(, disk = "empty")";
    schedule.events.push_back(restart);
  }
}

void add_jamming(RandomChoices& random, Schedule& schedule) {
  ScheduleEvent jamming = draw_span(random, schedule, kReferenceLoss, {30, 200});
  jamming.targets = random.draw_element<std::set<std::size_t>>({{0}, {1}, {0, 1}, {0, 1}, {0, 1}});
  for (std::size_t index = kGrandmasterCount; index < schedule.nodes.size(); ++index) {
    // The only further key of a node is its receiver's.
    if (!schedule.nodes[index].keys.empty() && random.draw_bernoulli(0.7))
      jamming.targets.insert(index);
  }
  jamming.keys = fmt::format(", step_ppb = {}",
                             random.draw_element({-1, 0, 1}) * schedule.nodes[0].max_offset_ppb);
  schedule.events.push_back(jamming);
}

void add_standing_queues(RandomChoices& random, Schedule& schedule) {
  ScheduleEvent queue = draw_span(random, schedule, kSetBurst, {10, 150});
  for (std::size_t count = random.draw_integer(1, 3); count > 0; --count)
    queue.targets.insert(random.draw_integer(0, schedule.server_count - 1));
  const double delay_ns = random.draw_rounded({5e3, 2e6});
  const std::string burst =
      fmt::format("{{ delay_ns = [{}, {}] }}", delay_ns, delay_ns * random.draw_element({1, 2}));
  const std::size_t direction = random.draw_integer(0, 4);
  if (direction >= 2) queue.burst_down = burst;
  if (direction <= 2) queue.burst_up = burst;
  schedule.events.push_back(queue);
}

/// The queue is on a node's own last mile, so all of its parents share it.
void add_access_queue(RandomChoices& random, Schedule& schedule) {
  ScheduleEvent queue = draw_span(random, schedule, kShiftDelay, {10, 150});
  queue.targets = {random.draw_integer(kGrandmasterCount, schedule.nodes.size() - 1)};
  const char* direction = random.draw_element({"down", "up"});
  queue.keys = fmt::format(", {}_ns = {}", direction, random.draw_rounded({5e3, 2e6}));
  schedule.events.push_back(queue);
}

/// An operator widens a true limit, and later restores it.
void add_edit(RandomChoices& random, Schedule& schedule) {
  ScheduleEvent edit = draw_span(random, schedule, kReconfigure, {10, 150});
  edit.targets = {draw_relay(random, schedule)};
  edit.keys = ", add = { max_asymmetry_ns = 20 }";
  schedule.events.push_back(edit);
}

void add_link_cut(RandomChoices& random, Schedule& schedule) {
  ScheduleEvent cut = draw_span(random, schedule, kPartition, {5, 150});
  const std::size_t relay = draw_relay(random, schedule);
  cut.targets = {relay};
  cut.keys =
      fmt::format(R"(, peers = ["{}"])", schedule.nodes[schedule.nodes[relay].parents[0]].name);
  schedule.events.push_back(cut);
}

void add_rain_fade(RandomChoices& random, Schedule& schedule) {
  ScheduleEvent fade = draw_span(random, schedule, kSetLink, {20, 120});
  for (std::size_t index = 0; index < schedule.server_count; ++index) {
    if (schedule.nodes[index].name.starts_with("chain-0")) fade.targets.insert(index);
  }
  const int jitter_ns = random.draw_element({3000, 10'000, 30'000});
  fade.link = format_microwave_link(jitter_ns, random.draw_element({0.02, 0.1, 0.3}));
  schedule.events.push_back(fade);
}

}  // namespace

Schedule draw_regional_network(RandomChoices& random, bool is_surveyed) {
  Schedule schedule;
  add_grandmasters(random, schedule);
  add_ring(random, schedule);
  const std::size_t ring_end = schedule.nodes.size();
  for (int index = random.draw_element({0, 1}); index >= 0; --index)
    add_chain(random, schedule, ring_end, index);
  schedule.server_count = schedule.nodes.size();
  const double burst_probability = random.draw_element({0.0, 0.2, 0.5});
  for (std::size_t index = kGrandmasterCount; index < schedule.server_count; ++index) {
    ScheduleNode& relay = schedule.nodes[index];
    // A link between two relays that list each other has the bursts of both.
    for (std::string* burst : {&relay.burst_down, &relay.burst_up}) {
      if (random.draw_bernoulli(is_surveyed ? burst_probability / 2 : burst_probability))
        *burst = kCrossTraffic;
    }
  }
  for (std::size_t count = random.draw_integer(3, 6); count > 0; --count)
    add_radio(random, schedule);
  const double receiver_probability = random.draw_element({0.0, 0.0, 0.2});
  for (std::size_t index = kGrandmasterCount; index < schedule.nodes.size(); ++index) {
    if (random.draw_bernoulli(receiver_probability))
      schedule.nodes[index].keys = ", gnss_error_ns = 100";
  }

  const double survey_s = is_surveyed ? to_seconds(compute_survey_duration(kFloorWindowS)) : 0;
  schedule.profile.startup_s = 60 + survey_s;
  schedule.profile.last_event_start_s = schedule.profile.startup_s + kMaxStartS;
  schedule.profile.max_event_duration_s = 150;
  schedule.settling_s = 60 + survey_s;
  schedule.settings =
      fmt::format("seed = {}\nwarmup_s = {}\ncommissioned = {}\n",
                  random.draw_integer(1, 1'000'000'000), schedule.profile.startup_s, !is_surveyed);
  return schedule;
}

void add_disasters(RandomChoices& random, Schedule& schedule) {
  for (std::size_t count = random.draw_integer(2, 5); count > 0; --count) {
    random.draw_element({add_power_cut, add_power_cut, add_power_cut, add_jamming, add_jamming,
                         add_standing_queues, add_standing_queues, add_restarts, add_link_cut,
                         add_access_queue, add_edit, add_rain_fade})(random, schedule);
  }
}

}  // namespace synctree::lab
