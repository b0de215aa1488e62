#include "lab/sweep/random_events.hpp"

#include <fmt/ranges.h>

#include <algorithm>

#include "lab/model/scenario.hpp"
#include "lab/sweep/random_classes.hpp"

namespace synctree::lab {
namespace {

/// The last undo leaves more than the re-lock timeout before the end of the run.
constexpr Interval kStartRangeS{kSweepWarmupS, 270};
constexpr double kMaxDurationS = 65;
/// A node stays within the re-lock timeout through congestion of this length.
constexpr double kMaxTolerableCongestionS = 10;
/// A silent fault is detectable only by nodes that measure during this time around its edges.
constexpr Interval kDetectionWindowS{-30, 12};
/// The time that a subtree may need to lock after a cold start.
constexpr double kAcquisitionS = 120;
/// The least phase jump that exceeds a holdover bound, and that shows within 10 s of a 2 ms burst.
constexpr double kMinJumpNs = 10'000;
constexpr double kMinJumpInBurstNs = 300'000;
/// A relay slews this away in 10 s, so that its descendants can meet the re-lock timeout.
constexpr double kMaxRelayJumpNs = 1e6;
constexpr double kMaxJumpNs = 1e9;
/// The smallest of these adds 1 us within the 10 s excuse.
constexpr Interval kRampRangePpbPerS{20, 200};
constexpr Interval kFrequencyStepRangePpb{300, 20'000};

struct RandomEvent {
  EventAction action = EventAction::kCrash;
  double start_s = 0;
  std::optional<double> duration_s;
  EntrySet targets;
  std::string keys;  ///< The action's own keys, each preceded by a comma.
  bool interrupts_measurement = true;
  bool causes_cold_start = false;
  bool prevents_lock = false;

  [[nodiscard]] Interval get_span_s() const {
    return {start_s, start_s + duration_s.value_or(kSweepDurationS)};
  }
};

class EventGenerator {
 public:
  EventGenerator(RandomChoices& random, const Topology& topology)
      : random_(random), topology_(topology) {}

  /// Half of the events start within seconds of an edge of `previous`, where races are likely.
  RandomEvent draw_event(const RandomEvent* previous) {
    using enum EventAction;
    event_ = {.action = random_.draw_element({kCrash, kCrash, kCrash, kCrash, kPause, kPause,
                                              kPartition, kPartition, kPartition, kSetLink,
                                              kSetBurst, kShiftDelay, kPhaseStep, kFrequencyStep,
                                              kFrequencyRamp, kTemperatureRamp, kReferenceLoss}),
              .start_s = random_.draw_uniform(
                  random_.draw_bernoulli(0.1) ? Interval{1, kSweepWarmupS} : kStartRangeS)};
    if (previous != nullptr && random_.draw_bernoulli(0.5)) {
      const double edge_s = random_.draw_element({previous->start_s, previous->get_span_s().high});
      const double delay_s = random_.draw_bernoulli(0.2) ? 0 : random_.draw_log_uniform({0.01, 5});
      if (edge_s + delay_s < kStartRangeS.high) event_.start_s = edge_s + delay_s;
    }
    if (random_.draw_bernoulli(0.88)) {
      event_.duration_s =
          random_.draw_log_uniform({random_.draw_element({0.05, 5.0}), kMaxDurationS});
    }
    draw_action_keys();
    if (event_.interrupts_measurement && event_.start_s < kSweepWarmupS)
      event_.causes_cold_start = true;
    return event_;
  }

 private:
  void draw_action_keys() {
    switch (event_.action) {
      case EventAction::kCrash:
        return draw_crash();
      case EventAction::kPause:
        return draw_any_targets();
      case EventAction::kPartition:
        return draw_partition();
      case EventAction::kSetLink:
        return draw_link_change();
      case EventAction::kSetBurst:
        return draw_burst_change();
      case EventAction::kShiftDelay:
        return draw_route_change();
      case EventAction::kTemperatureRamp:
        draw_target({Role::kRelay, Role::kRadio});
        event_.interrupts_measurement = false;
        return add_number("c_per_min", random_.draw_symmetric(kMaxRampCPerMin));
      case EventAction::kReferenceLoss:
        draw_target({Role::kGrandmaster});
        if (random_.draw_bernoulli(0.3)) draw_target({Role::kGrandmaster});
        return add_number("step_ppb", random_.draw_symmetric(kReferenceWanderPpb));
      default:
        return draw_silent_fault();
    }
  }

  void add_number(std::string_view key, double value) {
    event_.keys += fmt::format(", {} = {:.2f}", key, value);
  }

  std::string_view draw_string(std::string_view key, std::initializer_list<const char*> values) {
    const char* value = random_.draw_element(values);
    event_.keys += fmt::format(R"(, {} = "{}")", key, value);
    return value;
  }

  const TopologyEntry& draw_target(std::initializer_list<Role> roles) {
    const std::array limits{std::size_t{0}, topology_.grandmaster_count, topology_.server_count,
                            topology_.entries.size()};
    const auto role_index = static_cast<std::size_t>(random_.draw_element(roles));
    const std::size_t index = random_.draw_integer(limits[role_index], limits[role_index + 1] - 1);
    event_.targets.set(index);
    return topology_.entries[index];
  }

  void draw_any_targets() {
    for (int count = random_.draw_element({1, 1, 1, 2, 4}); count > 0; --count) {
      draw_target({Role::kGrandmaster, Role::kGrandmaster, Role::kRelay, Role::kRelay, Role::kRelay,
                   Role::kRadio});
    }
  }

  void draw_crash() {
    draw_any_targets();
    draw_string("disk", {"kept", "stale", "corrupt", "empty"});
    event_.causes_cold_start = random_.draw_bernoulli(0.3);
    if (event_.causes_cold_start) event_.keys += ", power_cycle = true";
  }

  void draw_partition() {
    draw_string("direction", {"both", "both", "in", "out"});
    if (random_.draw_bernoulli(0.4)) return draw_any_targets();
    const TopologyEntry& target = draw_target({Role::kRelay, Role::kRelay, Role::kRadio});
    if (target.needs_overflow_parents) return;
    std::vector peers{topology_.entries[random_.draw_element(target.parents)].name};
    if (target.role == Role::kRelay && random_.draw_bernoulli(0.3)) {
      // Cuts all relays from the grandmasters and leaves them connected to each other: an island.
      for (std::size_t relay = topology_.grandmaster_count; relay < topology_.server_count;
           ++relay) {
        event_.targets.set(relay);
      }
      peers = {"gm-*"};
    }
    event_.keys += fmt::format(", peers = {}", peers);
  }

  void limit_congestion() {
    event_.prevents_lock = topology_.has_poor_links;
    if (event_.prevents_lock) return;
    event_.duration_s =
        std::min(event_.duration_s.value_or(kMaxDurationS), kMaxTolerableCongestionS);
  }

  void draw_link_change() {
    draw_target({Role::kRelay, Role::kRadio});
    event_.interrupts_measurement =
        draw_string("link", {"core", "metro", "lossy", "congested"}) == "congested";
    if (event_.interrupts_measurement) limit_congestion();
  }

  void draw_burst_change() {
    draw_target({Role::kGrandmaster, Role::kRelay, Role::kRelay});
    const std::string_view burst = draw_string(random_.draw_element({"burst_down", "burst_up"}),
                                               {"exponential", "pareto", "saturated", "standing"});
    if (burst == "saturated" || burst == "standing") limit_congestion();
    // To a node that starts inside it, a long one-way standing queue is an undeclared asymmetry.
    if (burst == "standing") event_.duration_s = std::min(event_.duration_s.value_or(30), 30.0);
  }

  void draw_route_change() {
    const TopologyEntry& target = draw_target({Role::kRelay, Role::kRelay, Role::kRadio});
    const auto is_direct = [&](std::size_t index) {
      return topology_.entries[index].link == "direct";
    };
    // A link between two relays that list each other may have the parent's class.
    const bool may_shorten =
        target.link != "direct" && std::ranges::none_of(target.parents, is_direct);
    double shift_ns = random_.draw_log_uniform({100, 500'000});
    if (may_shorten && random_.draw_bernoulli(0.3)) shift_ns = -std::min(shift_ns, kMinFloorNs / 4);
    add_number("down_ns", shift_ns);
    add_number("up_ns", random_.draw_element({shift_ns, shift_ns, shift_ns + 20, 0.0}));
    add_number("ramp_s", random_.draw_element({0.0, 0.0, 1.0, kMaxTolerableCongestionS}));
    // Without a declared asymmetry, the bound is half of the longer round trip.
    if (!may_shorten) limit_congestion();
  }

  /// A burst on a link of `target` hides a small fault for longer than the excuse lasts.
  [[nodiscard]] bool has_burst(const TopologyEntry& target) const {
    const auto is_bursty = [](const TopologyEntry& server) {
      return !server.burst_down.empty() || !server.burst_up.empty();
    };
    return is_bursty(target) || std::ranges::any_of(target.parents, [&](std::size_t parent) {
             return is_bursty(topology_.entries[parent]);
           });
  }

  void draw_silent_fault() {
    event_.interrupts_measurement = false;
    const TopologyEntry& target = draw_target({Role::kGrandmaster, Role::kRelay, Role::kRadio});
    const Interval jump_ns{has_burst(target) ? kMinJumpInBurstNs : kMinJumpNs,
                           target.role == Role::kRelay
                               ? kMaxRelayJumpNs
                               : random_.draw_element({kMaxRelayJumpNs, kMaxJumpNs})};
    if (event_.action == EventAction::kPhaseStep) {
      return add_number("step_ns", random_.draw_signed(jump_ns));
    }
    const bool is_ramp = event_.action == EventAction::kFrequencyRamp;
    Interval sizes = is_ramp ? kRampRangePpbPerS : kFrequencyStepRangePpb;
    if (event_.duration_s) {
      // The undo removes the accumulated phase, and that jump must be detectable too.
      const double duration_s = random_.draw_uniform({20, kMaxDurationS});
      const double phase_ns_per_unit = is_ramp ? duration_s * duration_s / 2 : duration_s;
      event_.duration_s = duration_s;
      sizes = {std::max(sizes.low, jump_ns.low / phase_ns_per_unit),
               kMaxRelayJumpNs / phase_ns_per_unit};
    }
    add_number(is_ramp ? "ppb_per_s" : "step_ppb", random_.draw_signed(sizes));
  }

  RandomChoices& random_;
  const Topology& topology_;
  RandomEvent event_;
};

/// Returns true if `other` leaves some node without the evidence to detect the silent `fault`.
bool hides_fault(const Topology& topology, const RandomEvent& fault, const RandomEvent& other) {
  if (!is_silent_fault(fault.action)) return false;
  if ((topology.collect_descendants(fault.targets) & topology.collect_descendants(other.targets))
          .none()) {
    return false;
  }
  const Interval fault_s = fault.get_span_s();
  const Interval other_s = other.get_span_s();
  if (other.prevents_lock) return true;
  if (is_silent_fault(other.action)) return other_s.overlaps(fault_s + kDetectionWindowS);
  if (other.causes_cold_start && fault_s.overlaps(other_s + Interval{0, kAcquisitionS}))
    return true;
  return other.interrupts_measurement &&
         (other_s.overlaps(kDetectionWindowS.shift(fault_s.low)) ||
          (fault.duration_s && other_s.overlaps(kDetectionWindowS.shift(fault_s.high))));
}

bool keeps_faults_detectable(const Topology& topology, const std::vector<RandomEvent>& events,
                             const RandomEvent& candidate) {
  if (is_silent_fault(candidate.action)) {
    if (candidate.start_s < kSweepWarmupS) return false;
    const EntrySet affected = topology.collect_descendants(candidate.targets);
    for (std::size_t index = 0; index < topology.entries.size(); ++index) {
      if (affected[index] && !topology.entries[index].lock_required) return false;
    }
  }
  return std::ranges::none_of(events, [&](const RandomEvent& event) {
    return hides_fault(topology, event, candidate) || hides_fault(topology, candidate, event);
  });
}

std::string format_event(const Topology& topology, const RandomEvent& event) {
  std::vector<std::string> patterns;
  for (std::size_t index = 0; index < topology.entries.size(); ++index) {
    const TopologyEntry& entry = topology.entries[index];
    if (event.targets[index])
      patterns.push_back(entry.name + (entry.role == Role::kRadio ? "-*" : ""));
  }
  return fmt::format(
      "  {{ at_s = {:.3f}, action = \"{}\", nodes = {}{}{} }},\n", event.start_s,
      to_string(event.action), patterns,
      event.duration_s ? fmt::format(", duration_s = {:.3f}", *event.duration_s) : "", event.keys);
}

}  // namespace

std::string draw_events(RandomChoices& random, Topology& topology) {
  EventGenerator generator(random, topology);
  std::vector<RandomEvent> events;
  const std::size_t event_count = random.draw_integer(1, 10);
  while (events.size() < event_count) {
    RandomEvent event = generator.draw_event(events.empty() ? nullptr : &events.back());
    if (!keeps_faults_detectable(topology, events, event)) continue;
    if (event.prevents_lock) topology.make_lock_optional(event.targets);
    events.push_back(std::move(event));
  }
  std::ranges::stable_sort(events, {}, &RandomEvent::start_s);
  std::string text = "event = [\n";
  for (const RandomEvent& event : events) text += format_event(topology, event);
  return text + "]\n";
}

}  // namespace synctree::lab
