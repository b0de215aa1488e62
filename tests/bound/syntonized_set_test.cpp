// An oscillator at the limits of its frequency reference, and at its own after each loss.
#include <gtest/gtest.h>

#include "integrity/frequency_reference.hpp"
#include "proof/source_limits.hpp"

namespace synctree {
namespace {

constexpr OscillatorLimits kOwnLimits{5000, 1, 10};
constexpr FrequencyReferenceLimits kLimits{{2, 0, 3}, 5};
constexpr double kReferenceRatePpb = 2 + 3;
constexpr double kMeasurementErrorNs = 10;

/// The parameter is the sign of every rate. The timer clock is 0.1% slow.
class FrequencyReferenceTest : public testing::TestWithParam<int> {
 protected:
  [[nodiscard]] static MonotonicTime read_timer(double time_s) {
    return MonotonicTime{from_seconds(0.999 * time_s)};
  }
  [[nodiscard]] Instant get_now() const {
    return {OscillatorTime{from_seconds(time_s)}, read_timer(time_s)};
  }
  [[nodiscard]] ReferenceTime get_true_time() const {
    return ReferenceTime{from_seconds(time_s) + round_to_duration(GetParam() * phase_ns)};
  }

  /// After a loss, the fast part goes from one limit to the other, and the slow part drifts.
  void advance_time(double duration_s) {
    phase_ns += kReferenceRatePpb * duration_s;
    if (loss_time_s) {
      phase_ns += (2 * kOwnLimits.max_wander_ppb +
                   kOwnLimits.max_drift_ppb_per_s * (time_s - *loss_time_s + duration_s / 2)) *
                  duration_s;
    }
    time_s += duration_s;
  }
  /// Returns the node's set, if its sources give true time within `error_ns`.
  TimeSet decide_time(double error_ns = 1e9) {
    TimeSet set{get_now().oscillator, get_true_time(), Interval{}.widen(error_ns),
                Interval{}.widen(kOwnLimits.max_offset_ppb), kOwnLimits};
    is_consistent = reference.narrow_set(get_now().monotonic, generation, set);
    return set;
  }
  void add_report(double start_s, double end_s) {
    EXPECT_TRUE(reference.add_report(get_now(), {read_timer(start_s), read_timer(end_s)}));
  }
  /// Decides and reports four times a second.
  void run_node(double duration_s, double error_ns = 1e9, double report_start_s = 0) {
    for (int step = 0; step < 4 * duration_s; ++step) {
      advance_time(0.25);
      add_report(report_start_s, time_s);
      expect_truth(error_ns);
    }
  }
  /// Returns the distance from true time to the nearer end of the set.
  double expect_truth(double error_ns = 1e9) {
    const Interval range_ns = decide_time(error_ns).compute_error_ns(get_true_time());
    EXPECT_TRUE(is_consistent && range_ns.widen(1).contains(0)) << "at " << time_s << " s";
    return std::min(-range_ns.low, range_ns.high);
  }

  FrequencyReference reference{kLimits};
  FrequencyReference::Generation generation;
  double time_s = 0;
  double phase_ns = 0;
  std::optional<double> loss_time_s;
  bool is_consistent = true;
};

INSTANTIATE_TEST_SUITE_P(Sign, FrequencyReferenceTest, testing::Values(-1, 1));

TEST_P(FrequencyReferenceTest, SetIsTrueAndTightThroughALossThatIsDetectedAtTheLimit) {
  run_node(1, kMeasurementErrorNs);
  run_node(1000);
  loss_time_s = time_s;
  run_node(kLimits.max_detection_s);
  advance_time(100);
  EXPECT_LT(expect_truth(), 20);
}

TEST_P(FrequencyReferenceTest, LateReportConfirmsNothingAfterItsEnd) {
  run_node(20, kMeasurementErrorNs);
  loss_time_s = time_s;
  const double end_s = time_s + kLimits.max_detection_s;
  advance_time(300);
  add_report(0, end_s);
  expect_truth();
}

TEST_P(FrequencyReferenceTest, ReportAfterAPauseRemovesTheGrowthOfThePause) {
  run_node(20, kMeasurementErrorNs);
  advance_time(300);
  EXPECT_GT(decide_time().get_radius_ns(), 45'000);
  add_report(0, time_s);
  EXPECT_LT(decide_time().get_radius_ns(), 1700);
}

TEST_P(FrequencyReferenceTest, SpanAfterAGapDoesNotCoverIt) {
  run_node(20, kMeasurementErrorNs);
  loss_time_s = time_s;
  advance_time(10);
  expect_truth();
  loss_time_s.reset();
  const double radius_ns = decide_time().get_radius_ns();
  run_node(100, 1e9, time_s);
  EXPECT_LT(decide_time().get_radius_ns(), radius_ns + 800);
}

TEST_P(FrequencyReferenceTest, SetsAfterTheConfirmedSpanWaitForAReport) {
  run_node(20, kMeasurementErrorNs);
  loss_time_s = time_s;
  run_node(kLimits.max_detection_s, 1);
  EXPECT_EQ(reference.get_state(get_now().monotonic), FrequencyReferenceState::kConfirmed);
}

TEST_P(FrequencyReferenceTest, SetCoversAJump) {
  run_node(20, kMeasurementErrorNs);
  phase_ns += 5000;
  reference.cover_jump(5000);
  run_node(20);
  EXPECT_LT(decide_time().get_radius_ns(), 6000);
}

TEST_P(FrequencyReferenceTest, WithdrawalDiscardsTheEarlierSets) {
  run_node(20, kMeasurementErrorNs);
  ASSERT_TRUE(reference.export_set(generation));
  ++std::get<0>(generation);
  EXPECT_FALSE(reference.export_set(generation));
  phase_ns += 5000;
  run_node(20);
}

TEST_P(FrequencyReferenceTest, ContradictedReferenceIsUnusedUntilItsNextAcquisition) {
  run_node(20, kMeasurementErrorNs);
  phase_ns += 5000;
  EXPECT_EQ(decide_time(kMeasurementErrorNs).get_radius_ns(), kMeasurementErrorNs);
  EXPECT_FALSE(is_consistent);
  run_node(20, kMeasurementErrorNs);
  EXPECT_EQ(reference.get_state(get_now().monotonic), FrequencyReferenceState::kContradicted);
  EXPECT_EQ(decide_time().get_radius_ns(), 1e9);
  run_node(20, kMeasurementErrorNs, time_s);
  EXPECT_EQ(reference.get_state(get_now().monotonic), FrequencyReferenceState::kConfirmed);
  EXPECT_LT(decide_time().get_radius_ns(), 300);
}

TEST(FrequencyReferenceLimitsTest, OnlyAWeakerOrRemovedDeclarationRevokes) {
  const auto is_revoked = [](std::optional<FrequencyReferenceLimits> declared,
                             std::optional<FrequencyReferenceLimits> earlier) {
    return find_revocation({.frequency_reference = declared}, {.frequency_reference = earlier}, 0)
        .has_value();
  };
  EXPECT_FALSE(is_revoked(kLimits, std::nullopt));
  EXPECT_FALSE(is_revoked({{{1, 0, 3}, 4}}, kLimits));
  EXPECT_TRUE(is_revoked({{{2, 0, 4}, 5}}, kLimits));
  EXPECT_TRUE(is_revoked({{{2, 0, 3}, 6}}, kLimits));
  EXPECT_TRUE(is_revoked(std::nullopt, kLimits));
}

}  // namespace
}  // namespace synctree
