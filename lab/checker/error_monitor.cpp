#include "lab/checker/error_monitor.hpp"

#include <cmath>

#include "lab/checker/clock_monitor.hpp"

namespace synctree::lab {
namespace {

/// About 68 minutes, which bounds the memory of a long run.
constexpr std::size_t kMaxSeriesLength = std::size_t{1} << 16;

bool is_usable(const ClockReading& reading, ScenarioTime time) {
  return reading.state != ClockState::kFreeRunning && reading.bound_ns <= kUsableBoundNs &&
         std::abs(compute_error_ns(reading, time)) <= reading.bound_ns;
}

}  // namespace

bool can_transmit(const ClockReading& reading, ScenarioTime time) {
  return reading.frequency_bound_ppb <= kTransmitFrequencyBoundPpb && is_usable(reading, time);
}

void ErrorMonitor::observe_sample(const ClockObservation& sample, Duration elapsed) {
  totals_.observed_time += elapsed;
  if (!sample.reading) {
    if (previous_state_ == ClockState::kLocked) previous_state_ = ClockState::kHoldover;
    return;
  }
  const ClockReading& reading = *sample.reading;
  if (reading.state == ClockState::kFreeRunning) {
    previous_state_ = reading.state;
    locked_point_count_ = 0;
    if (!series_ns_.empty()) records_series_ = false;
    wander_.end_series();
    return;
  }
  const bool locked = reading.state == ClockState::kLocked;
  const double error_ns = compute_error_ns(reading, sample.time);
  if (locked) {
    totals_.locked_time += elapsed;
    ++totals_.locked_sample_count;
    totals_.locked_bound_sum_ns += reading.bound_ns;
    totals_.max_locked_bound_ns = std::max(totals_.max_locked_bound_ns, reading.bound_ns);
  }
  if (is_usable(reading, sample.time)) totals_.usable_time += elapsed;
  if (can_transmit(reading, sample.time)) totals_.transmit_time += elapsed;
  update_maximum(totals_.max_bound_ns, Extremum{reading.bound_ns, node_, sample.time});
  ++totals_.bounded_sample_count;
  totals_.squared_error_sum += error_ns * error_ns;
  update_maximum(totals_.max_abs_error_ns, Extremum{std::abs(error_ns), node_, sample.time});

  if (previous_state_ != ClockState::kFreeRunning && sample.time > previous_time_) {
    const double slope =
        (error_ns - previous_error_ns_) / to_nanoseconds(sample.time - previous_time_);
    for (ScenarioTime time = (previous_time_ / kGridPeriod + 1) * kGridPeriod; time <= sample.time;
         time += kGridPeriod) {
      observe_grid_point(time, error_ns - slope * to_nanoseconds(sample.time - time),
                         locked && previous_state_ == ClockState::kLocked);
    }
  }
  previous_state_ = reading.state;
  previous_time_ = sample.time;
  previous_error_ns_ = error_ns;
}

void ErrorMonitor::observe_grid_point(ScenarioTime time, double error_ns, bool locked) {
  if (records_series_ && series_ns_.size() < kMaxSeriesLength) series_ns_.push_back(error_ns);
  wander_.observe_error(time, error_ns);
  if (!locked) {
    locked_point_count_ = 0;
    return;
  }
  float& second_ago_ns = last_second_ns_[locked_point_count_ % kGridRateHz];
  if (locked_point_count_ >= kGridRateHz) {
    update_maximum(totals_.max_frequency_error_ppb,
                   Extremum{std::abs(error_ns - second_ago_ns), node_, time});
  }
  second_ago_ns = static_cast<float>(error_ns);
  ++locked_point_count_;
}

}  // namespace synctree::lab
