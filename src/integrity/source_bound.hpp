// One source's set of true time: what its parent serves, composed with its link.
// The rule numbers are those of docs/error-bound.md.
#pragma once

#include <tuple>

#include "integrity/ramp_tracker.hpp"
#include "integrity/source_record.hpp"
#include "integrity/step_tracker.hpp"
#include "path/link_bound.hpp"
#include "proof/served_time.hpp"

namespace synctree {

/// Without a usable truechimer for this long, a node adopts its first current suspect.
inline constexpr Duration kAdoptionTimeout = 1h;

class SourceBound {
 public:
  SourceBound(std::uint64_t key, const OscillatorLimits& local_limits)
      : state_{.evidence = {.key = key}}, local_limits_(local_limits) {}

  /// Revokes the set unless `limits` imply those that it rests on. The caller replaces the link.
  void declare_limits(const SourceLimits& limits);
  /// Replaces the link, and keeps its survey, its calibrations and its refutations.
  void start_link(const LinkLimits& limits);
  void restore_survey(std::optional<Interval> range_ns) { stored_survey_ns_ = range_ns; }
  [[nodiscard]] std::optional<Interval> export_survey_ns() const;
  void restore_calibrations(RouteCalibrations routes) { stored_calibrations_ = std::move(routes); }
  [[nodiscard]] RouteCalibrations export_calibrations() const;
  /// Discards the calibrations that depend on `source_key`, or all without it. Returns true, and
  /// withdraws the set, if that rested on one.
  bool discard_calibrations(std::optional<std::uint64_t> source_key = std::nullopt);
  /// Rule 8: revokes what the parent served so far. `radius_ns` is that of its present set.
  void revoke_parent_time(double radius_ns, bool is_presumed);
  /// Revokes if the parent's `count` has changed. `update_set` calls it too.
  void process_revocation_count(std::uint8_t count, double radius_ns);
  /// Rule 5: the parent's last revocation has moved its time by at most `shift_ns`.
  void set_parent_shift(double shift_ns) { parent_shift_ns_ = shift_ns; }
  /// Returns the count of the parent's last reply.
  [[nodiscard]] std::optional<std::uint8_t> get_revocation_count() const {
    return state_.evidence.revocation_count;
  }
  /// Stores the summary of the parent's newest reply, and returns the previous one.
  std::optional<LimitSummary> exchange_limit_summary(const LimitSummary& summary) {
    return std::exchange(state_.evidence.limit_summary, summary);
  }

  /// Takes the parent's newest reply. `has_lease` is false if its lease had expired.
  void update_set(Instant now, const ServedTime& served, const GrandmasterData& grandmaster,
                  bool has_lease);
  /// Takes the set of one pulse, if this source is the local reference of the node `identity`.
  void add_pulse(Instant now, const TimeSet& pulse, ClockIdentity identity);
  /// Takes outside evidence that all sets so far may be off by `error_ns`, which is whole seconds.
  /// A presumed revocation would not reach the clients of a relay that has not locked.
  void revoke_second(double error_ns) { revoke_set({.shift_ns = error_ns}); }
  void set_answering(bool is_answering) { is_answering_ = is_answering; }
  /// A truechimer that cannot lock the node does not stop the adoption timeout.
  void set_usable(bool is_usable) { is_usable_ = is_usable; }

