#include "selection/offer_centering.hpp"

#include <gtest/gtest.h>

namespace synctree {
namespace {

class OfferCenteringTest : public testing::Test {
 protected:
  /// Offers `error_ns` each second for `duration`, and returns the last shift of the estimate.
  Duration repeat_offer(Interval error_ns, Duration duration) {
    TimeMap result;
    for (const MonotonicTime end = now_ + duration; now_ < end; now_ += 1s) {
      result = centering_.center_offer(now_, {.error_ns = error_ns}, 5000);
      EXPECT_EQ(result.error_ns.shift(to_nanoseconds(result.estimate.time_since_epoch())),
                error_ns);
    }
    return result.estimate.time_since_epoch();
  }

 private:
  MonotonicTime now_{100s};
  OfferCentering centering_;
};

TEST_F(OfferCenteringTest, SeparateShortExcessesKeepTheBestEstimate) {
  for (int burst_index = 0; burst_index < 5; ++burst_index) {
    EXPECT_EQ(repeat_offer({-7000, 2000}, 10s), 0ns);
    EXPECT_EQ(repeat_offer({-4900, 2000}, 25s), 0ns);
  }
}

TEST_F(OfferCenteringTest, LastingExcessMovesTheEstimateUntilTheIntervalNarrows) {
  EXPECT_EQ(repeat_offer({-7000, 2000}, 21s), -2500ns);
  EXPECT_EQ(repeat_offer({-2500, 2000}, 1s), 0ns);
}

TEST_F(OfferCenteringTest, LockThatIsTooShortDoesNotRestartTheDelay) {
  repeat_offer({-3000, 6000}, 10s);
  repeat_offer({-3000, 4900}, 9s);
  EXPECT_EQ(repeat_offer({-3000, 6000}, 2s), 1500ns);
}

TEST_F(OfferCenteringTest, IntervalThatCannotFitKeepsTheBestEstimate) {
  EXPECT_EQ(repeat_offer({-9000, 2000}, 60s), 0ns);
}

}  // namespace
}  // namespace synctree
