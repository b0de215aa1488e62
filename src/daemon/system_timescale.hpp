// Converts the system clock, which keeps UTC, to TAI.
#pragma once

#include <cstdint>
#include <optional>

#include "core/time.hpp"

namespace synctree {

struct SystemClockSample {
  Duration realtime{};
  Duration realtime_offset{};  ///< CLOCK_REALTIME - CLOCK_MONOTONIC.
};

/// At a leap second, the system clock steps and the reported UTC offset changes, but not at the
/// same instant. This class changes both together, so that TAI stays continuous.
class SystemTimescale {
 public:
  explicit SystemTimescale(std::int16_t utc_offset_s) : utc_offset_s_(utc_offset_s) {}

  void add_sample(const SystemClockSample& sample,
                  std::optional<std::int16_t> reported_utc_offset_s);

  [[nodiscard]] std::int16_t get_utc_offset_s() const { return utc_offset_s_; }
  /// Returns TAI - CLOCK_MONOTONIC. Requires a sample.
  [[nodiscard]] Duration get_tai_offset() const {
    return previous_->realtime_offset + std::chrono::seconds(utc_offset_s_);
  }

 private:
  std::int16_t utc_offset_s_;
  std::optional<SystemClockSample> previous_;
};

/// Returns whether `utc_time` is so close to midnight that a reported UTC offset may belong to the
/// other side of a leap second.
[[nodiscard]] bool is_near_midnight(Duration utc_time);

}  // namespace synctree
