// The set that contains a parent's clock, from one link's packets and its declared limits.
#pragma once

#include <memory>

#include "core/oscillator_jump.hpp"
#include "core/working_set.hpp"
#include "path/calibration.hpp"
#include "path/floor_survey.hpp"
#include "path/lowered_floor.hpp"
#include "path/reroute_detector.hpp"
#include "path/route_tracker.hpp"
#include "path/slot_wait_detector.hpp"
#include "path/surveyed_set.hpp"

namespace synctree {

/// A confirmation is shorter than a horizon, so one that is valid at an adoption followed the
/// fault.
inline constexpr Duration kConfirmationDuration = kHorizon * 2 / 3;

/// Stands for the end of a set that no packet has limited yet: about 30 years.
inline constexpr double kUnlimitedNs = 1e18;

/// Returns the limits of a link that has broken `limits`.
[[nodiscard]] inline OscillatorLimits drop_offset_limit(OscillatorLimits limits) {
  constexpr double kFaultyOffsetPpb = 1e6;
  limits.max_offset_ppb = std::max(limits.max_offset_ppb, kFaultyOffsetPpb);
  return limits;
}

[[nodiscard]] inline bool is_within_horizon(OscillatorTime first, OscillatorTime second) {
  return std::chrono::abs(first - second) < kHorizon;
}

class LinkBound {
 public:
  using AcceptedSamples = boost::container::static_vector<Sample, 3>;

  /// `calibrations` are those of an earlier link on the same path.
  explicit LinkBound(const LinkLimits& limits, RouteCalibrations calibrations = {});

  /// An upstream sample waits for the downstream sample of its exchange, or for two later ones.
  /// Returns the samples that entered the set in this call.
  AcceptedSamples add_sample(const Sample& sample);
  /// Applies the samples of an earlier link to the same oscillators, before the first new one. They
  /// are the least queued ones, so no survey counts them. Returns false, and keeps none, if they
  /// contradict each other.
  bool restore_samples(std::span<const Sample> samples);
  /// Discards the phase and the rate.
  void reset_phase();
  /// Discards what a jump of either oscillator has invalidated.
  void handle_jump(JumpKind kind);
  /// Takes other limits of the oscillators. It keeps the floor, and discards phase and rate.
  void set_limits(const LinkLimits& limits);
  /// Returns whether every constraint that the sets took from the declared limits follows from
  /// `path` too, so that `declare_path` may keep them.
  [[nodiscard]] bool can_declare_path(const PathLimits& path) const;
  /// If `path` has no window, the surveyed set stays until the proven set is as narrow.
  /// `calibrations` apply if the link had no `max_asymmetry_change_ns` before.
  void declare_path(const PathLimits& path, RouteCalibrations calibrations = {});
  /// Sets the time between requests.
  void set_exchange_period(Duration period) { exchange_period_ = period; }
  /// Takes the result of `FloorSurvey::export_range_ns` on the same path.
  void restore_survey(std::optional<Interval> range_ns);
  /// Takes the refutations of an earlier link on the same path, before the first sample. It ignores
  /// a `lowered_floor` of another `min_round_trip_ns`.
  void restore_refutation(const std::optional<LoweredFloor>& lowered_floor, bool is_open);
  /// Trusts `min_round_trip_ns` again, and discards phase and rate.
  void clear_refutation();
  /// Discards the recent set. If `is_enabled`, a new one holds the exchanges from now on.
  void restart_recent_set(bool is_enabled);
  /// The recovery set is a second such set, for the exchanges since the peak of a compression.
  void restart_recovery_set(bool is_enabled);
  [[nodiscard]] std::optional<LinkSet> compute_recovery_set(OscillatorTime time) const;

  /// Measures the newest packets against `parent`, the set that the parent serves, and against
  /// `independent`, which the sources with `source_keys` gave. It needs `max_asymmetry_change_ns`.
  void calibrate(const TimeSet& parent, const TimeSet& independent,
                 const SourceKeys& source_keys = {});
  /// Takes `local`, a set of true time that may rest on this link, as evidence of the route.
  void verify_route(const TimeSet& parent, const TimeSet& local,
                    const SourceKeys& source_keys = {}) {
    prove_delays(parent, local, source_keys, {HUGE_VAL, HUGE_VAL});
  }
  /// See `erase_dependent_routes`. Returns whether the set rested on a discarded calibration.
  bool discard_calibrations(std::optional<std::uint64_t> source_key);
  /// Discards what other sources have shown within a horizon, because one of them was wrong.
  void roll_back_calibration();
  /// Null without `max_asymmetry_change_ns`.
  [[nodiscard]] const Calibration* get_calibration() const { return calibration_.get(); }
  /// Returns the calibration if the route is declared stable, or is verified.
  [[nodiscard]] std::optional<RouteCalibration> find_route_calibration() const;
  /// Returns the keys of the other sources that the set rests on.
  [[nodiscard]] SourceKeys list_source_keys() const;
  /// Returns the most likely half of (downstream - upstream delay). No bound may rest on it.
  [[nodiscard]] double estimate_asymmetry_ns() const;

