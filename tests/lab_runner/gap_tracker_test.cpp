#include "lab/hosts/gap_tracker.hpp"

#include <gmock/gmock.h>

namespace synctree::lab {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(GapTracker, AcceptsEachDatagramOnceInAnyOrder) {
  GapTracker gaps;
  for (const std::uint64_t sequence : {2, 0, 3, 1}) {
    EXPECT_TRUE(gaps.accept_sequence(sequence));
    EXPECT_FALSE(gaps.accept_sequence(sequence));
  }
  EXPECT_THAT(gaps.take_requests(MonotonicTime{1s}), IsEmpty());
}

TEST(GapTracker, RequestsAGapThreeTimesAndStillAcceptsItLater) {
  GapTracker gaps;
  ASSERT_TRUE(gaps.accept_sequence(1));
  for (const Duration time : {1s, 2s, 3s}) {
    EXPECT_THAT(gaps.take_requests(MonotonicTime{time}), ElementsAre(0));
    EXPECT_THAT(gaps.take_requests(MonotonicTime{time + 1ms}), IsEmpty());
  }
  EXPECT_THAT(gaps.take_requests(MonotonicTime{4s}), IsEmpty());
  EXPECT_TRUE(gaps.accept_sequence(0));
}

TEST(GapTracker, HugeGapTakesBoundedMemory) {
  GapTracker gaps;
  ASSERT_TRUE(gaps.accept_sequence(std::uint64_t{1} << 60U));
  EXPECT_LT(gaps.take_requests(MonotonicTime{1s}).size(), 10'000);
  EXPECT_FALSE(gaps.accept_sequence(0));
}

}  // namespace
}  // namespace synctree::lab
