// Decides for how long a source is suspect after its link broke the oscillator limits.
#pragma once

#include <memory>
#include <optional>

#include "selection/held_clock.hpp"

namespace synctree {

/// The longest time for which a node refuses a source on the word of its own clock alone.
inline constexpr Duration kDistrustDuration = 1h;
/// Link faults within this window are taken to have one cause.
inline constexpr Duration kCommonFaultWindow = 30s;
/// The time that a relay needs to find a fault of its own oscillator, which a burst can hide.
inline constexpr Duration kUpstreamDetectionDuration = 12s;

/// A link fault shows that one of two oscillators jumped. If the parent is a relay, the
/// reacquired link gives the right time either way. If it is a grandmaster, it may now be wrong,
/// so its offers are compared with the clock from before the fault.
class FaultHistory {
 public:
  /// `link` is the last map before the fault. `held_clock` is null if the parent is a relay.
  void record_fault(MonotonicTime now, const LinkMap& link, const HeldClock* held_clock);
  /// Refuses a grandmaster's `offer` that `held_clock` contradicts, although no link broke.
  void refuse_offer(MonotonicTime now, const TimeMap& offer, const HeldClock& held_clock,
                    const std::optional<LinkMap>& link = {});
  /// Called when another grandmaster confirms the offer. A refusal stands until the fault is
  /// undone.
  void record_confirmation();
  /// Ends a refusal if the offer is now at most `max_error_ns` off, and that excludes the fault.
  void record_max_error(double max_error_ns);
  /// Called when the local oscillator proves to be the one that jumped.
  void clear_suspicion();
  /// `offer` is the composition of `link` and the parent's time.
  void check_offer(MonotonicTime now, const LinkMap& link, const TimeMap& offer);

  /// Returns `time`, widened to cover the clock from before the fault if there is one.
  [[nodiscard]] TimeMap cover_checkpoint(const TimeMap& time) const;
  /// Returns whether the fault is too recent for the link's other end to have reacted.
  [[nodiscard]] bool is_settling(MonotonicTime now) const;
  [[nodiscard]] bool is_contradicted() const { return incident_ && incident_->refused_offer; }
  /// Returns whether the latest fault has undone the earlier ones.
  [[nodiscard]] bool is_reverted() const { return incident_ && incident_->is_reverted; }
  [[nodiscard]] bool is_suspect(MonotonicTime now) const {
    return is_contradicted() || (is_reverted() ? is_settling(now) : now < probation_end_);
  }
  [[nodiscard]] bool has_fault_since(MonotonicTime time) const { return fault_time_ > time; }
  /// Returns whether the latest fault is after `time`, and later than any fault of `other`.
  [[nodiscard]] bool has_later_fault(const FaultHistory& other, MonotonicTime time) const {
    return has_fault_since(time) && has_fault_since(other.fault_time_);
  }

 private:
  /// A series of faults with one cause.
  struct Incident {
    std::optional<LinkMap> original_link;
    /// The largest proven offset from `original_link`, up to now and up to the latest fault.
    double displacement_ns = 0;
    double previous_displacement_ns = 0;
    bool is_reverted = false;
    std::optional<HeldClock> original_clock;  ///< Only if the parent is a grandmaster.
    /// Kept until the source moves back, because an ageing interval comes to overlap any offer.
    std::optional<TimeMap> refused_offer;
    double refused_offset_ns = 0;  ///< From `original_clock`, when that last excluded the offer.

    /// Returns whether the latest fault has moved `link` back toward `original_link`.
    bool track_displacement(const LinkMap& link);
    void revert_faults();
    /// Refuses a grandmaster's `offer`, or ends its refusal. Unless the fault `is_recent`, the
    /// original clock may have drifted onto a wrong offer.
    void compare_offer(const TimeMap& offer, bool is_recent);
  };

  void shorten_probation();

  MonotonicTime fault_time_ = MonotonicTime::min();
  MonotonicTime probation_end_ = MonotonicTime::min();
  std::unique_ptr<Incident> incident_;
};

}  // namespace synctree
