// Judges both ends of G.8275.1 links: the class that a node announces, and a vendor radio's error.
#pragma once

#include "lab/checker/check_result.hpp"
#include "lab/checker/failure_log.hpp"
#include "lab/checker/observations.hpp"

namespace synctree::lab {

class SiteMonitor {
 public:
  /// `end_time` is `ClassClaims::find_end_time`: of a vendor radio's input, or a node's output.
  void observe_claim(ScenarioTime end_time) { claim_end_time_ = end_time; }

  /// Checks `announced_class`. `elapsed` is the time since the node's previous sample.
  void check_claim(const ClockObservation& sample, Duration elapsed, double budget_ns,
                   FailureLog& failure_log);
  /// Takes a sample of the vendor radio `node` after the warm-up.
  void observe_vendor_clock(NodeIndex node, const ClockObservation& sample, Duration elapsed);

  [[nodiscard]] const VendorTotals& get_vendor_totals() const { return totals_; }

 private:
  ScenarioTime claim_end_time_{};
  bool had_false_claim_ = false;  ///< At the previous sample.
  Duration false_claim_time_{};   ///< Since the bound was last within the budget.
  VendorTotals totals_;
};

}  // namespace synctree::lab
