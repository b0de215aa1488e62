// Decides for how long a source is suspect after its link broke the oscillator limits.
#pragma once

#include <memory>
#include <optional>

#include "core/restored_time.hpp"
#include "selection/held_clock.hpp"

namespace synctree {

/// The longest time for which a node refuses a source on the word of its own clock alone.
inline constexpr Duration kDistrustDuration = 1h;
/// Link faults within this window are taken to have one cause.
inline constexpr Duration kCommonFaultWindow = 30s;
/// Faults closer than this may be one ramp, so they share the checkpoint from before the first.
inline constexpr Duration kRelatedFaultWindow = 5min;

/// A link fault shows that one of two oscillators jumped. If the parent is a relay, the
/// reacquired link gives the right time either way. If it is a grandmaster, it may now be wrong,
/// so its offers are compared with the clock from before the fault.
class FaultHistory {
 public:
  void record_fault(MonotonicTime now, bool is_grandmaster, const HeldClock& held_clock);
  void restore_dispute(MonotonicTime now, const Dispute& dispute);
  /// Called when the local oscillator proves to be the one that jumped.
  void clear_suspicion();
  void check_offer(MonotonicTime now, const TimeMap& offer);

  /// Returns `time`, widened to cover the clock from before the fault if there is one.
  [[nodiscard]] TimeMap cover_checkpoint(const TimeMap& time) const;
  /// Returns whether the fault is too recent for the link's other end to have reacted.
  [[nodiscard]] bool is_settling(MonotonicTime now) const;
  [[nodiscard]] bool is_contradicted() const { return is_contradicted_; }
  [[nodiscard]] bool is_suspect(MonotonicTime now) const {
    return is_contradicted_ || now < probation_end_;
  }
  [[nodiscard]] bool has_fault_since(MonotonicTime time) const { return fault_time_ > time; }
  [[nodiscard]] MonotonicTime get_fault_time() const { return fault_time_; }

 private:
  struct Evidence {
    TimeMap checkpoint;  ///< From before a ramp could have begun.
    /// Narrower than `checkpoint`, but wrong if the fault began gradually.
    std::optional<HeldClock> held_clock;
    std::optional<TimeMap> contradicted_offer;
  };

  MonotonicTime fault_time_ = MonotonicTime::min();
  MonotonicTime probation_end_ = MonotonicTime::min();
  /// Latched, because an ageing interval grows to overlap any wrong source.
  bool is_contradicted_ = false;
  std::unique_ptr<Evidence> evidence_;
};

}  // namespace synctree
