#include "clock/published_clock.hpp"
#include "tests/bound/link_world.hpp"

namespace synctree {
namespace {

struct AcceptingPublisher : ClockPublisher {
  bool publish_record(const ClockRecord& /*record*/) override { return true; }
};

// The daemon stops during a slew, and the oscillator then stays at its limits.
TEST(PageLimitsTest, BoundOfAnAbandonedPageIsReachedButNotExceeded) {
  constexpr OscillatorLimits kLimits{100'000, 20, 100};
  for (const double sign : {-1, 1}) {
    AcceptingPublisher publisher;
    PublishedClock clock(5000, kLimits, std::nullopt, publisher);
    const TimeSet set{{},
                      {},
                      Interval{0, 800}.scale(sign),
                      Interval{0, 10}.scale(sign),
                      compute_relative_limits(kLimits)};
    for (const auto& [time, error_ns] : {std::pair(-1s, 2000), std::pair(0s, 400)}) {
      const TimeEstimate estimate{{}, round_time<ReferenceTime>(sign * error_ns)};
      ASSERT_TRUE(clock.update(OscillatorTime{time},
                               {.time = {{set, estimate}}, .lock_expiry = OscillatorTime{2s}}));
    }
    const ExactClock oscillator(0, sign * kLimits.max_drift_ppb_per_s,
                                sign * kLimits.max_wander_ppb);
    for (int index = 1; index <= 1000; ++index) {
      const ExactNs time_ns = index * 0.02 * kSecondNs;
      const ClockReading reading = clock.get_record().compute_reading(
          round_time<OscillatorTime>(std::floor(oscillator.read_ns(time_ns))));
      const ExactNs error_ns = std::abs(reading.time.time_since_epoch().count() - time_ns);
      ASSERT_LE(error_ns, reading.bound_ns);
      ASSERT_GE(error_ns, reading.bound_ns - 5);
    }
  }
}

}  // namespace
}  // namespace synctree
