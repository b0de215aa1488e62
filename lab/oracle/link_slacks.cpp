#include "lab/oracle/link_slacks.hpp"

#include <algorithm>
#include <cmath>

#include "lab/checker/surveys.hpp"
#include "lab/model/link_floors.hpp"
#include "lab/model/oscillator.hpp"
#include "lab/model/path_limits.hpp"
#include "lab/model/timeline.hpp"

namespace synctree::lab {
namespace {

/// A survey at the highest rate and without a margin, advanced one second at a time.
class IdealSurvey {
 public:
  explicit IdealSurvey(double window_s)
      : window_s_(window_s), duration_s_(compute_survey_duration(window_s) / 1s) {}

  /// Returns the floor. `round_trip_ns` is the true one.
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

std::vector<double> list_floors_ns(const Scenario& scenario, NodeIndex child, ParentLink parent,
                                   const std::vector<double>& downstream_delays_ns) {
  const PathLimits limits = compute_path_limits(scenario, parent.link);
  const auto [down, up, size] = LinkDescription(scenario, parent.link);
  const NodeTimeline parent_timeline = build_node_timeline(scenario, parent.node);
  const std::vector<Transition> transitions = list_transitions(scenario, child);
  std::optional<IdealSurvey> survey;
  ScenarioTime service_end{};
  std::vector<double> floors_ns;
  for (const double delay_ns : downstream_delays_ns) {
    const ScenarioTime time = std::chrono::seconds(floors_ns.size());
    const auto is_disk_loss = [time](const Transition& transition) {
      return (transition.disk == DiskState::kEmpty || transition.disk == DiskState::kCorrupt) &&
             TimeSpan{time - 1s, time}.contains(transition.time);
    };
    if (limits.floor_window_s && (!survey || std::ranges::any_of(transitions, is_disk_loss))) {
      survey.emplace(*limits.floor_window_s);
    }
    if (std::isfinite(delay_ns)) service_end = time + kMaxIdleDuration + 1s;
    const bool is_served = time < service_end && parent_timeline.has_reference(time);
    const double round_trip_ns =
        down.compute_floor_ns(time, size) + up.compute_floor_ns(time, size);
    floors_ns.push_back(std::max(std::min(round_trip_ns, limits.min_round_trip_ns.value_or(0)),
                                 survey ? survey->add_second(is_served, round_trip_ns) : 0));
  }
  return floors_ns;
}

}  // namespace

PerDirection<std::vector<double>> list_slacks_ns(const Scenario& scenario,
                                                 const DelayRecord& record, NodeIndex child,
                                                 ParentLink parent) {
  PerDirection<std::vector<double>> values_ns{
      record.list_lowest_delays_ns(parent.link, parent.node),
      record.list_lowest_delays_ns(parent.link, child)};
  const std::vector<double> floors_ns =
      list_floors_ns(scenario, child, parent, values_ns[kDownstream]);
  const double max_asymmetry_ns =
      compute_path_limits(scenario, parent.link).max_asymmetry_ns.value_or(HUGE_VAL);
  const double max_error_ns = 2 * compute_max_timestamp_error_ns(scenario);
  const auto compute_slack_ns = [&](double delay_ns, double floor_ns) {
    return std::max(0.0, delay_ns + max_error_ns - std::max(0.0, floor_ns / 2 - max_asymmetry_ns));
  };
  for (std::vector<double>& series_ns : values_ns) {
    std::ranges::transform(series_ns, floors_ns, series_ns.begin(), compute_slack_ns);
  }
  return values_ns;
}

}  // namespace synctree::lab
