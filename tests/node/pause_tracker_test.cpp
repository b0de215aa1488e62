#include "node/pause_tracker.hpp"

#include <gtest/gtest.h>

namespace synctree {
namespace {

/// Returns what `tracker` deducts at `time` from a lease of `age`, after a tick of `delay`.
Duration compute_deduction(PauseTracker& tracker, Duration time, Duration delay, Duration age) {
  const OscillatorTime expiry{time - age + kLeaseDuration};
  SourceStatus status;
  status.chain_expiry = expiry;
  tracker.update_lease({OscillatorTime{time}, MonotonicTime{time}}, MonotonicTime{time - delay},
                       status);
  return expiry - status.chain_expiry;
}

TEST(PauseTrackerTest, PauseCountsForLeasesIssuedWithinOneLeaseDurationOfItsEnd) {
  PauseTracker tracker;
  EXPECT_EQ(compute_deduction(tracker, 10s, 150ms, 200ms), 150ms);
  EXPECT_EQ(compute_deduction(tracker, 11s, 20ms, 200ms), 150ms);
  EXPECT_EQ(compute_deduction(tracker, 12s, 10ms, 200ms), 20ms);
  EXPECT_EQ(compute_deduction(tracker, 12100ms, 10ms, 400ms), 150ms);
}

}  // namespace
}  // namespace synctree
