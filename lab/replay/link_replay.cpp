#include "lab/replay/link_replay.hpp"

#include <utility>

#include "estimation/link_estimator.hpp"
#include "path/link_bound.hpp"
#include "util/quantile.hpp"

namespace synctree::lab {
namespace {

class ReplayedLink {
 public:
  ReplayedLink(const LinkLimits& limits, Duration exchange_period)
      : bound_(limits), estimator_(limits) {
    bound_.set_exchange_period(exchange_period);
  }

  /// Returns false if `exchange` contradicts the limits or refutes a floor.
  bool add_exchange(const RecordedExchange& exchange) {
    const std::uint32_t break_count = bound_.get_break_count();
    const std::uint32_t refutation_count = bound_.get_refutation_count();
    bound_.add_sample(exchange[kUpstream]);  // It waits for the downstream sample.
    const LinkBound::AcceptedSamples samples = bound_.add_sample(exchange[kDownstream]);
    if (bound_.get_break_count() != break_count) estimator_.reset_phase();
    for (const Sample& sample : samples) estimator_.add_sample(sample);
    return bound_.get_break_count() == break_count &&
           bound_.get_refutation_count() == refutation_count;
  }

  std::optional<LinkReading> compute_reading(OscillatorTime time, double elapsed_s) {
    const std::optional<LinkSet> set = bound_.compute_set(time);
    if (!set) return std::nullopt;
    const LinkEstimate estimate = estimator_.compute_estimate(*set);
    const LinkSet covered_set = set->compute_hull(bound_.compute_cover(time).value_or(*set));
    return LinkReading{elapsed_s, estimate.time.time_since_epoch() - time.time_since_epoch(),
                       covered_set.compute_error_ns(estimate.time).get_magnitude(),
                       estimate.rate_ppb};
  }

 private:
  LinkBound bound_;
  LinkEstimator estimator_;
};

}  // namespace

ReplayResult replay_link(const Recording& recording, const LinkLimits& limits,
                         double phase_budget_ns, const ReadingObserver& observe_reading) {
  ReplayedLink link(limits, recording.exchange_period);
  ReplayResult result;
  std::vector<double> bounds_ns;
  double unlocked_s = 0;
  double elapsed_s = 0;
  for (const RecordedExchange& exchange : recording.exchanges) {
    const double previous_s = std::exchange(elapsed_s, recording.get_elapsed_s(exchange));
    const auto reading = link.compute_reading(get_end_time(exchange), elapsed_s);
    if (!link.add_exchange(exchange)) ++result.contradiction_count;
    if (reading) observe_reading(*reading);
    const bool is_locked = reading && reading->bound_ns <= phase_budget_ns;
    if (is_locked && !result.lock) result.lock = LockSummary{.first_lock_s = elapsed_s};
    if (!result.lock) continue;
    if (!is_locked) unlocked_s += elapsed_s - previous_s;
    if (reading) bounds_ns.push_back(reading->bound_ns);
  }
  if (result.lock) {
    LockSummary& lock = *result.lock;
    lock.locked_ratio = unlocked_s == 0 ? 1 : 1 - unlocked_s / (elapsed_s - lock.first_lock_s);
    lock.bound_p50_ns = compute_quantile(bounds_ns, 0.5);
    lock.bound_p99_ns = compute_quantile(std::move(bounds_ns), 0.99);
  }
  return result;
}

}  // namespace synctree::lab
