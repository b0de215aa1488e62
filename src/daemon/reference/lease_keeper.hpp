// Converts the time of a reference to TAI, and renews or revokes the node's lease on it.
#pragma once

#include <functional>

#include "daemon/reference/leap_table_monitor.hpp"
#include "daemon/reference/utc_offset_tracker.hpp"

namespace synctree {

/// The times of a `LeaseRequest`, on the daemon's clock.
struct LeaseTimes {
  MonotonicTime issue_time;
  MonotonicTime confirmed_expiry;
  MonotonicTime expiry;
  MonotonicTime measurement_time = issue_time;  ///< As in `ReferenceLease`.
};

class LeaseKeeper {
 public:
  /// Each revocation calls `handle_loss`.
  LeaseKeeper(NodeRuntime& runtime, const DaemonConfig& config, AlarmSet& alarms,
              LeapTableMonitor& leap_table_monitor, std::function<void()> handle_loss);

  /// Throws `ControlError`, and revokes the lease, if TAI is unknown.
  void renew_lease(const LeaseTimes& times, const UtcReport& report);
  void end_lease(const ReferenceLease& loss = {});
  /// Returns the UTC fields at the reference's `time`. `realtime_offset` is that time minus a clock
  /// that never steps. The reference is healthy until `expiry`. Throws like `renew_lease`.
  [[nodiscard]] TimeProperties resolve_utc(Duration time, Duration realtime_offset,
                                           const UtcReport& report, MonotonicTime expiry);
  /// Returns TAI minus the reference's time.
  [[nodiscard]] Duration get_tai_offset(const TimeProperties& properties) const;
  [[nodiscard]] bool keeps_utc() const { return config_.node.reference_timescale == kUtcTimescale; }

 private:
  void update_alarms(Duration utc_time, const UtcReport& report,
                     const std::optional<TimeProperties>& properties);
  [[nodiscard]] std::string describe_unknown_offset() const;

  NodeRuntime& runtime_;
  const DaemonConfig& config_;
  AlarmSet& alarms_;
  LeapTableMonitor& leap_table_monitor_;
  std::function<void()> handle_loss_;
  /// The file in which releases up to 0.7.0 stored the UTC offset. A known offset deletes it.
  std::string stored_offset_path_;
  std::optional<std::int16_t> stored_offset_s_;
  UtcOffsetTracker tracker_;
  MonotonicTime report_expiry_ = MonotonicTime::min();  ///< The reference was healthy until then.
};

}  // namespace synctree
