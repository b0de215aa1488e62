#include "linux/udp/next_hop_cache.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace synctree {
namespace {

using testing::Pointee;

constexpr MacAddress kFirstRouter{2, 0, 0, 0, 0, 1};
constexpr MacAddress kSecondRouter{2, 0, 0, 0, 0, 2};
constexpr IpAddress kLocalAddress{1};
constexpr MonotonicTime kStartTime{100s};
constexpr unsigned kClientCount = 1000;

/// Eight clients share an address.
Endpoint make_client(unsigned index) {
  Endpoint client{.event_port = static_cast<std::uint16_t>(1000 + 2 * (index % 8))};
  boost::endian::store_big_u32(client.address.data(), index / 8);
  return client;
}

class NextHopCacheTest : public testing::Test {
 protected:
  NextHopCacheTest() {
    for (unsigned index = 0; index < kClientCount; ++index) {
      cache.store_next_hop(make_client(index), kLocalAddress, kFirstRouter, kStartTime);
    }
  }

  [[nodiscard]] unsigned count_valid_entries(MonotonicTime now) const {
    unsigned count = 0;
    for (unsigned index = 0; index < kClientCount; ++index) {
      if (cache.find_next_hop(make_client(index), kLocalAddress, now) != nullptr) ++count;
    }
    return count;
  }

  NextHopCache cache{1};
};

TEST_F(NextHopCacheTest, FindsOnlyStoredClients) {
  EXPECT_THAT(cache.find_next_hop(make_client(7), kLocalAddress, kStartTime),
              Pointee(kFirstRouter));
  EXPECT_EQ(cache.find_next_hop(make_client(kClientCount), kLocalAddress, kStartTime), nullptr);
  EXPECT_EQ(cache.find_next_hop(make_client(7), IpAddress{2}, kStartTime), nullptr);
  EXPECT_EQ(cache.find_next_hop({make_client(7).address, 319}, kLocalAddress, kStartTime), nullptr);
}

TEST_F(NextHopCacheTest, SpreadsTheExpiriesOfEntriesStoredTogether) {
  EXPECT_EQ(count_valid_entries(kStartTime + 1499ms), kClientCount);
  EXPECT_NEAR(count_valid_entries(kStartTime + 1675ms), 500, 100);
  EXPECT_EQ(count_valid_entries(kStartTime + 1850ms), 0);
}

TEST_F(NextHopCacheTest, RenewedEntriesExpireAtAnEvenRateAndOnceInEachPeriod) {
  constexpr Duration kStep = 185ms;
  for (int step = 10; step < 50; ++step) {
    const MonotonicTime now = kStartTime + step * kStep;
    const double expected_count = step == 10 ? 0 : 0.9 * kClientCount;
    EXPECT_NEAR(count_valid_entries(now), expected_count, 40);
    for (unsigned index = 0; index < kClientCount; ++index) {
      if (cache.find_next_hop(make_client(index), kLocalAddress, now) == nullptr)
        cache.store_next_hop(make_client(index), kLocalAddress, kFirstRouter, now);
    }
    EXPECT_EQ(count_valid_entries(now + 1850ms), 0);
  }
}

TEST_F(NextHopCacheTest, OneReroutedClientRemovesAllEntriesWithItsPreviousNextHop) {
  const Endpoint other_client = make_client(kClientCount);
  cache.store_next_hop(other_client, kLocalAddress, kSecondRouter, kStartTime);
  cache.store_next_hop(make_client(7), kLocalAddress, kSecondRouter, kStartTime);
  EXPECT_EQ(count_valid_entries(kStartTime), 1);
  EXPECT_THAT(cache.find_next_hop(make_client(7), kLocalAddress, kStartTime),
              Pointee(kSecondRouter));
  EXPECT_THAT(cache.find_next_hop(other_client, kLocalAddress, kStartTime), Pointee(kSecondRouter));
}

TEST_F(NextHopCacheTest, DoesNotGrowWithClientsThatHaveLeft) {
  for (unsigned index = 0; index < 100 * kClientCount; ++index) {
    cache.store_next_hop(make_client(index), kLocalAddress, kFirstRouter,
                         kStartTime + index * 10ms);
  }
  EXPECT_LT(cache.get_capacity(), kClientCount);
}

}  // namespace
}  // namespace synctree
