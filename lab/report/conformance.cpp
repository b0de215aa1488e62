#include "lab/report/conformance.hpp"

#include "lab/report/packet_probe.hpp"

namespace synctree::lab {
namespace {

constexpr double kMaxFilteredErrorNs = 1350;        // G.8271.2, clause 7.4.2.
constexpr double kMaxPacketSelectedErrorNs = 1100;  // G.8271.2, clause 7.3.2.1.

/// G.8271.1, table 7-1.
std::optional<double> compute_mtie_limit_ns(double interval_s) {
  if (interval_s <= 1.3) return std::nullopt;
  if (interval_s <= 2.4) return 100 + 75 * interval_s;
  return interval_s <= 275 ? 277 + 1.1 * interval_s : 580;
}

}  // namespace

Json describe_conformance(const Scenario& scenario, const RunDescription& run,
                          const CheckResult& result) {
  const auto judge_value = [&](const std::optional<Extremum>& worst,
                               std::optional<double> limit_ns) {
    Json check{{"value_ns", nullptr},
               {"limit_ns", to_number(limit_ns)},
               {"node", nullptr},
               {"verdict", "unmeasured"}};
    if (!worst) return check;
    check["value_ns"] = to_rounded_number(worst->value);
    check["node"] = scenario.nodes[worst->node].name;
    check["verdict"] = worst->value <= limit_ns ? "pass" : "fail";
    if (run.void_reason) check["verdict"] = "void";
    return check;
  };
  Json wander = Json::array();
  Json mtie_check = judge_value(std::nullopt, std::nullopt);
  double max_limit_ratio = -1;
  for (const StabilityPoint& point : result.wander) {
    const std::optional<double> limit_ns = compute_mtie_limit_ns(point.interval_s);
    wander.push_back({{"interval_s", to_number(point.interval_s)},
                      {"mtie_ns", to_rounded_number(point.mtie_ns)},
                      {"mtie_limit_ns", to_number(limit_ns)},
                      {"node", scenario.nodes[point.mtie_node].name},
                      {"tdev_ns", to_rounded_number(point.tdev_ns)}});
    if (!limit_ns || point.mtie_ns / *limit_ns <= max_limit_ratio) continue;
    max_limit_ratio = point.mtie_ns / *limit_ns;
    mtie_check = judge_value(Extremum{point.mtie_ns, point.mtie_node}, limit_ns);
    mtie_check["interval_s"] = to_number(point.interval_s);
  }
  const ProbeResult probe = probe_radio_links(scenario, result);
  const Json checks{{"time_error", judge_value(result.metrics.max_abs_error_ns, kUsableBoundNs)},
                    {"filtered_time_error",
                     judge_value(result.metrics.max_filtered_error_ns, kMaxFilteredErrorNs)},
                    {"packet_selected_time_error",
                     judge_value(probe.max_abs_error_ns, kMaxPacketSelectedErrorNs)},
                    {"mtie", mtie_check}};
  return {{"checks", checks}, {"probed_radio_count", probe.radio_count}, {"wander", wander}};
}

}  // namespace synctree::lab
