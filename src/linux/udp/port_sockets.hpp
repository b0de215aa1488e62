// The two UDP sockets of a PTP port.
#pragma once

#include <linux/filter.h>

#include <vector>

#include "core/data_sets.hpp"
#include "linux/runtime_config.hpp"
#include "util/file_descriptor.hpp"

namespace synctree {

class PortSockets {
 public:
  /// With `config.worker_count` above 1, the sockets join a SO_REUSEPORT group. Open the group in
  /// the order of `worker_index`.
  PortSockets(const RuntimeConfig& config, Role role, std::uint32_t worker_index = 0);

  [[nodiscard]] int get_descriptor(Channel channel) const {
    return (channel == Channel::kEvent ? event_socket_ : general_socket_).get();
  }

  /// Makes the kernel number transmit timestamps from zero again.
  void restart_timestamp_counter();
  /// While `is_needed`, each transmit timestamp comes with a copy of its frame, if
  /// net.core.tstamp_allow_data permits that.
  void set_frame_reports(bool is_needed, MonotonicTime now);

  /// While this is off, as it is initially, a general IPv4 packet above the path MTU fails.
  void set_general_fragmentation(bool is_allowed);

  /// Distributes the packets of both channels by a classic BPF program that returns a worker index.
  void attach_steering_program(const std::vector<sock_filter>& instructions);

 private:
  FileDescriptor event_socket_;
  FileDescriptor general_socket_;
  int timestamping_flags_;
  bool has_frame_reports_ = false;
  bool allows_frame_reports_ = false;
  MonotonicTime next_sysctl_read_time_;
};

}  // namespace synctree