  /// The link exists from the first `start_link` on.
  [[nodiscard]] std::optional<LinkBound>& get_link() { return link_; }
  [[nodiscard]] const std::optional<LinkBound>& get_link() const { return link_; }
  [[nodiscard]] const std::optional<TimeSet>& get_set() const { return state_.set; }
  [[nodiscard]] FalsetickerReason get_falseticker_reason() const {
    return state_.falseticker_reason;
  }
  [[nodiscard]] MonotonicTime get_suspicion_time() const { return suspicion_time_; }
  [[nodiscard]] bool is_suspect() const {
    return get_falseticker_reason() != FalsetickerReason::kNone;
  }
  [[nodiscard]] bool is_truechimer() const { return state_.set && !is_suspect(); }
  /// Returns whether the set is composed from that of the parent's suspect.
  [[nodiscard]] bool uses_parent_suspect() const {
    return served_.follows_suspect && state_.trusts_parent_suspect;
  }
  /// Returns whether the parent's lease belongs to the time that this source uses.
  [[nodiscard]] bool owns_lease() const {
    return !served_.follows_suspect || uses_parent_suspect();
  }
  [[nodiscard]] bool is_current() const {
    return is_answering_ && has_lease_ && owns_lease() && polygon_;
  }
  void describe_working_set(bool has_reply, WorkingSet& working_set) const {
    working_set.add_range(this, &stored_survey_ns_);
    has_reply ? working_set.add_object(polygon_) : working_set.add_last_line(polygon_);
  }

 private:
  friend class SourceBank;

  using UrgentFields = std::tuple<FalsetickerReason, bool, bool, bool, bool, bool, bool>;
  struct Compression {
    TimeSet checkpoint;  ///< When the set had lost half of its width.
    double max_deficit_ns = 0;
  };

  [[nodiscard]] bool can_vote(bool has_truechimer) const {
    return is_current() && is_suspect() && !has_refuted_floor_ &&
           (!has_truechimer || state_.is_first_set);
  }
  [[nodiscard]] bool has_missed_checkpoint() const {
    return get_falseticker_reason() == FalsetickerReason::kMissedCheckpoint;
  }
  /// Returns whether an urgent part of the record has changed since the last call.
  bool take_record_change();
  void process_link_events(Instant now, bool has_link_cover);
  void process_parent_events(const ServedTime& served);
  void narrow_set(Instant now, const TimeSet& set);
  void handle_empty_set(MonotonicTime now);
  void mark_suspect(MonotonicTime now, FalsetickerReason reason);
  /// `trusted` is what the set contradicts, if one set stands for that.
  void refuse_set(MonotonicTime now, FalsetickerReason reason,
                  const std::optional<TimeSet>& trusted);
  [[nodiscard]] bool has_repaired_rate() const;
  /// Returns whether a slew that has ended led away from true time, or stopped short of it.
  [[nodiscard]] bool has_remaining_offset() const;
  [[nodiscard]] bool has_expected_rate(const TimeSet& set) const;
  void handle_repaired_rate();
  void add_opponent(std::uint64_t source_key);
  /// Ends a refusal if the source has returned from the refused time, and measures other steps.
  void review_repair(MonotonicTime now);
  /// Ends a refusal, and returns true, if a new margin explains the refused time.
  [[nodiscard]] bool review_margin();
  /// Leaves a suspect that a horizon of agreement with the checkpoint clears.
  void end_refusal();
  void clear_suspicion();
  void restart_set();
  void withdraw_set();
  void revoke_set(Revocation revocation);
  void discard_set();
  void reset_time(const std::optional<TimeSet>& checkpoint);
  /// Compares the sets that follow a link's fault with the `checkpoint` of that time.
  void measure_step(MonotonicTime now, const TimeSet& checkpoint);
  /// Returns to the step from before an unfinished `measure_step`.
  void cancel_measurement();
  void discard_step();
  /// Returns the set, widened to the time that the source would give without its step.
  [[nodiscard]] TimeSet cover_step() const;
  /// Call it before `measure_step`, which clears `has_link_fault_`.
  void track_ramp(MonotonicTime now);
  /// Returns `set`, extended by as much as this source's set may lag behind a ramp at `now`.
  [[nodiscard]] TimeSet cover_ramp(MonotonicTime now, const TimeSet& set) const;
  void track_compression(const TimeSet& checkpoint);
  void end_compression();
  /// Returns the checkpoint from before a compression, narrowed by the packets since its peak.
  [[nodiscard]] std::optional<TimeSet> cover_compression(OscillatorTime now) const;
  /// Returns what the node must cover of a truechimer that disagrees with `own_set`, or did so.
  [[nodiscard]] std::optional<TimeSet> update_disagreement(const TimeSet& own_set);
  [[nodiscard]] bool is_surveying() const;
  /// Returns the round trip without queueing, as far as a floor or a survey shows it.
  [[nodiscard]] double estimate_round_trip_ns() const;
  [[nodiscard]] double compute_margin_ns() const;
  /// Returns its key, and those of the sources that calibrated its present route.
  [[nodiscard]] SourceKeys list_source_keys() const;
  /// Returns what the link's recent set shows by itself.
  [[nodiscard]] std::optional<TimeSet> compute_recent_set(OscillatorTime now) const;
  [[nodiscard]] TimeSet compose_link(const LinkSet& link) const;

