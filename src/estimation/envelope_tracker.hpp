// Runs a link's filter, and checks it against batch fits of the recent samples.
//
// Moment matching with a learned likelihood can settle on a wrong state and stay confident of it,
// and queues and routes move the envelopes. Both get one treatment, without a diagnosis:
//
// 1. An envelope that a fit contradicts, or knows much better, is replaced.
// 2. If the round trip is then the lowest measured one, the path is symmetric and the phase moves.
//    If it is longer, the difference is excess delay and the phase stays.
//
// See journal/steering-estimator.md.
#pragma once

#include "estimation/envelope_filter.hpp"
#include "estimation/sample_history.hpp"

namespace synctree::estimation {

class EnvelopeTracker {
 public:
  explicit EnvelopeTracker(const LinkLimits& limits);

  void add_sample(Direction direction, DelaySample sample);
  /// Predicts the state at `time_s` if samples have ceased, so that its deviations are current.
  void advance_over_gap(double time_s);
  void set_path(const PathLimits& path) {
    run_pending_fit();
    path_ = path;
  }
  void set_damped(bool is_damped) {
    run_pending_fit();
    filter_.set_damped(is_damped);
  }
  /// Sets the range in which fits search for the rate.
  void set_rate_range(Interval range_ppb) {
    run_pending_fit();
    rate_range_ppb_ = range_ppb;
  }

  /// Returns whether a gap until `time_s` leaves less knowledge than one exchange gives.
  [[nodiscard]] bool is_phase_lost(double time_s) const;
  /// Null until each direction has `kMinWindowSize` samples. During acquisition, it includes the
  /// newest samples only after a call of `advance_over_gap` or of a setter.
  [[nodiscard]] const EnvelopeFilter* get_filter() const {
    return has_filter_ ? &filter_ : nullptr;
  }
  void describe_working_set(WorkingSet& working_set) const {
    working_set.add_range(this, &directions_);
    for (const DirectionState& state : directions_) {
      working_set.add_range(&state, &state.history);
      state.history.describe_working_set(working_set);
    }
  }

 private:
  static constexpr double kInfinity = std::numeric_limits<double>::infinity();

  struct DirectionState {
    double contact_s = 0;   ///< The time of the last sample that was not above the envelope.
    int outlier_count = 0;  ///< Samples far below the envelope, since it was last checked.
    DelayModel delay_model;
    SampleHistory history;
  };

  /// During acquisition, each fit replaces the last, so it is deferred until its result is read.
  struct PendingFit {
    double time_s = 0;
    PerDirection<std::size_t> sample_counts{};
  };

  /// Returns the recent samples; empty if they are too few for a fit.
  [[nodiscard]] std::optional<Window> get_window() const;
  [[nodiscard]] bool has_excess() const {
    return filter_.has_excess(kDownstream) || filter_.has_excess(kUpstream);
  }
  [[nodiscard]] bool has_two_way_excess() const {
    return filter_.has_excess(kDownstream) && filter_.has_excess(kUpstream);
  }
  [[nodiscard]] bool has_ramp() const {
    return filter_.has_ramp(kDownstream) || filter_.has_ramp(kUpstream);
  }
  /// Returns whether samples have reached both envelopes since either last changed.
  [[nodiscard]] bool is_confirmed() const;
  [[nodiscard]] bool matches_declared_floor(Measurement round_trip) const;
  /// Returns whether queueing has hidden the floor so far, and `min_round_trip_ns` may be that
  /// floor.
  [[nodiscard]] bool is_floor_hidden() const;
  /// Returns the round trip without queueing.
  [[nodiscard]] Measurement estimate_floor() const;

  /// Returns the likely limit on timestamp noise plus the curvature of the phase within `window`.
  [[nodiscard]] double compute_slack_ns(const Window& window) const;

  void run_pending_fit();
  void acquire_envelopes(const Window& window, double time_s);
  void filter_sample(Direction direction, DelaySample sample);
  /// Returns true if the filter must start over.
  [[nodiscard]] bool check_divergence(const Window& window);
  void check_envelope(Direction direction, const Window& window);
  void update_lowest_round_trip(const Window& window);
  /// `round_trip_ns` is that of the window to which `envelopes` are fitted.
  void remove_false_excess(const EnvelopePair& envelopes, double round_trip_ns,
                           bool was_floor_hidden);
  void resolve_ramps();
  void resolve_excesses(const Window& window);
  void restart_delay_model(Direction direction, const Envelope& envelope, const Window& window);

  OscillatorLimits oscillator_;  ///< The sum of both ends' limits.
  PathLimits path_;
  double noise_ns_;  ///< The limit on the error of one sample.
  Interval rate_range_ppb_;

  bool has_filter_ = false;
  bool is_acquiring_ = true;
  int unchecked_count_ = 0;
  std::optional<PendingFit> pending_fit_;
  double now_s_ = 0;
  double window_end_s_ = 0;             ///< The end of the last complete window.
  double rejection_s_ = -kInfinity;     ///< The last sample that was too low for the filter.
  PerDirection<int> contact_counts_{};  ///< Since the last outlier or replaced envelope.
  double divergence_s_ = kInfinity;     ///< Since then, fits have contradicted the phase.
  double no_excess_s_ = 0;              ///< The last check that left no excess.
  double two_way_ramp_s_ = -kInfinity;  ///< The last check that left equal ramps.
  Measurement lowest_round_trip_{kInfinity, 0};
  LowestRoundTrips round_trips_;
  EnvelopeFilter filter_;
  PerDirection<DirectionState> directions_;
};

}  // namespace synctree::estimation
