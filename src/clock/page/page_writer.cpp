#include "clock/page/page_writer.hpp"

#include <fmt/format.h>

#include <cerrno>
#include <cstring>
#include <stdexcept>
#include <system_error>

#include "clock/page/oscillator_check.hpp"
#include "clock/page_sample.hpp"
#include "clock/published_clock.hpp"

namespace synctree {
namespace {

namespace fs = std::filesystem;

OscillatorIdentity make_identity(OscillatorKind kind, std::string_view device_path) {
  OscillatorIdentity identity{.kind = kind};
  if (device_path.size() >= identity.device_path.size()) {
    throw std::runtime_error(fmt::format("device path {} must be shorter than {} bytes",
                                         device_path, identity.device_path.size()));
  }
  device_path.copy(identity.device_path.data(), device_path.size());
  if (!read_boot_id(identity)) {
    throw std::system_error(errno, std::generic_category(), "cannot read the kernel's boot_id");
  }
  if (!read_namespace_offsets(identity)) {
    throw std::system_error(errno, std::generic_category(), "cannot read timens_offsets");
  }
  return identity;
}

bool has_equal_bytes(const auto& left, const auto& right) {
  return std::memcmp(static_cast<const void*>(&left), static_cast<const void*>(&right),
                     sizeof left) == 0;
}

template <typename Object>
void copy_bytes(const Object& source, Object& target) {
  std::memcpy(static_cast<void*>(&target), &source, sizeof source);
}

}  // namespace

PageWriter::PageWriter(const fs::path& path, OscillatorKind kind, std::string_view device_path,
                       const std::function<OscillatorTime()>& read_clock)
    : read_oscillator_([this, read_clock] {
        const PhcTime time{read_clock().time_since_epoch()};
        return page_->adjustments.get_newest_segment().compute_raw_time(time);
      }),
      file_(path),
      page_(file_.get_page()) {
  const OscillatorIdentity identity = make_identity(kind, device_path);
  if (page_ == nullptr || page_->oscillator != identity || page_->records.is_retired()) {
    ClockPage contents{.oscillator = identity};
    std::ignore = contents.reset_detector.update_offset(measure_host_offset(kind, read_clock), {});
    file_.publish_contents(contents);
    page_ = file_.get_page();
  }
  page_->records.clear_pending_update();
  if (!page_->reset_detector.has_offset()) page_->adjustments.clear_spreads();
  copy_bytes(*page_, *backup_);
  const bool is_legacy_reset = !page_->reset_detector.has_offset() &&
                               detect_legacy_reset(*page_, get_record(), read_oscillator_());
  if (is_legacy_reset || detect_oscillator_reset() ||
      !page_->reset_detector.accepts_record(get_record())) {
    start_next_epoch();
  }
}

bool PageWriter::publish_record(const ClockRecord& record) {
  if (repair_memory()) return false;  // The record may rest on an oscillator time from the damage.
  // Accurate to the activation delay if the commit succeeds, and it costs no oscillator read.
  const Duration monotonic_offset =
      record.activation_time.time_since_epoch() - read_posix_clock(CLOCK_MONOTONIC_COARSE);
  const ClockRecord previous = get_record();
  for (ClockPage* page : {page_, backup_.get()}) page->reset_detector.confirm_record(previous);
  // Readers need the offset from the commit of the first lock on.
  if (!previous.has_locked && record.has_locked) page_->monotonic_offset = monotonic_offset;
  if (!commit_record(record)) return false;
  if (record.has_locked) page_->monotonic_offset = backup_->monotonic_offset = monotonic_offset;
  if (needs_notification(previous, record)) file_.notify_monitors();
  return true;
}

ClockRecord PageWriter::get_record() const {
  return backup_->records.read_record(backup_->records.get_generation()).value_or(ClockRecord{});
}

bool PageWriter::commit_record(const ClockRecord& record) {
  OscillatorTime commit_time;
  std::ignore =
      page_->records.publish_record(record, [&] { return commit_time = read_oscillator_(); });
  return backup_->records.publish_record(record, [&] { return commit_time; });
}

bool PageWriter::repair_memory() {
  // Others write the log, so its copy counts only if the rest of the page is intact afterwards.
  AdjustmentLog adjustments;
  copy_bytes(page_->adjustments, adjustments);
  std::atomic_thread_fence(std::memory_order_acquire);
  const auto has_segment = [](const AdjustmentLog& log) {
    return log.get_newest_segment().raw_start != OscillatorTime{};
  };
  const bool is_log_erased = has_segment(backup_->adjustments) && !has_segment(adjustments);
  if (!is_log_erased && page_->magic == backup_->magic && page_->version == backup_->version &&
      page_->oscillator == backup_->oscillator &&
      has_equal_bytes(page_->records, backup_->records)) {
    copy_bytes(adjustments, backup_->adjustments);
    return false;
  }
  file_.detach_file(*backup_);
  return true;
}

bool PageWriter::restore_file() {
  repair_memory();
  if (file_.is_published()) return false;
  file_.publish_contents(*backup_);
  return true;
}

void PageWriter::start_next_epoch() {
  ClockRecord record{.epoch = get_record().epoch + 1};
  do {
    record.activation_time = read_oscillator_() + kActivationDelay;
    record.base_time = ReferenceTime{record.activation_time.time_since_epoch()};
  } while (!publish_record(record));
}

bool PageWriter::detect_oscillator_reset() {
  const Duration realtime_offset = read_coarse_realtime_offset();
  const HostOffset offset = measure_host_offset(backup_->oscillator.kind, read_oscillator_);
  const ClockRecord record = get_record();
  std::ignore = page_->reset_detector.update_offset(offset, record);
  page_->realtime_offset = backup_->realtime_offset = realtime_offset;
  return backup_->reset_detector.update_offset(offset, record);
}

}  // namespace synctree
