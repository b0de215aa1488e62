#include "clock/page/page_reader.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>

#include "clock/page/mirror_mapping.hpp"

namespace synctree {

TimeNamespaceId read_time_namespace_id() {
  const int error = errno;
  struct stat status {};
  const bool has_inode = stat("/proc/self/ns/time", &status) == 0;
  errno = error;
  return {has_inode ? status.st_ino : 0, getpid()};
}

bool PageReader::has_other_namespace_offset() const {
  if (!namespace_id_ || read_exact_realtime_offset() == page_.realtime_offset.load()) return false;
  const TimeNamespaceId current = read_time_namespace_id();
  return current.inode != 0 && namespace_id_->inode != 0
             ? current.inode != namespace_id_->inode
             : current.process_id != namespace_id_->process_id;
}

// Another writer may have steered the PHC since an old mirror, which `guard_` would take for a
// jump.
bool PageReader::try_read_phc_mirror(PageSample& sample) const {
  return read_posix_clock(CLOCK_MONOTONIC_RAW) - page_.reset_detector.get_host_time() <
             kMaxMirrorAge &&
         read_sample(sample) == SYNCTREE_OK;
}

synctree_result PageReader::rewind_sample(Duration device_time, PageSample& sample) const {
  const Duration now = sample.get_device_time();
  if (device_time > now || device_time < now - kMaxTimestampAge) return SYNCTREE_ERROR_OUT_OF_RANGE;
  sample.oscillator_time = OscillatorTime{device_time};
  if (sample.phc) {
    if (!page_.adjustments.rewind_sample(PhcTime{device_time}, *sample.phc))
      return SYNCTREE_ERROR_OUT_OF_RANGE;
    sample.oscillator_time = sample.phc->compute_raw_time();
  }
  double min_bound_ns = 0;
  while (sample.oscillator_time < sample.record.activation_time && sample.generation > 0) {
    const std::optional<ClockRecord> previous = page_.records.read_record(sample.generation - 1);
    if (!previous) {
      if (sample.record.has_locked && sample.oscillator_time < page_.first_lock_time.load()) {
        return SYNCTREE_ERROR_OUT_OF_RANGE;
      }
      break;  // The bound of the oldest record also grows backward.
    }
    if (previous->epoch != sample.record.epoch ||
        previous->has_locked != sample.record.has_locked) {
      return SYNCTREE_ERROR_OUT_OF_RANGE;
    }
    // A record that widens the bound, or has a new oscillator epoch, may cover a jump, and that
    // jump may precede `device_time`.
    const OscillatorTime activation_time = sample.record.activation_time;
    if (sample.record.oscillator_epoch != previous->oscillator_epoch ||
        sample.record.compute_bound_ns(activation_time) >
            previous->compute_bound_ns(activation_time) + JumpThresholds{}.jump_us * 1e3) {
      min_bound_ns = std::max(min_bound_ns, sample.record.compute_bound_ns(sample.oscillator_time));
    }
    sample.record = *previous;
    --sample.generation;
  }
  sample.jump_error_ns +=
      std::max(0.0, min_bound_ns - sample.record.compute_bound_ns(sample.oscillator_time));
  return is_erased() || !is_intact(sample) ? SYNCTREE_ERROR_STALE_PAGE : SYNCTREE_OK;
}

void PageReader::measure_suspended_time(Duration realtime_offset) const {
  const HostOffset offset =
      measure_host_offset(OscillatorKind::kMonotonic, [] { return OscillatorTime{}; });
  if (offset.high - offset.low > kMaxHostOffsetWidth) return;
  if (offset.low <= 0ns && offset.high >= 0ns) unsuspended_offset_ = realtime_offset;
  measured_offset_ = realtime_offset;
}

}  // namespace synctree
