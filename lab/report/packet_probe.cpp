#include "lab/report/packet_probe.hpp"

#include <cmath>
#include <numeric>

#include "lab/model/path.hpp"

namespace synctree::lab {
namespace {

// ITU-T G.8271.2, clause 7.3.2.1.
constexpr Duration kSelectionWindow = 200s;
constexpr Duration kWindowStep = 20s;
constexpr double kSelectionRatio = 0.0025;

constexpr Duration kPacketPeriod = Duration{1s} / 16;
/// Limits the probe to about a second of processor time.
constexpr std::int64_t kMaxExchangeCount = 4'000'000;

/// Returns each packet's receive timestamp minus its transmit timestamp; infinity for a lost one.
std::vector<double> measure_delays_ns(const Scenario& scenario, const CheckResult& result,
                                      ParentLink parent, NodeIndex sender) {
  const NodeRecord& server = result.nodes[parent.node];
  const double error_sign = sender == parent.node ? -1 : 1;
  Path path(describe_path(scenario, parent.link, sender));
  std::vector<double> delays_ns;
  for (ScenarioTime time = scenario.warmup; time < result.end_time; time += kPacketPeriod) {
    double& delay_ns = delays_ns.emplace_back(HUGE_VAL);
    if (server.errors.empty() || server.find_status(time).state != ClockState::kLocked) continue;
    const Transit transit = path.draw_transit(time, PacketClass::kTiming);
    if (transit.copy_count == 0) continue;
    const auto point = std::ranges::lower_bound(server.errors.begin(), server.errors.end() - 1,
                                                to_seconds(time), {}, &ErrorPoint::time_s);
    delay_ns = to_nanoseconds(transit.delays[0]) - transit.corrections_ns[0] +
               error_sign * point->error_ns;
  }
  return delays_ns;
}

/// Returns the mean of the lowest delays. Empty if most packets of the window are missing.
std::optional<double> select_delay_ns(std::span<const double> window_ns) {
  if (2 * std::ranges::count(window_ns, HUGE_VAL) > std::ssize(window_ns)) return std::nullopt;
  std::vector<double> lowest_ns(
      std::lround(kSelectionRatio * static_cast<double>(window_ns.size())));
  std::ranges::partial_sort_copy(window_ns, lowest_ns);
  return std::reduce(lowest_ns.begin(), lowest_ns.end()) / static_cast<double>(lowest_ns.size());
}

std::optional<Extremum> probe_link(const Scenario& scenario, const CheckResult& result,
                                   NodeIndex radio) {
  constexpr std::int64_t kWindowSize = kSelectionWindow / kPacketPeriod;
  const ParentLink parent = scenario.nodes[radio].parents.front();
  const std::vector<double> down_ns = measure_delays_ns(scenario, result, parent, parent.node);
  const std::vector<double> up_ns = measure_delays_ns(scenario, result, parent, radio);
  std::optional<Extremum> worst;
  for (std::int64_t offset = 0; offset + kWindowSize <= std::ssize(down_ns);
       offset += kWindowStep / kPacketPeriod) {
    const auto forward_ns = select_delay_ns(std::span(down_ns).subspan(offset, kWindowSize));
    const auto reverse_ns = select_delay_ns(std::span(up_ns).subspan(offset, kWindowSize));
    if (!forward_ns || !reverse_ns) continue;
    update_maximum(worst, Extremum{std::abs(*reverse_ns - *forward_ns) / 2, radio,
                                   scenario.warmup + offset * kPacketPeriod});
  }
  return worst;
}

}  // namespace

ProbeResult probe_radio_links(const Scenario& scenario, const CheckResult& result) {
  const Duration duration = result.end_time - scenario.warmup;
  if (duration < kSelectionWindow) return {};
  std::vector<NodeIndex> radios;
  for (NodeIndex node = 0; node < result.nodes.size(); ++node) {
    const ScenarioNode& description = scenario.nodes[node];
    if (description.is_synctree_radio() && !description.parents.empty()) radios.push_back(node);
  }
  std::ranges::stable_sort(radios, std::greater{}, [&](NodeIndex radio) {
    return result.nodes[radio].max_abs_error_ns.value_or(Extremum{HUGE_VAL}).value;
  });
  const std::size_t max_radio_count = 1 + kMaxExchangeCount / (duration / kPacketPeriod);
  radios.resize(std::min(radios.size(), max_radio_count));
  ProbeResult probe;
  for (const NodeIndex radio : radios) {
    const std::optional<Extremum> error_ns = probe_link(scenario, result, radio);
    if (error_ns) ++probe.radio_count;
    update_maximum(probe.max_abs_error_ns, error_ns);
  }
  return probe;
}

}  // namespace synctree::lab
