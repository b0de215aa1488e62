// Runs an estimator on one simulated link and compares its maps with the truth.
#pragma once

#include <vector>

#include "bench/common/quantile.hpp"
#include "estimation/link_estimator.hpp"
#include "lab/model/scenario.hpp"

namespace synctree::bench {

/// One packet in each direction, and both oscillators' true readings after their arrival.
struct Exchange {
  RemoteTime downstream_transmit;
  OscillatorTime downstream_receive;
  OscillatorTime upstream_transmit;
  RemoteTime upstream_receive;
  lab::ScenarioTime true_time;
  OscillatorTime true_local;
  RemoteTime true_remote;
};

struct LinkTrace {
  LinkLimits limits;
  double asymmetry_ns = 0;
  double round_trip_ns = 0;
  std::vector<Exchange> exchanges;
};

/// Simulates the exchanges on `link` from `start` to the end of `scenario`.
[[nodiscard]] LinkTrace generate_trace(const lab::Scenario& scenario, lab::LinkIndex link,
                                       lab::ScenarioTime start);

/// Passes `exchange` to `estimator` and returns its map at the exchange's true readings.
template <typename Estimator>
std::optional<LinkMap> apply_exchange(Estimator& estimator, const Exchange& exchange) {
  estimator.add_downstream_sample(exchange.downstream_transmit, exchange.downstream_receive);
  estimator.add_upstream_sample(exchange.upstream_transmit, exchange.upstream_receive);
  return estimator.compute_map(exchange.true_local);
}

struct TrialResult {
  std::uint64_t seed = 0;
  /// The furthest that the truth was outside the interval; negative if it stayed inside.
  double max_excess_ns = -1e18;
  /// The same for the symmetric bound, which is what a node at the end of the link publishes.
  double max_bound_excess_ns = -1e18;
  /// The furthest that the truth was outside a map that had aged by 20 s. Faults are not excused.
  double holdover_excess_ns = 0;
  double excess_duration_s = 0;  ///< For how long the symmetric bound was exceeded.
  double lock_s = 0;             ///< Time from the first exchange to a bound of 3 us.
  double cpu_ns = 0;             ///< Per exchange.
  std::uint32_t oscillator_fault_count = 0;
  std::uint32_t route_change_count = 0;
  std::uint32_t missed_fault_count = 0;  ///< Starts and ends of faults that were not counted.
  double detection_s = 0;                ///< Time from the event to the first oscillator fault.

  // The rest covers the time after the warm-up. Errors exclude the constant asymmetry.
  double max_error_ns = 0;
  double rms_error_ns = 0;
  double bound_p50_ns = 0;
  double bound_p99_ns = 0;
  double final_bound_ns = 0;
  double max_asymmetry_ns = 0;  ///< The largest one that replaced the declared limit.
  double longest_relock_s = 0;  ///< The longest wait for a bound that stays under 4 us.
};

/// Runs `LinkEstimator` on the first link of `scenario`, from a random boot time. The times that
/// the lab excuses after a silent oscillator fault are not judged.
[[nodiscard]] TrialResult run_trial(lab::Scenario scenario, std::uint64_t seed,
                                    bool print_trace = false);

}  // namespace synctree::bench
