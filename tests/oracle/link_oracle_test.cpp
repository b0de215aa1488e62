#include "lab/oracle/link_oracle.hpp"

#include <gmock/gmock.h>

namespace synctree::lab {
namespace {

using testing::DoubleNear;

constexpr OscillatorLimits kPerfectOscillator{0, 0, 0};

auto is_range(double low, double high) {
  return testing::Optional(testing::FieldsAre(DoubleNear(low, 2e-3), DoubleNear(high, 2e-3)));
}

/// Both clocks read true time, and the floor is 10 us in each direction.
class LinkOracleTest : public testing::Test {
 protected:
  void add_exchange(Duration time, Duration down_queue = 0s, Duration up_queue = 0s) {
    samples_.push_back({kDownstream, OscillatorTime{time}, RemoteTime{time - 10us - down_queue}});
    samples_.push_back({kUpstream, OscillatorTime{time}, RemoteTime{time + 10us + up_queue}});
  }
  [[nodiscard]] LinkOracle make_oracle(Duration time) const {
    return {limits_, samples_, OscillatorTime{time}, RemoteTime{time}};
  }

  LinkLimits limits_{.path = {.max_asymmetry_ns = 100, .min_round_trip_ns = 20'000},
                     .local_oscillator = kPerfectOscillator,
                     .remote_oscillator = kPerfectOscillator};
  std::vector<Sample> samples_;
};

TEST_F(LinkOracleTest, UndeclaredPathLeavesTheRoundTrip) {
  limits_.path = {};
  add_exchange(0s);
  EXPECT_THAT(make_oracle(0s).compute_phase_ns(), is_range(-10'000, 10'000));
}

TEST_F(LinkOracleTest, OneDirectionBoundsOneEnd) {
  add_exchange(0s);
  samples_.pop_back();
  EXPECT_THAT(make_oracle(1s).compute_phase_ns(), is_range(-100, HUGE_VAL));
}

TEST_F(LinkOracleTest, FastestPacketOfEachDirectionDecides) {
  limits_.max_sample_error_ns = 7;
  add_exchange(0s, 30ns, 900ns);
  add_exchange(1s, 500ns, 20ns);
  EXPECT_THAT(make_oracle(1s).compute_phase_ns(), is_range(-137, 127));
}

TEST_F(LinkOracleTest, CorrectionErrorGrowsWithResidenceTime) {
  add_exchange(0s);
  samples_.front().residence_time = 1ms;
  EXPECT_THAT(make_oracle(0s).compute_phase_ns(), is_range(-100 - 200 / 1.0002, 100));
}

TEST_F(LinkOracleTest, SlowRemoteClockShortensTheFloor) {
  limits_.remote_oscillator.max_offset_ppb = 100'000;
  add_exchange(0s);
  EXPECT_THAT(make_oracle(0s).compute_phase_ns(), is_range(-100.99, 100.99));
}

TEST_F(LinkOracleTest, HoldoverMatchesTheClosedForm) {
  limits_.local_oscillator = {
      .max_offset_ppb = 1000, .max_drift_ppb_per_s = 1, .max_wander_ppb = 3};
  add_exchange(0s);
  add_exchange(10s);
  const double rate_ppb = 200.0 / 10 + 3 + 10.0 / 2;
  EXPECT_THAT(make_oracle(10s).compute_slow_rate_ppb(), is_range(-rate_ppb, rate_ppb));
  const double phase_ns = 100 + (rate_ppb + 3) * 20 + 20.0 * 20 / 2;
  EXPECT_THAT(make_oracle(30s).compute_phase_ns(), is_range(-phase_ns, phase_ns));
}

TEST_F(LinkOracleTest, OffsetLimitCapsTheRate) {
  limits_.local_oscillator = {.max_offset_ppb = 5, .max_drift_ppb_per_s = 1, .max_wander_ppb = 3};
  add_exchange(0s);
  EXPECT_THAT(make_oracle(100s).compute_phase_ns(), is_range(-900, 900));
}

TEST_F(LinkOracleTest, PhaseStepIsInfeasibleOnlyBeyondTheWidthOfTheSet) {
  add_exchange(0s);
  add_exchange(1s, -200ns, 200ns);
  EXPECT_THAT(make_oracle(1s).compute_phase_ns(), is_range(100, 100));
  add_exchange(2s, -201ns, 201ns);
  EXPECT_FALSE(make_oracle(2s).compute_phase_ns());
}

TEST_F(LinkOracleTest, RoundTripFarBelowTheDeclaredOneIsInfeasible) {
  add_exchange(0s, -101ns, -101ns);
  EXPECT_FALSE(make_oracle(1s).compute_phase_ns());
}

}  // namespace
}  // namespace synctree::lab
