// Which fitted gaps verify a route whose tracked gap is 10,000 ns.
#include "path/route_evidence.hpp"

#include <gtest/gtest.h>

namespace synctree {
namespace {

class RouteEvidenceTest : public testing::Test {
 protected:
  void add_exchange(double gap_ns, double excess_width_ns = 0) {
    evidence_.add_width(Duration{1s} / 16, excess_width_ns, limits_);
    evidence_.add_gaps({RoundTrip{.gap_ns = gap_ns}});
  }
  void add_gaps(double gap_ns, int exchange_count) {
    for (int index = 0; index < exchange_count; ++index) add_exchange(gap_ns);
  }
  void add_scattered_gaps() {
    for (int index = 0; index < 16; ++index) add_exchange(11'000 + 200 * index);
  }

  GapLimits limits_{.max_gap_ns = 10'600, .tracked_gap_ns = 10'000, .tolerance_ns = 80};
  RouteEvidence evidence_;
};

TEST_F(RouteEvidenceTest, OnlyTheTrackedGapVerifiesTheRoute) {
  for (const double gap_ns : {9700, 9900, 9950, 10'050, 10'100, 10'300}) {
    evidence_ = {};
    for (int exchange_count = 1; exchange_count <= 40; ++exchange_count) {
      add_exchange(gap_ns);
      ASSERT_EQ(evidence_.is_verified(), exchange_count >= 3 && std::abs(gap_ns - 10'000) < 80)
          << gap_ns;
    }
  }
}

TEST_F(RouteEvidenceTest, RouteWithoutATrackedGapNeedsAnotherSource) {
  limits_.tracked_gap_ns.reset();
  add_gaps(10'000, 40);
  EXPECT_FALSE(evidence_.is_verified());
  evidence_.add_agreement();
  EXPECT_TRUE(evidence_.is_confirmed());
}

TEST_F(RouteEvidenceTest, LowerGapEndsAProvisionalVerification) {
  add_scattered_gaps();
  add_exchange(10'000);
  EXPECT_FALSE(evidence_.is_verified());
  add_exchange(10'010);
  EXPECT_TRUE(evidence_.is_verified());
  EXPECT_FALSE(evidence_.is_confirmed());
  add_exchange(9700);
  EXPECT_FALSE(evidence_.is_verified());
}

TEST_F(RouteEvidenceTest, EarlierGapsCountUnlessTheSetWasFarTooWide) {
  for (const double excess_width_ns : {3000, 5000}) {
    evidence_ = {};
    add_gaps(10'000, 16);
    add_exchange(15'000, excess_width_ns);
    add_exchange(15'000);
    EXPECT_FALSE(evidence_.is_verified());
    add_exchange(10'000);
    EXPECT_EQ(evidence_.is_verified(), excess_width_ns == 3000);
  }
}

}  // namespace
}  // namespace synctree
