// Which phase curves count as a frequency ramp.
#include "estimation/drift_monitor.hpp"

#include <gtest/gtest.h>

#include <functional>

namespace synctree::estimation {
namespace {

constexpr OscillatorLimits kDeclared{.max_drift_ppb_per_s = 1, .max_wander_ppb = 2};
constexpr double kRampPpbPerS = -80;

double compute_ramp_phase(double time_s) { return kRampPpbPerS * time_s * time_s / 2; }

class DriftMonitorTest : public testing::Test {
 protected:
  /// Adds a fit of each 2 s up to `end_s`. Returns the number of fits that showed a new ramp.
  int add_fits(int end_s, const std::function<double(double)>& compute_phase,
               double floor_shift_ns = 0) {
    int ramp_count = 0;
    for (; time_s < end_s; time_s += 2) {
      const double phase_ns = compute_phase(time_s + 1);
      EnvelopeFit fit{{time_s + 2.0, 0}, static_cast<double>(time_s)};
      fit.envelopes[kUpstream] = {.delay_ns = phase_ns, .margin_ns = 100};
      fit.envelopes[kDownstream] = {.delay_ns = -phase_ns, .margin_ns = 100};
      ramp_count += monitor.add_fit(fit, floor_shift_ns) ? 1 : 0;
    }
    return ramp_count;
  }

  DriftMonitor monitor{kDeclared, 0};
  int time_s = 0;
};

TEST_F(DriftMonitorTest, CoversARampAfterOneDetection) {
  EXPECT_EQ(add_fits(200, compute_ramp_phase), 1);
  EXPECT_GT(monitor.compute_limits().max_drift_ppb_per_s, -1.5 * kRampPpbPerS);
  EXPECT_LT(monitor.compute_limits().max_drift_ppb_per_s, -3 * kRampPpbPerS);
}

TEST_F(DriftMonitorTest, IgnoresStepsOfPhaseAndFrequencyAtAnyTime) {
  for (int step_s = 40; step_s < 44; ++step_s) {
    for (const double step_ppb : {0.0, 500.0, 20'000.0}) {
      for (const double step_ns : {0.0, 3000.0}) {
        time_s = 0;
        const auto compute_phase = [&](double now_s) {
          return now_s < step_s ? 0 : step_ns + step_ppb * (now_s - step_s);
        };
        EXPECT_EQ(add_fits(100, compute_phase), 0) << step_s << " " << step_ppb << " " << step_ns;
      }
    }
  }
}

TEST_F(DriftMonitorTest, IgnoresACurveThatOneMovedFloorExplains) {
  EXPECT_EQ(add_fits(20, compute_ramp_phase, 2 * compute_ramp_phase(20)), 0);
}

TEST_F(DriftMonitorTest, ReturnsToTheDeclaredLimitsWhenTheRateSettles) {
  ASSERT_EQ(add_fits(60, compute_ramp_phase), 1);
  add_fits(90,
           [](double now_s) { return compute_ramp_phase(60) + kRampPpbPerS * 60 * (now_s - 60); });
  EXPECT_EQ(monitor.compute_limits(), kDeclared);
}

TEST_F(DriftMonitorTest, ReturnsToTheDeclaredLimitsAtOnceWhenThePhaseJumpsBack) {
  ASSERT_EQ(add_fits(60, compute_ramp_phase), 1);
  add_fits(62, [](double) { return 0; });
  EXPECT_EQ(monitor.compute_limits(), kDeclared);
}

TEST_F(DriftMonitorTest, KeepsAnInheritedExcessUntilTheRateIsSteady) {
  monitor = {kDeclared, 100};
  EXPECT_EQ(monitor.compute_excess_ppb_per_s(), 100);
  add_fits(20, [](double) { return 0; });
  EXPECT_EQ(monitor.compute_limits(), kDeclared);
}

TEST_F(DriftMonitorTest, AddsNothingOnceTheParentDeclaresTheRamp) {
  ASSERT_EQ(add_fits(60, compute_ramp_phase), 1);
  monitor.set_declared_drift(-2 * kRampPpbPerS);
  EXPECT_EQ(monitor.compute_excess_ppb_per_s(), 0);
}

}  // namespace
}  // namespace synctree::estimation
