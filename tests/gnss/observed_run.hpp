// Simulates a scenario, and keeps each node's status once a second.
#pragma once

#include <gtest/gtest.h>

#include <map>

#include "lab/model/declared_limits.hpp"
#include "lab/scenario_file/scenario_file.hpp"
#include "lab/simulator/simulator.hpp"

namespace synctree::lab {

inline constexpr const char* kGnssClasses = R"(
oscillator.rubidium.declared = { max_offset_ppb = 0.5, max_drift_ppb_per_s = 0, max_wander_ppb = 0.5, max_error_ns = 40 }
oscillator.tcxo = { offset_ppb = 4600, white_fm_ppb = 0.3, random_walk_ppb = 0.1, declared = { max_offset_ppb = 5000, max_drift_ppb_per_s = 0.35, max_wander_ppb = 1.9 } }
link.fibre = { floor_ns = 25000, jitter_down = { model = "exponential", mean_ns = 100 }, declared = { max_asymmetry_ns = 30, min_round_trip_ns = 50000 } }
)";

class ObservedRun {
 public:
  /// `text` may use the classes of `kGnssClasses`.
  explicit ObservedRun(const std::string& text)
      : scenario(parse_scenario(text + kGnssClasses)), statuses_(scenario.nodes.size()) {
    SimulationOptions options;
    options.process_factory = [this](NodeIndex node, auto&... arguments) {
      return std::make_unique<ObservedProcess>(statuses_[node], arguments...);
    };
    result = simulate_scenario(scenario, options);
  }

  /// Returns the node's first status at or after `time_s` since its boot.
  [[nodiscard]] const NodeStatus& get_status(const std::string& name, int time_s) const {
    const auto node = std::ranges::find(scenario.nodes, name, &ScenarioNode::name);
    const StatusMap& statuses = statuses_.at(node - scenario.nodes.begin());
    return statuses.at(statuses.begin()->first + time_s);
  }

  void expect_no_violation() const {
    EXPECT_TRUE(find_broken_limits(scenario).empty());
    EXPECT_FALSE(result.has_violations());
  }

  Scenario scenario;
  CheckResult result;

 private:
  using StatusMap = std::map<std::int64_t, NodeStatus>;  ///< By monotonic second.

  class ObservedProcess : public NodeProcess {
   public:
    ObservedProcess(StatusMap& statuses, const NodeConfig& config, const NodeStartup& startup,
                    NodeOutput& output)
        : NodeProcess(config, startup, output), statuses_(statuses) {}

    void handle_timeout(Instant now) override {
      NodeProcess::handle_timeout(now);
      const auto [entry, is_new] = statuses_.try_emplace(now.monotonic.time_since_epoch() / 1s);
      if (is_new) entry->second = get_node().get_status(now);
    }

   private:
    StatusMap& statuses_;
  };

  std::vector<StatusMap> statuses_;
};

}  // namespace synctree::lab
