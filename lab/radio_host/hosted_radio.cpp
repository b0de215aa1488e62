#include "lab/radio_host/hosted_radio.hpp"

#include "clock/page/page_writer.hpp"
#include "core/prefetch.hpp"

namespace synctree::lab {

HostedRadio::HostedRadio(const EventLoop& host_loop, const DaemonConfig& config) {
  const Arena::Scope scope(*arena_);
  state_ = std::make_unique<State>(host_loop, config);
  page_ = &state_->runtime.get_page_writer().get_page();
}

void HostedRadio::dispatch_timers(MonotonicTime now) {
  // Every tick checks the page for an oscillator reset, which reads these parts.
  prefetch_object(page_->forecasts);
  prefetch_object(page_->reset_detector);
  prefetch_bytes(std::as_bytes(std::span(&page_->adjustments, 1)).first(2 * kCacheLineSize));
  prefetch_bytes(used_bytes_);
  const Arena::Scope scope(*arena_);
  state_->loop.dispatch_timers(now);
  next_deadline_ = state_->loop.get_next_deadline();
  used_bytes_ = arena_->get_used_bytes();
}

}  // namespace synctree::lab
