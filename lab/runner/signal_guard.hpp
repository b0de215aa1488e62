// Defers SIGINT and SIGTERM until the run has been cleaned up.
#pragma once

#include <csignal>
#include <stdexcept>

#include "linux/posix_clock.hpp"

namespace synctree::lab {

/// Threads that start during its lifetime inherit the blocked signals.
class SignalGuard {
 public:
  SignalGuard() {
    ::sigemptyset(&signals_);
    for (const int signal_number : {SIGINT, SIGTERM, SIGCHLD}) {
      ::sigaddset(&signals_, signal_number);
    }
    ::pthread_sigmask(SIG_BLOCK, &signals_, &previous_mask_);
  }
  SignalGuard(const SignalGuard&) = delete;
  SignalGuard& operator=(const SignalGuard&) = delete;

  /// Ends the process with the signal that `wait_for_child_event` received, if any.
  ~SignalGuard() {
    if (received_signal_ != 0) {
      std::signal(received_signal_, SIG_DFL);
      std::raise(received_signal_);
    }
    ::pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr);
  }

  /// Returns whether a child process changed state within `timeout`. Throws on SIGINT and SIGTERM.
  [[nodiscard]] bool wait_for_child_event(Duration timeout) {
    const timespec limit = to_timespec(std::max(timeout, Duration{}));
    const int signal_number = ::sigtimedwait(&signals_, nullptr, &limit);
    if (signal_number != SIGINT && signal_number != SIGTERM) return signal_number == SIGCHLD;
    received_signal_ = signal_number;
    throw std::runtime_error("interrupted");
  }

 private:
  sigset_t signals_{};
  sigset_t previous_mask_{};
  int received_signal_ = 0;
};

}  // namespace synctree::lab
