// The C API of libsynctree. It links against the C library only.
#include <fcntl.h>
#include <unistd.h>

#include <bit>
#include <cerrno>
#include <cstdlib>
#include <memory>

#include "clock/page/oscillator_check.hpp"
#include "clock/page/page_mapping.hpp"
#include "core/leap_second.hpp"
#include "synctree/synctree.h"

struct synctree_reader {  // NOLINT(readability-identifier-naming): the C API names it.
  synctree::PageMapping page;
  clockid_t clock_id = CLOCK_MONOTONIC_RAW;
  int device_descriptor = -1;
};

namespace synctree {
namespace {

static_assert(static_cast<int>(ClockState::kFreeRunning) == SYNCTREE_FREE_RUNNING &&
              static_cast<int>(ClockState::kLocked) == SYNCTREE_LOCKED &&
              static_cast<int>(ClockState::kHoldover) == SYNCTREE_HOLDOVER);

synctree_result open_page(const char* path, synctree_reader& reader) {
  reader.page = map_clock_page(path);
  if (!reader.page) {
    if (errno == EBADMSG) return SYNCTREE_ERROR_INVALID_PAGE;
    return errno == EPROTONOSUPPORT ? SYNCTREE_ERROR_UNSUPPORTED_VERSION : SYNCTREE_ERROR_SYSTEM;
  }
  OscillatorIdentity current;
  if (!read_boot_id(current) || !read_namespace_offsets(current)) return SYNCTREE_ERROR_SYSTEM;
  const OscillatorIdentity& identity = reader.page->oscillator;
  if (current.boot_id != identity.boot_id) return SYNCTREE_ERROR_STALE_PAGE;
  // A page of release 0.4.0 does not record the offsets.
  const bool has_other_offsets = reader.page->reset_detector.has_offset() &&
                                 current.namespace_offsets != identity.namespace_offsets;
  return has_other_offsets ? SYNCTREE_ERROR_TIME_NAMESPACE : SYNCTREE_OK;
}

synctree_result open_oscillator(synctree_reader& reader) {
  const OscillatorIdentity& identity = reader.page->oscillator;
  switch (identity.kind) {
    case OscillatorKind::kMonotonicRaw:
      reader.clock_id = CLOCK_MONOTONIC_RAW;
      return SYNCTREE_OK;
    case OscillatorKind::kMonotonic:
      reader.clock_id = CLOCK_MONOTONIC;
      return SYNCTREE_OK;
    case OscillatorKind::kRealtime:
      reader.clock_id = CLOCK_REALTIME;
      return SYNCTREE_OK;
    case OscillatorKind::kPhc:
    case OscillatorKind::kSteeredPhc:
      reader.device_descriptor = open(identity.device_path.data(), O_RDONLY | O_CLOEXEC);
      reader.clock_id = make_dynamic_clock_id(reader.device_descriptor);
      return reader.device_descriptor < 0 ? SYNCTREE_ERROR_OSCILLATOR_ACCESS : SYNCTREE_OK;
  }
  return SYNCTREE_ERROR_INVALID_PAGE;
}

/// Call it after a read: the file may be zeroed or truncated at any instant.
bool is_erased(const ClockPage& page) {
  return std::bit_cast<std::uint64_t>(page.magic) != std::bit_cast<std::uint64_t>(kClockPageMagic);
}

synctree_result convert_status(ReadStatus status) {
  switch (status) {
    case ReadStatus::kOk:
      return SYNCTREE_OK;
    case ReadStatus::kOscillatorReset:
      return SYNCTREE_ERROR_OSCILLATOR_RESET;
    case ReadStatus::kRetired:
      return SYNCTREE_ERROR_STALE_PAGE;
    case ReadStatus::kUndecidedUpdate:
      break;
  }
  return SYNCTREE_ERROR_UNAVAILABLE;
}

std::uint32_t convert_flags(const TimeProperties& properties, Assurance assurance) {
  return (properties.current_utc_offset_valid ? SYNCTREE_FLAG_UTC_OFFSET_VALID : 0) |
         (properties.leap61 ? SYNCTREE_FLAG_LEAP61 : 0) |
         (properties.leap59 ? SYNCTREE_FLAG_LEAP59 : 0) |
         (assurance == Assurance::kProven ? SYNCTREE_FLAG_PROVEN : 0) |
         (assurance == Assurance::kSurveyed ? SYNCTREE_FLAG_SURVEYED : 0);
}

[[gnu::always_inline]] inline synctree_reading convert_sample(const ClockSample& sample,
                                                              const ClockReading& reading) {
  const bool bounded = reading.bound_ns < static_cast<double>(SYNCTREE_UNBOUNDED);
  const TimeProperties properties =
      apply_leap_second(sample.record.time_properties, sample.record.base_time, reading.time);
  return {
      .time_ns = reading.time.time_since_epoch().count(),
      .bound_ns = bounded ? static_cast<std::int64_t>(reading.bound_ns) + 1 : SYNCTREE_UNBOUNDED,
      .oscillator_ns = sample.oscillator_time.time_since_epoch().count(),
      .frequency_ppb = reading.frequency_ppb,
      .grandmaster = reading.grandmaster,
      .parent = reading.parent,
      .epoch = sample.record.epoch,
      .state = static_cast<synctree_state>(reading.state),
      .utc_offset_s = properties.current_utc_offset,
      .flags = convert_flags(properties, reading.assurance)};
}

/// Calls `read_sample`, which fills `sample`, and checks that the oscillator was not reset.
ReadStatus read_checked_sample(const ClockPage& page, ClockSample& sample, auto&& read_sample) {
  ReadStatus status{};
  if (is_monotonic(page.oscillator.kind)) {
    // Excludes a suspend at a fraction of the cost of the measurement below.
    status = read_sample();
    if (read_coarse_realtime_offset() == page.realtime_offset.load() &&
        page.reset_detector.accepts_record(sample.record)) {
      return status;
    }
  }
  const HostOffset offset = measure_host_offset(page.oscillator.kind, [&] {
    status = read_sample();
    return sample.oscillator_time;
  });
  if (status != ReadStatus::kOk) return status;
  const bool is_reset = page.reset_detector.has_offset()
                            ? !page.reset_detector.accepts_reading(offset, sample.record)
                            : detect_legacy_reset(page, sample.record, sample.oscillator_time);
  return is_reset ? ReadStatus::kOscillatorReset : status;
}

[[gnu::noinline]] synctree_result read_steered_clock(const synctree_reader& reader,
                                                     synctree_reading& reading,
                                                     double& frequency_bound_ppb) {
  const auto read_phc = [&] { return PhcTime{read_posix_clock(reader.clock_id)}; };
  ClockSample sample;
  PhcSample phc;
  const ReadStatus status = read_checked_sample(*reader.page, sample, [&] {
    return reader.page->read_steered_sample(read_phc, sample, phc);
  });
  if (is_erased(*reader.page)) return SYNCTREE_ERROR_STALE_PAGE;
  if (phc.time == PhcTime{}) return SYNCTREE_ERROR_OSCILLATOR_ACCESS;
  if (status != ReadStatus::kOk) return convert_status(status);
  const ClockReading clock = phc.compute_reading(sample.record);
  const double adjustment_ppb = phc.segment.adjustment_ppb;
  reading = convert_sample(sample, clock);
  reading.oscillator_ns = phc.time.time_since_epoch().count();
  reading.frequency_ppb = (clock.frequency_ppb - adjustment_ppb) / (1 + adjustment_ppb * 1e-9);
  frequency_bound_ppb = clock.frequency_bound_ppb;
  return SYNCTREE_OK;
}

[[gnu::always_inline]] inline synctree_result read_published_clock(const synctree_reader* reader,
                                                                   synctree_reading* reading,
                                                                   double& frequency_bound_ppb) {
  if (reader == nullptr || reading == nullptr) return SYNCTREE_ERROR_INVALID_ARGUMENT;
  if (reader->page->oscillator.kind == OscillatorKind::kSteeredPhc) {
    return read_steered_clock(*reader, *reading, frequency_bound_ppb);
  }
  const auto read_oscillator = [reader] {
    return OscillatorTime{read_posix_clock(reader->clock_id)};
  };
  ClockSample sample;
  const ReadStatus status = read_checked_sample(*reader->page, sample, [&] {
    return reader->page->records.read_sample(read_oscillator, sample);
  });
  if (is_erased(*reader->page)) return SYNCTREE_ERROR_STALE_PAGE;
  if (sample.oscillator_time == OscillatorTime{}) return SYNCTREE_ERROR_OSCILLATOR_ACCESS;
  if (status != ReadStatus::kOk) return convert_status(status);
  const ClockReading clock = sample.compute_reading();
  *reading = convert_sample(sample, clock);
  frequency_bound_ppb = clock.frequency_bound_ppb;
  return SYNCTREE_OK;
}

}  // namespace
}  // namespace synctree

