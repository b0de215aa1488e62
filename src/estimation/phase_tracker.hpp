// Routes a link's samples to the polygon, the filter and the floor, and recovers from changes.
#pragma once

#include "estimation/change_classifier.hpp"
#include "estimation/path_model.hpp"
#include "estimation/phase_polygon.hpp"
#include "estimation/tail_histogram.hpp"

namespace synctree::estimation {

struct PhaseEstimate {
  double phase_ns = 0;
  double rate_ppb = 0;
  PhaseBox box;  ///< Contains the truth and both estimates.
};

/// The tracker is in one of three states.
/// - Acquiring: too few samples for a fit. Only the polygon exists.
/// - Tracking: samples update the polygon, the filter and the floor.
/// - Diagnosing: samples contradicted them. They are held at a checkpoint, and samples go only to
///   the history, until `classify_change` decides.
class PhaseTracker {
 public:
  explicit PhaseTracker(const LinkLimits& limits);

  void add_sample(Direction direction, Sample sample);
  void reset_phase();

  [[nodiscard]] std::optional<PhaseEstimate> compute_phase(double time_s) const;
  [[nodiscard]] std::optional<double> get_round_trip_floor_ns() const;
  [[nodiscard]] const OscillatorLimits& get_limits() const { return limits_; }
  [[nodiscard]] bool is_fault_suspected() const { return possible_shift_ns_.has_value(); }
  [[nodiscard]] std::uint32_t get_oscillator_fault_count() const { return oscillator_fault_count_; }
  [[nodiscard]] std::uint32_t get_route_change_count() const { return route_change_count_; }

 private:
  enum class State : std::uint8_t { kAcquiring, kTracking, kDiagnosing };

  struct DirectionState {
    bool has_sample = false;
    std::uint8_t group_size = 0;
    /// Samples near the envelope that must still arrive before an outlier counts as isolated.
    std::uint8_t probation_count = 0;
    Sample group_lowest;
    double group_residual_ns = 0;
    double clamp_s = 0;         ///< The time of the last sample that was almost an outlier.
    double sigma_ns = 0;        ///< Standard deviation of the residual of a sample at the floor.
    double confirmation_s = 0;  ///< The time of the last sample near the envelope.
  };

  struct Checkpoint {
    EnvelopeFilter filter;
    PhaseBox box;
  };

  void acquire_sample(Direction direction, Sample sample);
  void track_sample(Direction direction, Sample sample);
  void diagnose_sample(Direction direction, Sample sample);
  void record_sample(Direction direction, Sample sample);
  void apply_group(Direction direction);
  void handle_outlier(Direction direction, Sample sample);
  void update_sigma(Direction direction);

  void review_tracking();
  void learn_floor();
  [[nodiscard]] bool is_window_complete() const;
  [[nodiscard]] bool has_floor_fallen(EnvelopeFit fit) const;
  void correct_filter(const Window& window, const EnvelopeFit& fit);
  void tie_filter_to_floor(const EnvelopeFit& fit);
  void tie_filter_to_polygon();
  void center_filter_in_polygon();
  void check_unconfirmed_envelopes();
  void start_diagnosis(double onset_s);
  void apply_change(const Change& change);

  [[nodiscard]] bool is_beyond_limits(const EnvelopeFit& fit) const;
  void change_route(const EnvelopeFit& fit);
  void finish_acquisition();

  void start_filter(const EnvelopeFit& fit);
  void start_delay_model(const EnvelopeFit& fit, Direction direction);
  void start_tracking();
  void start_polygon(Direction direction, Sample sample);
  void rebuild_polygon(const EnvelopeFit& fit);
  bool replay_history(double start_s);
  void discard_unconfirmed_updates();
  [[nodiscard]] double get_common_confirmation_s() const {
    return std::min(directions_[kDownstream].confirmation_s, directions_[kUpstream].confirmation_s);
  }
  [[nodiscard]] PhaseBox compute_trusted_box(double time_s) const;
  [[nodiscard]] Interval compute_rate_range() const;
  [[nodiscard]] ChangeEvidence collect_evidence(double onset_s) const;
  [[nodiscard]] double compute_filter_phase(double time_s) const;

  State state_ = State::kAcquiring;
  bool was_polygon_contradicted_ = false;
  bool did_outliers_start_diagnosis_ = false;
  std::uint32_t oscillator_fault_count_ = 0;
  std::uint32_t route_change_count_ = 0;
  std::uint32_t unreviewed_count_ = 0;
  OscillatorLimits limits_;
  double noise_ns_;
  double now_s_ = 0;            ///< The time of the latest sample.
  double history_start_s_ = 0;  ///< Earlier samples may precede a change.
  double review_s_ = 0;         ///< The time of the last periodic review.
  double checkpoint_s_ = 0;
  double fault_s_ = 0;  ///< The time of the last oscillator fault.
  double filter_start_s_ = 0;
  double window_start_s_ = 0;  ///< The start of the floor's open window.
  double floor_fit_s_ = 0;     ///< The time of the last fit of that window.
  double floor_age_s_ = 0;     ///< For how long the current route has been observed.
  double displacement_check_s_ = 0;
  std::optional<Interval> possible_shift_ns_;
  PerDirection<DirectionState> directions_;
  EnvelopeFilter filter_;
  PhasePolygon polygon_;
  PathModel path_;
  PerDirection<DelayModel> delay_models_;
  PerDirection<TailHistogram> tails_;
  EnvelopeFilter confirmed_filter_;  ///< The last checkpoint that both directions confirmed.
  Checkpoint older_checkpoint_;
  Checkpoint newer_checkpoint_;
  LinkHistory history_;
};

}  // namespace synctree::estimation
