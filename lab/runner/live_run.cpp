#include "lab/runner/live_run.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "lab/hosts/handshake.hpp"
#include "lab/model/byte_archive.hpp"
#include "lab/runner/host_capacity.hpp"
#include "lab/runner/host_plan.hpp"
#include "lab/runner/host_run.hpp"
#include "lab/runner/node_programs.hpp"
#include "util/input_file.hpp"

namespace synctree::lab {
namespace {

/// Each node takes one of the runner's 65,530 memory mappings, which is the kernel's default.
constexpr std::size_t kMaxHostNodeCount = 60'000;
constexpr int kExitBadInput = 2;

RunIdentity identify_run(const Scenario& scenario, const LiveRunOptions& options) {
  std::string programs;
  for (const std::filesystem::path& path : list_lab_programs()) {
    programs += read_input_file(path, std::size_t{1} << 31);
  }
  std::string settings =
      fmt::format("{} {}", options.trace_patterns, options.monitor_port.value_or(0));
  for (const HostAddress& host : options.hosts) settings += fmt::format("{:?}", host.text);
  for (const auto& [node, peer] : options.peers) {
    settings += fmt::format("{} {} {:?} {:?}", node, fmt::underlying(peer.program), peer.settings,
                            peer.server_options);
  }
  return {compute_digest(programs),
          compute_digest(fmt::format("{}{}", scenario.source, scenario.trace_delays_ns)),
          compute_digest(settings)};
}

/// Like `assign_hosts`, but throws `InputError` if a host gets too many nodes.
std::vector<HostIndex> plan_hosts(const Scenario& scenario,
                                  std::span<const std::uint32_t> capacities) {
  std::vector<HostIndex> node_hosts = assign_hosts(scenario, capacities);
  std::vector<std::size_t> node_counts(capacities.size());
  for (const HostIndex host : node_hosts) ++node_counts[host];
  if (const std::size_t count = std::ranges::max(node_counts); count > kMaxHostNodeCount) {
    throw InputError(fmt::format(
        "a live run has at most {} nodes on a host, but {} has {}; lower radio_scale, add --hosts "
        "or simulate",
        kMaxHostNodeCount, scenario.name, count));
  }
  return node_hosts;
}

/// One host's part in a run, from the first connection to the exit status.
class LiveRun {
 public:
  LiveRun(const Scenario& scenario, const LiveRunOptions& options, const ResultHandler& report)
      : scenario_(scenario),
        options_(options),
        report_result_(report),
        node_hosts_(scenario.nodes.size()) {}

  int run_scenario() {
    if (options_.count_hosts() == 1) {
      mesh_ = std::make_unique<HostMesh>(options_.hosts, 0, std::vector<Connection>(1));
      return run_nodes();
    }
    const RunExit exit = run_with_other_hosts();
    if (mesh_) mesh_->close_connections(exit);
    if (exit.reason.empty()) return exit.status;
    fmt::print(stderr, "synctree-lab: {}\n", exit.reason);
    if (options_.host_index != 0 || exit.status != kExitVoid) return exit.status;
    return report_result_({.mode = "run", .void_reason = exit.reason},
                          Checker(scenario_, {}).finish_checks(0s));
  }

 private:
  RunExit run_with_other_hosts() {
    const std::string name = describe_host(options_.hosts, options_.host_index);
    try {
      ConnectedHosts hosts = connect_hosts(
          options_.hosts, options_.host_index, identify_run(scenario_, options_),
          measure_host_capacity(scenario_, options_.count_hosts()) * options_.host_share_percent,
          options_.host_timeout);
      node_hosts_ = plan_hosts(scenario_, limit_capacities(hosts.capacities));
      mesh_ = std::make_unique<HostMesh>(options_.hosts, options_.host_index,
                                         std::move(hosts.connections));
      mesh_->open_channel();
      phases_.end_phase("connect");
      return {run_nodes()};
    } catch (const RunEnded& error) {
      return error.get_exit();
    } catch (const InputError& error) {
      return {kExitBadInput, mesh_ ? fmt::format("{}: {}", name, error.what()) : error.what()};
    } catch (const std::exception& error) {
      return {kExitVoid, mesh_ ? fmt::format("{}: {}", name, error.what()) : error.what()};
    }
  }

  int run_nodes() {
    const CheckerOptions run_options{options_.trace_patterns,
                                     options_.output_directory / "trace.csv"};
    CheckerOptions checker_options = run_options;
    if (options_.count_hosts() > 1) {
      checker_options.nodes = list_host_nodes(node_hosts_, options_.host_index);
      // Hosts may share the directory, and this name is that of a temporary file.
      checker_options.trace_path += std::to_string(options_.host_index);
    }
    Checker checker(scenario_, checker_options);
    HostSummary summary{
        run_host_nodes({scenario_, options_, node_hosts_, checker, *mesh_, phases_})};
    phases_.end_phase("stop");
    if (options_.count_hosts() == 1) return judge_run(checker, std::move(summary));
    if (options_.host_index == 0) {
      // This takes seconds in a large run, so it needs the thread that sends keep-alives.
      Checker run_checker(scenario_, run_options);
      checker.export_records([&](auto chunk) { run_checker.import_records(chunk); });
      return judge_run(run_checker, std::move(summary));
    }

    checker.export_records(
        [this](auto chunk) { mesh_->send_message(0, FrameType::kRecords, chunk); });
    phases_.end_phase("merge");
    summary.phases = phases_.list_phases();
    mesh_->send_message(0, FrameType::kSummary, serialize_values(summary));
    std::ignore = mesh_->wait_for_message(0);  // Throws `RunEnded` with the first host's status.
    throw std::runtime_error("the first host sent a message instead of its exit status");
  }

  int judge_run(Checker& checker, HostSummary own_summary) {
    std::vector<HostSummary> summaries{std::move(own_summary)};
    while (summaries.size() < options_.count_hosts()) {
      const HostMessage message = mesh_->wait_for_message(summaries.size());
      if (message.type == FrameType::kRecords) {
        checker.import_records(message.payload);
      } else {
        summaries.push_back(deserialize_value<HostSummary>(message.payload));
      }
    }
    phases_.end_phase("merge");
    const CheckResult result = checker.finish_checks(scenario_.duration);
    phases_.end_phase("check");
    summaries.front().phases = phases_.list_phases();
    RunDescription description = describe_live_run(scenario_, summaries, options_.hosts);
    description.node_hosts = node_hosts_;
    return report_result_(description, result);
  }

  const Scenario& scenario_;
  const LiveRunOptions& options_;
  const ResultHandler& report_result_;
  PhaseLog phases_;
  std::vector<HostIndex> node_hosts_;
  std::unique_ptr<HostMesh> mesh_;
};

}  // namespace

void check_live_limits(const Scenario& scenario, std::size_t host_count) {
  plan_hosts(scenario, std::vector<std::uint32_t>(host_count, 1));
  if (host_count > 1 && scenario.timestamping == Timestamping::kKernel) {
    throw InputError("timestamping = \"kernel\" requires one host, whose kernel sees both ends");
  }
}

int run_live_scenario(const Scenario& scenario, const LiveRunOptions& options,
                      const ResultHandler& report_result) {
  return LiveRun(scenario, options, report_result).run_scenario();
}

}  // namespace synctree::lab
