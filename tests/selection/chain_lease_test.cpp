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

/// Returns a lease whose edge to parent 1 has outlasted an unnoticed pause at 1 s.
ChainLease make_lease() {
  ChainLease lease;
  renew_lease(lease, 1, 1s - kMaxUnnoticedPause, 0s);
  return lease;
}

TEST(ChainLeaseTest, CountsOnlyLeasesThatAreYoungerThanTheEdge) {
  ChainLease lease = make_lease();
  EXPECT_EQ(renew_lease(lease, 1, 1000ms, 900ms), 1000ms);
  EXPECT_EQ(renew_lease(lease, 1, 1200ms, 1100ms), 1100ms + kLeaseDuration);
  EXPECT_EQ(renew_lease(lease, 2, 2000ms, 1900ms), 1100ms + kLeaseDuration);
  EXPECT_EQ(renew_lease(lease, 2, 2200ms, 2100ms), 1100ms + kMaxUnnoticedPause + kLeaseDuration);
  EXPECT_EQ(renew_lease(lease, 2, 2300ms, 2200ms), 2200ms + kLeaseDuration);
}

TEST(ChainLeaseTest, CountsEachLeaseWholeAtOneExchangeASecondAndWithLateTicks) {
  ChainLease lease = make_lease();
  for (Duration now = 1s; now <= 10s; now += 190ms) {
    const Duration origin = std::chrono::floor<std::chrono::seconds>(now);
    EXPECT_EQ(renew_lease(lease, 1, now, origin), origin + kLeaseDuration);
  }
}

TEST(ChainLeaseTest, IgnoresALeaseIssuedDuringAPause) {
  ChainLease lease = make_lease();
  renew_lease(lease, 1, 1000ms, 900ms);
  renew_lease(lease, 1, 1200ms, 1100ms);
  EXPECT_EQ(renew_lease(lease, 1, 2500ms, 1800ms), 1100ms + kLeaseDuration);
}

TEST(ChainLeaseTest, CountsOnlyLeasesIssuedWhileThePageNamedTheirGrandmaster) {
  ChainLease lease = make_lease();
  renew_lease(lease, 1, 1000ms, 900ms);
  renew_lease(lease, 1, 1200ms, 1100ms);
  renew_lease(lease, 2, 1300ms, 1200ms, 9);
  EXPECT_EQ(lease.get_grandmaster(), 8);
  EXPECT_EQ(renew_lease(lease, 2, 1450ms, 1350ms, 9), 1100ms + kLeaseDuration);
  EXPECT_EQ(lease.get_grandmaster(), 9);
  EXPECT_EQ(renew_lease(lease, 2, 1600ms, 1500ms, 9), 1500ms + kLeaseDuration);
}

TEST(ChainLeaseTest, DoesNotCarryTheLeaseOfAnUncheckedSourceToAnotherParent) {
  ChainLease lease = make_lease();
  renew_lease(lease, 1, 1000ms, 900ms);
  EXPECT_EQ(renew_lease(lease, 1, 1200ms, 1100ms, 8, SourceTrust::kUnchecked),
            1100ms + kLeaseDuration);
  EXPECT_EQ(renew_lease(lease, 2, 1300ms, 1200ms), 1300ms);
}

TEST(ChainLeaseTest, IgnoresALeaseIssuedBeforeADelayedPublication) {
  ChainLease lease = make_lease();
  renew_lease(lease, 1, 1000ms, 900ms);
  lease.check_publication(0, 0);
  EXPECT_EQ(renew_lease(lease, 1, 1100ms, 1050ms), 1100ms);
  lease.check_publication(1, 8);
  EXPECT_EQ(renew_lease(lease, 1, 1280ms, 1250ms), 1280ms);
  EXPECT_EQ(renew_lease(lease, 1, 1400ms, 1350ms), 1350ms + kLeaseDuration);
}

TEST(ChainLeaseTest, DelayedPublicationOfAGrandmasterKeepsTheEdge) {
  ChainLease lease = make_lease();
  renew_lease(lease, 1, 1000ms, 900ms);
  renew_lease(lease, 1, 1200ms, 1100ms);
  renew_lease(lease, 1, 1300ms, 1200ms, 9);
  lease.check_publication(1, 8);
  EXPECT_EQ(renew_lease(lease, 1, 1350ms, 1320ms, 9), 1100ms + kLeaseDuration);
  lease.check_publication(1, 9);
  EXPECT_EQ(renew_lease(lease, 1, 1380ms, 1340ms, 9), 1100ms + kLeaseDuration);
  EXPECT_EQ(renew_lease(lease, 1, 1400ms, 1360ms, 9), 1360ms + kLeaseDuration);
}

TEST(ChainLeaseTest, ReplyWithoutALeaseProvesNoGrandmaster) {
  ChainLease lease;
  for (Duration now = 1s; now <= 3s; now += 100ms) renew_lease(lease, 1, now, now - 50ms);
  renew_lease(lease, 1, 3100ms, 3100ms - kLeaseDuration, 9);
  EXPECT_EQ(lease.get_grandmaster(), 8);
}

TEST(ChainLeaseTest, RevokesTheLeaseAtTheEndOfADispute) {
  ChainLease lease = make_lease();
  renew_lease(lease, 1, 1000ms, 900ms);
  EXPECT_EQ(renew_lease(lease, 1, 1200ms, 1100ms, 8, SourceTrust::kDisputed),
            1100ms + kLeaseDuration);
  EXPECT_EQ(renew_lease(lease, 1, 1300ms, 1200ms), 1300ms);
}

}  // namespace
}  // namespace synctree
