// How well the radios of disaster schedules stayed on the air. docs/lab.md defines the keys.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "lab/checker/check_result.hpp"
#include "lab/model/scenario.hpp"

namespace synctree::lab {

struct DisasterResult {
  double transmit_ratio = 0;
  /// Whole seconds from the end of the last event until all radios transmit. Empty if they never
  /// do.
  std::optional<int> recovery_s;

  [[nodiscard]] static DisasterResult from_run(const Scenario& scenario, const CheckResult& result);
  [[nodiscard]] std::string format_line() const;
};

/// Its members add up over the shards of a sweep.
struct DisasterTotals {
  std::uint64_t transmit_ppm_sum = 0;
  std::map<int, std::uint64_t> counts_by_recovery_s;
  std::uint64_t unrecovered_count = 0;

  void add_result(const DisasterResult& result);
  [[nodiscard]] std::uint64_t count_schedules() const;
  /// Needs at least one result.
  [[nodiscard]] std::string format_line() const;
};

}  // namespace synctree::lab
