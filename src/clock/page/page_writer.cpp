#include "clock/page/page_writer.hpp"

#include <fmt/format.h>

#include <cerrno>
#include <cstring>
#include <memory>
#include <stdexcept>
#include <system_error>
#include <utility>

#include "clock/page/lost_time_codec.hpp"
#include "clock/page/oscillator_check.hpp"
#include "clock/page/step_detector.hpp"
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

/// Returns whether the page's newest record is certain to be the last one that was committed.
bool has_verified_record(const ClockPage& page) {
  const ClockRecord& record = page.records.get_newest_record();
  const std::uint64_t generation = page.records.get_generation();
  return record.is_intact(generation) &&
         page.generation_end - static_cast<std::uint32_t>(generation) - 1 < 2;
}

bool is_intact(const ClockPage& page) {
  return page.records.has_possible_header() &&
         page.reset_detector.is_possible(page.records.get_newest_record(),
                                         read_posix_clock(CLOCK_MONOTONIC_RAW)) &&
         has_verified_record(page) && page.adjustments.get_newest_segment().is_intact() &&
         page.forecasts.load_forecast();
}

/// Returns an epoch that no lost page of this boot has reached: it counts the time since the boot
/// faster than a page can start epochs. It wraps after 248 days, which leaves room to count on.
std::uint32_t compute_unused_epoch() {
  constexpr Duration kEpochPeriod = 10ms;
  static_assert(kEpochPeriod < kActivationDelay);
  return read_posix_clock(CLOCK_BOOTTIME) / kEpochPeriod % (1U << 31U);
}

}  // namespace

PageWriter::PageWriter(const fs::path& path, OscillatorKind kind, std::string_view device_path,
                       const std::function<OscillatorTime()>& read_clock, JumpThresholds thresholds,
                       bool has_run_before, bool shares_mirror)
    : read_clock_(read_clock),
      monitor_(thresholds, {}),
      file_(path),
      page_(file_.get_page()),
      backup_(shares_mirror) {
  if (page_ != nullptr) PageMirror::retire_mirror(page_->records.get_newest_record().mirror_key);
  const OscillatorIdentity identity = make_identity(kind, device_path);
  if (page_ == nullptr || !continue_page(identity)) {
    // An application that reopens the page must not take the new time for that of the old epoch.
    std::uint32_t epoch = has_run_before || file_.had_writer() ? compute_unused_epoch() : 0;
    if (backup_->oscillator.boot_id == identity.boot_id && has_verified_record(*backup_))
      epoch = get_record().epoch + 1;
    std::construct_at(backup_.get());
    backup_->records.set_initial_epoch(epoch);
    backup_->oscillator = identity;
    backup_->forecasts.store_forecast({});
    backup_->reset_detector.update_offset(measure_host_offset(kind, read_clock), {}, false);
    backup_->realtime_offset = read_exact_realtime_offset();
    file_.publish_contents(*backup_);
    page_ = file_.get_page();
  }
  file_.import_section(PageSection::kLostTime, path.string() + ".reset");
  monitor_ = {thresholds, backup_->forecasts.load_forecast().value_or(OffsetForecast{}),
              backup_->lost_clock,
              decode_lost_time(file_.get_section(PageSection::kLostTime), backup_->lost_clock)};
  if (get_record().has_locked && backup_->reset_detector.accepts_record(get_record())) allow_step();
  const OscillatorCheck check = check_oscillator();
  if (check.is_reset || !backup_->reset_detector.accepts_record(get_record())) {
    start_next_epoch();
  } else {
    unreported_check_ = check;
  }
}

bool PageWriter::continue_page(const OscillatorIdentity& identity) {
  copy_bytes(*page_, *backup_);
  if (backup_->oscillator != identity || backup_->records.is_retired() || !is_intact(*backup_)) {
    return false;
  }
  for (ClockPage* page : {page_, backup_.get()}) {
    page->records.clear_pending_update();
    page->reserved = {};
  }
  file_.confirm_boot();
  return true;
}

bool PageWriter::publish_record(const ClockRecord& record) {
  repair_memory();
  has_refused_lock_ = !monitor_.accepts_record(record);
  if (has_refused_lock_) return false;
  const ClockRecord previous = get_record();
  for (ClockPage* page : {page_, backup_.get()}) page->reset_detector.confirm_record(previous);
  // Readers need it from the commit of the first lock on.
  if (!previous.has_locked && record.has_locked)
    page_->first_lock_time = backup_->first_lock_time = record.activation_time;
  if (!commit_record(record)) return false;
  monitor_.count_publication(record);
  page_->lost_clock = backup_->lost_clock = monitor_.get_lost_clock();
  if (needs_notification(previous, record)) file_.notify_monitors();
  return true;
}

