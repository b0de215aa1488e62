#include "lab/model/gnss_receiver.hpp"

#include <cmath>
#include <numbers>

#include "lab/model/random_stream.hpp"

namespace synctree::lab {
namespace {

constexpr double kBiasShare = 0.7;
constexpr double kSinePeriodS = 600;

}  // namespace

ReferenceTime read_gnss_time(const Scenario& scenario, NodeIndex node, ScenarioTime time) {
  const ScenarioNode& entry = scenario.nodes[node];
  RandomStream random(scenario.derive_node_seed(node, "gnss"));
  const double bias = random.draw_symmetric(kBiasShare);
  const double cycles = to_seconds(time) / kSinePeriodS + random.draw_symmetric(0.5);
  double error_ns = entry.gnss_error_ns.value() *
                    (bias + (1 - kBiasShare) * std::sin(2 * std::numbers::pi * cycles));
  for (const ScenarioEvent& event : scenario.list_events(entry)) {
    if (!event.spoofs_gnss || !event.span.contains(time)) continue;
    const double elapsed_s = to_seconds(time - event.span.start);
    error_ns += event.step_ns + (event.step_ppb + event.ppb_per_s * elapsed_s / 2) * elapsed_s;
  }
  return to_reference_time(time) + round_to_duration(error_ns);
}

}  // namespace synctree::lab
