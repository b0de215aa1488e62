// How a node is attached to the operating system.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/packet.hpp"

namespace synctree {

enum class TimestampMode : std::uint8_t {
  /// Kernel timestamps. The oscillator is CLOCK_MONOTONIC_RAW. On a grandmaster it is
  /// CLOCK_MONOTONIC, which is the system clock without its steps and leap seconds.
  kSoftware,
  /// NIC timestamps. The oscillator is the interface's PTP hardware clock (PHC).
  kHardware,
};

enum class FastPathMode : std::uint8_t {
  kOff,
  kAutomatic,  ///< On an Ethernet interface, if the kernel permits it.
  kRequired,   ///< Also on loopback. The start fails without it.
};

inline constexpr std::uint32_t kMaxWorkerCount = 64;
/// Below the shortest Sync period. With a longer interval, a server also wakes for its schedule.
inline constexpr Duration kDefaultPollInterval = 4ms;

struct RuntimeConfig {
  /// The default address, ::, accepts IPv4 and IPv6.
  Endpoint bind_endpoint;
  /// The sockets are bound to this interface. Required with hardware timestamps.
  std::string interface_name;
  /// Further VLANs or ports, which must have the PHC of `interface_name`.
  std::vector<std::string> extra_interface_names;
  TimestampMode timestamp_mode = TimestampMode::kSoftware;
  std::uint8_t event_dscp = 46;  ///< 0 to 63; 46 is expedited forwarding.
  std::uint8_t general_dscp = 46;
  std::string page_path;  ///< The clock page. Its directory must exist.
  /// Lets readers avoid a system call. It is off for the lab's hosts of many nodes, which would use
  /// up the kernel's shared memory segments. See journal/page-mirror.md.
  bool shares_page_mirror = false;
  /// Only a restart reads the checkpoint. The lab turns it off for hosted radios that no event
  /// names, which saves a few percent of their CPU time. See journal/live-cpu.md.
  bool stores_checkpoint = true;

  /// Threads that serve clients, the node's own included: 1 to `kMaxWorkerCount`. Clients are
  /// assigned by address, and each thread admits an equal share of `max_clients`.
  std::uint32_t worker_count = 1;
  /// A serving thread denies grants that would raise its CPU time above this share of one core. The
  /// rest absorbs grant requests and variation in the cost of a packet. See journal/admission.md.
  std::uint32_t max_cpu_percent = 90;
  FastPathMode fast_path = FastPathMode::kAutomatic;
  /// A server reads its sockets at least this often, which limits the latency of its replies.
  /// Timestamps are taken at the port, so that latency does not affect accuracy.
  Duration poll_interval = kDefaultPollInterval;
  /// Limit on pending transmit timestamps, which requires `worker_count` 1. With 0, the limit is
  /// measured. See journal/transmit-timestamps.md.
  std::uint32_t transmit_timestamp_slot_count = 0;
  /// Steers the PHC to the published clock, which a radio's 1PPS and carrier need. It is off by
  /// default because it needs sole write access to the PHC and widens the bound. Turn it on where
  /// hardware takes its time from the PHC. See journal/phc-steering.md.
  bool steer_phc = false;
  /// Limit on the driver's rounding of a frequency adjustment. The default is in `DriverTraits`.
  std::optional<double> phc_resolution_ppb;
  std::optional<bool> phc_keeps_adjustment;  ///< Overrides `DriverTraits::keeps_adjustment`.

  /// Empty if every interface is used.
  [[nodiscard]] std::vector<std::string> list_interface_names() const {
    std::vector<std::string> names = extra_interface_names;
    if (!interface_name.empty()) names.insert(names.begin(), interface_name);
    return names;
  }

  friend bool operator==(const RuntimeConfig&, const RuntimeConfig&) = default;
};

/// Receives a fault of the host or its NIC.
using WarningCallback = std::function<void(std::string_view event_name, std::string_view cause)>;

struct RuntimeCounters {
  std::uint64_t send_failure_count = 0;
  std::uint64_t shed_request_count = 0;  ///< Delay_Req messages dropped in overload.
  std::uint64_t raw_frame_count = 0;     ///< Sends through AF_PACKET.
  std::uint64_t raw_request_count = 0;   ///< Delay_Req messages that the request filter took.
  std::uint64_t receive_timestamp_count = 0;
  std::uint64_t missing_receive_timestamp_count = 0;
  std::uint64_t requested_transmit_timestamp_count = 0;
  std::uint64_t matched_transmit_timestamp_count = 0;
  /// Packets that reached the driver, which sent them without a timestamp.
  std::uint64_t refused_transmit_timestamp_count = 0;

  RuntimeCounters& operator+=(const RuntimeCounters& other) {
    send_failure_count += other.send_failure_count;
    shed_request_count += other.shed_request_count;
    raw_frame_count += other.raw_frame_count;
    raw_request_count += other.raw_request_count;
    receive_timestamp_count += other.receive_timestamp_count;
    missing_receive_timestamp_count += other.missing_receive_timestamp_count;
    requested_transmit_timestamp_count += other.requested_transmit_timestamp_count;
    matched_transmit_timestamp_count += other.matched_transmit_timestamp_count;
    refused_transmit_timestamp_count += other.refused_transmit_timestamp_count;
    return *this;
  }
};

}  // namespace synctree
