#include "lab/checker/site_monitor.hpp"

#include <cmath>
#include <utility>

#include "lab/checker/class_claims.hpp"
#include "lab/checker/clock_monitor.hpp"

namespace synctree::lab {

void SiteMonitor::check_claim(const ClockObservation& sample, Duration elapsed, double budget_ns,
                              FailureLog& failure_log) {
  const auto& reading = sample.reading ? sample.reading : sample.rejected_reading;
  const double bound_ns =
      reading && reading->state != ClockState::kFreeRunning ? reading->bound_ns : INFINITY;
  if (bound_ns <= budget_ns) false_claim_time_ = {};
  const bool has_false_claim = bound_ns > budget_ns && sample.time < claim_end_time_;
  if (!std::exchange(had_false_claim_, has_false_claim) || !has_false_claim) return;
  false_claim_time_ += elapsed;
  if (false_claim_time_ <= kAnnounceTimeout) return;
  failure_log.record_failure(Promise::kAnnouncedClass, sample.time,
                             "class 6 for {:.3f} s with a bound of {:.0f} ns",
                             to_seconds(false_claim_time_), bound_ns);
}

void SiteMonitor::observe_vendor_clock(NodeIndex node, const ClockObservation& sample,
                                       Duration elapsed) {
  totals_.observed_s += to_seconds(elapsed);
  if (!sample.reading) return;
  const double error_ns = std::abs(compute_error_ns(*sample.reading, sample.time));
  update_maximum(totals_.max_abs_error_ns, Extremum{error_ns, node, sample.time});
  if (sample.time >= claim_end_time_) return;
  totals_.traceable_s += to_seconds(elapsed);
  if (error_ns <= kUsableBoundNs) totals_.usable_s += to_seconds(elapsed);
  update_maximum(totals_.max_traceable_error_ns, Extremum{error_ns, node, sample.time});
}

}  // namespace synctree::lab