  /// Empty until each direction has a sample.
  [[nodiscard]] std::optional<LinkSet> compute_set(OscillatorTime time) const;
  /// Returns the recent set or, if that is disabled, the whole one.
  [[nodiscard]] std::optional<LinkSet> compute_recent_set(OscillatorTime time) const;
  /// From the refutation of a floor until the next survey ends, earlier sets may have been wrong.
  /// Returns the hull of the set of one window before and the set on the lower floor.
  [[nodiscard]] std::optional<LinkSet> compute_cover(OscillatorTime time) const;

  /// Counts the times that the samples contradicted the declared limits, and the set restarted.
  [[nodiscard]] std::uint32_t get_break_count() const { return break_count_; }
  /// Counts the refutations, and the longer routes that a survey has followed.
  [[nodiscard]] std::uint32_t get_floor_change_count() const { return floor_change_count_; }
  /// Counts the times that round trips refuted the declared or the surveyed floor.
  [[nodiscard]] std::uint32_t get_refutation_count() const { return refutation_count_; }
  /// Returns whether any exchange has contradicted the limits, even one that was only dropped.
  [[nodiscard]] bool has_contradiction() const {
    return drop_time_ || low_exchange_ || break_count_ > 0;
  }
  /// Returns the local time of the exchange that entered the set last.
  [[nodiscard]] OscillatorTime get_exchange_time() const { return exchange_time_; }
  /// Returns that of the newest one whose round trip was near the lowest, or the minimum time.
  [[nodiscard]] OscillatorTime get_unqueued_time() const { return unqueued_time_; }
  /// Returns the round trip that the set rests on.
  [[nodiscard]] double get_floor_ns() const;
  /// Returns the lowest round trip of one exchange; empty without one.
  [[nodiscard]] std::optional<double> get_lowest_round_trip_ns() const {
    return lowest_round_trip_ns_;
  }
  /// Returns whether round trips have refuted `min_round_trip_ns`.
  [[nodiscard]] bool is_floor_lowered() const {
    return declared_floor_ns_ < delays_.get_path().min_round_trip_ns.value_or(0);
  }
  [[nodiscard]] const std::optional<LoweredFloor>& get_lowered_floor() const {
    return lowered_floor_;
  }
  /// Returns whether a floor was refuted, and the next survey has not ended.
  [[nodiscard]] bool has_open_refutation() const { return has_open_refutation_; }
  /// Returns the width of one exchange's set, less its round trip. Without `is_tracked`, it omits
  /// the limits of a changeable route. Those of a verified route count only up to its calibration.
  [[nodiscard]] double compute_margin_ns(bool is_tracked = true) const;
  /// Returns whether each direction recently had a packet near the set's edge. If not, a queue
  /// could hide a phase step.
  [[nodiscard]] bool is_confirmed(OscillatorTime now) const;
  /// Returns how far the true phase can be beyond the edge that `direction` limits, if its rate is
  /// up to `rate_lag_ppb` beyond the set's, by the newest packet near that edge.
  [[nodiscard]] double compute_max_lag_ns(Direction direction, OscillatorTime now,
                                          double rate_lag_ppb) const {
    const EdgeContact& contact = edge_contacts_[direction];
    if (contact.time == OscillatorTime::min()) return HUGE_VAL;
    return contact.max_queueing_ns + rate_lag_ppb * std::abs(to_seconds(now - contact.time));
  }
  /// Null without `floor_window_s`, until the declared floor is refuted.
  [[nodiscard]] const FloorSurvey* get_survey() const { return survey_.get(); }
  void describe_working_set(WorkingSet& working_set) const {
    working_set.add_range(&survey_, &calibration_ + 1);
  }

 private:
  struct EdgeContact {
    OscillatorTime time = OscillatorTime::min();
    double max_queueing_ns = 0;
  };
  struct LowExchange {
    PerDirection<Sample> samples;
    double round_trip_ns;
  };
  /// Exists while the set rests on a route that is not declared stable.
  struct TrackedRoute {
    RouteTracker tracker;
    RerouteDetector reroute_detector;
    SourceKeys source_keys;                             ///< Of the sets that gave proofs.
    OscillatorTime raise_time = OscillatorTime::min();  ///< When such a set last raised a limit.
  };
  struct RefutedFloor {
    LinkSet earlier_set;
    LinkSet lower_set;  ///< From the exchange with the lowest round trip, taken as the floor.
    double lowest_round_trip_ns;
  };

