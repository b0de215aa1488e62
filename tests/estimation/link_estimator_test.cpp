#include "estimation/link_estimator.hpp"

#include <gtest/gtest.h>

#include <functional>
#include <numeric>
#include <random>

#include "estimation/source_estimator.hpp"

namespace synctree {
namespace {

constexpr double kFloorNs = 100'000;
constexpr double kRatePpb = 3000;
constexpr LinkLimits kLimits{
    .path = {.max_asymmetry_ns = 100, .min_round_trip_ns = 2 * kFloorNs - 50},
    .local_oscillator = {5270, 0.351, 1.9},
    .remote_oscillator = {1111, 0.073, 0.13},
    .max_sample_error_ns = 42};

struct Packet {
  bool is_upstream;
  double time_s;
  double uniform_draw;
};

struct LinkCase {
  const char* name;
  double max_error_ns;
  std::function<double(Packet)> compute_queueing_ns = [](Packet) { return 0; };
  double jitter_ns = 1500;  ///< The mean of an exponential delay.
  double rate_hz = 16;
  double warmup_s = 100;
  double duration_s = 500;
  Interval outage_s{-100, -100};
  std::optional<double> floor_window_s;
  bool is_parent_steered = false;
};

void PrintTo(const LinkCase& link_case, std::ostream* stream) { *stream << link_case.name; }

/// The parent's clock has a constant rate and a wobble of 3 ppb.
RemoteTime compute_remote_time(double time_s) {
  return RemoteTime{1000s + from_seconds(time_s) +
                    round_to_duration(kRatePpb * time_s + 300 * std::sin(time_s / 100))};
}

/// Returns a true set that is too wide and too far off center to help the estimator.
LinkSet make_wide_set(double time_s) {
  return {OscillatorTime{from_seconds(time_s)},
          compute_remote_time(time_s),
          {-1e6, 3e6},
          {-6000, 6000},
          {}};
}

Sample make_sample(Direction direction, double time_s, double delay_ns) {
  const double receive_s = time_s + delay_ns * 1e-9;
  return direction == kUpstream ? Sample{direction, OscillatorTime{from_seconds(time_s)},
                                         compute_remote_time(receive_s)}
                                : Sample{direction, OscillatorTime{from_seconds(receive_s)},
                                         compute_remote_time(time_s)};
}

/// Returns the error at each exchange after the warm-up.
std::vector<double> measure_errors_ns(const LinkCase& link, std::uint64_t seed) {
  LinkLimits limits = kLimits;
  limits.path.floor_window_s = link.floor_window_s;
  SourceEstimator estimator(limits);
  std::mt19937_64 generator(seed);
  std::vector<double> errors_ns;
  for (int index = 0; index < link.duration_s * link.rate_hz; ++index) {
    const double time_s = index / link.rate_hz;
    if (link.outage_s.contains(time_s)) continue;
    for (const Direction direction : kDirections) {
      const Packet packet{direction == kUpstream, time_s,
                          std::uniform_real_distribution{}(generator)};
      const double delay_ns = kFloorNs + link.compute_queueing_ns(packet) +
                              std::exponential_distribution{1 / link.jitter_ns}(generator);
      estimator.add_sample(
          make_sample(direction, time_s, delay_ns + std::normal_distribution{0.0, 6.0}(generator)));
    }
    const TimeEstimate estimate =
        estimator.compute_estimate(make_wide_set(time_s), {}, {}, link.is_parent_steered);
    const Duration error =
        estimate.time.time_since_epoch() - compute_remote_time(time_s).time_since_epoch();
    if (time_s >= link.warmup_s) errors_ns.push_back(to_nanoseconds(error));
  }
  return errors_ns;
}

/// Returns a queue of `downstream_ns` and `upstream_ns` that stands during `period_s`.
auto make_standing_queue(Interval period_s, double downstream_ns, double upstream_ns) {
  return [=](Packet packet) {
    return period_s.contains(packet.time_s) * (packet.is_upstream ? upstream_ns : downstream_ns);
  };
}

/// Returns the queueing of FIFO switches at 80% load downstream and 20% upstream, on a route that
/// is `extra_delay_ns` longer each way than declared.
auto make_loaded_switches(int switch_count, double extra_delay_ns = 0) {
  return [=](Packet packet) {
    std::minstd_rand generator(static_cast<std::uint32_t>(packet.uniform_draw * 0x1p31));
    double delay_ns = extra_delay_ns;
    for (int index = 0; index < switch_count; ++index) {
      while (std::bernoulli_distribution{packet.is_upstream ? 0.2 : 0.8}(generator))
        delay_ns += std::uniform_real_distribution{0.0, 8000.0}(generator);
    }
    return delay_ns;
  };
}

class LinkAccuracy : public testing::TestWithParam<LinkCase> {};

TEST_P(LinkAccuracy, ErrorStaysWithinLimit) {
  for (const std::uint64_t seed : {1, 2, 3}) {
    const auto [min_ns, max_ns] = std::ranges::minmax(measure_errors_ns(GetParam(), seed));
    EXPECT_LE(std::max(-min_ns, max_ns), GetParam().max_error_ns) << "seed " << seed;
  }
}

const std::vector<LinkCase> kLinkCases{
    {"Steady", 50},
    {.name = "At128Hz", .max_error_ns = 20, .rate_hz = 128, .duration_s = 200},
    {.name = "At1Hz", .max_error_ns = 300, .rate_hz = 1},
    {.name = "SlowStandby", .max_error_ns = 1000, .rate_hz = 0.25},
    {.name = "OneWayBursts",
     .max_error_ns = 300,
     .compute_queueing_ns =
         [](Packet packet) {
           return (packet.is_upstream && std::fmod(packet.time_s, 10) < 5) * packet.uniform_draw *
                  2e6;
         },
     .jitter_ns = 10'000},
    {.name = "BootInBurst",
     .max_error_ns = 400,
     .compute_queueing_ns =
         [](Packet packet) {
           return (packet.is_upstream && packet.time_s < 30) * packet.uniform_draw * 2e6;
         },
     .warmup_s = 4},
    {.name = "BootInQueue",
     .max_error_ns = 100,
     .compute_queueing_ns = make_standing_queue({0, 40}, 1e5, 0),
     .warmup_s = 50},
    {.name = "QueueForHours",
     .max_error_ns = 200,
     .compute_queueing_ns = make_standing_queue({50, 1e4}, 0, 2000),
     .duration_s = 7200},
    {"TwoWayQueue", 150, make_standing_queue({150, 400}, 24'000, 20'000)},
    {"LongerRoute", 150, make_standing_queue({150, 400}, 50'000, 50'000)},
    {"ShorterRoute", 150, make_standing_queue({0, 200}, 30'000, 30'000)},
    {.name = "FloorWindowEndsAnAsymmetry",
     .max_error_ns = 50,
     .compute_queueing_ns = make_standing_queue({100, 160}, -16'000, 0),
     .warmup_s = 230,
     .floor_window_s = 30},
    {"AlternatingQueues", 100,
     [](Packet packet) {
       return (packet.time_s > 100 && (std::fmod(packet.time_s, 60) < 30) == packet.is_upstream) *
              5e4;
     }},
    {"GrowingQueue", 100,
     [](Packet packet) { return packet.is_upstream * std::max(packet.time_s - 150, 0.0) * 500; }},
    {"GrowingTwoWayQueue", 500,
     [](Packet packet) { return std::max(packet.time_s - 150, 0.0) * 1000; }},
    {.name = "AfterATwoWayRamp",
     .max_error_ns = 250,
     .compute_queueing_ns =
         [](Packet packet) {
           const bool is_burst = packet.is_upstream && std::fmod(packet.time_s, 30) < 15;
           return std::clamp(packet.time_s - 150, 0.0, 210.0) * 30 +
                  is_burst * packet.uniform_draw * 2e6;
         },
     .jitter_ns = 100,
     .warmup_s = 420},
    {"ShorteningRamp", 500,
     [](Packet packet) { return std::clamp(230 - packet.time_s, 0.0, 30.0) * 670 + 5000; }, 100},
    {.name = "TenLoadedSwitches",
     .max_error_ns = 200,
     .compute_queueing_ns = make_loaded_switches(10),
     .jitter_ns = 1,
     .rate_hz = 64,
     .warmup_s = 150},
    {.name = "FiveLoadedSwitchesOverALooseFloor",
     .max_error_ns = 1000,
     .compute_queueing_ns = make_loaded_switches(5, 5000),
     .jitter_ns = 1,
     .rate_hz = 64,
     .warmup_s = 400},
    {.name = "DampedWobble", .max_error_ns = 30, .jitter_ns = 100, .is_parent_steered = true},
    {.name = "LoadedSwitch",
     .max_error_ns = 60,
     .compute_queueing_ns =
         [](Packet packet) { return (packet.is_upstream && packet.uniform_draw < 0.94) * 11'600; },
     .jitter_ns = 100},
    {.name = "SlottedLink",
     .max_error_ns = 60,
     .compute_queueing_ns =
         [](Packet packet) { return std::max(packet.uniform_draw - 0.1, 0.0) * 5e6; },
     .jitter_ns = 100},
    {.name = "BothDirectionsLengthenOverSixHours",
     .max_error_ns = 50,
     .compute_queueing_ns = [](Packet packet) { return packet.time_s / 21.6; },
     .duration_s = 21'600},
    {.name = "ShortOutage", .max_error_ns = 100, .warmup_s = 305, .outage_s = {200, 300}},
    {.name = "OutageOfADay",
     .max_error_ns = 150,
     .warmup_s = 86'405,
     .duration_s = 86'500,
     .outage_s = {200, 86'400}},
};

INSTANTIATE_TEST_SUITE_P(LinkEstimator, LinkAccuracy, testing::ValuesIn(kLinkCases),
                         testing::PrintToStringParamName());

TEST(LinkEstimator, UnequalLoadAddsNoBias) {
  const auto errors_ns = measure_errors_ns(
      {.name = "",
       .max_error_ns = 0,
       .compute_queueing_ns =
           [](Packet packet) {
             return packet.is_upstream * std::max(packet.uniform_draw - 0.15, 0.0) * 5000;
           },
       .jitter_ns = 1,
       .rate_hz = 64},
      1);
  EXPECT_NEAR(
      std::reduce(errors_ns.begin(), errors_ns.end()) / static_cast<double>(errors_ns.size()), 0,
      1.5);
}

/// Returns an estimator with `duration_s` of samples without queueing or noise.
LinkEstimator make_settled_estimator(int duration_s) {
  LinkEstimator estimator(kLimits);
  for (int index = 0; index < 16 * duration_s; ++index) {
    for (const Direction direction : kDirections)
      estimator.add_sample(make_sample(direction, index / 16.0, kFloorNs));
  }
  return estimator;
}

TEST(LinkEstimator, DeviationsGrowWithoutSamples) {
  LinkEstimator estimator = make_settled_estimator(60);
  EXPECT_LT(estimator.compute_deviations().time_ns, 10);
  const Duration error =
      estimator.compute_estimate(make_wide_set(130)).time - compute_remote_time(130);
  EXPECT_GT(estimator.compute_deviations().time_ns, std::max(30.0, to_nanoseconds(abs(error)) / 3));
}

TEST(LinkEstimator, DeferredFitsGiveTheSameEstimate) {
  std::mt19937 random_engine(1);
  std::exponential_distribution<double> queueing_ns(1.0 / 300);
  for (const double rate_hz : {1, 16, 128}) {
    LinkEstimator immediate(kLimits);
    LinkEstimator deferred(kLimits);
    for (int index = 0; index < 20 * rate_hz; ++index) {
      const double time_s = index / rate_hz;
      for (const Direction direction : kDirections) {
        const Sample sample = make_sample(direction, time_s, kFloorNs + queueing_ns(random_engine));
        deferred.add_sample(sample);
        immediate.add_sample(sample);
        immediate.set_path(kLimits.path);  // Runs the pending fit.
      }
      const LinkSet set = make_wide_set(time_s);
      const LinkEstimate expected = LinkEstimator(immediate).compute_estimate(set);
      const LinkEstimate actual = LinkEstimator(deferred).compute_estimate(set);
      ASSERT_EQ(actual.time, expected.time) << rate_hz << " Hz, " << time_s << " s";
      ASSERT_EQ(actual.rate_ppb, expected.rate_ppb) << rate_hz << " Hz, " << time_s << " s";
    }
  }
}

TEST(LinkEstimator, ReturnsTheMidpointAfterAReset) {
  LinkEstimator estimator = make_settled_estimator(10);
  const LinkSet set = make_wide_set(10);
  EXPECT_NEAR(estimator.compute_estimate(set).rate_ppb, kRatePpb + 3, 1);
  estimator.reset_phase();
  EXPECT_EQ(estimator.compute_estimate(set), set.compute_midpoint());
}

TEST(LinkEstimator, RecoversFromArbitraryDelays) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    LinkEstimator estimator(kLimits);
    std::mt19937_64 generator(seed);
    const auto draw_delay_ns = [&] {
      return std::pow(10, std::uniform_real_distribution{0.0, 8.0}(generator));
    };
    PerDirection<double> queues_ns{};
    constexpr int kExchangeCount = 4800;
    for (int index = 0; index < kExchangeCount; ++index) {
      for (const Direction direction : kDirections) {
        if (generator() % (1 + 4 * seed) == 0) queues_ns[direction] = draw_delay_ns();
        if (index > kExchangeCount * 2 / 3)
          queues_ns[direction] = static_cast<double>(generator() % 50);
        estimator.add_sample(make_sample(direction, index / 16.0, kFloorNs + queues_ns[direction]));
      }
    }
    const Duration error =
        estimator.compute_estimate(make_wide_set(300)).time - compute_remote_time(300);
    EXPECT_LT(std::abs(error.count()), 100) << "seed " << seed;
  }
}

}  // namespace
}  // namespace synctree
