// Reports the health of a reference. Errors are those of `ControlClient`.
#pragma once

#include <cstdint>
#include <optional>

#include "daemon/control/control_client.hpp"

namespace synctree {

inline constexpr Duration kMaxLeaseDuration = 1h;

struct LeaseRequest {
  /// Runs from the call, however late the daemon handles the request.
  Duration duration = 2s;
  /// TAI - UTC. If absent, the daemon keeps its last value and announces it as not valid.
  std::optional<std::int16_t> utc_offset_s;
  /// 1 or -1 if a second is inserted or deleted at the end of the current UTC day.
  int leap_s = 0;
  /// The clock is known to stay within its declared error for this long. For the rest of the lease,
  /// the reference may be lost already.
  Duration confirmed_duration{};
};

/// The year 2100. Differences of such times do not overflow.
inline constexpr Duration kMaxPulseTime = 4'102'444'800s;

/// One pulse of a GNSS receiver, on the clock that stamps the daemon's packets.
struct PulseReport {
  Duration clock_time{};
  Duration true_time{};
  bool is_phc = false;  ///< The times are those of the PHC and TAI, or else CLOCK_REALTIME and UTC.
  std::optional<std::int16_t> utc_offset_s;  ///< As in `LeaseRequest`.
  int leap_s = 0;
  std::optional<int> phc_index;     ///< Of the PHC that stamped the pulse.
  bool is_receiver_offset = false;  ///< The receiver derived `true_time` with `utc_offset_s`.
  bool has_changed_second = false;  ///< `true_time` is whole seconds from that of earlier pulses.
  bool has_late_sentence = false;   ///< It fell behind them at a late RMC.
  /// The system clock has moved since that change, so it may follow the same receiver.
  bool has_system_clock_moved = false;
  bool is_steered = false;  ///< The program is known to steer the clock by the pulse.
  /// Its servo is not a PI servo whose gains add up to at most 1.
  bool has_unknown_servo = false;
};

/// A PHC with this offset from a pulse is in another second, and takes days to slew back.
inline constexpr Duration kMinStepOffset = 500ms;
/// The error for such a pulse if a step is safe. Feeders compare this text, so it must not change.
inline constexpr const char* kStepRequiredMessage =
    "the system clock confirms the receiver's second, but the PHC is in another; ts2phc must "
    "restart to step the PHC";
/// The error for a changed second if the node has served no time yet. Feeders compare this too.
inline constexpr const char* kRestartRequiredMessage =
    "the receiver's time has changed by whole seconds before the first lock; the feeder must "
    "restart to accept the new time";

/// Returns the clock that stamps the daemon's packets minus CLOCK_REALTIME.
[[nodiscard]] Duration read_clock_offset(const ControlClient& client);
void send_reference_pulse(const ControlClient& client, const PulseReport& pulse);
/// A restarted daemon holds no lease, so renew periodically, not only on a change.
void renew_reference_lease(const ControlClient& client, const LeaseRequest& request);
/// A pulse that was stamped at `clock_time` cannot be trusted, but may steer the clock by `offset`.
void revoke_reference_lease(const ControlClient& client, std::optional<Duration> offset = {},
                            std::optional<Duration> clock_time = {});

}  // namespace synctree
