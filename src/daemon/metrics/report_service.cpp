#include "daemon/metrics/report_service.hpp"

#include <random>

#include "linux/posix_clock.hpp"

namespace synctree {

ReportService::ReportService(EventLoop& loop, NodeConfig& config, UpdateCallback update_callback)
    : has_parents_(config.role != Role::kGrandmaster),
      publisher_(std::random_device{}()),
      store_(config.role == Role::kRadio ? nullptr : std::make_unique<ReportStore>()),
      timer_(loop, [this, callback = std::move(update_callback)] {
        const MonotonicTime now = read_monotonic_time();
        timer_.set_deadline(now + kReportInterval);
        callback(publisher_, now);
      }) {
  attach_config(config);
}

void ReportService::attach_config(NodeConfig& config) {
  config.port.report_outbox = &publisher_.get_outbox();
  config.server.report_store = store_.get();
  request_update();
}

void ReportService::post_client_sections(MonotonicTime now, std::vector<Section> sections) {
  if (store_) return store_->set_own_sections(now, std::move(sections));
  sections.resize(kMaxClientSectionCount);
  for (std::size_t index = kFirstClientSectionIndex; Section & section : sections)
    publisher_.get_outbox().post_section(index++, std::move(section));
}

void ReportService::request_update() {
  if (has_parents_) timer_.set_deadline({});
}

}  // namespace synctree
