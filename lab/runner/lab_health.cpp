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
  if (health.load.overload || !health.crossing) return health.load.overload;
  return health.crossing->find_void_reason(scenario.duration);
}

void add_health(const LabHealth& health, LabHealth& total) {
  total.node_count += health.node_count;
  total.process_count += health.process_count;
  total.sampling.merge(health.sampling);
  total.load.server_cpu_time += health.load.server_cpu_time;
  total.load.radio_cpu_time += health.load.radio_cpu_time;
  total.load.wait_time += health.load.wait_time;
  total.max_transition_lag = std::max(total.max_transition_lag, health.max_transition_lag);
  total.runner_cpu_time += health.runner_cpu_time;
  total.received_packet_count += health.received_packet_count;
  total.host_delayed_packet_count += health.host_delayed_packet_count;
  if (!health.crossing) return;
  (total.crossing ? *total.crossing : total.crossing.emplace()).merge(*health.crossing);
}

std::map<std::string, double> compute_lab_metrics(const Scenario& scenario,
                                                  const LabHealth& health) {
  const double duration_s = to_seconds(scenario.duration);
  const double packet_count = health.received_packet_count;
  std::map<std::string, double> metrics{
      {"sample_rate_hz",
       health.sampling.sample_count / duration_s / std::max<double>(health.node_count, 1)},
      {"max_sampling_lag_s", to_seconds(health.sampling.max_lag)},
      {"stall_s", compute_stall_s(scenario, health.sampling)},
      {"missed_update_count", health.sampling.missed_record_count},
      {"max_event_lag_s", to_seconds(health.max_transition_lag)},
      {"packets_per_s", packet_count / duration_s},
      {"host_delayed_ratio", health.host_delayed_packet_count / std::max(packet_count, 1.0)},
      {"server_cores", to_seconds(health.load.server_cpu_time) / duration_s},
      {"radio_cores", to_seconds(health.load.radio_cpu_time) / duration_s},
      {"runner_cores", to_seconds(health.runner_cpu_time) / duration_s},
      {"waiting_process_count", to_seconds(health.load.wait_time) / duration_s}};
  if (!health.crossing) return metrics;
  const CrossingStatistics& crossing = *health.crossing;
  metrics.insert({{"gateway_cores", to_seconds(crossing.cpu_time) / duration_s},
                  {"crossing_packets_per_s", crossing.sent_packet_count / duration_s},
                  {"crossing_bytes_per_s", crossing.channel.byte_count / duration_s},
                  {"crossing_datagrams_per_s", crossing.channel.datagram_count / duration_s},
                  {"dropped_bundle_count", crossing.dropped_bundle_count},
                  {"retransmission_count", crossing.channel.retransmission_count},
                  {"crossing_lost_ratio", crossing.compute_ratio(crossing.lost_packet_count)},
                  {"crossing_late_ratio", crossing.compute_ratio(crossing.late_packet_count)},
                  {"slow_crossing_s", to_seconds(crossing.slow_time)},
                  {"crossing_latency_p50_s", to_seconds(crossing.latencies.compute_quantile(0.5))},
                  {"crossing_latency_p99_s", to_seconds(crossing.latencies.compute_quantile(0.99))},
                  {"max_crossing_latency_s", to_seconds(crossing.latencies.get_maximum())},
                  {"max_clock_skew_s", to_seconds(crossing.max_clock_skew)}});
  if (crossing.worst_sender) metrics["worst_sender_index"] = *crossing.worst_sender;
  return metrics;
}

}  // namespace

RunDescription describe_live_run(const Scenario& scenario, std::span<const HostSummary> summaries,
                                 const std::vector<HostAddress>& hosts) {
  RunDescription run{.mode = "run"};
  LabHealth total;
  for (HostIndex index = 0; index < summaries.size(); ++index) {
    const auto& [health, phases] = summaries[index];
    add_health(health, total);
    const std::optional<std::string> reason = find_void_reason(scenario, health);
    run.hosts.push_back({hosts.empty() ? "" : hosts[index].text, reason,
                         compute_lab_metrics(scenario, health), phases});
    if (!reason || run.void_reason) continue;
    run.void_reason =
        hosts.size() < 2 ? *reason : fmt::format("{}: {}", describe_host(hosts, index), *reason);
  }
  run.process_count = total.process_count;
  run.lab_metrics = compute_lab_metrics(scenario, total);
  return run;
}

}  // namespace synctree::lab
