// Measures how one node's mean time error moves when its parent crashes.
#pragma once

#include <optional>
#include <vector>

#include "lab/checker/check_result.hpp"
#include "lab/checker/status_log.hpp"

namespace synctree::lab {

class FailoverMonitor {
 public:
  FailoverMonitor(const Scenario& scenario, NodeIndex node);

  void observe_error(ScenarioTime time, double error_ns);

  /// Covers the crashes of the parent that `status_log` names at that time.
  [[nodiscard]] std::optional<Extremum> find_max_shift_ns(const StatusLog& status_log) const;

  void transfer_members(auto& archive) { archive.transfer_values(crashes_); }

 private:
  struct ErrorSum {
    double sum_ns = 0;
    std::uint32_t sample_count = 0;

    [[nodiscard]] double get_mean_ns() const { return sum_ns / sample_count; }
  };

  struct CandidateCrash {
    NodeIndex candidate = 0;
    ScenarioTime time{};
    ErrorSum before;
    ErrorSum after;
  };

  NodeIndex node_;
  std::vector<CandidateCrash> crashes_;
};

}  // namespace synctree::lab
