// A grandmaster's clock at its limits, while it has no reference.
#include <gtest/gtest.h>

#include "path/link_bound.hpp"
#include "proof/compose.hpp"

namespace synctree {
namespace {

constexpr OscillatorLimits kLimits{
    .max_offset_ppb = 50, .max_drift_ppb_per_s = 1, .max_wander_ppb = 20};

TEST(HoldoverLimitsTest, SetGrowsByOffsetAndWanderWhateverTheRateWasBefore) {
  const DisciplinedClock clock{kLimits, 40};
  const TimeSet set = compute_holdover_set(clock.compute_set(OscillatorTime{}, 1h), kLimits);
  EXPECT_NEAR(set.extrapolate(OscillatorTime{100s}).get_radius_ns(), 40 + 70 * 100, 0.01);
}

TEST(HoldoverLimitsTest, LinkContainsAClockWhoseSteeringReversesAtItsLimit) {
  LinkBound link(
      {.local_oscillator = {0, 0, 0}, .remote_oscillator = add_steering({50, 0, 20}, 1000)});
  Duration phase{};
  for (Duration time = 1s; time <= 40s; time += 1s) {
    phase += time <= 20s ? 1070ns : -1070ns;
    const RemoteTime remote_time{time + phase};
    if (const std::optional<LinkSet> set = link.compute_set(OscillatorTime{time})) {
      EXPECT_TRUE(set->compute_error_ns(remote_time).contains(0));
    }
    for (const Direction direction : {kUpstream, kDownstream})
      link.add_sample({direction, OscillatorTime{time}, remote_time});
  }
  EXPECT_EQ(link.get_break_count(), 0);
  EXPECT_LT(link.compute_set(OscillatorTime{41s}).value().get_radius_ns(), 1075);
}

}  // namespace
}  // namespace synctree
