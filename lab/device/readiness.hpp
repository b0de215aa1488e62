// Waits for descriptors. A simulated socket is readable only from a packet's arrival time on.
#pragma once

#include <poll.h>

#include <csignal>
#include <span>

#include "lab/model/scenario_time.hpp"

namespace synctree::lab {

/// Each returns the true time at which a timeout that starts now expires; `kNever` if `timeout`
/// is null or `timeout_ms` is negative.
[[nodiscard]] ScenarioTime compute_deadline(const timespec* timeout);
[[nodiscard]] ScenarioTime compute_deadline(int timeout_ms);

/// Calls the kernel's ppoll(2), which sees the host sockets behind simulated ones.
int poll_host(std::span<pollfd> descriptors, ScenarioTime deadline, const sigset_t* signal_mask);

/// Emulates ppoll(2) for any mix of simulated and other descriptors.
int wait_for_events(std::span<pollfd> descriptors, ScenarioTime deadline,
                    const sigset_t* signal_mask);

/// Removes the simulated watches of `descriptor`, a socket or an epoll instance.
void remove_epoll_watches(int descriptor);

}  // namespace synctree::lab
