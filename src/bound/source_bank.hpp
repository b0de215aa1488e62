// The node's set of true time, from its checkpoint and its sources. Within the declared limits all
// those sets contain the truth. The numbered rules of docs/error-bound.md handle a broken limit.
#pragma once

#include <vector>

#include "bound/checkpoint_history.hpp"
#include "bound/source_bound.hpp"

namespace synctree {

/// Without a current truechimer for this long, a node adopts its first current suspect.
inline constexpr Duration kAdoptionTimeout = 1h;

/// The state of a bank that survives a restart of the process, apart from its sources.
struct BankState {
  MonotonicTime first_lock_time;
  ClockIdentity grandmaster = 0;    ///< Of the truechimer that the node followed last.
  std::uint16_t steps_removed = 0;  ///< Likewise.
  std::uint8_t withdrawal_count = 0;

  friend bool operator==(const BankState&, const BankState&) = default;
};

struct BankRecord {
  Checkpoint checkpoint;
  BankState state;
  std::vector<SourceRecord> sources;

  friend bool operator==(const BankRecord&, const BankRecord&) = default;
};

struct TimeVerdict {
  TimeSet own_set;    ///< Without the cover for other sources. The node steers within it.
  ServedTime served;  ///< Its `time` is what the node publishes.
};

class SourceBank {
 public:
  explicit SourceBank(bool is_relay) : is_relay_(is_relay) {}

  /// The sources, the most preferred first, must outlive their use.
  void set_sources(std::vector<SourceBound*> sources) { sources_ = std::move(sources); }

  /// Decides which sources are suspects. Call it after their `update_set`.
  void assess_sources(Instant now);
  /// `active` is any source, or null. `has_locked` makes the first checkpoint.
  /// Empty before the first lock, unless `active` agrees with a majority.
  [[nodiscard]] std::optional<TimeVerdict> decide_time(Instant now, const SourceBound* active,
                                                       bool has_locked);

  /// Replaces the checkpoint with the first current suspect. Returns false if there is none.
  bool adopt_suspect(Instant now);
  /// Widens all knowledge of time, because the oscillator may have jumped by `max_jump_ns`.
  void handle_oscillator_jump(double max_jump_ns);
  /// Discards all knowledge of time.
  void reset_time();

  /// Empty before the first lock.
  [[nodiscard]] std::optional<BankRecord> export_record() const;
  void restore_record(MonotonicTime now, const BankRecord& record);

  /// Empty before the first lock.
  [[nodiscard]] std::optional<TimeSet> compute_checkpoint(OscillatorTime time) const;
  /// Returns whether the last decision left a contradiction open.
  [[nodiscard]] bool has_alarm() const { return has_alarm_; }
  [[nodiscard]] std::uint32_t get_adoption_count() const { return adoption_count_; }
  void describe_working_set(WorkingSet& working_set) const {
    working_set.add_elements(sources_);
    if (history_) history_->describe_working_set(working_set);
  }

 private:
  void process_source_events();
  void apply_majority(Instant now);
  void compare_with_checkpoint(Instant now);
  void update_adoption(Instant now);
  void adopt_set(MonotonicTime now, const TimeSet& set);
  [[nodiscard]] bool may_be_rerouted(const SourceBound& suspect) const;
  [[nodiscard]] int count_current(bool is_suspect) const;

  void describe_active_source(Instant now, const SourceBound* active, const TimeSet& own_set,
                              ServedTime& served) const;
  void calibrate_links(const SourceBound* active);
  [[nodiscard]] bool may_narrow(const SourceBound& source) const;
  TimeSet compute_own_set(Instant now, const TimeSet& base, const SourceBound* active);
  [[nodiscard]] TimeSet intersect_truechimers(MonotonicTime now, TimeSet set,
                                              const SourceBound* active);
  [[nodiscard]] std::optional<TimeSet> find_cover(OscillatorTime now, SourceBound& origin) const;
  void update_contradicted_set(SourceBound& origin, const TimeSet& own_set,
                               const std::optional<TimeSet>& cover) const;

  bool is_relay_;
  bool has_majority_ = false;
  bool has_alarm_ = false;
  bool has_suspect_ = false;
  std::uint32_t adoption_count_ = 0;
  std::vector<SourceBound*> sources_;
  BankState state_;
  std::optional<CheckpointHistory> history_;
  std::optional<TimeSet> agreed_set_;  ///< Suspects of two grandmasters, before their adoption.
  MonotonicTime agreement_start_ = MonotonicTime::max();
  MonotonicTime timeout_start_ = MonotonicTime::max();
};

}  // namespace synctree
