// Routes a link's samples to the polygon, the filter and the floor, and recovers from changes.
#pragma once

#include "estimation/change_classifier.hpp"
#include "estimation/diagnosis.hpp"
#include "estimation/drift_monitor.hpp"
#include "estimation/envelope_tracker.hpp"
#include "estimation/rate_check.hpp"
#include "estimation/sample_gate.hpp"

namespace synctree::estimation {

struct PhaseEstimate {
  double phase_ns = 0;
  double rate_ppb = 0;
  PhaseBox box;  ///< Contains the truth and both estimates.
};

/// The tracker is in one of three states.
/// - Acquiring: too few samples for a fit. Only the polygon exists.
/// - Tracking: samples update the polygon, the filter and the floor.
/// - Diagnosing: samples contradicted them. Results come from a checkpoint, and samples go only to
///   the history and the polygon, until `classify_change` decides.
class PhaseTracker {
 public:
  explicit PhaseTracker(const LinkLimits& limits);

  void add_sample(Direction direction, Sample sample);
  void reset_phase();
  void set_declared_drift(double max_drift_ppb_per_s);
  void restore_floor(const SavedFloor& floor) { path_.restore_floor(floor); }
  void verify_floor(double max_error_ns) {
    if (state_ == State::kTracking) path_.verify_floor(max_error_ns);
  }

  [[nodiscard]] std::optional<PhaseEstimate> compute_phase(double time_s) const;
  [[nodiscard]] std::optional<double> get_round_trip_floor_ns() const {
    return path_.get_round_trip_ns();
  }
  void describe_working_set(WorkingSet& working_set) const {
    working_set.add_range(this, &path_.get_floor().get_range_ns() + 1);
    working_set.add_object(confirmed_checkpoint_);
    for (const SampleHistory& history : history_) history.describe_working_set(working_set);
  }
  [[nodiscard]] double compute_floor_margin_ns() const;
  [[nodiscard]] double compute_asymmetry_ns() const {
    return path_.compute_asymmetry(get_filter().get_half_round_trip_ns());
  }
  [[nodiscard]] const RoundTripFloor& get_floor() const { return path_.get_floor(); }
  [[nodiscard]] bool is_floor_new() const { return floor_age_s_ < kMaxQueueDurationS; }
  [[nodiscard]] const EnvelopeFilter& get_filter() const { return envelopes_.get_filter(); }
  [[nodiscard]] const OscillatorLimits& get_limits() const { return limits_; }
  [[nodiscard]] double get_excess_drift_ppb_per_s() const {
    return drift_.compute_excess_ppb_per_s();
  }
  [[nodiscard]] std::optional<double> get_rate_variance() const {
    if (state_ != State::kTracking) return {};
    return envelopes_.get_filter().get_rate_variance();
  }
  [[nodiscard]] double compute_rate_error_ppb(double rate_ppb) const {
    const double start_s = std::max(history_start_s_, now_s_ - kRateCheckWindowS);
    return estimation::compute_rate_error_ppb(get_window(history_, start_s), rate_ppb, noise_ns_);
  }
  [[nodiscard]] bool is_fault_suspected() const { return possible_shift_ns_.has_value(); }
  [[nodiscard]] std::uint32_t get_oscillator_fault_count() const { return oscillator_fault_count_; }
  [[nodiscard]] std::uint32_t get_route_change_count() const { return route_change_count_; }

 private:
  enum class State : std::uint8_t { kAcquiring, kTracking, kDiagnosing };

  struct Checkpoint {
    EnvelopeFilter filter;
    PhaseBox box;
  };

  static constexpr double kMaxGapS = 6;      ///< The route may have changed during a longer gap.
  static constexpr double kMaxSlotS = 0.33;  ///< Of the history.
  /// The length of a floor window, and the time in which the filter settles.
  static constexpr double kWindowS = 24;
  /// A floor that has been observed for longer is not taken for a standing queue.
  static constexpr double kMaxQueueDurationS = 90;
  static constexpr double kCheckpointPeriodS = 2;
  static constexpr double kCheckPeriodS = 0.2;
  /// A fit is repeated when the age of what it measures has grown by this fraction.
  static constexpr double kRefitFraction = 0.08;
  static constexpr double kDisplacementCheckPeriodS = 1;
  /// Without confirmation for this long, the interval covers a possible oscillator fault.
  static constexpr double kSuspicionDelayS = 3;
  static constexpr double kAgreementSigmas = 3;

