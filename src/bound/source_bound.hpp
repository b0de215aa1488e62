// One source's set of true time: what its parent serves, composed with its link.
// The rule numbers are those of docs/error-bound.md.
#pragma once

#include "bound/link_bound.hpp"
#include "bound/served_time.hpp"
#include "core/data_sets.hpp"

namespace synctree {

/// Why a source is a suspect.
enum class FalsetickerReason : std::uint8_t {
  kNone,
  kBrokenLimits,      ///< Its set became empty.
  kMissedCheckpoint,  ///< Its set was disjoint from the checkpoint; only a newer one can clear it.
  kOutvoted,          ///< Its set was disjoint from the majority before the first lock; likewise.
};

[[nodiscard]] constexpr const char* to_string(FalsetickerReason reason) {
  constexpr std::array kNames{"none", "broken_limits", "missed_checkpoint", "outvoted"};
  return kNames.at(static_cast<std::size_t>(reason));
}

/// The state of a source that survives a restart of the process.
struct SourceRecord {
  std::uint64_t key = 0;  ///< Identifies the parent's address.
  std::optional<TimeSet>
      set;  ///< After a restart of the set, the old one until there is a new one.
  ClockIdentity grandmaster = 0;
  std::uint16_t steps_removed = 0;
  std::optional<std::uint8_t> withdrawal_count;
  FalsetickerReason falseticker_reason = FalsetickerReason::kNone;
  bool is_first_set = true;
  bool trusts_parent_suspect = false;  ///< Rule 6.

  friend bool operator==(const SourceRecord&, const SourceRecord&) = default;
};

class SourceBound {
 public:
  SourceBound(std::uint64_t key, const OscillatorLimits& local_limits)
      : state_{.key = key}, local_limits_(local_limits) {}

  /// Replaces the link, and keeps its survey and its calibrations.
  void start_link(const LinkLimits& limits);
  void restore_survey(std::optional<Interval> range_ns) { stored_survey_ns_ = range_ns; }
  [[nodiscard]] std::optional<Interval> export_survey_ns() const;
  void restore_calibrations(RouteCalibrations routes) { stored_calibrations_ = std::move(routes); }
  [[nodiscard]] RouteCalibrations export_calibrations() const;
  /// Discards the calibrations that depend on `source_key`, or all without it. Returns true, and
  /// withdraws the set, if that rested on one.
  bool discard_calibrations(std::optional<std::uint64_t> source_key = std::nullopt);

  /// Takes the parent's newest reply. `has_lease` is false if its lease had expired.
  void update_set(Instant now, const ServedTime& served, const GrandmasterData& grandmaster,
                  bool has_lease);
  /// Takes the set of one pulse, if this source is the local reference of the node `identity`.
  void add_pulse(Instant now, const TimeSet& pulse, ClockIdentity identity);
  void set_answering(bool is_answering) { is_answering_ = is_answering; }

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

  [[nodiscard]] bool can_vote(bool has_truechimer) const {
    return is_current() && is_suspect() && !has_refuted_floor_ &&
           (!has_truechimer || state_.is_first_set);
  }
  void narrow_set(Instant now, const TimeSet& set);
  void mark_suspect(MonotonicTime now, FalsetickerReason reason);
  void withdraw_set();
  void discard_set();
  /// Returns its key, and those of the sources that calibrated its present route.
  [[nodiscard]] SourceKeys list_source_keys() const;
  /// Returns what the link's recent set shows by itself.
  [[nodiscard]] std::optional<TimeSet> compute_recent_set(OscillatorTime now) const;
  [[nodiscard]] TimeSet compose_link(const LinkSet& link) const;

  SourceRecord state_;
  bool is_answering_ = false;
  bool has_lease_ = false;
  bool has_refuted_floor_ = false;
  // Events that the bank has not processed yet.
  bool is_updated_ = false;
  bool is_withdrawn_ = false;
  bool is_newly_suspect_ = false;
  bool is_cover_dismissed_ = false;  ///< It is silent, and truechimers have been measured since.
  std::uint32_t break_count_ = 0;
  std::uint32_t refutation_count_ = 0;
  std::uint32_t floor_change_count_ = 0;
  MonotonicTime set_start_;
  MonotonicTime use_time_ = MonotonicTime::min();  ///< When it last narrowed the node's set.
  MonotonicTime suspicion_time_ = MonotonicTime::min();
  MonotonicTime break_time_ = MonotonicTime::min();
  MonotonicTime floor_change_time_ = MonotonicTime::min();
  double floor_ns_ = 0;                        ///< At the last update without a refuted floor.
  std::optional<Interval> earlier_floors_ns_;  ///< Those that changed since the checkpoint.
  /// What a node that uses this source must cover: the parent's suspects, and a refuted survey.
  std::optional<TimeSet> inherited_cover_;
  /// The time that the parent follows, while it serves a wider set.
  std::optional<TimeSet> followed_set_;
  /// What the node knew when this source or its parent last had an open contradiction.
  std::optional<TimeSet> contradicted_set_;
  ServedTime served_;
  OscillatorLimits local_limits_;
  std::optional<Interval> stored_survey_ns_;
  RouteCalibrations stored_calibrations_;
  bool has_recent_pulse_ = false;  ///< The pulse in `served_` is newer than every suspicion.
  /// True time moves against only the local oscillator, so earlier compositions narrow later ones.
  std::optional<PhaseSet<ReferenceTime>> polygon_;
  std::optional<LinkBound> link_;
};

}  // namespace synctree
