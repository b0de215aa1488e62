// The relative bound in worlds whose every error is at its limit, with either sign.
#include <gtest/gtest.h>

#include <bitset>

#include "neighbor/relative_bound.hpp"

namespace synctree {
namespace {

constexpr double kToleranceNs = 0.6;
constexpr AnchorId kRelay{7, 1};

/// A clock as a function of another, with a constant drift.
struct ModelClock {
  long double offset_ns = 0;
  long double rate_ppb = 0;
  long double drift_ppb_per_s = 0;

  [[nodiscard]] long double read_ns(long double time_ns) const {
    const long double time_s = time_ns * 1e-9L;
    return time_ns + offset_ns + (rate_ppb + drift_ppb_per_s * time_s / 2) * time_s;
  }

  /// The truth is at the upper or lower end of each interval, by the two signs.
  [[nodiscard]] Relation make_corner(double error_ns, double rate_error_ppb) const {
    const auto make_range = [](double width) { return Interval{}.compute_hull({width, width}); };
    return make_relation({}, RemoteTime{round_to_duration(static_cast<double>(offset_ns))},
                         make_range(error_ns),
                         make_range(rate_error_ppb).shift(static_cast<double>(rate_ppb)),
                         std::abs(static_cast<double>(drift_ppb_per_s)), Assurance::kProven)
        .value();
  }
};

template <typename Time>
void expect_contains(const ClockSet<Time>& set, long double time_ns, long double expected_ns) {
  const OscillatorTime time{Duration{std::llrint(time_ns)}};
  const auto expected =
      Duration{std::llrint(expected_ns + (time.time_since_epoch().count() - time_ns))};
  const Interval error_ns = set.extrapolate(time).compute_error_ns(Time{expected});
  EXPECT_TRUE(error_ns.widen(kToleranceNs).contains(0))
      << "at " << time_ns << " ns: " << error_ns.low << " to " << error_ns.high;
}

/// Calls `check` with each combination of `kSignCount` signs.
template <std::size_t kSignCount>
void visit_signs(auto check) {
  for (unsigned bits = 0; bits < 1U << kSignCount; ++bits)
    check([&](std::size_t index) { return std::bitset<kSignCount>(bits)[index] ? 1.0 : -1.0; });
}

TEST(NeighborRelationTest, CompositionContainsTheChain) {
  visit_signs<8>([](auto sign) {
    const ModelClock first{3e9, 2e6 * sign(0), 30 * sign(1)};
    const ModelClock second{-4e9, 2e6 * sign(2), 20 * sign(3)};
    const Relation result = compose_relations(first.make_corner(200 * sign(4), 10 * sign(5)),
                                              second.make_corner(100 * sign(6), 5 * sign(7)))
                                .value();
    for (const long double time_ns : {0.0L, 1e9L, 1e11L})
      expect_contains(result, time_ns, second.read_ns(first.read_ns(time_ns)));
  });
}

TEST(NeighborRelationTest, InverseContainsTheLocalClock) {
  for (const double error_ns : {300.0, 1e8}) {
    visit_signs<4>([&](auto sign) {
      const ModelClock clock{5e9, 4e6 * sign(0), 30 * sign(1)};
      const Relation inverse =
          invert_relation(clock.make_corner(error_ns * sign(2), 10 * sign(3))).value();
      for (const long double time_ns : {0.0L, 1e9L, 1e11L})
        expect_contains(inverse, clock.read_ns(time_ns), time_ns);
    });
  }
}

TEST(NeighborRelationTest, RelationOfALinkIncludesItsWanderAndDrift) {
  const LinkSet link{{}, {}, {}, {}, {1000, 2, 5}};
  expect_contains(make_relation(link).value(), 1e10L, 1e10L + 5 * 10 + 2 * 50);
}

TEST(NeighborRelationTest, RelationBeyondTheSecondOrderLimitsIsDiscarded) {
  EXPECT_FALSE(make_relation(LinkSet{{}, {}, {}, {0, 6e6}, {}}));
  EXPECT_FALSE(make_relation(LinkSet{{}, {}, {-1e18, 0}, {}, {}}));
}

TEST(NeighborRelationTest, IntersectionAgesByTheLargerDrift) {
  const ModelClock clock{0, 0, 10};
  RelationCombiner combiner(
      ModelClock{}.make_corner(100, 0).compute_hull(ModelClock{}.make_corner(0, 1)));
  combiner.add_relation(clock.make_corner(-100, 0));
  EXPECT_LT(combiner.get_result().get_radius_ns(), 1);
  expect_contains(combiner.get_result(), 1e10L, clock.read_ns(1e10L));
}

TEST(NeighborRelationTest, ContradictingRelationsGiveTheirHull) {
  RelationCombiner combiner(ModelClock{0}.make_corner(100, 1));
  combiner.add_relation(ModelClock{900}.make_corner(100, 1));
  combiner.add_relation(ModelClock{950}.make_corner(10, 1));
  for (const long double expected_ns : {0.0L, 1000.0L})
    expect_contains(combiner.get_result(), 0, expected_ns);
}

/// Two radios with ideal oscillators below one relay. Their clocks read as their oscillators.
class NeighborRecordTest : public testing::Test {
 protected:
  [[nodiscard]] NeighborRecord derive_record() const {
    return derive_neighbor_record(own_anchors,
                                  decode_relation_item(encode_relation_item(item)).value());
  }