  // phase_tracker.cpp
  [[nodiscard]] bool is_phase_lost(double time_s) const;
  void acquire_sample(Direction direction, Sample sample);
  void finish_acquisition();
  void start_tracking();
  void track_sample(Direction direction, Sample sample);
  void handle_outlier(Direction direction, Sample sample, double residual_ns);
  void track_gap(double time_s);
  void record_sample(Direction direction, Sample sample);
  void run_periodic_checks();
  void save_checkpoint();
  void refit_window();
  void learn_floor(const EnvelopeFit& fit);
  /// Returns false if the samples contradict the polygon.
  bool apply_paired_samples();
  void restart_polygon(double time_s, double phase_ns);
  void rebuild_polygon(const EnvelopeFit& fit);
  /// Returns false if the samples since `start_s` contradict the polygon.
  bool replay_history(double start_s);
  [[nodiscard]] bool is_window_complete() const;
  [[nodiscard]] bool is_young() const { return now_s_ - history_start_s_ < kWindowS; }
  [[nodiscard]] bool is_checkpoint_settled() const {
    return confirmed_checkpoint_.box.time_s - phase_start_s_ >= kWindowS / 2;
  }
  /// No constraint of an undeclared link rests on its floor, which load moves if the timestamps are
  /// made in software. So only a contradicted polygon points to an oscillator in a diagnosis.
  [[nodiscard]] bool is_explained_by_delay() const {
    return !path_.is_asymmetry_declared() && !diagnosis_.was_polygon_contradicted;
  }
  [[nodiscard]] EnvelopeFit refine_fit(const EnvelopeFit& fit) const;
  [[nodiscard]] double get_common_confirmation_s() const {
    return std::min(gates_[kDownstream].get_confirmation_s(),
                    gates_[kUpstream].get_confirmation_s());
  }

  // phase_interval.cpp
  [[nodiscard]] double compute_held_width_ns() const;
  [[nodiscard]] Interval cover_undetected_changes(const PhaseBox& box) const;
  [[nodiscard]] PhaseBox compute_trusted_box(double time_s) const;

  // change_detection.cpp
  void check_unconfirmed_envelopes();
  void update_unexcluded_shift();
  /// These two return true if they adopted a route or started a diagnosis.
  bool check_recent_windows();
  bool check_longer_route(double onset_s);
  void check_drift();
  void check_hidden_fault(const ChangeEvidence& evidence);

  // change_diagnosis.cpp
  void start_diagnosis(double onset_s, Trigger trigger);
  [[nodiscard]] EnvelopeFilter select_held_filter(const EnvelopeFilter& recent) const;
  void diagnose_sample(Direction direction, Sample sample);
  void check_diagnosis();
  [[nodiscard]] std::optional<Change> diagnose_change(const ChangeEvidence& evidence) const;
  void follow_ramp();
  /// Moves the confirmed interval to `time_s`. Returns false if `phase_ns` contradicts it.
  bool narrow_checkpoint(double time_s, Interval phase_ns);
  [[nodiscard]] ChangeEvidence collect_evidence(double onset_s) const;

  // change_recovery.cpp
  void apply_change(const Change& change);
  void allow_for_fallen_floor(const Change& change);
  [[nodiscard]] bool is_filter_above_floor() const;
  void keep_route(const Change& change);
  [[nodiscard]] bool matches_filter(const EnvelopeFit& fit) const;
  void change_route(const Change& change);
  /// Returns false if the new route's samples contradict the held phase.
  bool transfer_phase_to_route(const Change& change);
  /// Measures phase and rate from the samples of `fit` alone. Counts an oscillator fault if
  /// `is_fault`, or if either has left its held interval.
  void reacquire_phase(const EnvelopeFit& fit, bool is_fault);
  /// Returns true if `fit` shows a ramp that the limits did not cover.
  bool measure_drift(const EnvelopeFit& fit);
  void apply_drift_limit();
  void count_oscillator_fault();
  [[nodiscard]] bool has_recent_fault(double time_s) const;
  [[nodiscard]] bool is_beyond_limits(const EnvelopeFit& fit) const;

  State state_ = State::kAcquiring;
  std::uint32_t oscillator_fault_count_ = 0;
  std::uint32_t route_change_count_ = 0;
  std::uint32_t unchecked_count_ = 0;
  DriftMonitor drift_;
  OscillatorLimits limits_;
  double noise_ns_;             ///< The limit on the error of one sample.
  double now_s_ = 0;            ///< The time of the latest sample.
  double history_start_s_ = 0;  ///< Earlier samples may precede a change.
  double phase_start_s_ = 0;    ///< When the phase was last measured from scratch.
  double tracking_start_s_ = 0;
  double check_s_ = 0;
  double checkpoint_s_ = 0;
  double displacement_check_s_ = 0;
  double fault_s_ = 0;         ///< The time of the last oscillator fault.
  double window_start_s_ = 0;  ///< The start of the floor's open window.
  double window_fit_s_ = 0;    ///< The time of the last fit of that window.
  double floor_age_s_ = 0;     ///< For how long the current route has been observed.
  double gap_end_s_ = 0;
  /// The start of a gap, until both floors are confirmed.
  std::optional<double> unconfirmed_gap_s_;
  std::optional<Interval> possible_shift_ns_;
  Interval unexcluded_shift_ns_;  ///< The interval covers it, but no fault is suspected.
  /// The polygon at the last two periodic checks. Later constraints count only in part, because
  /// the first samples of a fallen floor cut the truth off before further ones start a diagnosis.
  PhaseBox older_box_;
  PhaseBox newer_box_;
  PerDirection<SampleGate> gates_;
  EnvelopeTracker envelopes_;
  PhasePolygon polygon_;
  PathModel path_;
  Checkpoint confirmed_checkpoint_;  ///< The last checkpoint that both directions confirmed.
  Checkpoint pending_checkpoint_;
  Diagnosis diagnosis_;
  EnvelopeFilter older_filter_;  ///< From one to two checkpoint periods ago.
  EnvelopeFilter newer_filter_;
  LinkHistory history_;
};

}  // namespace synctree::estimation
