// Feeds the published time to chronyd as a SOCK reference clock.
#pragma once

#include <sys/time.h>

#include <optional>
#include <string>

#include "clock/page_sample.hpp"
#include "daemon/control/unix_socket.hpp"
#include "linux/node_runtime.hpp"

namespace synctree {

/// One datagram of chronyd's SOCK protocol, in the host's byte order and layout.
struct ChronySample {
  timeval system_time{};
  double offset_s = 0;  ///< UTC minus `system_time`.
  int is_pulse = 0;
  int leap_indicator = 0;  ///< 1 inserts a second, 2 deletes one.
  int padding = 0;
  int magic = 0x534F434B;  // "SOCK"
};

/// `system_time` is CLOCK_REALTIME at `reading`. Empty unless the bound is within the budget and
/// UTC is known.
[[nodiscard]] std::optional<ChronySample> make_chrony_sample(Duration system_time,
                                                             const ClockReading& reading,
                                                             const ClockRecord& record);

/// The bound covers a possible jump of the oscillator, but not a steered PHC's deviation, which is
/// no part of the sample.
[[nodiscard]] std::optional<ChronySample> make_chrony_sample(Duration system_time,
                                                             const PageSample& sample);

/// chronyd creates the socket. Either program may start first or restart.
class ChronyOutput {
 public:
  ChronyOutput(EventLoop& loop, NodeRuntime& runtime, std::string socket_path);

 private:
  void send_sample();

  NodeRuntime& runtime_;
  std::string socket_path_;
  FileDescriptor socket_;
  int last_error_number_ = 0;
  Timer timer_;
};

}  // namespace synctree
