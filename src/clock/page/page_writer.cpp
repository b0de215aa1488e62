#include "clock/page/page_writer.hpp"

#include <fmt/format.h>
#include <sys/file.h>

#include <cerrno>
#include <fstream>
#include <stdexcept>
#include <system_error>

#include "clock/page/oscillator_check.hpp"
#include "clock/published_clock.hpp"
#include "util/file_writer.hpp"

namespace synctree {
namespace {

namespace fs = std::filesystem;

[[noreturn]] void throw_page_error(std::string_view action, const fs::path& path) {
  const int error = errno;
  throw std::system_error(error, std::generic_category(),
                          fmt::format("cannot {} clock page {}", action, path.string()));
}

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
  return identity;
}

/// Returns whether `path` is absent, or a page that is possibly truncated or zeroed by a power
/// loss.
bool is_replaceable(const fs::path& path) {
  if (!fs::exists(path)) return true;
  if (!fs::is_regular_file(path)) return false;
  std::remove_const_t<decltype(kClockPageMagic)> magic{};
  std::ifstream{path, std::ios::binary}.read(magic.data(), magic.size());
  return magic == kClockPageMagic ||
         (magic == decltype(magic){} && fs::file_size(path) <= sizeof(ClockPage));
}

}  // namespace

PageWriter::PageWriter(const fs::path& path, OscillatorKind kind, std::string_view device_path,
                       std::function<OscillatorTime()> read_clock)
    : read_oscillator_([this, read_clock = std::move(read_clock)] {
        const PhcTime time{read_clock().time_since_epoch()};
        return page_->adjustments.get_newest_segment().compute_raw_time(time);
      }),
      lock_file_(nullptr, std::fclose) {
  const fs::path lock_path = path.string() + ".lock";
  lock_file_.reset(std::fopen(lock_path.c_str(), "ae"));
  if (!lock_file_) throw_page_error("create", path);
  // A reader that could open the lock file could hold the lock.
  fs::permissions(lock_path, fs::perms::owner_read | fs::perms::owner_write);
  if (flock(fileno(lock_file_.get()), LOCK_EX | LOCK_NB) != 0) {
    throw std::runtime_error(
        fmt::format("clock page {} is in use by another daemon", path.string()));
  }

  const OscillatorIdentity identity = make_identity(kind, device_path);
  page_ = map_writable_clock_page(path.c_str());
  if (!page_ && errno != ENOENT && errno != EBADMSG && errno != EPROTONOSUPPORT) {
    throw_page_error("open", path);
  }
  if (!page_ || page_->oscillator != identity || page_->records.is_retired()) {
    create_page(path, identity);
  }
  page_->records.clear_pending_update();
  if (get_record().has_locked && is_oscillator_reset(read_oscillator_())) start_next_epoch();
}

bool PageWriter::publish_record(const ClockRecord& record) {
  // Accurate to the activation delay if the commit succeeds, and it costs no oscillator read.
  const Duration monotonic_offset =
      record.activation_time.time_since_epoch() - read_posix_clock(CLOCK_MONOTONIC_COARSE);
  const bool has_locked = get_record().has_locked;
  // Readers need the offset from the commit of the first lock on.
  if (!has_locked && record.has_locked) page_->monotonic_offset = monotonic_offset;
  needs_clock_reset_ =
      has_locked && record.has_locked && is_oscillator_reset(record.activation_time);
  if (needs_clock_reset_ || !page_->records.publish_record(record, read_oscillator_)) return false;
  if (record.has_locked) page_->monotonic_offset.store(monotonic_offset, std::memory_order_relaxed);
  return true;
}

ClockRecord PageWriter::get_record() const {
  return page_->records.read_record(page_->records.get_generation()).value_or(ClockRecord{});
}

void PageWriter::create_page(const fs::path& path, const OscillatorIdentity& identity) {
  if (!is_replaceable(path)) {
    throw std::runtime_error(fmt::format(
        "{} exists and is not a clock page; remove it or use another path", path.string()));
  }
  const ClockPage page{.oscillator = identity};
  const fs::path temporary_path = path.string() + ".new";
  write_file(temporary_path, {reinterpret_cast<const char*>(&page), sizeof page});
  fs::permissions(temporary_path, fs::perms::owner_read | fs::perms::owner_write |
                                      fs::perms::group_read | fs::perms::others_read);
  if (page_) page_->records.retire();
  fs::rename(temporary_path, path);
  page_ = map_writable_clock_page(path.c_str());
  if (!page_) throw_page_error("map", path);
}

void PageWriter::start_next_epoch() {
  ClockRecord record{.epoch = get_record().epoch + 1};
  do {
    record.activation_time = read_oscillator_() + kActivationDelay;
    record.base_time = ReferenceTime{record.activation_time.time_since_epoch()};
  } while (!publish_record(record));
}

bool PageWriter::is_oscillator_reset(OscillatorTime now) const {
  return detect_oscillator_reset(*page_, get_record().activation_time, now, read_oscillator_);
}

}  // namespace synctree
