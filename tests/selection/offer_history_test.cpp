#include "selection/offer_history.hpp"

#include <gtest/gtest.h>

#include "lab/model/random_stream.hpp"

namespace synctree {
namespace {

constexpr double kDriftPpbPerS = 0.1;

class OfferHistoryTest : public testing::Test {
 protected:
  /// Passes the next second's offer, whose estimate is `phase` ahead of the oscillator.
  Interval add_offer(Interval error_ns, Duration phase = {}) {
    time_ += 1s;
    offer_ = {.anchor = OscillatorTime{time_},
              .estimate = ReferenceTime{time_ + phase},
              .error_ns = error_ns,
              .slow_rate_ppb = {-200, 200},
              .max_drift_ppb_per_s = kDriftPpbPerS};
    return history_.narrow_error(offer_, 5000);
  }
  void fill_history(Interval error_ns) {
    for (int count = 0; count < 600; ++count) add_offer(error_ns);
  }
  void clear_history() { history_.clear(); }

 private:
  Duration time_{};
  TimeMap offer_;
  OfferHistory history_;
};

TEST_F(OfferHistoryTest, ContainsTheTruthOfAnOscillatorAtItsDriftLimit) {
  lab::RandomStream random(1);
  double phase_ns = 0;
  double rate_ppb = 50;
  for (int second = 0; second < 20'000; ++second) {
    const double drift_ppb = second / 700 % 2 == 0 ? kDriftPpbPerS : -kDriftPpbPerS;
    phase_ns += rate_ppb + drift_ppb / 2;
    rate_ppb += drift_ppb;
    // The truth is 2 us above the estimate, and the narrowest offers only just contain it.
    const Duration estimate = round_to_duration(phase_ns - 2000);
    const Interval error_ns = add_offer({-1000, random.draw_uniform({2001, 2500})}, estimate);
    ASSERT_TRUE(error_ns.contains(phase_ns - to_nanoseconds(estimate))) << "second " << second;
  }
}

TEST_F(OfferHistoryTest, CutsAGradualWidening) {
  fill_history({-2000, 2000});
  const Interval error_ns = add_offer({-2500, 1900});
  EXPECT_NEAR(error_ns.low, -2030, 10);
  EXPECT_NEAR(error_ns.high, 1900, 1e-6);
}

TEST_F(OfferHistoryTest, TakesASuddenWideningWholeAndDiscardsEarlierOffers) {
  fill_history({-2000, 2000});
  EXPECT_EQ(add_offer({-2000, 3000}), (Interval{-2000, 3000}));
  EXPECT_EQ(add_offer({-2000, 2500}), (Interval{-2000, 2500}));
}

TEST_F(OfferHistoryTest, LeavesANarrowOfferUnchanged) {
  fill_history({-800, 800});
  EXPECT_EQ(add_offer({-1000, 900}), (Interval{-1000, 900}));
}

TEST_F(OfferHistoryTest, ClearDiscardsEarlierOffers) {
  fill_history({-2000, 2000});
  clear_history();
  EXPECT_EQ(add_offer({-2500, 2500}), (Interval{-2500, 2500}));
}

}  // namespace
}  // namespace synctree
