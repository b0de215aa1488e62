#include <gtest/gtest.h>

#include <random>

#include "ptp/wire/layout.hpp"
#include "tests/monitor/probed_client.hpp"

namespace synctree::test {
namespace {

constexpr PathLimits kSurveyedPath{.max_asymmetry_ns = 100};
constexpr PathLimits kCommissionedPath{.max_asymmetry_ns = 100, .min_round_trip_ns = 100'000};

/// Two loaded switches in each direction, and the largest asymmetry of the paths above.
auto make_access_link(std::uint64_t seed) {
  return [random = std::mt19937_64{seed}](Direction direction) mutable {
    Duration delay = direction == kDownstream ? 50'100ns : 49'900ns;
    for (int index = 0; index < 2; ++index) {
      if (std::bernoulli_distribution{direction == kDownstream ? 0.6 : 0.3}(random))
        delay += round_to_duration(std::exponential_distribution{1 / 12'000.0}(random));
    }
    return delay;
  };
}

TEST(Prober, BoundHoldsAndOnlyAWrongClientIsConfirmed) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    ProbedClient client(seed % 2 == 0 ? kSurveyedPath : kCommissionedPath);
    client.draw_delay = make_access_link(seed);
    client.run_for(15s);
    const auto check_for = [&](Duration duration) {
      double max_confirmed_ns = 0;
      for (; duration > 0s; duration -= 1s) {
        client.run_for(1s);
        const ClientMeasurement result = client.measure_error().value();
        EXPECT_LE(std::abs(result.error_ns - to_nanoseconds(client.error)), result.error_bound_ns);
        max_confirmed_ns = std::max(max_confirmed_ns, std::abs(result.confirmed_error_ns));
      }
      return max_confirmed_ns;
    };
    EXPECT_LT(check_for(60s), 1500) << seed;
    client.error = seed % 4 < 2 ? 3us : -3us;
    client.run_for(10s);
    EXPECT_GT(check_for(30s), 1500) << seed;
    client.error = 0us;
    client.run_for(40s);
    EXPECT_LT(check_for(5s), 1500) << seed;
  }
}

TEST(Prober, OneWayQueueWidensTheBoundAndConfirmsNothing) {
  ProbedClient client(kSurveyedPath);
  client.run_for(20s);
  client.draw_delay = [](Direction direction) { return direction == kUpstream ? 2ms : 50us; };
  client.run_for(60s);
  const ClientMeasurement result = client.measure_error().value();
  EXPECT_LT(result.error_ns, -900'000);
  EXPECT_GE(result.error_bound_ns, -result.error_ns);
  EXPECT_EQ(result.confirmed_error_ns, 0);
}

TEST(Prober, RefutedRoundTripIsNotUsed) {
  ProbedClient client({.max_asymmetry_ns = 100, .min_round_trip_ns = 200'000});
  client.run_for(20s);
  EXPECT_GE(client.measure_error().value().error_bound_ns, 50'000);
  EXPECT_EQ(client.measure_error().value().confirmed_error_ns, 0);
}

TEST(Prober, MeasuresAClockThatWasNeverSet) {
  ProbedClient client(kCommissionedPath);
  client.error = -1'799'999'000s;
  client.run_for(20s);
  const ClientMeasurement result = client.measure_error().value();
  EXPECT_NEAR(result.error_ns, to_nanoseconds(client.error), result.error_bound_ns);
  EXPECT_LT(result.confirmed_error_ns, -1e18);
  EXPECT_EQ(result.port_state, 9);
  EXPECT_EQ(result.clock_class, 6);
}

TEST(Prober, SilentClientIsUnmeasuredAndSeldomProbed) {
  ProbedClient client(kCommissionedPath);
  client.run_for(20s);
  client.answers = false;
  client.run_for(10s);
  EXPECT_FALSE(client.measure_error());
  client.probe_count = 0;
  client.run_for(160s);
  EXPECT_EQ(client.probe_count, 10);
  client.answers = true;
  client.run_for(20s);
  EXPECT_TRUE(client.measure_error());
}

TEST(Prober, IgnoresMulticastMessagesWithTheProbesSequenceId) {
  ProbedClient client(kCommissionedPath);
  client.edit_answer = [](auto& payload) {
    payload[layout::kFlagsOffset] &= ~layout::kUnicastFlag;
  };
  client.run_for(100s);
  EXPECT_FALSE(client.measure_error());
}

TEST(ProbeResponder, FloodGetsFewerBytesThanItSends) {
  for (const std::size_t probe_size : {std::size_t{48}, ProbeResponder::kMaxAnswerSize}) {
    ProbeResponder responder;
    std::size_t answer_count = 0;
    for (Duration time{}; time < 10s; time += 1ms)
      answer_count += responder.try_acquire_answer(MonotonicTime{time}, probe_size) ? 1 : 0;
    EXPECT_NEAR(answer_count, probe_size == 48 ? 28 : 648, 1);
  }
}

}  // namespace
}  // namespace synctree::test
