// A box of (time, rate) that contains the truth, and stays true as it ages.
#pragma once

#include <algorithm>
#include <cassert>
#include <cmath>
#include <optional>

#include "core/clock_estimate.hpp"
#include "core/interval.hpp"
#include "core/limits.hpp"

namespace synctree {

/// How long a broken limit may take to show. Older knowledge is not rolled back.
inline constexpr Duration kHorizon = 15s;

/// Returns the limits of d(remote)/d(local) - 1, per second of `local`; the default `remote` is
/// true time. That rate is (1 + remote error) / (1 + local error) - 1, so the sums of both ends'
/// limits are scaled by its largest partial derivative.
[[nodiscard]] constexpr OscillatorLimits compute_relative_limits(const OscillatorLimits& local,
                                                                 const OscillatorLimits& remote = {
                                                                     0, 0, 0}) {
  const double slowest = 1 - (local.max_offset_ppb + local.max_wander_ppb) * 1e-9;
  const double fastest = 1 + (remote.max_offset_ppb + remote.max_wander_ppb) * 1e-9;
  const double scale = fastest / (slowest * slowest * slowest);
  return {.max_offset_ppb = scale * (local.max_offset_ppb + remote.max_offset_ppb),
          .max_drift_ppb_per_s = scale * (local.max_drift_ppb_per_s + remote.max_drift_ppb_per_s),
          .max_wander_ppb = scale * (local.max_wander_ppb + remote.max_wander_ppb)};
}

/// Returns how far drift and wander can move a phase from the line of its slow rate.
[[nodiscard]] inline double compute_growth_ns(const OscillatorLimits& limits, double elapsed_s) {
  const double age_s = std::abs(elapsed_s);
  return (limits.max_wander_ppb + limits.max_drift_ppb_per_s * age_s / 2) * age_s;
}

/// Returns the possible changes of a phase whose slow rate starts within `rate_ppb`.
[[nodiscard]] inline Interval compute_phase_change_ns(Interval rate_ppb,
                                                      const OscillatorLimits& limits,
                                                      double elapsed_s) {
  return rate_ppb.scale(elapsed_s).widen(compute_growth_ns(limits, elapsed_s));
}

/// Contains the true `TargetTime` at an oscillator time, and the slow part of the rate
/// d(target)/d(oscillator) - 1. A rate in ppb equals ns per second. An operation on two sets
/// gives its result at the anchor of the first.
template <typename TargetTime>
class ClockSet {
 public:
  ClockSet() = default;
  /// `error_ns` contains (true time - `origin`) at `anchor`. `limits` are those of the rate.
  ClockSet(OscillatorTime anchor, TargetTime origin, Interval error_ns, Interval rate_ppb,
           const OscillatorLimits& limits, Assurance assurance = Assurance::kProven)
      : anchor_(anchor),
        origin_(origin),
        error_ns_(error_ns),
        rate_ppb_(rate_ppb),
        limits_(limits),
        assurance_(assurance) {
    assert(error_ns.low <= error_ns.high && rate_ppb.low <= rate_ppb.high);
  }

  [[nodiscard]] OscillatorTime get_anchor() const { return anchor_; }
  [[nodiscard]] TargetTime get_origin() const { return origin_; }
  [[nodiscard]] double get_radius_ns() const { return error_ns_.get_width() / 2; }
  [[nodiscard]] Interval get_rate_ppb() const { return rate_ppb_; }
  [[nodiscard]] const OscillatorLimits& get_limits() const { return limits_; }
  [[nodiscard]] Assurance get_assurance() const { return assurance_; }

  /// Returns an interval that contains (true time - `time`) at the anchor.
  [[nodiscard]] Interval compute_error_ns(TargetTime time) const {
    return error_ns_.shift(to_nanoseconds(origin_ - time));
  }

  /// Returns the differences between a time of this set and one of `other`, at the anchor.
  [[nodiscard]] Interval compute_offset_ns(const ClockSet& other) const {
    return error_ns_ + other.extrapolate(anchor_).compute_error_ns(origin_).scale(-1);
  }

  [[nodiscard]] ClockEstimate<TargetTime> compute_midpoint() const {
    return {anchor_, origin_ + round_to_duration(error_ns_.get_midpoint()),
            rate_ppb_.get_midpoint()};
  }

  /// Returns the nearest point of the set. The arguments may have any value, NaN included.
  [[nodiscard]] ClockEstimate<TargetTime> clamp(TargetTime time, double rate_ppb) const {
    return {anchor_,
            std::clamp(time, origin_ + round_to_duration(error_ns_.low),
                       origin_ + round_to_duration(error_ns_.high)),
            std::isnan(rate_ppb) ? rate_ppb_.get_midpoint() : rate_ppb_.clamp(rate_ppb)};
  }

