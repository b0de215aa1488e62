// Steers the published clock toward the node's knowledge of time, and decides its state.
#pragma once

#include <optional>

#include "clock/clock_record.hpp"
#include "clock/interval_centering.hpp"
#include "clock/rate_history.hpp"

namespace synctree {

/// The time from an update to its activation. A writer that is delayed longer loses the update.
inline constexpr Duration kActivationDelay = 15ms;

struct ClockTarget {
  /// Absent while the node has no knowledge of time. After the first lock, the clock then keeps
  /// the last map that it was given.
  std::optional<TimeMap> time;
  /// Set while the chain is fresh and the source is checked. The clock is locked until this time,
  /// provided that its bound is within the phase budget.
  std::optional<OscillatorTime> lock_expiry;
  ClockIdentity parent = 0;
  OscillatorTime parent_expiry;  ///< Readers see no parent from this time on.
  ClockIdentity grandmaster = 0;
  TimeProperties time_properties;
  std::optional<Dispute> dispute;
  bool has_fresh_chain = false;        ///< The re-lock deadline runs while this is true.
  std::uint32_t oscillator_epoch = 0;  ///< As in `SourceStatus`.
};

class PublishedClock {
 public:
  /// `previous` is the record in force on a page of the same boot and oscillator.
  /// `oscillator` limits the slew when the target's rate is wrong.
  PublishedClock(double phase_budget_ns, const OscillatorLimits& oscillator,
                 const std::optional<ClockRecord>& previous, ClockPublisher& publisher);

  void set_phase_budget(double phase_budget_ns);
  void set_free_running_rate(double rate_ppb) { free_running_rate_ppb_ = rate_ppb; }

  /// Publishes a record that activates shortly after `now`. Returns false, with no effect, if the
  /// previous record is not active yet or the publisher refuses; the caller retries later.
  bool update(OscillatorTime now, const ClockTarget& target);

  /// Makes the next update start a new, free-running page epoch.
  void reset();

  /// Returns the newest committed record.
  [[nodiscard]] const ClockRecord& get_record() const { return record_; }
  /// Returns what that record alone says about time; empty if it is free-running.
  [[nodiscard]] std::optional<RestoredTime> restore_time() const;

 private:
  [[nodiscard]] ClockRecord build_record(OscillatorTime activation_time, const ClockTarget& target);
  /// Returns whether a clock that is not locked may lock with `bound_ns`.
  [[nodiscard]] bool passes_hysteresis(OscillatorTime time, double bound_ns) const;

  double phase_budget_ns_;
  double free_running_rate_ppb_ = 0;
  OscillatorLimits oscillator_;
  ClockPublisher* publisher_;
  ClockRecord record_;
  std::optional<TimeMap> time_map_;
  /// Since this time, every target has had a lease and a bound within the budget.
  std::optional<OscillatorTime> lockable_since_;
  bool reset_requested_ = false;
  RateHistory rate_history_;
  IntervalCentering centering_;
};

}  // namespace synctree
