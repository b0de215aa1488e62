// A relay that serves no time yet can still reveal a false limit: it checks its clients' claims.
#pragma once

#include <cmath>
#include <optional>

#include "core/time_claim.hpp"
#include "proof/clock_set.hpp"

namespace synctree {

/// Returns the claim that true time is in `time`. `accepted` is empty if the client accepts any
/// set.
[[nodiscard]] inline TimeClaim make_time_claim(std::uint32_t oscillator_epoch, const LinkSet& link,
                                               const TimeSet& time,
                                               const std::optional<TimeSet>& accepted) {
  // No oscillator's rate is off by 1%, so the link's error converts to at most this much time.
  constexpr double kMaxRateRatio = 1.01;
  const RemoteTime anchor = link.compute_midpoint().time;
  const double link_error_ns = kMaxRateRatio * link.compute_error_ns(anchor).get_magnitude();
  const ReferenceTime origin = time.extrapolate(link.get_anchor()).compute_midpoint().time;
  const auto convert_set = [&](const TimeSet& set) {
    return set.extrapolate(link.get_anchor()).compute_error_ns(origin).widen(link_error_ns);
  };
  return {oscillator_epoch, anchor, origin, convert_set(time),
          accepted ? convert_set(*accepted) : Interval{}.widen(HUGE_VAL)};
}

/// Returns how far the claimed time must be widened to cover the relay's `time`, or 0 if the relay
/// has no objection. The result has no sign and is rounded up to a power of 2, so it gives no time.
[[nodiscard]] inline double find_objection_ns(const TimeClaim& claim, const TimeSet& time) {
  const Interval error_ns = time.extrapolate(OscillatorTime{claim.anchor.time_since_epoch()})
                                .compute_error_ns(claim.origin);
  if (error_ns.overlaps(claim.error_ns) || !error_ns.overlaps(claim.accepted_ns)) return 0;
  return std::exp2(std::ceil(std::log2(error_ns.get_magnitude())));
}

/// What a parent has objected to the node's claims.
class ClaimObjection {
 public:
  /// Until this call, an objection may answer a claim that has been revoked.
  void record_claim() { has_claim_ = true; }
  /// A queue can hide the contradiction, so an objection lasts for a horizon.
  void add_objection(MonotonicTime now, double offset_ns) {
    if (!has_claim_) return;
    offset_ns_ = offset_ns;
    expiry_ = now + kHorizon;
  }
  /// Returns how far from the node's time the parent puts true time, or 0.
  [[nodiscard]] double get_offset_ns(MonotonicTime now) const {
    return now < expiry_ ? offset_ns_ : 0;
  }

 private:
  MonotonicTime expiry_;
  double offset_ns_ = 0;
  bool has_claim_ = false;
};

}  // namespace synctree
