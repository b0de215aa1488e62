// One direction of a link: the delay, loss and duplication of each packet.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "lab/model/burst_process.hpp"
#include "lab/model/random_stream.hpp"
#include "lab/model/scenario.hpp"

namespace synctree::lab {

enum class PacketClass : std::uint8_t { kTiming, kAnnounce, kSignaling };

/// Classifies by the PTP messageType. Anything but Announce and Signaling is `kTiming`.
[[nodiscard]] PacketClass classify_packet(std::span<const std::uint8_t> payload);

[[nodiscard]] double draw_jitter_ns(const Jitter& jitter, RandomStream& random);

struct Impairments {
  Jitter jitter;
  PacketFaults faults;
};

/// A `set_link` event.
struct ImpairmentOverride {
  TimeSpan span;
  Impairments impairments;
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
  Impairments impairments;
  std::vector<ImpairmentOverride> overrides;  ///< Of those in force, the last one applies.
  std::vector<DelayShift> shifts;
  std::vector<BurstWindow> bursts;
  std::vector<TimeSpan> partitions;

  /// Returns the least possible delay at `time`, route changes included.
  [[nodiscard]] double compute_floor_ns(ScenarioTime time) const;
};

/// Describes the direction of `link` that starts at `sender`.
[[nodiscard]] PathDescription describe_path(const Scenario& scenario, LinkIndex link,
                                            NodeIndex sender);

/// What happens to one packet.
struct Transit {
  std::uint32_t copy_count = 0;  ///< 0 if lost, 2 if duplicated.
  std::array<Duration, 2> delays{};
};

/// Results do not depend on the order of the calls, so either end may evaluate the path. The object
/// caches burst periods, so each thread needs its own copy. No call allocates.
class Path {
 public:
  explicit Path(PathDescription description) : description_(std::move(description)) {}

  /// `packet_key` distinguishes packets with the same `egress_time`; a counter will do.
  [[nodiscard]] Transit draw_transit(ScenarioTime egress_time, PacketClass packet_class,
                                     std::uint64_t packet_key = 0);
  [[nodiscard]] const PathDescription& get_description() const { return description_; }

 private:
  PathDescription description_;
};

}  // namespace synctree::lab
