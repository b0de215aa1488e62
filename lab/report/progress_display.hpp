// Shows the progress of a run or a simulation on standard error.
#pragma once

#include <chrono>
#include <string_view>

#include "lab/checker/checker.hpp"

namespace synctree::lab {

/// On a terminal it rewrites one status line; otherwise it prints a line every few seconds.
class ProgressDisplay {
 public:
  explicit ProgressDisplay(const Scenario& scenario);
  ProgressDisplay(const ProgressDisplay&) = delete;
  ProgressDisplay& operator=(const ProgressDisplay&) = delete;
  ~ProgressDisplay() { erase_status_line(); }

  /// Also prints a line for each event and each undo.
  void show_live_progress(ScenarioTime now, const CheckProgress& progress);
  /// Prints nothing during a short simulation.
  void show_simulated_progress(ScenarioTime now, const CheckProgress& progress);

 private:
  void show_events(ScenarioTime now);
  void show_status(ScenarioTime now, const CheckProgress& progress, std::string_view suffix) const;
  void erase_status_line() const;

  const Scenario& scenario_;
  bool is_terminal_;
  Duration status_interval_;  ///< In real time.
  std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  std::int64_t shown_interval_index_ = -1;
  ScenarioTime first_unshown_event_time_{};
};

}  // namespace synctree::lab
