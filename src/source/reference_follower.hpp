// A grandmaster's time source: an oscillator that something else disciplines.
#pragma once

#include <optional>

#include "node/node_config.hpp"
#include "source/lease_issuer.hpp"
#include "source/time_state.hpp"

namespace synctree {

/// A grandmaster's reference, as the GNSS side or the kernel reports it.
struct ReferenceLease {
  Duration duration{};    ///< The reference counts as healthy for this long; zero reports its loss.
  Duration tai_offset{};  ///< TAI minus oscillator time.
  TimeProperties time_properties;
  /// After this part of `duration`, which may be negative, the reference may be lost unreported.
  Duration confirmed_duration = Duration::max();
  MonotonicTime issue_time = MonotonicTime::max();  ///< A later oscillator jump voids the lease.
  /// With a loss: the clock minus a pulse. Either may be wrong, and the clock may be steered by it.
  std::optional<Duration> measured_offset;
  /// With a loss: limits each offset, and their sum, while the daemon was stopped or paused.
  Duration missed_offset{};
  /// When the clock was last compared with its reference. It may have begun to drift at once.
  MonotonicTime measurement_time = MonotonicTime::max();
  /// With a loss: the time that the reference gave so far may be wrong by `measured_offset`.
  bool is_time_refuted = false;
};

enum class LeaseChange : std::uint8_t {
  kNone,
  kRestart,     ///< The oscillator may have been steered or stepped since the previous lease.
  kCorrection,  ///< The reference has corrected its UTC offset, so the time served so far was
                ///< wrong.
};

class ReferenceFollower {
 public:
  /// A lease with an impossible date or UTC offset counts as a loss of the reference.
  LeaseChange set_lease(Instant now, const ReferenceLease& lease);
  /// Continues from the `record` that an earlier process of this grandmaster published.
  void restore_time(const ClockRecord& record, const NodeConfig& config);
  void handle_oscillator_jump(MonotonicTime now, double max_jump_ns);
  /// The lease vouched for the oscillator before a jump, so its time includes that until a renewal.
  void widen_lease(double max_jump_ns) { unconfirmed_jump_ns_ += max_jump_ns; }
  /// `tick_time` is when the next tick is or was due. `has_locked` is of the clock's epoch.
  [[nodiscard]] TimeState decide_state(Instant now, const NodeConfig& config,
                                       MonotonicTime tick_time = MonotonicTime::max(),
                                       bool has_locked = false);
  /// Returns whether a pause has outdated the last decision.
  [[nodiscard]] bool was_paused(MonotonicTime now) const;
  /// Returns when the server may send again after a pause. Announce cannot carry a wider set.
  [[nodiscard]] MonotonicTime get_service_time() const { return service_time_; }
  /// Returns the start and the end of the timestamps to which the state decided at `now` applies.
  [[nodiscard]] std::pair<OscillatorTime, OscillatorTime> compute_validity(Instant now) const;

 private:
  /// Accounts for a suspend or pause since the previous call.
  void advance_time(Instant now);
  /// Returns whether the served limits have held since the last renewal, and stay the same.
  [[nodiscard]] bool record_renewal(MonotonicTime now);
  [[nodiscard]] bool is_confirmed(MonotonicTime now) const;
  /// Returns the set, and its `ServedTime::confirmed_radius_ns`.
  [[nodiscard]] std::pair<TimeSet, double> compute_healthy_time(Instant now,
                                                                const NodeConfig& config,
                                                                MonotonicTime tick_time) const;
  [[nodiscard]] TimeSet compute_holdover_time(Instant now, const NodeConfig& config) const;
  [[nodiscard]] TimeSet extrapolate_holdover(const TimeSet& start, OscillatorTime time,
                                             const NodeConfig& config) const;
  /// Widens `set` by the steering of a pause, until the reports of that pause have been read.
  [[nodiscard]] TimeSet cover_unread_reports(MonotonicTime now, const TimeSet& set,
                                             const NodeConfig& config) const;
  void cover_measured_offset(Instant now, const NodeConfig& config);
  /// Locks the clock, and issues a lease.
  void describe_health(Instant now, TimeState& state);
  void describe_time(Instant now, const NodeConfig& config, TimeState& state) const;

  ReferenceLease lease_;
  double unconfirmed_jump_ns_ = 0;
  bool may_have_stepped_ = false;  ///< A lease since the last valid one had an impossible date.
  std::optional<Duration> measured_offset_;  ///< Until the next decision.
  Duration missed_offset_{};                 ///< Likewise.
  Interval offset_sum_ns_{};                 ///< Of the measured offsets since the last lease.
  double servo_error_ppb_ = 0;  ///< Limits the frequency that those offsets have left in the clock.
  bool was_renewal_late_ = false;
  /// While this is positive, the served wander includes `max_steering_ppb`.
  int remaining_prompt_renewal_count_ = 0;
  std::uint8_t withdrawal_count_ = 0;
  MonotonicTime jump_time_ = MonotonicTime::min();
  std::optional<Instant> update_time_;
  /// The reports that were queued in the last pause or restart have been read by then.
  MonotonicTime report_deadline_ = MonotonicTime::min();
  MonotonicTime pause_start_;  ///< Earlier reports have been read.
  MonotonicTime last_pause_start_;
  MonotonicTime service_time_ = MonotonicTime::min();
  MonotonicTime holdover_start_ = MonotonicTime::min();  ///< No holdover is served before it.
  MonotonicTime offset_time_;                            ///< When `measured_offset_` was measured.
  Duration unobserved_duration_{};  ///< Of the pauses and restarts since the last lease.
  MonotonicTime healthy_start_;
  MonotonicTime expiry_ = MonotonicTime::min();
  MonotonicTime confirmed_expiry_ = MonotonicTime::min();
  std::optional<TimeSet> last_healthy_time_;
  LeaseIssuer lease_issuer_;
};

}  // namespace synctree
