// One radio of a radio host: the daemon's node and socket code, with its own memory and timers.
#pragma once

#include "clock/clock_page.hpp"
#include "daemon/config/daemon_config.hpp"
#include "daemon/metrics/report_service.hpp"
#include "lab/radio_host/arena.hpp"
#include "linux/node_runtime.hpp"

namespace synctree::lab {

class HostedRadio {
 public:
  /// Starts the radio. Use it only in callbacks of `host_loop`, whose packet buffers it shares.
  HostedRadio(const EventLoop& host_loop, DaemonConfig config, bool sends_reports);

  [[nodiscard]] MonotonicTime get_next_deadline() const { return next_deadline_; }
  void dispatch_timers(MonotonicTime now);

 private:
  struct State {
    /// With `sends_reports`, `config` must outlive the object.
    State(const EventLoop& host_loop, DaemonConfig& config, bool sends_reports);
    [[nodiscard]] std::unique_ptr<ReportService> create_report_service(DaemonConfig& config);

    EventLoop loop;
    std::unique_ptr<ReportService> report_service;  ///< Null without `sends_reports`.
    NodeRuntime runtime;
  };

  Arena* arena_ = &Arena::create_arena();
  std::unique_ptr<DaemonConfig> config_;  ///< Outside the arena. Null without reports.
  std::unique_ptr<State> state_;
  // Copies, because a read of the arena between two ticks is a cache and TLB miss.
  MonotonicTime next_deadline_ = MonotonicTime::min();
  std::span<const std::byte> used_bytes_ = arena_->get_used_bytes();
  std::array<const ClockPage*, 2> pages_{};  ///< The writer's copy, and the file's page.
};

}  // namespace synctree::lab
