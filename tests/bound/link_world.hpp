// Two clocks and the packets between them, as exact functions of true time.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <vector>

#include "core/sample.hpp"
#include "proof/clock_set.hpp"

namespace synctree {

/// Nanoseconds, with a resolution below 1e-4 for a week.
using ExactNs = long double;

inline constexpr ExactNs kSecondNs = 1e9;

template <typename Time>
[[nodiscard]] Time round_time(ExactNs time_ns) {
  return Time{Duration{std::llround(time_ns)}};
}

/// Reads 0 at true time 0.
class ExactClock {
 public:
  explicit ExactClock(double offset_ppb = 0, double drift_ppb_per_s = 0, double wander_ppb = 0)
      : segments_{{0, 0, offset_ppb, drift_ppb_per_s, wander_ppb}} {}

  /// `time_ns` must not be before that of an earlier call.
  void change_frequency(ExactNs time_ns, double drift_ppb_per_s, double wander_ppb) {
    segments_.push_back(
        {time_ns, read_ns(time_ns), compute_slow_ppb(time_ns), drift_ppb_per_s, wander_ppb});
  }

  [[nodiscard]] ExactNs read_ns(ExactNs time_ns) const {
    const Segment& segment = find_segment(time_ns);
    const ExactNs mean_ppb =
        (segment.slow_ppb + compute_slow_ppb(time_ns)) / 2 + segment.wander_ppb;
    return segment.reading_ns + (time_ns - segment.start_ns) * (1 + mean_ppb / kSecondNs);
  }

  [[nodiscard]] ExactNs compute_slow_ppb(ExactNs time_ns) const {
    const Segment& segment = find_segment(time_ns);
    return segment.slow_ppb + segment.drift_ppb_per_s * (time_ns - segment.start_ns) / kSecondNs;
  }

  /// Returns the true time at which the clock reads `reading`.
  [[nodiscard]] ExactNs find_time_ns(OscillatorTime reading) const {
    const ExactNs reading_ns = reading.time_since_epoch().count();
    ExactNs time_ns = reading_ns;
    for (int step = 0; step < 6; ++step) time_ns += reading_ns - read_ns(time_ns);
    return time_ns;
  }

  [[nodiscard]] OscillatorTime read_time(ExactNs time_ns) const {
    return round_time<OscillatorTime>(read_ns(time_ns));
  }

 private:
  struct Segment {
    ExactNs start_ns;
    ExactNs reading_ns;
    ExactNs slow_ppb;
    double drift_ppb_per_s;
    double wander_ppb;
  };

  [[nodiscard]] const Segment& find_segment(ExactNs time_ns) const {
    return std::ranges::upper_bound(segments_.begin() + 1, segments_.end(), time_ns, {},
                                    &Segment::start_ns)[-1];
  }

  std::vector<Segment> segments_;
};

/// A positive error lengthens the measured delay.
struct Flight {
  double delay_ns = 0;  ///< Without `residence_ns`.
  double local_error_ns = 0;
  double remote_error_ns = 0;
  double residence_ns = 0;  ///< In transparent clocks.
  double correction_error_ppm = 0;
};

struct LinkWorld {
  ExactClock local{0};
  ExactClock remote{0};  ///< The default is true time.

  /// The packet passes the local port within 0.5 ns of `time_ns`. Rounding adds up to 0.5 ns to the
  /// error of the remote timestamp.
  [[nodiscard]] Sample make_sample(Direction direction, ExactNs time_ns,
                                   const Flight& flight) const {
    const ExactNs sign = direction == kUpstream ? 1 : -1;
    const OscillatorTime local_time = local.read_time(time_ns);
    const ExactNs remote_ns = remote.read_ns(local.find_time_ns(local_time) +
                                             sign * (flight.delay_ns + flight.residence_ns));
    const double correction_ns = flight.residence_ns * (1 - flight.correction_error_ppm * 1e-6);
    return {direction,
            local_time - Duration{static_cast<std::int64_t>(sign * flight.local_error_ns)},
            round_time<RemoteTime>(remote_ns + sign * (flight.remote_error_ns - correction_ns)),
            round_to_duration(correction_ns)};
  }

  /// Checks that `set` contains the time and the slow rate of the remote clock.
  template <typename TargetTime>
  [[nodiscard]] testing::AssertionResult is_within(const ClockSet<TargetTime>& set) const {
    const ExactNs time_ns = local.find_time_ns(set.get_anchor());
    const ExactNs remote_ns = remote.read_ns(time_ns);
    const Interval error_ns = set.compute_error_ns(round_time<TargetTime>(remote_ns))
                                  .shift(static_cast<double>(std::round(remote_ns) - remote_ns));
    const ExactNs local_ppb = local.compute_slow_ppb(time_ns);
    const Interval error_ppb = set.get_rate_ppb().shift(static_cast<double>(
        (local_ppb - remote.compute_slow_ppb(time_ns)) / (1 + local_ppb / kSecondNs)));
    // The tolerances cover this file's own rounding.
    if (error_ns.widen(1e-4).contains(0) && error_ppb.widen(1e-9).contains(0)) {
      return testing::AssertionSuccess();
    }
    return testing::AssertionFailure()
           << "at " << time_ns / kSecondNs << " s, the set less the truth is [" << error_ns.low
           << ", " << error_ns.high << "] ns and [" << error_ppb.low << ", " << error_ppb.high
           << "] ppb";
  }

  template <typename TargetTime>
  [[nodiscard]] testing::AssertionResult is_within(
      const std::optional<ClockSet<TargetTime>>& set) const {
    return set ? is_within(*set) : testing::AssertionFailure() << "there is no set";
  }
};

}  // namespace synctree
