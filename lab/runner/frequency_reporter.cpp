#include "lab/runner/frequency_reporter.hpp"

#include <condition_variable>

#include "daemon/control/frequency_client.hpp"
#include "lab/model/frequency_reference.hpp"
#include "lab/shared_state/true_time.hpp"

namespace synctree::lab {
namespace {

constexpr Duration kReportInterval = 500ms;

void send_report(const RunContext& context, const ControlClient& client,
                 const std::vector<TimeSpan>& reported_spans) try {
  const auto end = std::chrono::steady_clock::now();
  const ScenarioTime time = read_true_time(context.state);
  if (const auto start = find_presence_start(reported_spans, time))
    report_frequency_reference(client, {std::chrono::steady_clock::now() - (time - *start), end});
} catch (const std::runtime_error&) {
  return;  // The daemon is down or paused.
}

}  // namespace

std::jthread start_frequency_reporter(const RunContext& context, NodeIndex node) {
  return std::jthread([context, node](const std::stop_token& stop_token) {
    const ControlClient client(context.directory.get_node_directory(node) / kControlSocketName,
                               kReportInterval);
    const std::vector<TimeSpan> spans = describe_oscillator(context.scenario, node).reported_spans;
    std::mutex mutex;
    std::unique_lock lock(mutex);
    for (std::condition_variable_any condition; !stop_token.stop_requested();) {
      send_report(context, client, spans);
      condition.wait_for(lock, stop_token, kReportInterval, [] { return false; });
    }
  });
}

}  // namespace synctree::lab
