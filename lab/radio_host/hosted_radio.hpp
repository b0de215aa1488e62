// One radio of a radio host: the daemon's node and socket code, with its own memory and timers.
#pragma once

#include "clock/clock_page.hpp"
#include "daemon/config/daemon_config.hpp"
#include "lab/radio_host/arena.hpp"
#include "linux/node_runtime.hpp"

namespace synctree::lab {

class HostedRadio {
 public:
  /// Starts the radio. Use it only in callbacks of `host_loop`, whose packet buffers it shares.
  HostedRadio(const EventLoop& host_loop, const DaemonConfig& config);

  [[nodiscard]] MonotonicTime get_next_deadline() const { return next_deadline_; }
  void dispatch_timers(MonotonicTime now);

 private:
  struct State {
    State(const EventLoop& host_loop, const DaemonConfig& config)
        : loop(host_loop.create_nested_loop()), runtime(loop, config.runtime, config.node) {}

    EventLoop loop;
    NodeRuntime runtime;
  };

  Arena* arena_ = &Arena::create_arena();
  std::unique_ptr<State> state_;
  // Copies, because a read of the arena between two ticks is a cache and TLB miss.
  MonotonicTime next_deadline_ = MonotonicTime::min();
  std::span<const std::byte> used_bytes_ = arena_->get_used_bytes();
  const ClockPage* page_ = nullptr;
};

}  // namespace synctree::lab
