// Measures how long each phase of a run takes on this host, and what the machine's cores do in it.
#pragma once

#include <array>

#include "lab/report/report.hpp"

namespace synctree::lab {

class PhaseLog {
 public:
  /// Ends the phase that began with the previous call, or with the construction.
  void end_phase(std::string name);
  /// Ends a phase, and defines its end as time 0.
  void end_phase_at_start(std::string name);
  [[nodiscard]] std::vector<HostPhase> list_phases() const;

 private:
  struct Reading {
    std::string name;
    MonotonicTime time;
    std::array<double, 8> cpu_times_s;  ///< The first columns of /proc/stat.
  };

  [[nodiscard]] static Reading read_counters(std::string name);

  std::vector<Reading> readings_{read_counters({})};
  MonotonicTime start_time_;
};

}  // namespace synctree::lab
