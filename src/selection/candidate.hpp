// Whether the node may lock to one candidate parent. It reads the bound and never changes it.
#pragma once

#include "integrity/source_bound.hpp"
#include "ptp/session/parent_session.hpp"
#include "selection/hold_down.hpp"
#include "selection/source_condition.hpp"

namespace synctree {

class Candidate {
 public:
  /// Both arguments must outlive the candidate.
  Candidate(ParentSession& session, const SourceBound& bound) : session_(session), bound_(bound) {}

  /// Returns whether the parent answers with timestamps that obey declared limits.
  bool update_service(MonotonicTime now);
  /// `estimate` is that of the source's time.
  void update_condition(MonotonicTime now, const std::optional<TimeSet>& checkpoint,
                        const std::optional<TimeEstimate>& estimate, double phase_budget_ns);

  [[nodiscard]] ParentSession& get_session() const { return session_; }
  [[nodiscard]] const SourceBound& get_bound() const { return bound_; }
  [[nodiscard]] HoldDown& get_hold_down() { return hold_down_; }
  [[nodiscard]] SourceCondition get_condition() const { return condition_; }
  [[nodiscard]] bool is_answering() const { return !service_failure_; }
  /// Returns whether the parent answers with raw timestamps, but without time.
  [[nodiscard]] bool is_link_only() const { return is_measured_ && session_.is_link_only(); }
  /// The members below that read the reply or the set need this.
  [[nodiscard]] bool is_available() const { return is_answering() && bound_.get_set(); }
  [[nodiscard]] const ParentReply& get_reply() const { return session_.get_reply().value(); }
  /// Returns the bound of a clock that follows this source alone.
  [[nodiscard]] double get_bound_ns() const { return bound_ns_; }
  /// Returns whether the source is usable without the node's checkpoint.
  [[nodiscard]] bool is_within_budget() const { return is_within_budget_; }
  /// Returns when the set was last narrow enough to expose a wrong time of another source. That
  /// needs neither a lease nor a checked frequency. It is the earliest time after the first lock.
  [[nodiscard]] MonotonicTime get_narrow_vote_time() const { return narrow_vote_time_; }
  /// Returns whether the parent is in holdover, and passes every other check of a first lock.
  [[nodiscard]] bool can_start_holdover() const { return can_start_holdover_; }
  [[nodiscard]] Duration get_usable_duration(MonotonicTime now) const {
    return condition_ == SourceCondition::kUsable ? now - usable_start_ : Duration{};
  }
  /// True while it disagrees with another grandmaster, which the local oscillator supports.
  [[nodiscard]] bool is_drifting() const { return is_drifting_; }
  void set_drifting(bool is_drifting) { is_drifting_ = is_drifting; }
  /// Records that a relay has left this source because of its draining flag.
  void record_drain(MonotonicTime now) { drain_time_ = now; }
  /// A server sends the flag of a forwarded drain to a standby only if that has had it as an active
  /// client, so the flag can end before the drain does. The drain therefore lasts for a hold-down,
  /// unless the source's service is interrupted, as by its restart.
  [[nodiscard]] bool has_recent_drain(MonotonicTime now) const {
    return drain_time_ >= usable_start_ && now < drain_time_ + kHoldDown;
  }

 private:
  [[nodiscard]] SourceCondition compute_condition(MonotonicTime now,
                                                  const std::optional<TimeSet>& checkpoint,
                                                  double phase_budget_ns) const;
  /// Checks the frequency and the bound. `previous` is the result of the last such check.
  [[nodiscard]] SourceCondition check_set(MonotonicTime now, SourceCondition previous,
                                          const std::optional<TimeSet>& checkpoint,
                                          double phase_budget_ns) const;
  [[nodiscard]] double compute_rate_tolerance_ppb(Duration fill_time, double phase_budget_ns) const;
  void update_vote(MonotonicTime now, bool has_checkpoint, double phase_budget_ns);

  ParentSession& session_;
  const SourceBound& bound_;
  SourceCondition condition_ = SourceCondition::kNoResponse;
  std::optional<SourceCondition> service_failure_ = SourceCondition::kNoResponse;
  /// The condition that a parent in holdover would have with a lease, before the first lock.
  SourceCondition holdover_condition_ = SourceCondition::kNoResponse;
  bool is_measured_ = false;  ///< Replies of either kind arrive.
  bool is_within_budget_ = false;
  bool is_drifting_ = false;
  bool can_start_holdover_ = false;
  double bound_ns_ = 0;
  MonotonicTime usable_start_;  ///< It has been usable, and never silent, since this time.
  HoldDown hold_down_;
  MonotonicTime drain_time_ = MonotonicTime::min();
  MonotonicTime rate_agreement_start_;
  MonotonicTime narrow_vote_time_ = MonotonicTime::min();
  /// Of the first narrow vote since the source was last unavailable or a suspect.
  MonotonicTime narrow_vote_start_ = MonotonicTime::max();
  MonotonicTime chain_expiry_ = MonotonicTime::min();  ///< The latest of all replies.
};

using CandidateList = std::vector<Candidate*>;

}  // namespace synctree
