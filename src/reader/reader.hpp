// What the source files of libsynctree share.
#pragma once

#include <cerrno>
#include <cstdlib>
#include <memory>

#include "clock/page/mirror_mapping.hpp"
#include "clock/page/page_mapping.hpp"
#include "clock/page/step_detector.hpp"
#include "clock/page/system_clock.hpp"
#include "clock/page/truncation_guard.hpp"
#include "core/leap_second.hpp"

struct synctree_reader {  // NOLINT(readability-identifier-naming): the C API names it.
  synctree::PageReader clock;
  synctree::PageMapping page;
  int device_descriptor = -1;
  synctree::MirrorMapping mirror;
  /// Only for use while `mirror.is_attached()`.
  synctree::PageReader mirror_clock{mirror.get_page() != nullptr ? *mirror.get_page() : *page,
                                    clock};
  synctree::StepDetector step_detector{synctree::StepDetector::Reading{}, *page};
};

namespace synctree {

/// Reads the page's file, which takes a system call, and follows it to the writer's mirror.
[[nodiscard]] synctree_result read_file_sample(const synctree_reader& reader, PageSample& sample);

[[gnu::always_inline]] [[nodiscard]] inline bool try_read_mirror(const synctree_reader& reader,
                                                                 PageSample& sample) {
  return reader.mirror.is_attached() && reader.mirror_clock.try_read_mirror(sample) &&
         reader.mirror.is_current(sample);
}

[[gnu::always_inline]] [[nodiscard]] inline synctree_result read_sample(
    const synctree_reader& reader, PageSample& sample) {
  return try_read_mirror(reader, sample) ? SYNCTREE_OK : read_file_sample(reader, sample);
}

[[gnu::always_inline]] inline synctree_reading convert_sample(const PageSample& sample,
                                                              const ClockReading& reading) {
  const TimeProperties properties =
      apply_leap_second(sample.record.time_properties, sample.record.base_time, reading.time);
  double frequency_ppb = reading.frequency_ppb;
  if (sample.phc) {
    const double adjustment_ppb = sample.phc->segment.adjustment_ppb;
    frequency_ppb = (frequency_ppb - adjustment_ppb) / (1 + adjustment_ppb * 1e-9);
  }
  return {.time_ns = reading.time.time_since_epoch().count(),
          .bound_ns = round_bound_ns(reading.bound_ns),
          .oscillator_ns = sample.get_device_time().count(),
          .frequency_ppb = frequency_ppb,
          .grandmaster = reading.grandmaster,
          .parent = reading.parent,
          .epoch = sample.record.epoch,
          .state = static_cast<synctree_state>(reading.state),
          .utc_offset_s = properties.current_utc_offset,
          .flags = (properties.current_utc_offset_valid ? SYNCTREE_FLAG_UTC_OFFSET_VALID : 0) |
                   (properties.leap61 ? SYNCTREE_FLAG_LEAP61 : 0) |
                   (properties.leap59 ? SYNCTREE_FLAG_LEAP59 : 0) |
                   (reading.assurance == Assurance::kProven ? SYNCTREE_FLAG_PROVEN : 0) |
                   (reading.assurance == Assurance::kSurveyed ? SYNCTREE_FLAG_SURVEYED : 0) |
                   (reading.has_healthy_holdover ? SYNCTREE_FLAG_HEALTHY_HOLDOVER : 0)};
}

}  // namespace synctree
