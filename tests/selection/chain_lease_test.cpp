#include "selection/chain_lease.hpp"

#include <gtest/gtest.h>

namespace synctree {
namespace {

/// Renews `lease` at `now` from a reply whose lease left the grandmaster at `origin`.
Duration renew_lease(ChainLease& lease, ClockIdentity parent, Duration now, Duration origin,
                     ClockIdentity grandmaster = 8, SourceTrust trust = SourceTrust::kAccepted) {
  lease.renew(MonotonicTime{now},
              {.identity = {parent},
               .status = {.grandmaster = {.identity = grandmaster}},
               .request_time = MonotonicTime{now},
               .chain_expiry = MonotonicTime{origin + kLeaseDuration}},
              trust);
  return lease.get_expiry(MonotonicTime{now}).time_since_epoch();
}

TEST(ChainLeaseTest, CountsOnlyLeasesThatAreYoungerThanTheEdge) {
  ChainLease lease;
  EXPECT_EQ(renew_lease(lease, 1, 1000ms, 900ms), 1000ms);
  EXPECT_EQ(renew_lease(lease, 1, 1200ms, 1100ms), 1100ms + kLeaseDuration);
  EXPECT_EQ(renew_lease(lease, 2, 2000ms, 1900ms), 1100ms + kLeaseDuration);
  EXPECT_EQ(renew_lease(lease, 2, 2200ms, 2100ms), 2100ms + kLeaseDuration);
}

TEST(ChainLeaseTest, IgnoresALeaseIssuedDuringAPause) {
  ChainLease lease;
  renew_lease(lease, 1, 1000ms, 900ms);
  renew_lease(lease, 1, 1200ms, 1100ms);
  EXPECT_EQ(renew_lease(lease, 1, 2500ms, 1800ms), 1100ms + kLeaseDuration);
}

TEST(ChainLeaseTest, LocksOnlyOnLeasesThatOneUnnoticedPauseCannotContain) {
  ChainLease lease;
  renew_lease(lease, 1, 1000ms, 900ms);
  renew_lease(lease, 1, 1200ms, 1100ms);
  EXPECT_EQ(renew_lease(lease, 1, 1390ms, 1290ms), 1290ms + kLeaseDuration);
  EXPECT_EQ(lease.get_lock_expiry(MonotonicTime{1390ms}), MonotonicTime{1390ms});
  renew_lease(lease, 1, 1410ms, 1310ms);
  EXPECT_EQ(lease.get_lock_expiry(MonotonicTime{1410ms}), MonotonicTime{1310ms + kLeaseDuration});
}

TEST(ChainLeaseTest, IsolatedLeaseExtendsTheLockToUnderTwoSecondsAfterThePreviousOne) {
  ChainLease lease;
  for (Duration now = 1s; now <= 3s; now += 100ms) {
    renew_lease(lease, 1, now, std::min<Duration>(now, 2s));
  }
  renew_lease(lease, 1, 3100ms, 3000ms);
  const MonotonicTime expiry = lease.get_lock_expiry(MonotonicTime{3100ms});
  EXPECT_GT(expiry, MonotonicTime{2s + kLeaseDuration});
  EXPECT_LT(expiry, MonotonicTime{4s});
}

TEST(ChainLeaseTest, KeepsTheLockWhenEveryRenewalIsLate) {
  ChainLease lease;
  for (Duration now = 1s; now <= 10s; now += 190ms) {
    renew_lease(lease, 1, now, now - 190ms);
    if (now < 2s) continue;
    EXPECT_GT(lease.get_lock_expiry(MonotonicTime{now}), MonotonicTime{now + 1s});
  }
}

TEST(ChainLeaseTest, CountsOnlyLeasesIssuedWhileThePageNamedTheirGrandmaster) {
  ChainLease lease;
  renew_lease(lease, 1, 1000ms, 900ms);
  renew_lease(lease, 1, 1200ms, 1100ms);
  renew_lease(lease, 2, 1300ms, 1200ms, 9);
  EXPECT_EQ(lease.get_grandmaster(), 8);
  EXPECT_EQ(renew_lease(lease, 2, 1450ms, 1350ms, 9), 1100ms + kLeaseDuration);
  EXPECT_EQ(lease.get_grandmaster(), 9);
  EXPECT_EQ(renew_lease(lease, 2, 1600ms, 1500ms, 9), 1500ms + kLeaseDuration);
}

TEST(ChainLeaseTest, DoesNotCarryTheLeaseOfAnUncheckedSourceToAnotherParent) {
  ChainLease lease;
  renew_lease(lease, 1, 1000ms, 900ms);
  EXPECT_EQ(renew_lease(lease, 1, 1200ms, 1100ms, 8, SourceTrust::kUnchecked),
            1100ms + kLeaseDuration);
  EXPECT_EQ(renew_lease(lease, 2, 1300ms, 1200ms), 1300ms);
}

TEST(ChainLeaseTest, IgnoresALeaseIssuedBeforeADelayedPublication) {
  ChainLease lease;
  renew_lease(lease, 1, 1000ms, 900ms);
  lease.check_publication(0, 0);
  EXPECT_EQ(renew_lease(lease, 1, 1100ms, 1050ms), 1100ms);
  lease.check_publication(1, 8);
  EXPECT_EQ(renew_lease(lease, 1, 1200ms, 1150ms), 1150ms + kLeaseDuration);
}

TEST(ChainLeaseTest, ReplyWithoutALeaseProvesNoGrandmaster) {
  ChainLease lease;
  for (Duration now = 1s; now <= 3s; now += 100ms) renew_lease(lease, 1, now, now - 50ms);
  renew_lease(lease, 1, 3100ms, 3100ms - kLeaseDuration, 9);
  EXPECT_EQ(lease.get_grandmaster(), 8);
}

TEST(ChainLeaseTest, RevokesTheLeaseAtTheEndOfADispute) {
  ChainLease lease;
  renew_lease(lease, 1, 1000ms, 900ms);
  EXPECT_EQ(renew_lease(lease, 1, 1200ms, 1100ms, 8, SourceTrust::kDisputed),
            1100ms + kLeaseDuration);
  EXPECT_EQ(renew_lease(lease, 1, 1300ms, 1200ms), 1300ms);
}

}  // namespace
}  // namespace synctree
