// Shows the progress of a live run on standard error.
#pragma once

#include "lab/checker/checker.hpp"

namespace synctree::lab {

/// On a terminal it rewrites one status line; otherwise it prints a line every few seconds. Each
/// event and each undo gets a line of its own.
class ProgressDisplay {
 public:
  explicit ProgressDisplay(const Scenario& scenario);
  ProgressDisplay(const ProgressDisplay&) = delete;
  ProgressDisplay& operator=(const ProgressDisplay&) = delete;
  ~ProgressDisplay() { erase_status_line(); }

  void show_progress(ScenarioTime now, const CheckProgress& progress);

 private:
  void show_events(ScenarioTime now);
  void erase_status_line() const;

  const Scenario& scenario_;
  bool is_terminal_;
  ScenarioTime next_status_time_{};
  ScenarioTime first_unshown_event_time_{};
};

}  // namespace synctree::lab
