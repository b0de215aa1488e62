// The node's set of true time, from its checkpoint and its sources. Within the declared limits all
// those sets contain the truth. The numbered rules of integrity/README.md handle a broken limit.
#pragma once

#include <memory>
#include <vector>

#include "integrity/combiner_record.hpp"
#include "integrity/edit_step.hpp"
#include "integrity/frequency_reference.hpp"
#include "integrity/majority.hpp"
#include "integrity/source_bound.hpp"
#include "proof/edit_log.hpp"

namespace synctree {

struct TimeResult {
  TimeSet own_set;    ///< Without the cover for other sources. The node steers within it.
  ServedTime served;  ///< Its `time` is what the node publishes.
};

class SourceCombiner {
 public:
  /// `edits` must outlive the combiner, which adds to it what the node's clients must learn.
  SourceCombiner(bool is_relay, EditLog& edits) : is_relay_(is_relay), edits_(&edits) {}

  /// The sources, the most preferred first, must outlive their use, and the previous ones this
  /// call. A new source takes over the record of an earlier one with its key.
  void set_sources(std::vector<SourceBound*> sources);

  void declare_frequency_reference(const std::optional<FrequencyReferenceLimits>& limits);
  /// Ignores `report` if no reference is declared.
  void add_frequency_report(Instant now, const FrequencyReport& report);
  /// Null if none is declared.
  [[nodiscard]] const FrequencyReference* get_frequency_reference() const {
    return frequency_reference_.get();
  }
  /// Returns `set`, narrowed by what the frequency reference has added until the last decision.
  [[nodiscard]] TimeSet syntonize_set(const TimeSet& set) const;

  /// Returns the set that a source must overlap, or be refused. Empty before the first lock.
  [[nodiscard]] std::optional<TimeSet> get_detecting_set() const {
    return history_ ? std::optional{history_->get_checkpoint().set} : std::nullopt;
  }

  /// Decides which sources are suspects. Call it after their `update_set`.
  void assess_sources(Instant now);
  /// Notes for the next `decide_time` that a client's other sources are `offset_ns` ahead of
  /// this node. `source` is that client if it is a parent too, and else null.
  void add_objection(Interval offset_ns, const SourceBound* source);
  /// `active` is any source, or null. `has_locked` makes the first checkpoint.
  /// Empty before the first lock, unless `active` agrees with a majority.
  [[nodiscard]] std::optional<TimeResult> decide_time(Instant now, const SourceBound* active,
                                                      bool has_locked);

  /// Makes the last result the first checkpoint. The sources may be silent by the next decision.
  void record_first_lock();

  /// Replaces the checkpoint with the first current suspect. Returns false if there is none.
  /// Before the first lock, only a suspect that missed an earlier checkpoint counts.
  bool adopt_suspect(Instant now);
  /// Widens all knowledge of time, because the oscillator may have jumped by `max_jump_ns`.
  void handle_oscillator_jump(double max_jump_ns, JumpKind kind = JumpKind::kPhaseAndRate);
  /// Discards all knowledge of time, but not the evidence against sources.
  void reset_time();
  /// Ends every suspicion and refutation, and revokes every calibration. Call `reset_time` next.
  void clear_evidence();

  [[nodiscard]] CombinerRecord export_record() const;
  void restore_record(MonotonicTime now, const CombinerRecord& record);
  /// Returns whether the record has a change since the last call that must be stored at once.
  [[nodiscard]] bool take_record_change();

  /// Returns what the checkpoint proves under the present limits. Empty before the first lock.
  [[nodiscard]] std::optional<TimeSet> compute_checkpoint(OscillatorTime time) const;
  /// Returns whether the last decision left a contradiction open.
  [[nodiscard]] bool has_alarm() const { return has_alarm_; }
  [[nodiscard]] std::uint32_t get_adoption_count() const { return adoption_count_; }
  /// Returns the time since the sources gave the checkpoint, at the last assessment.
  [[nodiscard]] Duration get_checkpoint_age() const {
    return history_ ? assessment_time_ - history_->get_checkpoint().time : Duration{};
  }
  void describe_working_set(WorkingSet& working_set) const {
    working_set.add_elements(sources_);
    if (history_) history_->describe_working_set(working_set);
  }

 private:
  /// A node assesses its sources many times a second, so a longer gap is a pause of its process.
  static constexpr Duration kMaxAssessmentInterval = 1s;

  /// Keeps in `start` the time since which `is_running` has been true, and else the latest time.
  static void update_timer(MonotonicTime& start, MonotonicTime now, bool is_running) {
    start = is_running ? std::min(start, now) : MonotonicTime::max();
  }

  void restore_source(SourceBound& source);
  void process_revocations(MonotonicTime now);
  void process_removals(MonotonicTime now);
  void revoke_checkpoint(MonotonicTime now, double shift_ns, bool was_used);
  /// Narrows a revoked checkpoint to the sets of the sources other than `revoked_sources`.
  void narrow_revoked_checkpoint(const std::vector<SourceBound*>& revoked_sources);
  void widen_checkpoint(double error_ns);
  /// Notes that `source` does not miss a revocation at `now`, unless it has missed an earlier one.
  void exempt_from_revocation(MonotonicTime now, SourceRecord& source) const;
  void revoke_calibrations(std::uint64_t source_key);
  [[nodiscard]] bool is_checkpoint_revoked() const {
    return history_ && history_->get_checkpoint().time < state_.revocation_time;
  }

