#include "lab/runner/lab_health.hpp"

#include <fmt/format.h>

namespace synctree::lab {
namespace {

/// A longer stall of the machine approaches the nodes' freshness lease, and is a fault that the
/// scenario does not contain.
constexpr Duration kMaxSamplingLag = 1s;
/// Nodes skip the exchanges of a stall, so many short stalls lower their rate by this share.
constexpr double kMaxStallShare = 0.02;

/// Estimates the total time in which the machine was over a sample period behind.
double compute_stall_s(const Scenario& scenario, const SamplingStatistics& sampling) {
  return to_seconds(scenario.duration) * sampling.late_sample_count /
         std::max<double>(sampling.sample_count, 1);
}

std::optional<std::string> find_void_reason(const Scenario& scenario, const LabHealth& health) {
  const SamplingStatistics& sampling = health.sampling;
  if (sampling.max_lag > kMaxSamplingLag) {
    return fmt::format("the checker's sampling fell {:.1f} s behind", to_seconds(sampling.max_lag));
  }
  if (sampling.missed_record_count > 0) {
    return fmt::format("the checker missed {} of {} clock updates", sampling.missed_record_count,
                       sampling.record_count);
  }
  const double stall_s = compute_stall_s(scenario, sampling);
  if (stall_s > to_seconds(kMaxSamplingLag) + kMaxStallShare * to_seconds(scenario.duration)) {
    return fmt::format("the machine stalled for {:.1f} s in total", stall_s);
  }
  if (health.has_realtime_stepped && scenario.timestamping == Timestamping::kKernel) {
    return "the host's CLOCK_REALTIME, which kernel timestamps use, was stepped";
  }
  return health.load.overload;
}

}  // namespace

RunDescription describe_live_run(const Scenario& scenario, std::size_t process_count,
                                 const LabHealth& health) {
  const double duration_s = to_seconds(scenario.duration);
  const double packet_count = health.received_packet_count;
  return {
      .mode = "run",
      .process_count = process_count,
      .void_reason = find_void_reason(scenario, health),
      .lab_metrics = {
          {"sample_rate_hz", health.sampling.sample_count / duration_s / scenario.nodes.size()},
          {"max_sampling_lag_s", to_seconds(health.sampling.max_lag)},
          {"stall_s", compute_stall_s(scenario, health.sampling)},
          {"missed_update_count", health.sampling.missed_record_count},
          {"max_event_lag_s", to_seconds(health.max_transition_lag)},
          {"packets_per_s", packet_count / duration_s},
          {"host_delayed_ratio", health.host_delayed_packet_count / std::max(packet_count, 1.0)},
          {"server_cores", to_seconds(health.load.server_cpu_time) / duration_s},
          {"radio_cores", to_seconds(health.load.radio_cpu_time) / duration_s},
          {"runner_cores", to_seconds(health.runner_cpu_time) / duration_s},
      }};
}

}  // namespace synctree::lab
