#include "bench/estimation/link_trial.hpp"

#include <fmt/format.h>

#include "lab/model/oscillator.hpp"
#include "lab/model/path.hpp"

namespace synctree::bench {
namespace {

constexpr double kLockBoundNs = 3000;
/// Leaves 1 us of the phase budget to the hops above.
constexpr double kLinkBudgetNs = 4000;
constexpr Duration kStableLockDuration = 10s;
constexpr Duration kExcusedDuration = 10s;
constexpr Duration kHoldoverDuration = 20s;
constexpr Duration kUpstreamOffset = 3ms;
constexpr Duration kReadOffset = 7ms;

struct Observation {
  std::optional<LinkMap> map;
  std::uint32_t oscillator_fault_count = 0;
  std::uint32_t route_change_count = 0;
  double asymmetry_ns = 0;
};

bool is_excused(const lab::Scenario& scenario, lab::ScenarioTime time) {
  return std::ranges::any_of(scenario.events, [&](const lab::ScenarioEvent& event) {
    if (!is_silent_fault(event.action)) return false;
    const auto [start, end] = event.span;
    const bool is_ramp = event.action == lab::EventAction::kFrequencyRamp;
    return lab::TimeSpan{start, is_ramp ? end : start + kExcusedDuration}.contains(time) ||
           lab::TimeSpan{end, end + kExcusedDuration}.contains(time);
  });
}

bool is_interruption(const lab::ScenarioEvent& event) {
  return event.action == lab::EventAction::kCrash || event.action == lab::EventAction::kPartition;
}

/// As in the checker, a lock counts once it has lasted `kStableLockDuration` or up to an event,
/// and the wait starts again after an interruption.
double find_longest_relock_s(const lab::Scenario& scenario, const LinkTrace& trace,
                             std::span<const Observation> observations) {
  Duration longest{};
  lab::ScenarioTime stable_time = scenario.warmup;
  lab::ScenarioTime unlocked_time{};
  for (std::size_t index = 0; index < observations.size(); ++index) {
    const std::optional<LinkMap>& map = observations[index].map;
    const lab::ScenarioTime time = trace.exchanges[index].true_time;
    const lab::TimeSpan lock{unlocked_time, time};
    bool is_stable = time - unlocked_time >= kStableLockDuration;
    for (const lab::ScenarioEvent& event : scenario.events) {
      is_stable |= lock.contains(event.span.start) || lock.contains(event.span.end);
      if (is_interruption(event) && event.span.end <= time) {
        stable_time = std::max(stable_time, event.span.end);
      }
    }
    if (!map || map->error_ns.get_magnitude() > kLinkBudgetNs) {
      unlocked_time = time;
      longest = std::max(longest, time - stable_time);
    } else if (is_stable) {
      stable_time = time;
    }
  }
  return to_seconds(longest);
}

/// Does what a node does when it or its parent has restarted during `gap`.
void apply_restarts(const lab::Scenario& scenario, const LinkLimits& limits, lab::TimeSpan gap,
                    LinkEstimator& estimator) {
  const auto has_restarted = [&](lab::NodeIndex node) {
    return std::ranges::any_of(scenario.nodes[node].events, [&](std::uint32_t index) {
      const lab::ScenarioEvent& event = scenario.events[index];
      return event.action == lab::EventAction::kCrash && gap.contains(event.span.end);
    });
  };
  if (has_restarted(scenario.links[0].server)) estimator.reset_phase();
  if (has_restarted(scenario.links[0].client)) estimator = LinkEstimator(limits);
}

/// Returns the number of starts and ends of silent faults after which no fault was counted.
std::uint32_t count_missed_faults(const lab::Scenario& scenario, const LinkTrace& trace,
                                  std::span<const Observation> observations) {
  const auto get_fault_count = [&](lab::ScenarioTime time) {
    const auto next = std::ranges::lower_bound(trace.exchanges, time, {}, &Exchange::true_time);
    const auto index = static_cast<std::size_t>(next - trace.exchanges.begin());
    return index == 0 ? 0 : observations[index - 1].oscillator_fault_count;
  };
  std::uint32_t missed_count = 0;
  for (const lab::ScenarioEvent& event : scenario.events) {
    if (!is_silent_fault(event.action)) continue;
    if (get_fault_count(event.span.start) == get_fault_count(event.span.end)) ++missed_count;
    if (get_fault_count(event.span.end) == get_fault_count(scenario.duration)) ++missed_count;
  }
  return missed_count;
}

double find_holdover_excess_ns(const LinkTrace& trace, std::span<const Observation> observations) {
  double excess_ns = 0;
  auto later = trace.exchanges.begin();
  for (std::size_t index = 0; index < observations.size(); ++index) {
    const lab::ScenarioTime end = trace.exchanges[index].true_time + kHoldoverDuration;
    while (later != trace.exchanges.end() && later->true_time < end) ++later;
    const std::optional<LinkMap>& map = observations[index].map;
    if (!map || later == trace.exchanges.end()) continue;
    const LinkMap held = map->extrapolate(later->true_local);
    const double error_ns = to_nanoseconds(later->true_remote - held.estimate);
    excess_ns = std::max(excess_ns, std::abs(error_ns - held.error_ns.clamp(error_ns)));
  }
  return excess_ns;
}

void check_observations(const lab::Scenario& scenario, const LinkTrace& trace,
                        std::span<const Observation> observations, TrialResult& result) {
  std::vector<double> bounds_ns;
  double squared_sum = 0;
  for (std::size_t index = 0; index < observations.size(); ++index) {
    const std::optional<LinkMap>& map = observations[index].map;
    const lab::ScenarioTime time = trace.exchanges[index].true_time;
    if (observations[index].oscillator_fault_count > 0 && result.detection_s == 0 &&
        !scenario.events.empty()) {
      result.detection_s = to_seconds(time - scenario.events.front().span.start);
    }
    if (!map || is_excused(scenario, time)) continue;
    const double error_ns = to_nanoseconds(trace.exchanges[index].true_remote - map->estimate);
    const double bound_ns = map->error_ns.get_magnitude();
    result.max_excess_ns = std::max(
        {result.max_excess_ns, error_ns - map->error_ns.high, map->error_ns.low - error_ns});
    result.max_bound_excess_ns =
        std::max(result.max_bound_excess_ns, std::abs(error_ns) - bound_ns);
    if (std::abs(error_ns) > bound_ns && index > 0) {
      result.excess_duration_s += to_seconds(time - trace.exchanges[index - 1].true_time);
    }
    if (bound_ns <= kLockBoundNs) {
      result.lock_s = std::min(result.lock_s, to_seconds(time - trace.exchanges[0].true_time));
    }
    if (time < scenario.warmup) continue;
    result.max_error_ns = std::max(result.max_error_ns, std::abs(error_ns - trace.asymmetry_ns));
    squared_sum += std::pow(error_ns - trace.asymmetry_ns, 2);
    bounds_ns.push_back(bound_ns);
    result.final_bound_ns = bound_ns;
    if (!trace.limits.path.max_asymmetry_ns) continue;
    result.max_asymmetry_ns =
        std::max(result.max_asymmetry_ns, std::abs(observations[index].asymmetry_ns));
  }
  result.longest_relock_s = find_longest_relock_s(scenario, trace, observations);
  result.holdover_excess_ns = find_holdover_excess_ns(trace, observations);
  result.missed_fault_count = count_missed_faults(scenario, trace, observations);
  result.rms_error_ns = std::sqrt(squared_sum / static_cast<double>(bounds_ns.size()));
  result.bound_p50_ns = compute_quantile(bounds_ns, 0.5);
  result.bound_p99_ns = compute_quantile(bounds_ns, 0.99);
}

void print_observations(const LinkTrace& trace, std::span<const Observation> observations) {
  fmt::print("time_s error_ns low_ns high_ns rate_width_ppb faults routes asymmetry_ns\n");
  for (std::size_t index = 0; index < observations.size(); ++index) {
    const auto& [map, fault_count, route_count, asymmetry_ns] = observations[index];
    const Exchange& exchange = trace.exchanges[index];
    if (!map) continue;
    fmt::print("{:.3f} {} {:.0f} {:.0f} {:.1f} {} {} {:.0f}\n", to_seconds(exchange.true_time),
               (exchange.true_remote - map->estimate).count(), map->error_ns.low,
               map->error_ns.high, map->slow_rate_ppb.get_width(), fault_count, route_count,
               asymmetry_ns);
  }
}

}  // namespace

LinkTrace generate_trace(const lab::Scenario& scenario, lab::LinkIndex link,
                         lab::ScenarioTime start) {
  const lab::ScenarioLink& ends = scenario.links[link];
  const lab::LinkClass& link_class = scenario.link_classes[ends.link_class];
  const auto get_limits = [&](lab::NodeIndex node) {
    return scenario.oscillator_classes[scenario.nodes[node].oscillator_class].declared;
  };
  const auto to_remote = [](OscillatorTime time) { return RemoteTime{time.time_since_epoch()}; };
  lab::Oscillator client(describe_oscillator(scenario, ends.client));
  lab::Oscillator server(describe_oscillator(scenario, ends.server));
  lab::Path downstream(describe_path(scenario, link, ends.server));
  lab::Path upstream(describe_path(scenario, link, ends.client));
  const double downstream_ns = downstream.get_description().floor_ns;
  const double upstream_ns = upstream.get_description().floor_ns;
  LinkTrace trace{{link_class.declared, get_limits(ends.client), get_limits(ends.server),
                   2 * compute_max_timestamp_error_ns(scenario)},
                  (downstream_ns - upstream_ns) / 2,
                  downstream_ns + upstream_ns};
  const bool is_radio = scenario.nodes[ends.client].role == Role::kRadio;
  const Duration period =
      from_seconds(1 / (is_radio ? scenario.radio_rate_hz : scenario.relay_rate_hz));
  for (lab::ScenarioTime time = start; time < scenario.duration; time += period) {
    const lab::ScenarioTime request_time = time + kUpstreamOffset;
    const lab::Transit sync = downstream.draw_transit(time, lab::PacketClass::kTiming);
    const lab::Transit request = upstream.draw_transit(request_time, lab::PacketClass::kTiming);
    const bool is_interrupted = std::ranges::any_of(scenario.events, [&](const auto& event) {
      return is_interruption(event) && event.span.contains(time);
    });
    if (is_interrupted || sync.copy_count == 0 || request.copy_count == 0) continue;
    const lab::ScenarioTime read_time = time + kReadOffset;
    trace.exchanges.push_back(
        {to_remote(server.stamp_packet(time)), client.stamp_packet(time + sync.delays[0]),
         client.stamp_packet(request_time),
         to_remote(server.stamp_packet(request_time + request.delays[0])), read_time,
         client.read_time(read_time), to_remote(server.read_time(read_time))});
  }
  return trace;
}

TrialResult run_trial(lab::Scenario scenario, std::uint64_t seed, bool print_trace) {
  scenario.seed = seed;
  const double boot_s = lab::RandomStream(seed).draw_uniform({0, 40});
  const LinkTrace trace = generate_trace(scenario, 0, from_seconds(boot_s));
  LinkEstimator estimator(trace.limits);
  std::vector<Observation> observations(trace.exchanges.size());
  const auto start = std::chrono::steady_clock::now();
  lab::TimeSpan gap{};
  std::ranges::transform(trace.exchanges, observations.begin(), [&](const Exchange& exchange) {
    gap = {gap.end, exchange.true_time};
    apply_restarts(scenario, trace.limits, gap, estimator);
    return Observation{apply_exchange(estimator, exchange), estimator.get_oscillator_fault_count(),
                       estimator.get_route_change_count(), estimator.compute_asymmetry_ns()};
  });
  TrialResult result{.seed = seed,
                     .lock_s = to_seconds(scenario.duration),
                     .cpu_ns = to_nanoseconds(std::chrono::steady_clock::now() - start) /
                               static_cast<double>(observations.size()),
                     .oscillator_fault_count = estimator.get_oscillator_fault_count(),
                     .route_change_count = estimator.get_route_change_count()};
  check_observations(scenario, trace, observations, result);
  if (print_trace) print_observations(trace, observations);
  return result;
}

}  // namespace synctree::bench
