#include "lab/radio_host/hosted_radio.hpp"

#include "clock/page/page_writer.hpp"
#include "core/prefetch.hpp"

namespace synctree::lab {

HostedRadio::State::State(const EventLoop& host_loop, DaemonConfig& config, bool sends_reports)
    : loop(host_loop.create_nested_loop()),
      report_service(sends_reports ? create_report_service(config) : nullptr),
      runtime(loop, config.runtime, config.node, [this](const NodeEvent& /*event*/) {
        if (report_service) report_service->request_update();
      }) {}

std::unique_ptr<ReportService> HostedRadio::State::create_report_service(DaemonConfig& config) {
  return std::make_unique<ReportService>(
      loop, config.node, [this, &config](ReportPublisher& publisher, MonotonicTime now) {
        publisher.update_report(now, config, runtime.get_status(), runtime.get_counters(), {});
      });
}

HostedRadio::HostedRadio(const EventLoop& host_loop, DaemonConfig config, bool sends_reports) {
  config.runtime.shares_page_mirror = false;
  if (sends_reports) config_ = std::make_unique<DaemonConfig>(config);
  const Arena::Scope scope(*arena_);
  state_ = std::make_unique<State>(host_loop, config_ ? *config_ : config, sends_reports);
  const PageWriter& writer = state_->runtime.get_page_writer();
  pages_ = {&writer.get_page(), &writer.get_mapped_page()};
}

void HostedRadio::dispatch_timers(MonotonicTime now) {
  // Every tick checks the page for an oscillator reset, which reads these parts.
  for (const ClockPage* page : pages_) {
    prefetch_bytes(std::as_bytes(std::span(page, 1)).first(kCacheLineSize));
    prefetch_object(page->forecasts);
    prefetch_object(page->reset_detector);
    prefetch_object(page->lost_clock);
    prefetch_object(page->realtime_offset);
    prefetch_bytes(std::as_bytes(std::span(&page->adjustments, 1)).first(2 * kCacheLineSize));
  }
  prefetch_bytes(used_bytes_);
  const Arena::Scope scope(*arena_);
  state_->loop.dispatch_timers(now);
  next_deadline_ = state_->loop.get_next_deadline();
  used_bytes_ = arena_->get_used_bytes();
}

}  // namespace synctree::lab
