// What a radio promises its neighbours about its own clock. See src/neighbor/README.md.
#pragma once

#include <vector>

#include "clock/clock_record.hpp"

namespace synctree {

/// A commitment ends this long after the activation of the record that it was made under, so the
/// page alone tells a restarted process how long it is bound.
inline constexpr Duration kCommitmentDuration = 1250ms;

struct ClockCommitment {
  OscillatorTime time;
  ReferenceTime clock_time;  ///< The published time at `time`.
  /// Contains the unrounded clock, and any steered PHC, minus `clock_time` at `time`.
  Interval offset_ns;
  Interval rates_ppb;  ///< Contains their rates against the oscillator until `expiry`.
  OscillatorTime expiry;

  friend bool operator==(const ClockCommitment&, const ClockCommitment&) = default;
};

/// Returns the two rates that the clock has while `record` is in force.
[[nodiscard]] inline Interval compute_record_rates_ppb(const ClockRecord& record) {
  return Interval{}.compute_hull({record.slew_ppb, record.slew_ppb}).shift(record.rate_ppb);
}

/// Returns rates that every commitment permits which an earlier process made up to `record`.
[[nodiscard]] inline ClockCommitment infer_commitment(const ClockRecord& record) {
  return {.rates_ppb = compute_record_rates_ppb(record),
          .expiry = record.activation_time + kCommitmentDuration};
}

/// The unexpired commitments of one clock. Each contains the clock's present rate, so a restricted
/// rate lies between that and the requested one, and is as safe as both.
class CommitmentList {
 public:
  void add_commitment(const ClockCommitment& commitment) { commitments_.push_back(commitment); }
  void clear() { commitments_.clear(); }
  [[nodiscard]] bool is_empty() const { return commitments_.empty(); }

  /// Returns the nearest rate to `rate_ppb` that the clock may take at `time`.
  [[nodiscard]] double restrict_rate_ppb(OscillatorTime time, double rate_ppb) {
    std::erase_if(commitments_, [&](const ClockCommitment& item) { return item.expiry <= time; });
    for (const ClockCommitment& item : commitments_) rate_ppb = item.rates_ppb.clamp(rate_ppb);
    return rate_ppb;
  }

 private:
  std::vector<ClockCommitment> commitments_;
};

}  // namespace synctree
