#include "lab/sweep/generator.hpp"

#include <algorithm>

#include "lab/checker/promise.hpp"
#include "lab/checker/surveys.hpp"
#include "lab/model/declared_limits.hpp"
#include "lab/scenario_file/scenario_file.hpp"
#include "lab/sweep/lifecycle_generator.hpp"
#include "lab/sweep/random_assistance.hpp"
#include "lab/sweep/random_classes.hpp"
#include "lab/sweep/random_disasters.hpp"
#include "lab/sweep/random_events.hpp"
#include "lab/sweep/random_faults.hpp"
#include "lab/sweep/random_frequency.hpp"
#include "lab/sweep/random_operations.hpp"
#include "lab/sweep/random_outage.hpp"
#include "lab/sweep/random_overload.hpp"
#include "lab/sweep/random_sites.hpp"
#include "lab/sweep/random_topology.hpp"

namespace synctree::lab {
namespace {

ScheduleProfile draw_profile(RandomChoices& random, const GeneratorOptions& options,
                             bool is_surveyed) {
  ScheduleProfile profile{.uses_basic_keys = options.uses_basic_keys};
  profile.is_long = random.draw_bernoulli(0.002);
  if (is_surveyed) {
    const double max_window_s = profile.is_long ? 900 : random.draw_element({30, 30, 30, 130});
    profile.floor_window_s = std::round(random.draw_log_uniform({5, max_window_s}));
  }
  // Commissioning would turn a shorter route or a false round trip into a true declaration.
  profile.is_commissioned = !is_surveyed && !options.uses_basic_keys && !options.breaks_limits &&
                            random.draw_bernoulli(0.5);
  profile.is_authenticated = !options.uses_basic_keys && random.draw_bernoulli(0.05);
  profile.has_third_parties =
      !options.uses_basic_keys && !profile.is_authenticated && random.draw_bernoulli(0.15);
  profile.limit_sign = random.draw_element({-1, 1, 0, 0, 0, 0, 0, 0});
  return profile;
}

void draw_survey_cap(RandomChoices random, ScheduleProfile& profile) {
  if (profile.floor_window_s && random.draw_bernoulli(0.25))
    profile.survey_cap = random.draw_element({SurveyCap::kAboveFloor, SurveyCap::kAtFloor});
}

std::string draw_settings(RandomChoices& random, const ScheduleProfile& profile) {
  std::string text = fmt::format("seed = {}\n", random.draw_integer(1, 1'000'000'000));
  const auto draw_setting = [&](double probability, const char* key,
                                std::initializer_list<const char*> values) {
    if (!random.draw_bernoulli(probability)) return;
    text += fmt::format("{} = {}\n", key, random.draw_element(values));
  };
  for (const char* key : {"radio_rate_hz", "relay_rate_hz"}) {
    draw_setting(0.3, key,
                 {"1", "2", "4", "8", "8", "10", "16", "16", "16", "16", "25", "32", "64", "128"});
  }
  draw_setting(0.2, "short_exchange", {"false"});
  draw_setting(0.1, "initial_offset_ns", {"[-4e10, 4e10]", "0"});
  draw_setting(0.15, "phase_budget_ns", {"1500", "50000", "1000000"});
  draw_setting(0.05, "transmit_timestamp_loss", {"0.01", "0.1"});
  draw_setting(0.05, "transmit_timestamp_delay_ns", {"[0, 100000]", "[100000, 3000000]"});
  const bool is_at_limits = profile.limit_sign != 0;
  if (is_at_limits) {
    text += "timestamp_quantum_ns = 1\ntimestamp_noise_ns = 0\n";
  } else {
    draw_setting(0.15, "timestamp_quantum_ns", {"1", "16", "80"});
    draw_setting(0.15, "timestamp_noise_ns", {"0", "8", "30"});
  }
  if (profile.is_authenticated) text += "authentication = true\n";
  if (profile.is_commissioned) {
    text += fmt::format("commissioned = true\nround_trip_slack_ns = {}\n",
                        is_at_limits ? 0 : random.draw_element({0, 50, 50, 200, 1000}));
  }
  return text;
}

void draw_timing(RandomChoices& random, Schedule& schedule, std::size_t depth,
                 bool needs_recovery) {
  ScheduleProfile& profile = schedule.profile;
  const double survey_s =
      profile.floor_window_s ? to_seconds(compute_survey_duration(*profile.floor_window_s)) : 0;
  profile.startup_s = 10 + static_cast<double>(depth) * (5 + survey_s);
  profile.last_event_start_s = profile.startup_s + (profile.is_long ? 7200 : 80 + survey_s);
  profile.max_event_duration_s = profile.is_long ? 7200 : random.draw_element({40, 60, 60, 300});
  const Duration timeout =
      needs_recovery || random.draw_bernoulli(0.3) ? kRecoveryTimeout : kRelockTimeout;
  schedule.settling_s =
      survey_s + to_seconds(timeout + 15s + (profile.is_long ? kAdoptionTimeout : 0s));
  profile.max_duration_s =
      profile.last_event_start_s + 2 * profile.max_event_duration_s + schedule.settling_s;
}

void draw_node_classes(RandomChoices& random, Schedule& schedule) {
  const ScheduleProfile& profile = schedule.profile;
  const double burst_probability = random.draw_element({0.0, 0.2, 0.5});
  const int latest_start_s = random.draw_element({0, 0, 5, 30});
  for (ScheduleNode& node : schedule.nodes) {
    if (node.role == Role::kGrandmaster) {
      node.max_offset_ppb = random.draw_element({0.05, 10.0, 10.0, 10.0, 4600.0, 100'000.0});
      node.oscillator = draw_reference(random, profile, node.max_offset_ppb);
      if (profile.has_third_parties && random.draw_bernoulli(0.7)) {
        node.keys += ", third_party = true";
      }
    } else {
      node.oscillator = draw_oscillator(random, profile, node.role);
      node.link = draw_link(random, profile);
    }
    if (latest_start_s > 0) node.keys += fmt::format(", start_s = [0, {}]", latest_start_s);
    if (node.role == Role::kRadio) continue;
    for (std::string* burst : {&node.burst_down, &node.burst_up}) {
      if (random.draw_bernoulli(burst_probability)) *burst = draw_burst(random, profile);
    }
  }
}

bool keeps_limits(const Schedule& schedule) {
  return std::ranges::none_of(schedule.events, is_silent_fault, &ScheduleEvent::action) &&
         find_broken_limits(parse_scenario(format_schedule(schedule))).empty();
}

/// Applies `draw` to copies of `schedule` until `keeps_limits` returns `expected` for one.
void redraw_until(bool expected, Schedule& schedule, const std::function<void(Schedule&)>& draw) {
  const Schedule original = schedule;
  do {
    schedule = original;
    draw(schedule);
  } while (keeps_limits(schedule) != expected);
}

/// The longer run can break a limit that no edit changes, and so needs another draw.
Schedule draw_correction(RandomChoices& random, const Schedule& schedule) {
  const auto is_edited = [](const BrokenLimit& limit) {
    return limit.cause.starts_with(to_string(EventAction::kReconfigure));
  };
  while (true) {
    Schedule candidate = schedule;
    add_corrected_limit(random, candidate);
    const auto limits = find_broken_limits(parse_scenario(format_schedule(candidate)));
    if (std::ranges::all_of(limits, is_edited)) return candidate;
  }
}

void draw_sites(std::uint64_t seed, const GeneratorOptions& options, Schedule& schedule) {
  RandomChoices random(derive_seed(seed, "sites"));
  if (options.uses_basic_keys || options.omits_operations) return;
  if (random.draw_bernoulli(0.15)) add_sites(random, schedule);
  if (random.draw_bernoulli(0.5)) add_client_ports(random, schedule);
}

void draw_neighbors(std::uint64_t seed, Schedule& schedule) {
  if (RandomChoices(derive_seed(seed, "neighbors")).draw_bernoulli(0.5))
    schedule.settings += "neighbor_pairs = 3\n";
}

void draw_frequency_references(std::uint64_t seed, Schedule& schedule) {
  RandomChoices random(derive_seed(seed, 8264));
  if (!random.draw_bernoulli(0.15)) return;
  redraw_until(true, schedule,
               [&](Schedule& candidate) { add_frequency_references(random, candidate); });
}

/// Each feature has a stream of its own, which leaves the other draws as they are without it.
void add_features(std::uint64_t seed, const GeneratorOptions& options, bool is_surveyed,
                  Schedule& schedule) {
  RandomChoices gnss_random(derive_seed(seed, 1));
  if (gnss_random.draw_bernoulli(0.15)) {
    redraw_until(true, schedule,
                 [&](Schedule& candidate) { add_assistance(gnss_random, candidate); });
  }
  RandomChoices outage_random(derive_seed(seed, 7));
  if (!options.omits_operations && outage_random.draw_bernoulli(0.1))
    redraw_until(true, schedule,
                 [&](Schedule& candidate) { add_outage(outage_random, candidate); });
  // The checker's duration of a survey assumes that the server grants its rate.
  RandomChoices overload_random(derive_seed(seed, 39));
  if (!is_surveyed && overload_random.draw_bernoulli(0.2)) add_overload(overload_random, schedule);
  draw_frequency_references(seed, schedule);
  RandomChoices loss_random(derive_seed(seed, "isolated losses"));
  if (!options.omits_operations)
    redraw_until(true, schedule,
                 [&](Schedule& candidate) { add_isolated_losses(loss_random, candidate); });
}

/// Returns the kind of the faults.
std::string draw_faults(std::uint64_t seed, const GeneratorOptions& options, RandomChoices& random,
                        Schedule& schedule) {
  RandomChoices spoof_random(derive_seed(seed, "spoof"));
  const bool is_spoofed = schedule.grandmaster_count > 1 && !options.uses_basic_keys &&
                          !options.omits_operations && spoof_random.draw_bernoulli(0.08);
  std::string kind;
  redraw_until(false, schedule, [&](Schedule& candidate) {
    kind = (is_spoofed ? add_slow_spoof : add_fault)(random, candidate);
    while (random.draw_bernoulli(0.15)) {
      if (add_fault(random, candidate) != kind) kind = "several";
    }
  });
  return kind;
}

}  // namespace

GeneratedScenario generate_scenario(std::uint64_t seed, std::uint64_t index,
                                    const GeneratorOptions& options) {
  if (options.lifecycle) return generate_lifecycle(seed, index, options);
  RandomChoices random(derive_seed(seed, index));
  GeneratedScenario result;
  result.is_surveyed =
      !options.uses_basic_keys &&
      (options.links == LinkSelection::kAlternating ? index % 2 == 1
                                                    : options.links == LinkSelection::kSurveyed);
  if (options.has_disasters) {
    Schedule schedule;
    redraw_until(true, schedule, [&](Schedule& candidate) {
      candidate = draw_regional_network(random, result.is_surveyed);
      add_disasters(random, candidate);
    });
    // The recovery is measured from the end of the last disaster.
    const double end_s =
        std::ranges::max(schedule.events, {}, &ScheduleEvent::get_last_edge_s).get_last_edge_s();
    draw_frequency_references(derive_seed(seed, index), schedule);
    std::erase_if(schedule.events, [end_s](const ScheduleEvent& event) {
      return event.action == EventAction::kFrequencyReferenceLoss &&
             (!event.duration_s || event.get_last_edge_s() > end_s);
    });
    draw_neighbors(derive_seed(seed, index), schedule);
    result.text = format_schedule(schedule);
    return result;
  }
  Schedule schedule{.profile = draw_profile(random, options, result.is_surveyed)};
  draw_survey_cap(RandomChoices(derive_seed(derive_seed(seed, index), 38)), schedule.profile);
  const std::size_t depth = draw_topology(random, schedule);
  draw_timing(random, schedule, depth, options.breaks_limits);
  redraw_until(true, schedule, [&](Schedule& candidate) {
    candidate.settings = draw_settings(random, candidate.profile);
    draw_node_classes(random, candidate);
  });
  const std::size_t event_count =
      options.breaks_limits ? random.draw_integer(0, 4) : random.draw_integer(1, 8);
  redraw_until(true, schedule, [&](Schedule& candidate) {
    while (candidate.events.size() < event_count) {
      candidate.events.push_back(draw_event(random, candidate));
    }
  });
  if (!options.uses_basic_keys)
    add_features(derive_seed(seed, index), options, result.is_surveyed, schedule);
  if (options.breaks_limits) {
    result.fault_kind = draw_faults(derive_seed(seed, index), options, random, schedule);
    result.text = fmt::format("# fault: {}\n", result.fault_kind);
  }
  if (!options.uses_basic_keys && !options.omits_operations) {
    RandomChoices operation_random(derive_seed(derive_seed(seed, index), 2));
    redraw_until(!options.breaks_limits, schedule,
                 [&](Schedule& candidate) { add_operations(operation_random, candidate); });
    if (!options.breaks_limits && operation_random.draw_bernoulli(0.25)) {
      schedule = draw_correction(operation_random, schedule);
    } else {
      draw_snapshots(operation_random, schedule);
    }
  }
  draw_sites(derive_seed(seed, index), options, schedule);
  if (!options.uses_basic_keys) draw_neighbors(derive_seed(seed, index), schedule);
  result.text += format_schedule(schedule);
  return result;
}

}  // namespace synctree::lab
