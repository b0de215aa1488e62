// The writer's side of the comparison of the oscillator with the host clock.
#pragma once

#include "clock/offset_forecast.hpp"

namespace synctree {

class OscillatorMonitor {
 public:
  /// `forecast` and `lost_clock` are those of the page, which may have neither.
  OscillatorMonitor(JumpThresholds thresholds, const OffsetForecast& forecast,
                    LostClock lost_clock = {});

  /// Reports what happened since the last call. `newest` is the page's newest record, and
  /// `is_reset` says that a reset is known by other means. After a jump, the caller's next record
  /// must cover it. `clearable_ppb` is as in `OffsetForecast::check_offset`.
  [[nodiscard]] OscillatorCheck update_offset(const HostOffset& offset, const ClockRecord& newest,
                                              bool is_reset, double clearable_ppb = 0);

  /// Returns false for a first lock that follows a reset so soon that the time error could have
  /// changed by more than 100 ppm.
  [[nodiscard]] bool accepts_record(const ClockRecord& record) const;
  void count_publication(const ClockRecord& record);

  /// Returns what readers get. They keep seeing a jump until a record that covers it is in force.
  [[nodiscard]] const OffsetForecast& get_forecast() const {
    return awaited_publication_count_ > 0 ? forecast_before_jump_ : forecast_;
  }
  [[nodiscard]] LostClock get_lost_clock() const { return lost_clock_; }

 private:
  void update_forecast(const HostOffset& offset);

  OffsetForecast forecast_;
  HostOffset window_start_;  ///< The rate is measured from here.
  int awaited_publication_count_ = 0;
  OffsetForecast forecast_before_jump_;
  LostClock lost_clock_;
};

}  // namespace synctree
