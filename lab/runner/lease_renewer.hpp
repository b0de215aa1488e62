// Plays the GNSS side of a node: renews or revokes its reference lease.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "daemon/control/reference_client.hpp"

namespace synctree::lab {

/// Has its own thread, because a request to a paused daemon blocks.
class LeaseRenewer {
 public:
  using PulseSource = std::function<PulseReport()>;
  /// Returns the time until the next pulse. As with the feeder, a lease is confirmed for that long.
  using PulseDelayReader = std::function<Duration()>;

  /// With `read_pulse`, it sends pulses instead of leases.
  LeaseRenewer(std::string control_socket_path, PulseDelayReader read_pulse_delay,
               PulseSource read_pulse = {});

  void set_reference(bool has_reference);
  /// Repeats the current state at once, for a daemon that has just started or resumed.
  void resend_state();

 private:
  void renew_lease(const std::stop_token& stop_token);
  /// Returns false if the daemon is down or paused.
  [[nodiscard]] bool send_state(bool has_reference) const;

  ControlClient client_;
  PulseDelayReader read_pulse_delay_;
  PulseSource read_pulse_;
  std::mutex mutex_;
  std::condition_variable_any condition_;
  bool has_reference_ = true;
  bool is_send_due_ = false;
  std::jthread thread_;
};

}  // namespace synctree::lab
