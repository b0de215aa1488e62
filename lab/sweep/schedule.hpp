// A random scenario while it is being drawn.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "lab/model/scenario.hpp"

namespace synctree::lab {

/// Where the cap of each link's survey lies.
enum class SurveyCap : std::uint8_t {
  kNone,
  kAboveFloor,  ///< The link has cooled by its allowance, so it needs the survey's assumptions.
  kAtFloor,     ///< Queues may outlast the window, and the link may warm and cool again.
};

/// The choices that apply to a whole schedule.
struct ScheduleProfile {
  bool uses_basic_keys = false;          ///< Only the scenario keys of release 0.4.0.
  std::optional<double> floor_window_s;  ///< Present if the links are surveyed.
  SurveyCap survey_cap = SurveyCap::kNone;
  bool is_commissioned = false;
  bool is_authenticated = false;
  bool has_third_parties = false;
  bool is_long = false;  ///< Lasts hours.
  /// 1 or -1 puts every draw at its limit, with this sign, so that the errors add up.
  double limit_sign = 0;
  double startup_s = 0;  ///< Every node has probably locked by then.
  double last_event_start_s = 0;
  double max_event_duration_s = 0;
  double max_duration_s = 0;
};

/// One element of the scenario's `node` array. Each class is an inline table, or empty.
struct ScheduleNode {
  std::string name;
  Role role = Role::kRadio;
  std::vector<std::size_t> parents;
  std::string oscillator;
  std::string frequency_reference;
  std::string link;
  std::string burst_down;
  std::string burst_up;
  std::string keys;           ///< Other keys, each preceded by a comma.
  double max_offset_ppb = 0;  ///< Declared; grandmasters only.
};

/// Each class is an inline table, or empty.
struct ScheduleEvent {
  EventAction action = EventAction::kCrash;
  double start_s = 0;
  std::optional<double> duration_s;
  double ramp_s = 0;
  std::set<std::size_t> targets;
  std::string link;
  std::string burst_down;
  std::string burst_up;
  std::string keys;  ///< Other keys, each preceded by a comma.

  [[nodiscard]] double get_last_edge_s() const { return start_s + duration_s.value_or(0); }
};

struct Schedule {
  ScheduleProfile profile;
  std::string settings;             ///< Top-level keys, one a line.
  std::vector<ScheduleNode> nodes;  ///< Grandmasters, then relays, then radios.
  std::size_t grandmaster_count = 0;
  std::size_t server_count = 0;  ///< Grandmasters and relays.
  std::vector<ScheduleEvent> events;
  double settling_s = 0;  ///< From the end of the last event to the end of the run.
};

/// Returns the text of a scenario file, with one line for each node, event and class.
[[nodiscard]] std::string format_schedule(const Schedule& schedule);

}  // namespace synctree::lab
