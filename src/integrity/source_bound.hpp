// One source's set of true time: what its parent serves, composed with its link.
// The rule numbers are those of integrity/README.md.
#pragma once

#include <tuple>

#include "integrity/fault_detector.hpp"
#include "integrity/source_record.hpp"
#include "integrity/time_claims.hpp"
#include "path/link_bound.hpp"
#include "proof/served_time.hpp"

namespace synctree {

class SourceBound {
 public:
  SourceBound(std::uint64_t key, const OscillatorLimits& local_limits)
      : record_{.key = key}, local_limits_(local_limits) {}

  /// Revokes the set unless `limits` imply those that it rests on. The caller replaces the link.
  /// For `holdover_duration`, only the earlier frequency limits have bounded the node's time.
  void declare_limits(const SourceLimits& limits, Duration holdover_duration = {});
  /// Replaces the link, and keeps its survey, its calibrations and its refutations.
  void start_link(const LinkLimits& limits);
  void restore_survey(std::optional<Interval> range_ns) { stored_survey_ns_ = range_ns; }
  [[nodiscard]] std::optional<Interval> export_survey_ns() const;
  void restore_calibrations(RouteCalibrations routes) { stored_calibrations_ = std::move(routes); }
  [[nodiscard]] RouteCalibrations export_calibrations() const;
  /// Discards the calibrations that depend on `source_key`, or all without it. Returns true, and
  /// withdraws the set, if that rested on one.
  bool discard_calibrations(std::optional<std::uint64_t> source_key = std::nullopt);
  /// Rule 8: no earlier set of this source proves anything.
  void revoke_set(Revocation revocation);
  /// The same for an edit at the parent or upstream, on which the calibrations rest too.
  void revoke_parent_time(Revocation revocation);
  /// Empty until a synctree parent has answered.
  [[nodiscard]] std::optional<ParentPremises>& get_premises() { return record_.premises; }

  /// Takes the parent's newest reply. `has_lease` is false if its lease had expired.
  void update_set(Instant now, const ServedTime& served, const GrandmasterData& grandmaster,
                  bool has_lease);
  /// Takes the set of one pulse, if this source is the local reference of the node `identity`.
  void add_pulse(Instant now, TimeSet pulse, ClockIdentity identity);
  void set_answering(bool is_answering) { is_answering_ = is_answering; }
  /// A truechimer that cannot lock the node does not stop the adoption timeout.
  void set_usable(bool is_usable) { is_usable_ = is_usable; }

  /// The link exists from the first `start_link` on.
  [[nodiscard]] std::optional<LinkBound>& get_link() { return link_; }
  [[nodiscard]] const std::optional<LinkBound>& get_link() const { return link_; }
  [[nodiscard]] const std::optional<TimeSet>& get_set() const { return record_.set; }
  /// Returns the part of the set that supports the majority before the first lock.
  [[nodiscard]] const std::optional<TimeSet>& get_vote() const {
    return follows_majority_ && record_.followed_set ? record_.followed_set : record_.set;
  }
  [[nodiscard]] FalsetickerReason get_falseticker_reason() const {
    return to_falseticker_reason(record_.state);
  }
  [[nodiscard]] MonotonicTime get_suspicion_time() const { return suspicion_time_; }
  [[nodiscard]] bool is_suspect() const {
    return !std::holds_alternative<Truechimer>(record_.state);
  }
  [[nodiscard]] bool is_truechimer() const { return record_.set && !is_suspect(); }
  /// Rule 4: see `Truechimer`. A suspect has no disagreement.
  [[nodiscard]] bool is_disagreeing() const {
    return !is_suspect() && std::get<Truechimer>(record_.state).is_disagreeing;
  }
  /// Returns whether the set is composed from that of the parent's suspect.
  [[nodiscard]] bool uses_parent_suspect() const {
    return served_.follows_suspect && record_.trusts_parent_suspect;
  }
  /// Returns whether the parent's lease belongs to the time that this source uses.
  [[nodiscard]] bool owns_lease() const {
    return !served_.follows_suspect || uses_parent_suspect();
  }
  [[nodiscard]] bool is_current() const {
    return is_answering_ && has_lease_ && owns_lease() && polygon_;
  }
  /// Returns the offset of the other sources that have lately contradicted this one, or zero.
  [[nodiscard]] Interval get_objection_ns() const { return objection_ns_; }
  [[nodiscard]] ClaimObjection& get_claim_objection() { return claim_objection_; }
  [[nodiscard]] bool awaits_first_set() const { return record_.is_first_set && !record_.set; }
  void describe_working_set(bool has_reply, WorkingSet& working_set) const {
    working_set.add_range(this, &stored_survey_ns_);
    has_reply ? working_set.add_object(polygon_) : working_set.add_last_line(polygon_);
  }

 private:
  friend class SourceCombiner;

  using UrgentFields = std::tuple<FalsetickerReason, bool, bool, bool, bool, bool, bool>;