synctree_result synctree_open(const char* page_path, synctree_reader** reader) {
  if (reader == nullptr) return SYNCTREE_ERROR_INVALID_ARGUMENT;
  *reader = static_cast<synctree_reader*>(std::malloc(sizeof(synctree_reader)));
  if (*reader == nullptr) return SYNCTREE_ERROR_SYSTEM;
  std::construct_at(*reader);
  synctree_result result =
      synctree::open_page(page_path != nullptr ? page_path : SYNCTREE_DEFAULT_PAGE_PATH, **reader);
  if (result == SYNCTREE_OK) result = synctree::open_oscillator(**reader);
  if (result != SYNCTREE_OK) {
    const int error = errno;
    synctree_close(*reader);
    *reader = nullptr;
    errno = error;
  }
  return result;
}

synctree_result synctree_read(const synctree_reader* reader, synctree_reading* reading) {
  double frequency_bound_ppb = 0;
  return synctree::read_published_clock(reader, reading, frequency_bound_ppb);
}

synctree_result synctree_read_with_frequency_bound(const synctree_reader* reader,
                                                   synctree_reading* reading,
                                                   double* frequency_bound_ppb) {
  if (frequency_bound_ppb == nullptr) return SYNCTREE_ERROR_INVALID_ARGUMENT;
  return synctree::read_published_clock(reader, reading, *frequency_bound_ppb);
}

