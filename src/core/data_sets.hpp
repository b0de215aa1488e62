// IEEE 1588 identities and clock properties.
#pragma once

#include <compare>
#include <cstdint>

namespace synctree {

/// The eight octets of a clockIdentity as a big-endian integer. Zero means none.
using ClockIdentity = std::uint64_t;

struct PortIdentity {
  ClockIdentity clock_identity = 0;
  std::uint16_t port_number = 1;

  friend auto operator<=>(const PortIdentity&, const PortIdentity&) = default;
};

inline constexpr PortIdentity kWildcardPort{~ClockIdentity{0}, 0xFFFF};

// ITU-T G.8275.2 clockClass values.
inline constexpr std::uint8_t kClassLockedGrandmaster = 6;
inline constexpr std::uint8_t kClassGrandmasterHoldover = 7;
inline constexpr std::uint8_t kClassRelayHoldover = 135;
inline constexpr std::uint8_t kClassGrandmasterOutOfSpecification = 160;
inline constexpr std::uint8_t kClassRelayOutOfSpecification = 165;
inline constexpr std::uint8_t kClassFreeRunning = 248;
inline constexpr std::uint8_t kClassClientOnly = 255;

/// Members are in the order in which the alternate BMCA compares them; lower is better.
struct ClockQuality {
  std::uint8_t clock_class = kClassFreeRunning;
  std::uint8_t clock_accuracy = 0xFE;
  std::uint16_t offset_scaled_log_variance = 0xFFFF;

  friend auto operator<=>(const ClockQuality&, const ClockQuality&) = default;
};

// IEEE 1588 timeSource values.
inline constexpr std::uint8_t kTimeSourceGnss = 0x20;
inline constexpr std::uint8_t kTimeSourceOther = 0x90;
inline constexpr std::uint8_t kTimeSourceInternalOscillator = 0xA0;

struct TimeProperties {
  std::int16_t current_utc_offset = 37;
  bool leap61 = false;
  bool leap59 = false;
  bool current_utc_offset_valid = false;
  bool ptp_timescale = true;
  bool time_traceable = false;
  bool frequency_traceable = false;
  std::uint8_t time_source = kTimeSourceInternalOscillator;

  /// Returns 1 or -1 if a second is inserted or deleted at the end of this UTC day.
  [[nodiscard]] constexpr int get_leap_s() const { return int{leap61} - int{leap59}; }
  friend bool operator==(const TimeProperties&, const TimeProperties&) = default;
};

/// What a clock announces about the root of its chain.
struct GrandmasterData {
  ClockIdentity identity = 0;
  ClockQuality quality;
  std::uint8_t priority1 = 128;
  std::uint8_t priority2 = 128;
  std::uint16_t steps_removed = 0;
  TimeProperties time_properties;

  friend bool operator==(const GrandmasterData&, const GrandmasterData&) = default;
};

enum class Role : std::uint8_t { kGrandmaster, kRelay, kRadio };

/// The values are those of the customary O-RAN state gauge.
enum class ClockState : std::uint8_t { kFreeRunning = 0, kLocked = 1, kHoldover = 2 };

[[nodiscard]] constexpr const char* to_string(Role role) {
  if (role == Role::kGrandmaster) return "grandmaster";
  return role == Role::kRelay ? "relay" : "radio";
}

[[nodiscard]] constexpr const char* to_string(ClockState state) {
  if (state == ClockState::kLocked) return "locked";
  return state == ClockState::kHoldover ? "holdover" : "free-running";
}

}  // namespace synctree