  void process_exchange(std::span<const Sample> samples, AcceptedSamples& accepted);
  [[nodiscard]] bool check_sample(const Sample& sample);
  [[nodiscard]] bool apply_sample(const Sample& sample);
  [[nodiscard]] bool drop_first_contradiction(OscillatorTime time);
  [[nodiscard]] bool has_unrefuted_drop(OscillatorTime time) const;
  void break_link();
  void start_surveyed_set();
  void restart_surveyed_sets();
  void widen_surveyed_set(double max_jump_ns);
  void update_recent_set(const PerDirection<Sample>& samples,
                         std::unique_ptr<PhaseSet<RemoteTime>>& set) const;
  /// With `is_tracked`, it also takes the limit of the tracked route, which has no proof yet.
  [[nodiscard]] LinkConstraint make_surveyed_constraint(const Sample& sample,
                                                        bool is_tracked = true) const;
  /// Requires a sample since the last `reset_phase`.
  [[nodiscard]] const PhaseSet<RemoteTime>& get_phase_set() const {
    return surveyed_set_ ? surveyed_set_->get_set() : proven_set_.value();
  }

  // In link_bound_floor.cpp.
  /// Returns whether the exchange is dropped.
  bool handle_low_round_trip(const LowExchange& exchange);
  [[nodiscard]] double fit_pair_gap_ns(const PerDirection<Sample>& first,
                                       const PerDirection<Sample>& second) const;
  void review_breaking_exchange(const PerDirection<Sample>& samples);
  void lower_or_refute_floor(OscillatorTime time, double max_round_trip_ns);
  void lower_floor();
  void refute_floor(OscillatorTime time, double max_round_trip_ns);
  void restart_survey(double max_round_trip_ns);
  void change_floor();
  [[nodiscard]] bool detect_slot_wait(const Sample& sample);
  void survey_exchange(const PerDirection<Sample>& samples, double round_trip_ns);

  // In link_bound_calibration.cpp.
  [[nodiscard]] std::optional<RouteCalibration> find_stable_route() const;
  /// Returns the floor, or the higher limit that follows from a stable route.
  [[nodiscard]] double get_min_round_trip_ns() const;
  void measure_route(const PerDirection<Sample>& samples);
  void check_calibrated_round_trip(double max_round_trip_ns);
  void withdraw_calibration();
  /// `local` contains true time at the local oscillator, and `parent` at the parent's.
  [[nodiscard]] double compute_max_delay_ns(const Sample& sample, const TimeSet& parent,
                                            const TimeSet& local) const;
  void prove_delays(const TimeSet& parent, const TimeSet& local, const SourceKeys& source_keys,
                    PerDirection<double> max_limits_ns);
  /// These return false on a contradiction. The second takes an upper limit on the true delay of
  /// `sample`, and proves at most `max_limit_ns` for the opposite direction.
  [[nodiscard]] bool track_route(std::span<const Sample> samples);
  [[nodiscard]] bool prove_delay(const Sample& sample, double max_delay_ns,
                                 double max_limit_ns = HUGE_VAL);
  [[nodiscard]] double compute_route_tolerance_ns() const;

  DelayLimits delays_;
  OscillatorLimits limits_;  ///< Of the link's rate, but without the offset limit after a break.
  double declared_floor_ns_ = 0;
  double max_floor_ns_ = std::numeric_limits<double>::infinity();
  PerDirection<EdgeContact> edge_contacts_;  ///< The newest packets near the edges.
  OscillatorTime exchange_time_;
  OscillatorTime unqueued_time_ = OscillatorTime::min();
  /// Of the newest round trip that was near the lowest one, while the floor is lowered.
  OscillatorTime short_exchange_time_;
  Duration exchange_period_ = Duration{1s} / 16;
  std::uint32_t break_count_ = 0;
  std::uint32_t refutation_count_ = 0;
  std::uint32_t floor_change_count_ = 0;
  bool is_recent_set_enabled_ = false;
  bool is_recovery_set_enabled_ = false;
  bool has_open_refutation_ = false;
  std::optional<LoweredFloor> lowered_floor_;
  std::optional<double> lowest_round_trip_ns_;
  std::optional<OscillatorTime> drop_time_;
  std::optional<Direction> dropped_direction_;  ///< Until it has a packet near the edge again.
  std::unique_ptr<LowExchange> low_exchange_;
  std::vector<PerDirection<Sample>> breaking_exchanges_;
  boost::container::static_vector<Sample, 2> unpaired_samples_;  ///< Upstream; the oldest first.
  std::unique_ptr<FloorSurvey> survey_;
  std::unique_ptr<Calibration> calibration_;
  std::unique_ptr<ExchangeBlocks> route_blocks_;
  std::unique_ptr<TrackedRoute> route_;
  std::vector<Sample> newest_samples_;  ///< Of a calibrated link, until another set takes them.
  std::unique_ptr<SurveyedSet> surveyed_set_;  ///< Once a survey or a calibration applies.
  std::unique_ptr<RefutedFloor> refuted_floor_;
  std::unique_ptr<PhaseSet<RemoteTime>> recent_set_;
  std::unique_ptr<PhaseSet<RemoteTime>> recovery_set_;
  std::optional<PhaseSet<RemoteTime>> proven_set_;
  SlotWaitDetector slot_waits_;
};

}  // namespace synctree