ClockRecord PageWriter::get_record() const {
  return backup_->records.read_record(backup_->records.get_generation()).value_or(ClockRecord{});
}

OscillatorTime PageWriter::read_oscillator() const {
  const PhcTime time{read_clock_().time_since_epoch()};
  return backup_->adjustments.get_newest_segment().compute_raw_time(time);
}

bool PageWriter::commit_record(ClockRecord record) {
  const std::uint64_t generation = backup_->records.get_generation() + 1;
  record.checksum = record.compute_checksum(generation);
  page_->generation_end = backup_->generation_end = generation + 1;
  record.mirror_key = backup_.get_key();
  // Both copies have the pending mark before the oscillator is read.
  OscillatorTime commit_time;
  return backup_->records.publish_record(record, [&] {
    std::ignore =
        page_->records.publish_record(record, [&] { return commit_time = read_oscillator(); });
    return commit_time;
  });
}

void PageWriter::repair_memory() {
  if (has_equal_bytes(*page_, *backup_)) return;
  file_.detach_file(*backup_);
  backup_.renew_key();
}

bool PageWriter::restore_file() {
  repair_memory();
  if (file_.is_published()) return false;
  file_.publish_contents(*backup_);
  backup_.renew_key();
  return true;
}

void PageWriter::start_next_epoch() {
  ClockRecord record{.epoch = get_record().epoch + 1};
  do {
    record.activation_time = read_oscillator() + kActivationDelay;
    record.base_time = ReferenceTime{record.activation_time.time_since_epoch()};
  } while (!publish_record(record));
}

OscillatorCheck PageWriter::check_oscillator() {
  OscillatorCheck check = update_offset(false);
  if (const OscillatorCheck earlier = std::exchange(unreported_check_, {});
      earlier.max_jump_ns > 0) {
    check.may_be_drift = earlier.may_be_drift && check.max_jump_ns == 0;
    check.max_jump_ns += earlier.max_jump_ns;
  }
  if (check.is_reset && backup_->oscillator.kind == OscillatorKind::kSteeredPhc) {
    // Raw time follows a reset but not the step that undoes it, so it would leave its range.
    const AdjustmentWriter log = get_adjustment_writer();
    const PhcSegment previous = log.get_newest_segment();
    log.begin_adjustment();
    const OscillatorTime now = read_clock_();
    log.commit_adjustment({.start = PhcTime{now.time_since_epoch()},
                           .raw_start = now,
                           .adjustment_ppb = previous.adjustment_ppb,
                           .rejects_timestamps = true,
                           .lifetime = previous.lifetime});
    report_reset();
  }
  return check;
}

void PageWriter::report_reset() { update_offset(true); }

bool PageWriter::is_lock_delayed() const {
  constexpr Duration kMaxUsualDelay = 30s;
  return has_refused_lock_ && read_posix_clock(CLOCK_MONOTONIC_RAW) >
                                  monitor_.get_lost_clock().host_time + kMaxUsualDelay;
}

void PageWriter::allow_step() {
  monitor_.discard_lost_clock();
  page_->lost_clock = backup_->lost_clock = {};
  has_refused_lock_ = false;
}

OscillatorCheck PageWriter::update_offset(bool is_reset) {
  const Duration realtime_offset = read_coarse_realtime_offset();
  if (realtime_offset != backup_->realtime_offset.load()) {
    const StepDetector::Reading now{realtime_offset};
    page_->realtime_continuous_since = backup_->realtime_continuous_since =
        StepDetector(now, *backup_).check_clock(now);
  }
  const HostOffset offset = measure_host_offset(
      backup_->oscillator.kind, [this] { return read_oscillator(); }, monitor_.get_forecast());
  const ClockRecord& record = backup_->records.get_newest_record();
  const OscillatorCheck check =
      monitor_.update_offset(offset, record, is_reset || backup_->reset_detector.is_jump(offset),
                             backup_->adjustments.get_newest_segment().get_clearable_ppb());
  if (const auto& time = monitor_.get_lost_time(); time && check.is_reset)
    file_.store_section(PageSection::kLostTime, encode_lost_time(monitor_.get_lost_clock(), *time));
  for (ClockPage* page : {page_, backup_.get()}) {
    page->reset_detector.update_offset(offset, record, check.is_reset);
    page->forecasts.store_forecast(monitor_.get_forecast());
    page->lost_clock = monitor_.get_lost_clock();
    // The store is a full barrier, which would wait for the cache misses of the stores above.
    if (page->realtime_offset.load() != realtime_offset) page->realtime_offset = realtime_offset;
  }
  return check;
}

}  // namespace synctree
