// One direction of a link: the delay, loss and duplication of each packet.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "lab/model/burst_process.hpp"
#include "lab/model/jitter.hpp"
#include "lab/model/scenario.hpp"

namespace synctree::lab {

/// The size of a Sync or Delay_Req without TLVs. `floor_ns` applies to this size.
inline constexpr std::size_t kBareEventMessageSize = 44;

enum class PacketClass : std::uint8_t { kTiming, kAnnounce, kSignaling };

/// Classifies by the PTP messageType. Anything but Announce and Signaling is `kTiming`.
[[nodiscard]] PacketClass classify_packet(std::span<const std::uint8_t> payload);

struct Impairments {
  Jitter jitter;
  PacketFaults faults;
};

/// A `set_link` event.
struct ImpairmentOverride {
  TimeSpan span;
  Impairments impairments;
  ClassIndex link_class = 0;
};

/// A `shift_delay` event. One ramp begins at each end of `span`.
struct DelayShift {
  TimeSpan span;
  Duration ramp{};
  double delay_ns = 0;
};

/// A burst process and the time during which it applies.
struct BurstWindow {
  TimeSpan span;
  BurstProcess process;
};

struct PathDescription {
  NodeIndex sender = 0;
  NodeIndex receiver = 0;
  std::uint64_t seed = 0;
  double floor_ns = 0;  ///< The link's floor plus or minus its asymmetry.
  double ns_per_byte = 0;
  EcmpRoutes ecmp;
  /// The correction that a transparent clock reports for each ns of queueing; 0 without one.
  double correction_scale = 0;
  std::span<const double> trace_delays_ns;  ///< `Scenario::trace_delays_ns`, or a copy of it.
  Impairments impairments;
  std::vector<ImpairmentOverride> overrides;  ///< Of those in force, the last one applies.
  std::vector<DelayShift> shifts;
  std::vector<BurstWindow> bursts;
  std::vector<TimeSpan> partitions;

  /// Returns the least possible delay of a packet of `size` bytes, route changes included.
  [[nodiscard]] double compute_floor_ns(ScenarioTime time,
                                        std::size_t size = kBareEventMessageSize) const;
};

/// Describes the direction of `link` that starts at `sender`.
[[nodiscard]] PathDescription describe_path(const Scenario& scenario, LinkIndex link,
                                            NodeIndex sender);

/// What happens to one packet.
struct Transit {
  std::uint32_t copy_count = 0;  ///< 0 if lost, 2 if duplicated.
  std::array<Duration, 2> delays{};
  std::array<double, 2>
      corrections_ns{};  ///< The residence time that a transparent clock measures.
};

/// Results do not depend on the order of the calls, so either end may evaluate the path. The object
/// caches burst periods, so each thread needs its own copy. No call allocates.
class Path {
 public:
  explicit Path(PathDescription description) : description_(std::move(description)) {}

  /// `packet_key` distinguishes packets with the same `egress_time`; a counter will do.
  [[nodiscard]] Transit draw_transit(ScenarioTime egress_time, PacketClass packet_class,
                                     std::uint64_t packet_key = 0,
                                     std::size_t size = kBareEventMessageSize);
  [[nodiscard]] Transit draw_transit(ScenarioTime egress_time,
                                     std::span<const std::uint8_t> payload,
                                     std::uint64_t packet_key = 0) {
    return draw_transit(egress_time, classify_packet(payload), packet_key, payload.size());
  }
  [[nodiscard]] const PathDescription& get_description() const { return description_; }

 private:
  PathDescription description_;
};

}  // namespace synctree::lab
