#include "lab/runner/lab_health.hpp"

#include <fmt/format.h>

namespace synctree::lab {
namespace {

/// A longer stall of the machine approaches the nodes' freshness lease, and is a fault that the
/// scenario does not contain.
constexpr Duration kMaxSamplingLag = 1s;

std::optional<std::string> find_void_reason(const LabHealth& health) {
  const SamplingStatistics& sampling = health.sampling;
  if (sampling.max_lag > kMaxSamplingLag) {
    return fmt::format("the checker's sampling fell {:.1f} s behind", to_seconds(sampling.max_lag));
  }
  if (sampling.missed_record_count > 0) {
    return fmt::format("the checker missed {} of {} clock updates", sampling.missed_record_count,
                       sampling.record_count);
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
      .void_reason = find_void_reason(health),
      .lab_metrics = {
          {"sample_rate_hz", health.sampling.sample_count / duration_s / scenario.nodes.size()},
          {"max_sampling_lag_s", to_seconds(health.sampling.max_lag)},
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
