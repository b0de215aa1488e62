// Judges the dispute that a parent reports with its grandmaster.
#pragma once

#include <cstdint>

#include "ptp/client/parent_session.hpp"
#include "selection/fault_history.hpp"

namespace synctree {

/// How far this node's held clock supports its parent's dispute. A link that has broken supports
/// nothing.
enum class Objection : std::uint8_t {
  kNone,
  kLikely,  ///< Its estimates disagree with the offer.
  kProven,  ///< It contradicts the offer.
};

/// A parent cannot tell a fault of its only grandmaster from a fault of its own oscillator. Its
/// child can, from the link between them and from its own held clock.
class ParentDispute {
 public:
  struct Evidence {
    const ParentReply& reply;
    const TimeMap& offer;
    bool is_precise = false;      ///< The bound of `offer` is within the phase budget.
    const HeldClock& held_clock;  ///< Has a map.
    const FaultHistory& link_faults;
  };

  /// Called when the parent retracts its offers or starts a new oscillator epoch.
  void record_retraction(MonotonicTime now);
  /// Judges a dispute in which the parent's held clock is `disputed_error_ns` from the offer.
  void judge_dispute(MonotonicTime now, Interval disputed_error_ns, const Evidence& evidence);
  /// Called if there is no dispute, or no evidence.
  void clear_verdict();

  /// Returns whether the parent's own oscillator is at fault, so that its offer is right.
  [[nodiscard]] bool is_overruled() const { return is_overruled_; }
  [[nodiscard]] Objection get_objection() const { return objection_; }
  /// Returns whether the parent has stopped retracting its offers.
  [[nodiscard]] bool is_stable(MonotonicTime now) const;
  /// Returns the time of the first of the parent's latest series of retractions.
  [[nodiscard]] MonotonicTime get_instability_start() const { return instability_start_; }
  /// Returns whether the parent retracted its offers at about the time of the link's recent fault.
  [[nodiscard]] bool is_fault_shared(MonotonicTime now, const FaultHistory& link_faults) const;

 private:
  bool is_overruled_ = false;
  Objection objection_ = Objection::kNone;
  MonotonicTime retraction_time_;
  MonotonicTime instability_start_;
};

}  // namespace synctree
