// The writer's side of the comparison of the oscillator with the host clock.
#pragma once

#include "clock/offset_forecast.hpp"

namespace synctree {

/// The details of a `LostClock`, for which the page has no room.
struct LostTime {
  ClockRecord record;
  OffsetForecast forecast;
  double clearable_ppb = 0;

  /// Carries the time of `record` forward on the host clock.
  [[nodiscard]] ReferenceTime compute_time(Duration host_time) const;
  [[nodiscard]] double compute_error_ns(Duration host_time) const;
};

class OscillatorMonitor {
 public:
  /// `forecast` and `lost_clock` are those of the page, which may have neither. Without
  /// `lost_time`, a lock waits for the sum of the bounds.
  OscillatorMonitor(JumpThresholds thresholds, const OffsetForecast& forecast,
                    LostClock lost_clock = {}, const std::optional<LostTime>& lost_time = {});

  /// Reports what happened since the last call. `newest` is the page's newest record, and
  /// `is_reset` says that a reset is known by other means. After a jump, the caller's next record
  /// must cover it. `clearable_ppb` is as in `OffsetForecast::check_offset`.
  [[nodiscard]] OscillatorCheck update_offset(const HostOffset& offset, const ClockRecord& newest,
                                              bool is_reset, double clearable_ppb = 0);

  /// Returns false for a first lock that follows a reset so soon that the time error could have
  /// changed by more than 100 ppm.
  [[nodiscard]] bool accepts_record(const ClockRecord& record) const;
  /// As in `ClockPublisher`.
  [[nodiscard]] ReferenceTime select_first_time(OscillatorTime activation_time,
                                                ReferenceTime estimate) const;
  void count_publication(const ClockRecord& record);
  /// Lets the next lock step.
  void discard_lost_clock();

  /// Returns what readers get. They keep seeing a jump until a record that covers it is in force.
  [[nodiscard]] const OffsetForecast& get_forecast() const {
    return awaited_publication_count_ > 0 || check_time_ < retention_end_ ||
                   forecast_.host_time == Duration{}
               ? forecast_before_jump_
               : forecast_;
  }
  [[nodiscard]] LostClock get_lost_clock() const { return lost_clock_; }
  [[nodiscard]] const std::optional<LostTime>& get_lost_time() const { return lost_time_; }

 private:
  [[nodiscard]] Duration to_host_time(OscillatorTime time) const;
  void record_lost_clock(Duration host_time, const LostTime& lost);
  /// After a stop, readers keep the old forecast for as long as it makes them wait.
  void retain_forecast(const HostOffset& offset, const ClockRecord& newest, double clearable_ppb);
  void advance_window(const HostOffset& offset);
  void update_forecast(const HostOffset& offset, double clearable_ppb);

  OffsetForecast forecast_;
  Duration check_time_;  ///< The host time of the last `update_offset`.
  Duration retention_end_{};
  HostOffset window_start_;  ///< The rate is measured from here.
  HostOffset next_window_start_;
  int awaited_publication_count_ = 0;
  int slow_check_count_ = 0;
  OffsetForecast forecast_before_jump_;  ///< Or one without a rate, until that is measured.
  LostClock lost_clock_;
  std::optional<LostTime> lost_time_;
};

}  // namespace synctree
