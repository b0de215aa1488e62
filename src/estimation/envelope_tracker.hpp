// The statistical half of the estimator: the filter, its delay models, and their corrections.
//
// Moment matching with a learned likelihood can settle on a wrong state and stay confident of it.
// Batch fits, the learned floor and the polygon do not depend on the filter, so they correct it.
#pragma once

#include "estimation/envelope_filter.hpp"
#include "estimation/path_model.hpp"
#include "estimation/phase_polygon.hpp"

namespace synctree::estimation {

class EnvelopeTracker {
 public:
  /// `noise_ns` is the limit on the error of one sample.
  EnvelopeTracker(const OscillatorLimits& limits, double noise_ns)
      : limits_(limits), noise_ns_(noise_ns) {}

  void set_limits(const OscillatorLimits& limits) {
    limits_ = limits;
    filter_.set_drift_limit(limits.max_drift_ppb_per_s);
  }
  /// Starts over from `fit`, which was made from `history`.
  void restart_from(const EnvelopeFit& fit, const LinkHistory& history);
  /// Moves to the envelopes of a new route. `center_ns` is the held phase if that route is
  /// symmetric.
  void change_route(const EnvelopeFit& fit, const LinkHistory& history,
                    std::optional<double> center_ns);
  void restore_filter(const EnvelopeFilter& filter) {
    filter_ = filter;
    filter_.set_drift_limit(limits_.max_drift_ppb_per_s);
  }
  /// Counts the residual of every sample; `apply_sample` gets only the lowest of each group.
  void count_residual(Direction direction, double residual_ns) {
    tails_[direction].add_residual(residual_ns);
  }
  void apply_sample(Direction direction, Sample sample, const PathModel& path);

  /// Takes over the envelopes of `fit` that are much better known than the filter's. A filter
  /// that `is_young` is also overruled where the two disagree.
  void correct_with_fit(const EnvelopeFit& fit, const LinkHistory& history, const PathModel& path,
                        bool is_young);
  /// Pulls the round trip toward the floor of `path`, to which `fit` has just been added.
  void correct_with_floor(const EnvelopeFit& fit, const PathModel& path);
  /// Pulls the rate and the phase into `box` if they are far outside it.
  void correct_with_box(const PhaseBox& box, const PathModel& path);
  /// Discards the envelopes in favour of the midpoint of `box`.
  void center_in_box(const PhaseBox& box, const PathModel& path);

  [[nodiscard]] const EnvelopeFilter& get_filter() const { return filter_; }
  [[nodiscard]] const PerDirection<TailHistogram>& get_tails() const { return tails_; }
  [[nodiscard]] double compute_phase(double time_s, const PathModel& path) const {
    return filter_.compute_center(time_s) +
           path.compute_asymmetry(filter_.get_half_round_trip_ns());
  }
  /// Returns the standard deviation of the residual of a sample at the floor.
  [[nodiscard]] double compute_sigma(Direction direction, double time_s) const;
  /// Returns `compute_sigma` as of the last update of `direction`.
  [[nodiscard]] double get_sigma_ns(Direction direction) const { return sigmas_ns_[direction]; }

 private:
  void restart_delay_model(Direction direction, const EnvelopeFit& fit, const LinkHistory& history);

  PerDirection<double> sigmas_ns_{};
  EnvelopeFilter filter_;
  OscillatorLimits limits_;
  double noise_ns_;
  PerDirection<DelayModel> delay_models_;
  PerDirection<TailHistogram> tails_;
};

}  // namespace synctree::estimation
