// Checks one node's clock: monotonic, slew, bound, frequency and accuracy. Logs its status changes.
#pragma once

#include <cmath>
#include <optional>
#include <vector>

#include "core/working_set.hpp"
#include "lab/checker/check_result.hpp"
#include "lab/checker/failure_log.hpp"
#include "lab/checker/observations.hpp"
#include "lab/checker/span_set.hpp"
#include "lab/checker/status_log.hpp"
#include "lab/model/oscillator.hpp"

namespace synctree::lab {

[[nodiscard]] inline double compute_error_ns(const ClockReading& reading, ScenarioTime time) {
  return to_nanoseconds(reading.time - to_reference_time(time));
}

class ClockMonitor {
 public:
  ClockMonitor(const Scenario& scenario, NodeIndex node);

  void observe_record(const ClockRecord& record, bool follows_previous,
                      double previous_jump_ns = 0) {
    pending_updates_.push_back({record, follows_previous, previous_jump_ns});
  }
  void observe_sample(const ClockObservation& sample);
  /// Adds the memory outside this object that those two use.
  void describe_working_set(WorkingSet& working_set) const {
    const PendingUpdate* const update = pending_updates_.data();
    if (pending_updates_.capacity() > 0) working_set.add_range(update, update + 1);
  }

  [[nodiscard]] const StatusLog& get_status_log() const { return status_log_; }
  [[nodiscard]] FailureLog& get_failure_log() { return failure_log_; }
  [[nodiscard]] std::uint64_t get_sample_count() const { return sample_count_; }
  [[nodiscard]] std::uint64_t get_update_count() const { return update_count_; }
  [[nodiscard]] ScenarioTime get_last_sample_time() const { return previous_.time; }
  [[nodiscard]] std::optional<Extremum> get_min_bound_slack_ns() const {
    return std::isfinite(min_slack_ns_.value) ? std::optional(min_slack_ns_) : std::nullopt;
  }
  [[nodiscard]] NodeRecord make_record(ScenarioTime end_time) const;

  void transfer_members(auto& archive) {
    archive.transfer_values(previous_, min_slack_ns_, max_error_ns_, error_history_, sample_count_,
                            update_count_, status_log_, failure_log_);
  }

 private:
  struct PendingUpdate {
    ClockRecord record;
    bool follows_previous = true;
    double previous_jump_ns = 0;
  };

  /// One instant on both timescales.
  struct TimePair {
    ScenarioTime time{};
    OscillatorTime oscillator_time;
  };

  /// The time between two samples.
  struct SampleInterval {
    TimePair start;
    TimePair end;
    /// The time of a step in the oscillator's phase or frequency, if the interval has one.
    std::optional<ScenarioTime> discontinuity;

    /// Exact to 1 ns without a discontinuity. Empty if the oscillator never read `time`.
    [[nodiscard]] std::optional<ScenarioTime> to_true_time(OscillatorTime time) const;
  };

  [[nodiscard]] std::optional<ScenarioTime> find_discontinuity(
      const ClockObservation& sample) const;
  [[nodiscard]] PublishedStatus to_status(const ClockReading& reading) const;
  void apply_updates(const SampleInterval& interval);
  /// Corrects a result of `to_true_time` for the changes of frequency within `interval`.
  [[nodiscard]] ScenarioTime correct_interpolation(const SampleInterval& interval,
                                                   ScenarioTime time);
  void apply_update(const SampleInterval& interval, const PendingUpdate& update);
  /// Logs the status changes that `record` makes by itself up to `end`, each at its exact time.
  void log_expiries(const ClockRecord& record, const SampleInterval& interval, OscillatorTime end);
  void log_status(ScenarioTime time, const PublishedStatus& status);
  void apply_power_cycle();
  /// Checks `bound` and `accuracy`, which do not depend on earlier reads.
  void check_error(ScenarioTime time, const ClockReading& reading);
  void check_healthy_holdover(ScenarioTime time, const ClockReading& reading);
  void check_reading(ScenarioTime time, const ClockReading& reading);
  void check_monotonic(ScenarioTime time, ReferenceTime published_time);
  /// `rate_ppb` is the clock's rate against the oscillator.
  void check_frequency(ScenarioTime time, double rate_ppb, double bound_ppb);
  void check_slew(ScenarioTime time, double error_ns);

  const Scenario* scenario_;
  bool has_steered_phc_;
  TimePair previous_;
  std::uint32_t power_cycle_count_ = 0;
  bool has_locked_ = false;  ///< Or has been in holdover, since the last power cycle.
  std::optional<ReferenceTime> latest_published_time_;
  ReferenceTime latest_unexcused_time_ = ReferenceTime::min();
  double last_bound_ns_ = 0;  ///< Of the last read as locked or holdover since a power cycle.
  ScenarioTime holdover_excess_start_ = kNever;  ///< Of reads beyond `healthy_holdover_ns`.
  double max_healthy_bound_ns_;
  Extremum min_slack_ns_;
  Extremum max_error_ns_;  ///< Negative before the first read that counts.
  ErrorHistory error_history_;
  /// The errors at `slew_time_` that are within the slew limit of every earlier error.
  Interval slew_envelope_ns_;
  ScenarioTime slew_time_{};
  std::uint64_t sample_count_ = 0;
  std::uint64_t update_count_ = 0;
  std::optional<ClockRecord> record_;
  std::vector<PendingUpdate> pending_updates_;
  std::vector<ScenarioTime> discontinuities_;
  SpanSet own_faults_;
  StatusLog status_log_;
  Oscillator oscillator_;
  FailureLog failure_log_;
};

}  // namespace synctree::lab