  SourceRecord state_;
  bool is_answering_ = false;
  bool is_usable_ = true;
  bool has_lease_ = false;
  bool has_chain_ = false;  ///< To a grandmaster, which may be in holdover.
  bool has_refuted_floor_ = false;
  /// The truechimers that contradicted it during its refusal, and were not revoked since.
  /// It has no value if none is known to have contradicted it.
  std::optional<SourceKeys> opponent_keys_;
  // Events that the bank has not processed yet.
  bool is_updated_ = false;
  bool is_withdrawn_ = false;
  bool is_newly_suspect_ = false;
  bool has_link_fault_ = false;           ///< An empty set or a refutation.
  bool has_presumed_revocation_ = false;  ///< Since it last narrowed the node's set.
  bool extends_revocation_ = false;       ///< Its next set shows how wrong the checkpoint may be.
  std::optional<Revocation> revocation_;
  double parent_shift_ns_ = 0;
  UrgentFields stored_fields_;
  bool is_cover_dismissed_ = false;  ///< It is silent, and truechimers have been measured since.
  std::uint32_t break_count_ = 0;
  std::uint32_t refutation_count_ = 0;
  std::uint32_t floor_change_count_ = 0;
  MonotonicTime set_start_;
  MonotonicTime use_time_ = MonotonicTime::min();  ///< When it last narrowed the node's set.
  MonotonicTime suspicion_time_ = MonotonicTime::min();
  MonotonicTime clear_time_ = MonotonicTime::min();  ///< When a horizon last cleared it.
  MonotonicTime break_time_ = MonotonicTime::min();
  /// Since then, a truechimer has refuted the refusal.
  MonotonicTime agreement_start_ = MonotonicTime::max();
  /// The middle of the last checkpoint's rates. A repair moves the rate toward it.
  std::optional<double> checkpoint_rate_ppb_;
  /// The rates of a lost checkpoint and of the refused set, if they were disjoint.
  std::optional<std::pair<Interval, Interval>> disputed_rates_ppb_;
  /// The least width that an unqueued exchange or a pulse has had since the polygon started.
  /// On a link without a floor, the set's own width stands for that.
  double min_width_ns_ = HUGE_VAL;
  double width_deficit_ns_ = 0;  ///< How much narrower than the link's part of that a set is.
  std::unique_ptr<Compression> compression_;
  std::unique_ptr<StepTracker> step_tracker_;
  std::unique_ptr<RampTracker> ramp_tracker_;
  /// Its time minus the node's, when the two last were disjoint.
  std::optional<Interval> disagreement_ns_;
  ServedTime served_;
  OscillatorLimits local_limits_;
  std::optional<Interval> stored_survey_ns_;
  RouteCalibrations stored_calibrations_;
  std::optional<TimeSet> emptied_set_;  ///< The last one before the newest contradiction.
  /// Returns if the set misses `expected_set` before the suspicion is cleared.
  std::optional<Refusal> reverted_refusal_;
  bool has_recent_pulse_ = false;  ///< The pulse in `served_` is newer than every suspicion.
  /// Of all such pulses. One alone says nothing of the rate.
  std::unique_ptr<PhaseSet<ReferenceTime>> recent_pulses_;
  /// True time moves against only the local oscillator, so earlier compositions narrow later ones.
  std::optional<PhaseSet<ReferenceTime>> polygon_;
  std::optional<LinkBound> link_;
};

}  // namespace synctree
