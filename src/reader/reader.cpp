// The C API of libsynctree. It links against the C library only.
#include "reader/reader.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "reader/boot_check.hpp"

namespace synctree {
namespace {

static_assert(static_cast<int>(ClockState::kFreeRunning) == SYNCTREE_FREE_RUNNING &&
              static_cast<int>(ClockState::kLocked) == SYNCTREE_LOCKED &&
              static_cast<int>(ClockState::kHoldover) == SYNCTREE_HOLDOVER);
static_assert(static_cast<int>(UnlockReason::kNone) == SYNCTREE_REASON_NONE &&
              static_cast<int>(UnlockReason::kDaemonStopped) == SYNCTREE_REASON_DAEMON_STOPPED);

synctree_result open_page(const char* path, PageMapping& page) {
  page = map_clock_page(path);
  if (!page) {
    if (errno == EBADMSG) return SYNCTREE_ERROR_INVALID_PAGE;
    return errno == EPROTONOSUPPORT ? SYNCTREE_ERROR_UNSUPPORTED_VERSION : SYNCTREE_ERROR_SYSTEM;
  }
  return check_page_origin(path, *page);
}

synctree_result open_oscillator(const OscillatorIdentity& identity, clockid_t& clock_id,
                                int& descriptor) {
  switch (identity.kind) {
    case OscillatorKind::kMonotonicRaw:
      clock_id = CLOCK_MONOTONIC_RAW;
      return SYNCTREE_OK;
    case OscillatorKind::kMonotonic:
      clock_id = CLOCK_MONOTONIC;
      return SYNCTREE_OK;
    case OscillatorKind::kRealtime:
      clock_id = CLOCK_REALTIME;
      return SYNCTREE_OK;
    case OscillatorKind::kPhc:
    case OscillatorKind::kSteeredPhc:
      descriptor = open(identity.device_path.data(), O_RDONLY | O_CLOEXEC);
      clock_id = make_dynamic_clock_id(descriptor);
      return descriptor < 0 ? SYNCTREE_ERROR_OSCILLATOR_ACCESS : SYNCTREE_OK;
  }
  return SYNCTREE_ERROR_INVALID_PAGE;
}

[[gnu::always_inline]] inline synctree_result read_published_clock(const synctree_reader* reader,
                                                                   synctree_reading* reading,
                                                                   double& frequency_bound_ppb) {
  if (reader == nullptr || reading == nullptr) return SYNCTREE_ERROR_INVALID_ARGUMENT;
  PageSample sample;
  const synctree_result result = read_sample(*reader, sample);
  if (result != SYNCTREE_OK) return result;
  const ClockReading clock = sample.compute_reading();
  *reading = convert_sample(sample, clock);
  frequency_bound_ppb = clock.frequency_bound_ppb;
  return SYNCTREE_OK;
}

}  // namespace

synctree_result read_file_sample(const synctree_reader& reader, PageSample& sample) {
  const BusErrorScope scope;
  const synctree_result result = reader.clock.read_sample(sample);
  if (result == SYNCTREE_OK) reader.mirror.follow_sample(sample);
  return result;
}

}  // namespace synctree

synctree_result synctree_open(const char* page_path, synctree_reader** reader) {
  if (reader == nullptr) return SYNCTREE_ERROR_INVALID_ARGUMENT;
  *reader = nullptr;
  const synctree::BusErrorScope scope;
  synctree::PageMapping page;
  clockid_t clock_id{};
  int descriptor = -1;
  if (page_path == nullptr) page_path = SYNCTREE_DEFAULT_PAGE_PATH;
  synctree_result result = synctree::open_page(page_path, page);
  if (result != SYNCTREE_OK) return result;
  struct stat file_status {};
  if (stat(page_path, &file_status) != 0) return SYNCTREE_ERROR_SYSTEM;
  result = synctree::open_oscillator(page->oscillator, clock_id, descriptor);
  if (result != SYNCTREE_OK) return result;
  void* const memory = std::malloc(sizeof(synctree_reader));
  if (memory == nullptr) {
    if (descriptor >= 0) close(descriptor);
    return SYNCTREE_ERROR_SYSTEM;
  }
  const synctree::ClockPage& contents = *page;
  *reader = new (memory) synctree_reader{{contents, clock_id, synctree::read_time_namespace_id()},
                                         std::move(page),
                                         descriptor,
                                         synctree::MirrorMapping{file_status.st_uid}};
  return SYNCTREE_OK;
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

synctree_result synctree_read_with_reason(const synctree_reader* reader, synctree_reading* reading,
                                          synctree_reason* reason) {
  if (reader == nullptr || reading == nullptr || reason == nullptr) {
    return SYNCTREE_ERROR_INVALID_ARGUMENT;
  }
  synctree::PageSample sample;
  const synctree_result result = read_sample(*reader, sample);
  if (result != SYNCTREE_OK) return result;
  const synctree::ClockReading clock = sample.compute_reading();
  *reading = convert_sample(sample, clock);
  *reason = static_cast<synctree_reason>(sample.compute_reason(clock));
  return SYNCTREE_OK;
}

synctree_result synctree_read_system_clock(const synctree_reader* reader,
                                           synctree_system_clock clock,
                                           synctree_system_reading* reading) {
  if (reader == nullptr || reading == nullptr ||
      (clock != SYNCTREE_CLOCK_REALTIME && clock != SYNCTREE_CLOCK_TAI)) {
    return SYNCTREE_ERROR_INVALID_ARGUMENT;
  }
  const synctree::BusErrorScope scope;
  synctree::SystemClockBracket sample;
  const synctree_result result = read_system_clock_bracket(reader->clock, sample);
  if (result == SYNCTREE_OK) *reading = sample.compute_reading(clock);
  return result;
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
      return "a required argument is NULL or invalid";
    case SYNCTREE_ERROR_INVALID_PAGE:
      return "the file is not a clock page";
    case SYNCTREE_ERROR_UNSUPPORTED_VERSION:
      return "the clock page has a format version that this libsynctree does not support";
    case SYNCTREE_ERROR_OSCILLATOR_ACCESS:
      return "the clock device that the page names cannot be read";
    case SYNCTREE_ERROR_STALE_PAGE:
      return "the clock page was replaced or damaged, or neither its boot id nor a running daemon "
             "shows that it is of this boot";
    case SYNCTREE_ERROR_UNAVAILABLE:
      return "the daemon stopped during an update of the clock page";
    case SYNCTREE_ERROR_OSCILLATOR_RESET:
      return "the oscillator was reset or the host was suspended, and the daemon has not locked "
             "since";
    case SYNCTREE_ERROR_TIME_NAMESPACE:
      return "the time namespace of this process has other clock offsets than the daemon's";
    case SYNCTREE_ERROR_OUT_OF_RANGE:
      return "the time is too far from the present, or precedes a discontinuity of its clock";
    case SYNCTREE_ERROR_SHARED_MONITOR:
      return "the monitor was inherited across fork, and another process consumes its events";
  }
  return "unknown result";
}

const char* synctree_get_state_name(synctree_state state) {
  return to_string(static_cast<synctree::ClockState>(state));
}

const char* synctree_get_reason_name(synctree_reason reason) {
  static constexpr std::array kNames{
      "unknown",     "none",     "no_source",          "source_rejected",   "reference_lost",
      "stale_chain", "disputed", "checking_frequency", "bound_over_budget", "daemon_stopped"};
  return kNames[reason < kNames.size() ? reason : SYNCTREE_REASON_UNKNOWN];
}
