// The memory that the runner shares with the device in every node process.
#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <span>

#include "lab/model/addressing.hpp"
#include "lab/model/node_description.hpp"
#include "lab/shared_state/clock_steering.hpp"
#include "util/file_descriptor.hpp"

namespace synctree::lab {

/// The path of the state file.
inline constexpr const char* kStatePathVariable = "SYNCTREE_LAB_STATE";
/// The index of the first node of the process. A process without it is an observer: it may read
/// every node's PHC, and its CLOCK_TAI is true time.
inline constexpr const char* kPrimaryNodeVariable = "SYNCTREE_LAB_NODE";
/// If set, the program waits for the start at its first use of the device, and not before `main`.
inline constexpr const char* kLateStartVariable = "SYNCTREE_LAB_LATE_START";
/// A process of a node that has this variable may adjust that node's CLOCK_REALTIME separately from
/// its PHC. One process at a time may do so.
inline constexpr const char* kSystemSteeringVariable = "SYNCTREE_LAB_STEER_SYSTEM_CLOCK";

/// The clock that the oscillator drives and that the node's program may adjust.
enum class SteerableClock : std::uint8_t {
  kNone,
  kHardwareClock,
  kSystemClock,  ///< CLOCK_REALTIME, which is then the same clock as the PHC.
};

enum class Placement : std::uint8_t {
  kOwnSockets,
  /// A ptp4l, whose socket for each link relies on the source address of a datagram.
  kPeerProcess,
  kBundlingRadioHost,
  kOtherHost,
};

struct NodeSettings {
  NodeIndex primary_node = 0;  ///< The first node of the process that runs this one.
  SteerableClock steerable_clock = SteerableClock::kNone;
  Placement placement = Placement::kOwnSockets;
};

struct TransmitTimestampModel {
  std::uint32_t slot_count = 0;  ///< 0 is unlimited.
  double loss = 0;
  Interval delay_ns;
};

struct RunSettings {
  AddressPlan addresses;
  Timestamping timestamping = Timestamping::kHardware;
  TransmitTimestampModel transmit_timestamps;
  NicModel nic = NicModel::kIdeal;
};

/// Far above the time that a packet normally takes through the host's kernel.
inline constexpr Duration kMaxHostDelay = 50us;

/// What the device of one node has seen on the wire, over all of the node's restarts.
struct WireCounters {
  /// When the node first sent a service packet. The runner resets it to `kNever` at each start.
  std::atomic<ScenarioTime> first_service_time{kNever};
  std::atomic<std::uint64_t> sent_count{0};
  std::atomic<std::uint64_t> received_count{0};
  /// Packets that reached the socket later than the link model's arrival time.
  std::atomic<std::uint64_t> host_delayed_count{0};
  std::atomic<std::uint64_t> long_delayed_count{0};  ///< Those later by over `kMaxHostDelay`.
  std::atomic<std::uint64_t> request_count{0};       ///< Delay_Req that the node has read.
  std::atomic<std::uint64_t> reply_count{0};         ///< Answers to them that it has sent.
  /// `ClassClaims::find_end_time` of the frames in each direction.
  std::atomic<ScenarioTime> sent_claim_end_time{};
  std::atomic<ScenarioTime> received_claim_end_time{};
};

class SharedState {
 public:
  /// Creates the file. `node_settings` is by node index. Other processes block in
  /// `wait_for_start` until the creator calls `start_scenario`.
  SharedState(const std::filesystem::path& path, const Scenario& scenario,
              const AddressPlan& addresses, std::span<const NodeSettings> node_settings);
  /// Opens the file. Throws if it is missing or of another format version.
  explicit SharedState(const std::filesystem::path& path);
  SharedState(const SharedState&) = delete;
  SharedState& operator=(const SharedState&) = delete;
  ~SharedState();

  /// Defines scenario time 0 as `host_time`, a reading of the host's CLOCK_MONOTONIC.
  void start_scenario(Duration host_time);
  /// Moves true time forward by `step`. To every node this is a stall of the host.
  void advance_time(Duration step);
  void wait_for_start();
  /// Returns the number of calls of `wait_for_start` by all processes.
  [[nodiscard]] std::uint32_t get_attached_count() const;

  /// `offset` is the host's CLOCK_REALTIME minus its CLOCK_MONOTONIC.
  void set_realtime_offset(Duration offset);
  /// Converts a reading of the host's CLOCK_MONOTONIC.
  [[nodiscard]] ScenarioTime convert_host_time(Duration host_time) const;
  /// Converts a kernel packet timestamp, which is a reading of the host's CLOCK_REALTIME.
  [[nodiscard]] ScenarioTime convert_kernel_timestamp(Duration timestamp) const;

  [[nodiscard]] std::uint32_t get_node_count() const;
  [[nodiscard]] const RunSettings& get_run_settings() const;
  [[nodiscard]] const NodeSettings& get_node_settings(NodeIndex node) const;
  [[nodiscard]] bool is_local(NodeIndex node) const {
    return get_node_settings(node).placement != Placement::kOtherHost;
  }

  // The remaining methods require a local node.
  [[nodiscard]] NodeDescription load_description(NodeIndex node) const;
  [[nodiscard]] WireCounters& get_wire_counters(NodeIndex node) const;
  /// Returns the completed exchanges of `node`, in the order of `ScenarioNode::links`.
  [[nodiscard]] std::span<std::atomic<std::uint32_t>> get_exchange_counts(NodeIndex node) const;
  [[nodiscard]] ClockSteering& get_clock_steering(NodeIndex node) const;
  /// Returns the adjustments that `kSystemSteeringVariable` allows.
  [[nodiscard]] ClockSteering& get_system_steering(NodeIndex node) const;

 private:
  struct Header;
  struct NodeSlot;
  struct NodeEntry;

  void map_file(std::size_t size);
  [[nodiscard]] Header& get_header() const;
  [[nodiscard]] NodeSlot& get_slot(NodeIndex node) const;
  [[nodiscard]] NodeEntry& get_entry(NodeIndex node) const;

  FileDescriptor file_;  ///< Holds the start lock, and is closed at the start.
  std::span<std::uint8_t> memory_;
};

}  // namespace synctree::lab