  /// Returns the set anchored at `time`, earlier or later, grown by the limits.
  [[nodiscard]] ClockSet extrapolate(OscillatorTime time) const {
    const double elapsed_s = to_seconds(time - anchor_);
    return {time,
            origin_ + (time - anchor_),
            error_ns_ + compute_phase_change_ns(rate_ppb_, limits_, elapsed_s),
            rate_ppb_.widen(limits_.max_drift_ppb_per_s * std::abs(elapsed_s)),
            limits_,
            assurance_};
  }

  /// Returns the set of a clock that is `offset` ahead of the target.
  [[nodiscard]] ClockSet shift_time(Duration offset) const {
    return {anchor_, origin_ + offset, error_ns_, rate_ppb_, limits_, assurance_};
  }

  /// Returns the set after the oscillator has jumped by up to `max_jump_ns` in either direction.
  [[nodiscard]] ClockSet cover_jump(double max_jump_ns) const {
    const double jump_s = max_jump_ns * 1e-9;
    const double ageing_ns = compute_phase_change_ns(rate_ppb_, limits_, jump_s).get_magnitude();
    return {anchor_,
            origin_,
            error_ns_.widen(max_jump_ns + ageing_ns),
            rate_ppb_.widen(limits_.max_drift_ppb_per_s * jump_s),
            limits_,
            assurance_};
  }

  /// Returns what remains of a set whose time may be wrong by `error_ns`, and whose rate is
  /// unknown.
  [[nodiscard]] ClockSet cover_error(double error_ns) const {
    ClockSet set = cover_jump(error_ns);
    set.rate_ppb_ = set.rate_ppb_.compute_hull(Interval{}.widen(limits_.max_offset_ppb));
    return set;
  }

  /// Returns a set with `limits` that, from `time` on, allows for the present limits until `time`.
  [[nodiscard]] ClockSet change_limits(const OscillatorLimits& limits, OscillatorTime time) const {
    const double elapsed_s = std::abs(to_seconds(time - anchor_));
    return {anchor_,
            origin_,
            error_ns_.widen(std::fdim(limits_.max_wander_ppb, limits.max_wander_ppb) * elapsed_s),
            rate_ppb_.widen(std::fdim(limits_.max_drift_ppb_per_s, limits.max_drift_ppb_per_s) *
                            elapsed_s),
            limits,
            assurance_};
  }

  [[nodiscard]] ClockSet compute_hull(const ClockSet& other) const {
    const ClockSet aged = other.extrapolate(anchor_);
    return {anchor_,
            origin_,
            error_ns_.compute_hull(aged.compute_error_ns(origin_)),
            rate_ppb_.compute_hull(aged.rate_ppb_),
            limits_,
            assurance_};
  }

  /// Returns whether this set contains the times of `other` at its anchor, to within 1 ns.
  [[nodiscard]] bool covers_times(const ClockSet& other) const {
    return extrapolate(other.anchor_)
        .compute_error_ns(other.origin_)
        .widen(1)
        .covers(other.error_ns_);
  }

  /// Returns whether this set has a higher assurance than `other`, and no other times.
  [[nodiscard]] bool supersedes(const ClockSet& other) const {
    return assurance_ > other.assurance_ && other.covers_times(*this);
  }

  /// Empty if the sets are disjoint. A set that narrows nothing does not lower the assurance.
  [[nodiscard]] std::optional<ClockSet> intersect(const ClockSet& other) const {
    const ClockSet aged = other.extrapolate(anchor_);
    // The origin of a very wide set can be too far away for a double to resolve the result.
    const TargetTime origin = aged.get_radius_ns() < get_radius_ns() ? aged.origin_ : origin_;
    const auto error_ns = compute_error_ns(origin).intersect(aged.compute_error_ns(origin));
    const auto rate_ppb = rate_ppb_.intersect(aged.rate_ppb_);
    if (!error_ns || !rate_ppb) return std::nullopt;
    Assurance assurance = std::min(assurance_, aged.assurance_);
    for (const ClockSet* set : {this, &aged}) {
      if (set->compute_error_ns(origin) == error_ns && set->rate_ppb_ == rate_ppb) {
        assurance = std::max(assurance, set->assurance_);
      }
    }
    return ClockSet{anchor_, origin, *error_ns, *rate_ppb, limits_, assurance};
  }

  [[nodiscard]] bool overlaps(const ClockSet& other) const { return intersect(other).has_value(); }

  friend bool operator==(const ClockSet&, const ClockSet&) = default;

 private:
  OscillatorTime anchor_;
  TargetTime origin_;
  Interval error_ns_;
  Interval rate_ppb_;
  OscillatorLimits limits_;
  Assurance assurance_ = Assurance::kUnknown;
};

/// TAI against the local oscillator.
using TimeSet = ClockSet<ReferenceTime>;
/// A parent's timestamps against the local oscillator.
using LinkSet = ClockSet<RemoteTime>;

}  // namespace synctree