void synctree_close(synctree_reader* reader) {
  if (reader == nullptr) return;
  if (reader->device_descriptor >= 0) close(reader->device_descriptor);
  std::destroy_at(reader);
  std::free(reader);
}

const char* synctree_describe_result(synctree_result result) {
  switch (result) {
    case SYNCTREE_OK:
      return "success";
    case SYNCTREE_ERROR_SYSTEM:
      return "a system call failed";
    case SYNCTREE_ERROR_INVALID_ARGUMENT:
      return "a required argument is NULL";
    case SYNCTREE_ERROR_INVALID_PAGE:
      return "the file is not a clock page";
    case SYNCTREE_ERROR_UNSUPPORTED_VERSION:
      return "the clock page has a format version that this libsynctree does not support";
    case SYNCTREE_ERROR_OSCILLATOR_ACCESS:
      return "the clock device that the page names cannot be read";
    case SYNCTREE_ERROR_STALE_PAGE:
      return "the clock page is from an earlier boot or was replaced";
    case SYNCTREE_ERROR_UNAVAILABLE:
      return "the daemon stopped during an update of the clock page";
    case SYNCTREE_ERROR_OSCILLATOR_RESET:
      return "the oscillator was reset or the host was suspended, and the daemon has not locked "
             "since";
    case SYNCTREE_ERROR_TIME_NAMESPACE:
      return "the time namespace of this process has other clock offsets than the daemon's";
  }
  return "unknown result";
}

const char* synctree_get_state_name(synctree_state state) {
  return to_string(static_cast<synctree::ClockState>(state));
}
