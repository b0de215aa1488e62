// When the refusal of a grandmaster ends.
#include "selection/fault_history.hpp"

#include <gtest/gtest.h>

#include "core/restored_time.hpp"

namespace synctree {
namespace {

/// Returns a map whose bound grows by 100 ns each second.
TimeMap make_map(Duration time, Duration offset, double bound_ns) {
  return {.anchor = OscillatorTime{time},
          .estimate = ReferenceTime{time + offset},
          .error_ns = {-bound_ns, bound_ns},
          .slow_rate_ppb = {-100, 100}};
}

/// Restores the refusal of an offer 5 us off from a page, and checks `offer` against it.
bool is_refused_after_restart(const TimeMap& offer) {
  const TimeMap covering = make_map(0s, 0ns, 5500);
  const Dispute dispute{make_map(0s, 0ns, 500), make_map(0s, 5us, 500), 1};
  FaultHistory history;
  const Dispute restored = Dispute::from_record(dispute.to_record(covering), covering);
  HeldClock held_clock({});
  held_clock.reset(restored.held_time);
  history.refuse_offer(MonotonicTime{0s}, restored.refused_time, held_clock);
  history.check_offer(MonotonicTime{offer.anchor.time_since_epoch()}, {}, offer);
  return history.is_contradicted();
}

// After 200 s the held interval contains every one of these offers.
TEST(RefusalTest, EndsWhenTheOfferMovesBack) {
  EXPECT_FALSE(is_refused_after_restart(make_map(200s, 1us, 500)));
}

TEST(RefusalTest, LastsWhileTheOfferStays) {
  EXPECT_TRUE(is_refused_after_restart(make_map(200s, 5us, 500)));
}

TEST(RefusalTest, LastsWhenTheOfferMovesAway) {
  EXPECT_TRUE(is_refused_after_restart(make_map(200s, 15us, 500)));
}

TEST(RefusalTest, LastsWhileTheOfferIsTooWideToShowAMove) {
  EXPECT_TRUE(is_refused_after_restart(make_map(200s, 0us, 20'000)));
}

}  // namespace
}  // namespace synctree