  /// Returns the time since the last call, or zero after a pause.
  Duration skip_unobserved_time(MonotonicTime now);
  void process_source_events();
  void apply_majority(Instant now);
  void compare_with_checkpoint(MonotonicTime now, SourceBound& source) const;
  void limit_covered_step(SourceBound& source) const;
  void compare_with_truechimers(MonotonicTime now, SourceBound& source) const;
  void corroborate_refusals(OscillatorTime now);
  void assess_disagreement(MonotonicTime now);
  /// Returns the time of the sets that contradict `source`, minus its time.
  [[nodiscard]] std::optional<Interval> find_contradiction_ns(const SourceBound& source) const;
  void update_objections(MonotonicTime now);
  [[nodiscard]] bool is_independent_source(MonotonicTime now, const SourceBound& source) const;
  [[nodiscard]] bool may_adopt(const SourceBound& source) const {
    return history_ ? source.is_suspect() : source.has_missed_checkpoint();
  }
  [[nodiscard]] const SourceBound* find_adoptable_suspect() const;
  [[nodiscard]] bool is_adoption_timeout_running() const;
  [[nodiscard]] bool has_agreed_for_horizon(MonotonicTime now) const;
  void update_adoption(Instant now);
  /// `is_revocation` is true if the node may have been wrong since before its checkpoint.
  void adopt_set(MonotonicTime now, const TimeSet& set, bool is_revocation);
  [[nodiscard]] bool may_be_rerouted(const SourceBound& suspect) const;
  [[nodiscard]] int count_current(bool is_suspect) const;

  void describe_active_source(Instant now, const SourceBound* active, const TimeSet& own_set,
                              ServedTime& served) const;
  void add_pending(const Checkpoint& pending, const SourceBound* active);
  void calibrate_links(const SourceBound* active, const TimeSet& served_set);
  [[nodiscard]] bool is_upstream(const SourceBound& source) const;
  [[nodiscard]] bool may_narrow(const SourceBound& source) const;
  void transfer_disagreement(const SourceBound* active);
  /// Widens `set` by each truechimer that disagrees with `common_set`, and then raises the alarm.
  TimeSet cover_disagreements(TimeSet set, const TimeSet& common_set, const SourceBound* active);
  TimeSet compute_own_set(Instant now, const TimeSet& base, const SourceBound* active);
  [[nodiscard]] TimeSet intersect_truechimers(MonotonicTime now, TimeSet set,
                                              const SourceBound* active);
  /// True from a jump until a source has a new set, for at most a second.
  [[nodiscard]] bool awaits_set_after_jump() const;
  [[nodiscard]] TimeSet cover_rate_change(TimeSet checkpoint) const;
  /// Widens a set that is narrower than any source's margin.
  void track_sustained_widths(const SourceBound* active, const TimeSet& own_set);
  [[nodiscard]] TimeSet restore_width(const TimeSet& set);
  [[nodiscard]] TimeSet widen_for_compressions(OscillatorTime now, TimeSet set) const;
  /// Widens `time` by the objections of parents that serve no time yet.
  void cover_claim_objections(MonotonicTime now, const TimeSet& own_set, TimeSet& time);
  /// Returns what the objections since the last call add to `own_set`.
  [[nodiscard]] std::optional<TimeSet> take_objection_cover(MonotonicTime now,
                                                            const TimeSet& own_set);
  [[nodiscard]] std::optional<TimeSet> find_hull(OscillatorTime now, SourceBound& origin) const;
  [[nodiscard]] TimeSet cover_undetected_disputes(TimeSet set, const TimeSet& own_set) const;
  void update_contradicted_set(SourceBound& origin, const TimeSet& own_set,
                               const std::optional<TimeSet>& hull) const;

  [[nodiscard]] FrequencyReference::Generation get_generation() const {
    return {state_.withdrawal_count, state_.revocation_time, adoption_count_};
  }
  void cover_syntonized_jump(double max_jump_ns);
  [[nodiscard]] TimeResult syntonize_result(MonotonicTime now, TimeResult result);

  std::unique_ptr<FrequencyReference> frequency_reference_;
  bool is_relay_;
  EditLog* edits_;
  bool has_majority_ = false;
  bool has_alarm_ = false;
  bool has_suspect_ = false;
  bool has_disagreement_ = true;  ///< Truechimers may disagree.
  bool had_checkpoint_ = false;   ///< At the last `take_record_change`.
  std::uint32_t adoption_count_ = 0;
  WidthRestorer width_restorer_;
  std::vector<SourceBound*> sources_;
  std::vector<SourceRecord> removed_sources_;  ///< The oldest first.
  CombinerState state_;
  MonotonicTime assessment_time_;
  MonotonicTime withdrawal_time_ = MonotonicTime::min();
  MonotonicTime jump_time_ = MonotonicTime::min();  ///< The first assessment after a jump.
  std::optional<CheckpointHistory> history_;
  std::optional<Checkpoint> first_checkpoint_;  ///< The last result without a `history_`.
  std::optional<TimeSet> agreed_set_;  ///< Suspects of two grandmasters, before their adoption.
  MonotonicTime agreement_start_ = MonotonicTime::max();
  MonotonicTime timeout_start_ = MonotonicTime::max();
  std::vector<Interval> objections_ns_;  ///< Since the last `decide_time`.
  double parent_objection_ns_ = 0;       ///< The largest of a parent that has given no set yet.
  EditStep edit_step_;
  ConflictLog conflicts_;  ///< Before the first lock.
};

}  // namespace synctree
