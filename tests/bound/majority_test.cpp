#include "integrity/majority.hpp"

#include <gtest/gtest.h>

#include <array>

namespace synctree {
namespace {

constexpr Interval kEarlyNs{-100, 100};
constexpr Interval kLateNs{9900, 10'100};
constexpr Interval kBothNs{-12'000, 12'000};

Vote make_vote(Interval time_ns, std::uint64_t grandmaster) {
  return {.time_ns = time_ns, .grandmaster = grandmaster};
}

Vote make_covering_vote(Interval followed_time_ns, std::uint64_t grandmaster) {
  return {.time_ns = kBothNs, .followed_time_ns = followed_time_ns, .grandmaster = grandmaster};
}

TEST(Majority, TieGoesToTheTimeOfMostGrandmasters) {
  const std::array votes{make_vote(kEarlyNs, 1), make_vote(kLateNs, 2),
                         make_covering_vote(kEarlyNs, 3)};
  EXPECT_EQ(find_majority(votes), kEarlyNs);
}

TEST(Majority, WideSourceOfABranchDoesNotOutvoteItsNarrowOne) {
  std::array votes{Vote{.time_ns = kEarlyNs, .branch = 1}, Vote{.time_ns = kBothNs, .branch = 1},
                   Vote{.time_ns = kLateNs, .branch = 2}};
  EXPECT_FALSE(find_majority(votes));
  votes[2].time_ns = kEarlyNs;
  EXPECT_EQ(find_majority(votes), kEarlyNs);
}

TEST(Majority, CoveringSourceOfABranchDoesNotOutvoteItsUndisputedOne) {
  std::array votes{Vote{.time_ns = kEarlyNs, .branch = 1},
                   Vote{.time_ns = kBothNs, .branch = 1, .followed_time_ns = kEarlyNs},
                   Vote{.time_ns = kLateNs, .branch = 2}};
  EXPECT_FALSE(find_majority(votes));
  votes[1].followed_time_ns = kLateNs;
  EXPECT_EQ(find_majority(votes), kLateNs);
}

TEST(Majority, SecondPathToOneGrandmasterBreaksNoTie) {
  const std::array votes{make_vote(kEarlyNs, 1), make_vote(kLateNs, 2),
                         make_covering_vote(kLateNs, 2)};
  EXPECT_EQ(find_majority(votes), kEarlyNs.compute_hull(kLateNs));
}

TEST(Majority, FollowedTimesDoNotOutvoteAnUndisputedSource) {
  const std::array votes{make_vote(kEarlyNs, 1), make_covering_vote(kLateNs, 2),
                         make_covering_vote(kLateNs, 3)};
  EXPECT_TRUE(find_majority(votes).value().covers(kEarlyNs));
}

}  // namespace
}  // namespace synctree
