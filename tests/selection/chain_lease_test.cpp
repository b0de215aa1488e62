#include "selection/chain_lease.hpp"

#include <gtest/gtest.h>

namespace synctree {
namespace {

/// Renews `lease` at `now` from a reply whose lease left the grandmaster at `origin`.
Duration renew_lease(ChainLease& lease, ClockIdentity parent, Duration now, Duration origin) {
  lease.renew(MonotonicTime{now}, {.identity = {parent},
                                   .request_time = MonotonicTime{now},
                                   .chain_expiry = MonotonicTime{origin + kLeaseDuration}});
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

}  // namespace
}  // namespace synctree