  [[nodiscard]] NeighborReading read_neighbor(Duration time) {
    sample.oscillator_time = OscillatorTime{time};
    return derive_record().compute_reading(sample);
  }

  std::vector<Anchor> own_anchors{{kRelay, 1, {}, ModelClock{1e9}.make_corner(100, 0)}};
  RelationItem item{.kind = RelationKind::kCommitment,
                    .commitment = {.offset_ns = {-30, 50},
                                   .rates_ppb = {-100, 200},
                                   .expiry = OscillatorTime{1s}},
                    .anchors = {{kRelay, 1, {}, ModelClock{1e9}.make_corner(40, 0)}}};
  PageSample sample = [] {
    PageSample locked;
    locked.record.has_locked = true;
    return locked;
  }();
};

TEST_F(NeighborRecordTest, OffsetIsTheSumOfBothLinksAndTheEnvelope) {
  const NeighborReading reading = read_neighbor(500ms);
  EXPECT_EQ(reading.condition, NeighborCondition::kCommitted);
  EXPECT_NEAR(reading.offset_ns.value().low, -40 - 30 - 50 - 2, 0.1);
  EXPECT_NEAR(reading.offset_ns.value().high, 100 + 50 + 100 + 2, 0.1);
}

TEST_F(NeighborRecordTest, BoundGrowsAtBothSlewCapsAfterTheExpiry) {
  const NeighborReading reading = read_neighbor(3s);
  EXPECT_EQ(reading.condition, NeighborCondition::kExpired);
  EXPECT_TRUE(reading.offset_ns.value().covers({-400'000, 400'000}));
  EXPECT_LT(reading.get_bound_ns(), 430'000);
}

TEST_F(NeighborRecordTest, ExpiryAllowsForTheErrorAndTheRateOfTheOscillators) {
  own_anchors[0].relation = ModelClock{1e9}.make_corner(2e8, 4e6);
  EXPECT_EQ(read_neighbor(799ms).condition, NeighborCondition::kExpired);
}

TEST_F(NeighborRecordTest, BoundCoversAJumpAndTheOwnPhc) {
  const double bound_ns = read_neighbor(0s).get_bound_ns();
  sample.jump_error_ns = 700;
  sample.phc = PhcSample{.time = PhcTime{300ns}, .segment = {.start = PhcTime{300ns}}};
  EXPECT_NEAR(read_neighbor(0s).get_bound_ns(), bound_ns + 1000, 0.1);
}

TEST_F(NeighborRecordTest, RecordOfAnotherEpochHasNoBound) {
  sample.record.epoch = 1;
  EXPECT_FALSE(read_neighbor(0s).offset_ns);
  sample.record = {.has_locked = true, .oscillator_epoch = 1};
  EXPECT_FALSE(read_neighbor(0s).offset_ns);
}

TEST_F(NeighborRecordTest, AnotherRunOfTheRelayOscillatorIsNoCommonAnchor) {
  ++item.anchors[0].id.oscillator_epoch;
  EXPECT_EQ(read_neighbor(0s).condition, NeighborCondition::kNoRelation);
}

TEST_F(NeighborRecordTest, TrueTimeNeverCutsASetOfTheRelays) {
  const Interval expected_ns = read_neighbor(0s).offset_ns.value();
  own_anchors.push_back({.relation = ModelClock{90}.make_corner(500, 0)});
  item.anchors.push_back({.relation = ModelClock{}.make_corner(0, 0)});
  EXPECT_EQ(read_neighbor(0s).offset_ns, expected_ns);
  EXPECT_FALSE(derive_record().needs_true_time);

  own_anchors.erase(own_anchors.begin());
  EXPECT_TRUE(derive_record().needs_true_time);
  EXPECT_NEAR(read_neighbor(0s).get_bound_ns(), 590 + 50 + 2, 0.1);
}

TEST_F(NeighborRecordTest, TruncatedItemIsRejected) {
  const std::vector<std::uint8_t> data = encode_relation_item(item);
  for (std::size_t size = 0; size < data.size(); ++size)
    EXPECT_FALSE(decode_relation_item(std::span(data).first(size))) << size;
}

}  // namespace
}  // namespace synctree
