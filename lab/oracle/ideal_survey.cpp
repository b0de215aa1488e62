#include "lab/oracle/ideal_survey.hpp"

#include <algorithm>
#include <cmath>

#include "lab/checker/surveys.hpp"
#include "lab/model/link_floors.hpp"
#include "lab/model/path_limits.hpp"
#include "lab/model/timeline.hpp"

namespace synctree::lab {
namespace {

/// Advances one second at a time.
class IdealSurvey {
 public:
  explicit IdealSurvey(double window_s)
      : window_s_(window_s), duration_s_(compute_survey_duration(window_s) / 1s) {}

  /// Returns the floor.
  double add_second(bool is_served, double round_trip_ns) {
    run_duration_s_ = is_served ? run_duration_s_ + 1 : 0;
    if (is_served) round_trips_ns_.push_back(round_trip_ns);
    if (run_duration_s_ >= window_s_ && std::ssize(round_trips_ns_) >= duration_s_ &&
        round_trip_ns > floor_ns_) {
      floor_ns_ = std::ranges::min(std::span(round_trips_ns_).last(duration_s_));
    }
    floor_ns_ = std::min(floor_ns_, round_trip_ns);
    return floor_ns_;
  }

 private:
  double window_s_;
  std::int64_t duration_s_;
  int run_duration_s_ = 0;
  double floor_ns_ = 0;
  std::vector<double> round_trips_ns_;
};

}  // namespace

std::vector<double> list_round_trips_ns(const Scenario& scenario, LinkIndex link) {
  const auto [down, up, size] = LinkDescription(scenario, link);
  std::vector<double> round_trips_ns;
  for (ScenarioTime time{}; time < scenario.duration + 1s; time += 1s) {
    round_trips_ns.push_back(down.compute_floor_ns(time, size) + up.compute_floor_ns(time, size));
  }
  return round_trips_ns;
}

std::vector<double> list_surveyed_floors_ns(const Scenario& scenario, const DelayRecord& record,
                                            NodeIndex child, ParentLink parent,
                                            const std::vector<double>& round_trips_ns) {
  const PathLimits limits = compute_path_limits(scenario, parent.link);
  const std::optional<double> window_s = limits.floor_window_s;
  if (!window_s) return std::vector<double>(round_trips_ns.size());
  const NodeTimeline parent_timeline = build_node_timeline(scenario, parent.node);
  const std::vector<Transition> transitions = list_transitions(scenario, child);
  IdealSurvey survey(*window_s);
  ScenarioTime service_end{};
  std::vector<double> floors_ns;
  for (const double delay_ns : record.list_lowest_delays_ns(parent.link, parent.node)) {
    const ScenarioTime time = std::chrono::seconds(floors_ns.size());
    const auto is_disk_loss = [time](const Transition& transition) {
      return (transition.disk == DiskState::kEmpty || transition.disk == DiskState::kCorrupt) &&
             TimeSpan{time - 1s, time}.contains(transition.time);
    };
    if (std::ranges::any_of(transitions, is_disk_loss)) survey = IdealSurvey(*window_s);
    if (std::isfinite(delay_ns)) service_end = time + kMaxIdleDuration + 1s;
    const bool is_served = time < service_end && parent_timeline.has_reference(time);
    floors_ns.push_back(std::min(survey.add_second(is_served, round_trips_ns.at(floors_ns.size())),
                                 limits.get_survey_cap_ns()));
  }
  return floors_ns;
}

double compute_min_delay_ns(const PathLimits& limits, double floor_ns) {
  return std::max(0.0, floor_ns / 2 - limits.max_asymmetry_ns.value_or(HUGE_VAL));
}

}  // namespace synctree::lab
