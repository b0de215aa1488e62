// Compares the whole seconds of a receiver with those of a synchronized system clock.
#pragma once

#include "clock/page/page_writer.hpp"
#include "daemon/control/reference_client.hpp"
#include "daemon/reference/lease_keeper.hpp"
#include "daemon/reference/second_verdict_store.hpp"

namespace synctree {

inline constexpr const char* kChangedSecondMessage =
    "the receiver's time has changed by whole seconds, and no independent system clock confirms "
    "it; wait for its almanac, correct a late RMC, or accept the new time: restart the feeder, "
    "and on a grandmaster also run `synctreectl reset-clock`";

class SecondChecker {
 public:
  SecondChecker(NodeRuntime& runtime, const DaemonConfig& config, LeaseKeeper& lease_keeper)
      : runtime_(runtime),
        config_(config),
        lease_keeper_(lease_keeper),
        verdict_store_(runtime.get_page_writer().get_file(), config.control_socket_path) {}

  /// Throws `ControlError`, and revokes the lease, if the system clock refutes the second of the
  /// present `tai_time`, or if that `is_doubtful` and unconfirmed.
  void check_second(Duration tai_time, const TimeProperties& properties, bool is_doubtful,
                    bool has_system_clock_moved);
  /// Revokes a holdover on unconfirmed pulses if it is whole seconds from the system clock. Call it
  /// periodically.
  void check_holdover_second();
  /// Whether the node serves no time, and a synchronized system clock confirms `pulse`.
  [[nodiscard]] bool can_step_clock(const PulseReport& pulse, Duration age) const;

 private:
  /// Revokes the node's time if it is whole seconds from the system clock. `pulse_offset` is the
  /// last pulse minus that clock.
  void check_node_second(Duration pulse_offset);
  /// Sets `node_offset_`, and revokes the node's time if `offset` is new and not zero.
  void update_node_offset(std::chrono::seconds offset);
  void update_system_offset(Duration tai_time, const TimeProperties& properties);
  [[nodiscard]] bool steers_system_clock() const { return !config_.chrony_socket_path.empty(); }

  NodeRuntime& runtime_;
  const DaemonConfig& config_;
  LeaseKeeper& lease_keeper_;
  SecondVerdictStore verdict_store_;
  Duration raw_tai_offset_{};  ///< TAI minus CLOCK_MONOTONIC_RAW, by the last pulse.
  /// The pulses' UTC minus a synchronized system clock. Zero lasts until `raw_tai_offset_`
  /// steps, so that one wrong NTP server cannot end the lock of every grandmaster.
  std::optional<std::chrono::seconds> system_offset_;
  /// The node's UTC minus a synchronized system clock, since the last accepted pulse.
  std::optional<std::chrono::seconds> node_offset_;
  MonotonicTime second_check_time_ = MonotonicTime::min();  ///< Of the last `check_second`.
};

}  // namespace synctree