  [[nodiscard]] bool can_vote(bool has_truechimer) const {
    return is_current() && is_suspect() && !has_refuted_floor_ &&
           (!has_truechimer || record_.is_first_set);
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
  void note_contradiction(MonotonicTime now);
  /// `trusted` is what the set contradicts, if one set stands for that.
  Refusal& refuse_set(MonotonicTime now, const std::optional<TimeSet>& trusted,
                      bool is_outvoted = false);
  [[nodiscard]] bool has_repaired_rate() const;
  /// Returns whether a slew that has ended led away from true time, or stopped short of it.
  [[nodiscard]] bool has_remaining_offset() const;
  [[nodiscard]] bool has_expected_rate(const TimeSet& set) const;
  void handle_repaired_rate();
  /// Ends a refusal if the source has returned from the refused time, and measures other steps.
  void review_repair(MonotonicTime now);
  /// Ends a refusal, and returns true, if a new margin explains the refused time.
  [[nodiscard]] bool review_margin();
  /// Leaves a suspect that a horizon of agreement with the checkpoint clears.
  void end_refusal() { record_.state = Suspect{}; }
  void clear_suspicion() {
    if (is_suspect()) record_.state = Truechimer{};
  }
  [[nodiscard]] std::optional<Interval> get_disagreement_ns() const {
    return is_suspect() ? std::nullopt : std::get<Truechimer>(record_.state).disagreement_ns;
  }
  void set_disagreement(std::optional<Interval> offset_ns) {
    if (!is_suspect()) std::get<Truechimer>(record_.state).disagreement_ns = offset_ns;
  }
  void restart_set();
  void withdraw_set();
  /// Rule 8: ends a refusal whose premises an edit at the source `edited_key` has removed.
  void review_edit(std::uint64_t edited_key, double shift_ns, bool was_used);
  void discard_set();
  void reset_time(const std::optional<TimeSet>& checkpoint);
  /// Rules 9 to 11: shows the new set to the detector.
  void detect_faults(MonotonicTime now, const TimeSet& checkpoint);
  void end_compression();
  /// These two pass the source's sets to the functions of `FaultDetector`.
  [[nodiscard]] TimeSet widen_for_ramp(MonotonicTime now, const TimeSet& set) const;
  [[nodiscard]] TimeSet widen_for_compression(OscillatorTime now, const TimeSet& set) const;
  [[nodiscard]] SourceRecord export_record() const;
  /// Returns what the node must cover of a truechimer that disagrees with `own_set`, or did so.
  [[nodiscard]] std::optional<TimeSet> update_disagreement(const TimeSet& own_set,
                                                           const SourceBound* active);
  /// Returns a truechimer's time at its newest exchange, before an uncertain rate has widened it.
  [[nodiscard]] TimeSet compute_unaged_set() const;
  [[nodiscard]] bool is_surveying() const;
  /// Returns the round trip without queueing, as far as a floor or a survey shows it.
  [[nodiscard]] double estimate_round_trip_ns() const;
  [[nodiscard]] double compute_margin_ns() const;
  /// Returns its key, and those of the sources that calibrated its present route.
  [[nodiscard]] SourceKeys list_source_keys() const;
  /// Returns what the link's recent set shows by itself.
  [[nodiscard]] std::optional<TimeSet> compute_recent_set(OscillatorTime now) const;
  [[nodiscard]] TimeSet compose_link(const LinkSet& link) const;

  SourceRecord record_;
  bool is_answering_ = false;
  bool is_usable_ = true;
  bool has_lease_ = false;
  bool has_chain_ = false;  ///< To a grandmaster, which may be in holdover.
  bool has_refuted_floor_ = false;
  bool follows_majority_ = false;
  /// No record says whether clients still have time that an earlier process took from it.
  bool has_unknown_use_ = true;
  // Events that the combiner has not processed yet.
  bool is_updated_ = false;
  bool is_withdrawn_ = false;
  bool is_newly_suspect_ = false;
  bool has_link_fault_ = false;  ///< An empty set or a refutation.
  std::optional<Revocation> revocation_;
  UrgentFields stored_fields_;
  bool is_hull_dismissed_ = false;  ///< It is silent, and truechimers have been measured since.
  std::uint32_t break_count_ = 0;
  std::uint32_t refutation_count_ = 0;
  std::uint32_t floor_change_count_ = 0;
  MonotonicTime set_start_;
  MonotonicTime use_time_ = MonotonicTime::min();  ///< When it last narrowed the node's set.
  MonotonicTime suspicion_time_ = MonotonicTime::min();
  MonotonicTime clear_time_ = MonotonicTime::min();  ///< When a horizon last cleared it.
  MonotonicTime break_time_ = MonotonicTime::min();
  MonotonicTime objection_expiry_;
  Interval objection_ns_;
  ClaimObjection claim_objection_;  ///< A set of the parent, or any revocation, discards it.
  /// Since then, a truechimer has refuted the refusal.
  MonotonicTime agreement_start_ = MonotonicTime::max();
  /// The middle of the last checkpoint's rates. A repair moves the rate toward it.
  std::optional<double> checkpoint_rate_ppb_;
  FaultDetector detector_;
  ServedTime served_;
  OscillatorLimits local_limits_;
  std::optional<Interval> stored_survey_ns_;
  RouteCalibrations stored_calibrations_;
  std::optional<TimeSet> emptied_set_;  ///< The last one before the newest contradiction.
  bool has_recent_pulse_ = false;       ///< The pulse in `served_` is newer than every suspicion.
  bool exceeds_offset_limit_ = false;   ///< Pulses no longer limit the rate.
  /// Of all such pulses. One alone says nothing of the rate.
  std::unique_ptr<PhaseSet<ReferenceTime>> recent_pulses_;
  /// True time moves against only the local oscillator, so earlier compositions narrow later ones.
  std::optional<PhaseSet<ReferenceTime>> polygon_;
  std::optional<LinkBound> link_;
};

}  // namespace synctree
