// The calls of libsynctree about instants other than the present.
#include "reader/reader.hpp"

namespace synctree {
namespace {

constexpr Duration kMaxDeadlineDistance = 1h;
constexpr double kMaxSystemRateErrorPpb = 5e8;

synctree_timestamp make_timestamp(const PageSample& sample, const ClockReading& reading) {
  return {.time_ns = reading.time.time_since_epoch().count(),
          .bound_ns = round_bound_ns(reading.bound_ns),
          .epoch = sample.record.epoch,
          .state = static_cast<synctree_state>(reading.state)};
}

}  // namespace
}  // namespace synctree

using synctree::ClockReading;
using synctree::Duration;
using synctree::PageSample;

synctree_result synctree_convert_timestamp(const synctree_reader* reader, int64_t oscillator_ns,
                                           synctree_timestamp* timestamp) {
  if (reader == nullptr || timestamp == nullptr) return SYNCTREE_ERROR_INVALID_ARGUMENT;
  const Duration device_time{oscillator_ns};
  PageSample sample;
  if (!try_read_mirror(*reader, sample) ||
      reader->mirror_clock.rewind_sample(device_time, sample) != SYNCTREE_OK) {
    const synctree::BusErrorScope scope;
    synctree_result result = read_file_sample(*reader, sample);
    if (result == SYNCTREE_OK) result = reader->clock.rewind_sample(device_time, sample);
    if (result != SYNCTREE_OK) return result;
  }
  *timestamp = synctree::make_timestamp(sample, sample.compute_reading());
  return SYNCTREE_OK;
}

synctree_result synctree_convert_system_timestamp(const synctree_reader* reader,
                                                  int64_t realtime_ns, double max_rate_error_ppb,
                                                  synctree_timestamp* timestamp) {
  if (reader == nullptr || timestamp == nullptr ||
      !synctree::Interval{0, synctree::kMaxSystemRateErrorPpb}.contains(max_rate_error_ppb)) {
    return SYNCTREE_ERROR_INVALID_ARGUMENT;
  }
  const synctree::BusErrorScope scope;
  synctree::SystemClockBracket now;
  const synctree_result result = read_system_clock_bracket(reader->clock, now);
  if (result != SYNCTREE_OK) return result;
  const Duration time{realtime_ns};
  if (time < reader->step_detector.check_clock({}) || time > now.latest ||
      time < now.earliest - synctree::kMaxTimestampAge) {
    return SYNCTREE_ERROR_OUT_OF_RANGE;
  }
  ClockReading reading = now.sample.compute_reading();
  reading.time -= now.get_midpoint() - time;
  reading.bound_ns += now.get_radius_ns() + 1 +
                      synctree::to_seconds(now.latest - time) * max_rate_error_ppb /
                          (1 - max_rate_error_ppb * 1e-9);
  *timestamp = synctree::make_timestamp(now.sample, reading);
  return SYNCTREE_OK;
}

synctree_result synctree_compute_deadline(const synctree_reader* reader, int64_t time_ns,
                                          synctree_deadline* deadline) {
  if (reader == nullptr || deadline == nullptr) return SYNCTREE_ERROR_INVALID_ARGUMENT;
  // In this order, a preemption makes the deadline early, which a second call corrects.
  const Duration monotonic_time = synctree::read_posix_clock(CLOCK_MONOTONIC);
  PageSample sample;
  const synctree_result result = read_sample(*reader, sample);
  if (result != SYNCTREE_OK) return result;
  ClockReading reading = sample.compute_reading();
  const synctree::ReferenceTime target{Duration{time_ns}};
  if (target < reading.time - synctree::kMaxDeadlineDistance ||
      target > reading.time + synctree::kMaxDeadlineDistance) {
    return SYNCTREE_ERROR_OUT_OF_RANGE;
  }
  deadline->monotonic_ns = (monotonic_time + (target - reading.time)).count();
  // The rate is within 0.1% of the oscillator's, so each iteration gains three digits or more.
  constexpr int kMaxIterationCount = 6;
  Duration delay{};
  for (int iteration = 0; iteration < kMaxIterationCount && reading.time != target; ++iteration) {
    delay += target - reading.time;
    reading = sample.predict_reading(delay);
  }
  deadline->oscillator_ns = (sample.get_device_time() + delay).count();
  deadline->bound_ns = synctree::round_bound_ns(
      reading.bound_ns + synctree::to_nanoseconds(abs(target - reading.time)));
  return SYNCTREE_OK;
}

synctree_result synctree_compute_time_to_budget(const synctree_reader* reader, int64_t budget_ns,
                                                int64_t* remaining_ns) {
  if (reader == nullptr || remaining_ns == nullptr || budget_ns < 0) {
    return SYNCTREE_ERROR_INVALID_ARGUMENT;
  }
  PageSample sample;
  const synctree_result result = read_sample(*reader, sample);
  if (result != SYNCTREE_OK) return result;
  // `round_bound_ns` turns a bound that equals the budget into a larger one.
  const double limit_ns = static_cast<double>(budget_ns) * (1 - 1e-15);
  *remaining_ns = sample.compute_time_to_budget(limit_ns).count();
  return SYNCTREE_OK;
}
