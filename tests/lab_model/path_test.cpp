#include "lab/model/path.hpp"

#include <gtest/gtest.h>

#include <set>

#include "tests/lab_model/sample_statistics.hpp"
#include "tests/lab_model/test_scenario.hpp"

namespace synctree::lab {
namespace {

constexpr int kPacketCount = 200'000;
constexpr const char* kConstantBursts = R"(
[burst.small]
delay_ns = [1, 1]
[burst.medium]
delay_ns = [20, 20]
[burst.large]
delay_ns = [300, 300])";

Path make_path(const Scenario& scenario, NodeIndex sender, NodeIndex receiver) {
  return Path(describe_path(scenario, scenario.find_link(sender, receiver).value(), sender));
}

/// Returns -1 for a lost packet.
double draw_delay_ns(Path& path, ScenarioTime time,
                     PacketClass packet_class = PacketClass::kTiming) {
  const Transit transit = path.draw_transit(time, packet_class);
  return transit.copy_count == 0 ? -1 : to_nanoseconds(transit.delays[0]);
}

double draw_delay_ns(const Scenario& scenario, NodeIndex sender, NodeIndex receiver,
                     ScenarioTime time = 0s) {
  Path path = make_path(scenario, sender, receiver);
  return draw_delay_ns(path, time);
}

struct JitterCase {
  const char* model;
  double expected_mean_ns;
  double expected_deviation_ns;
  double expected_zero_ratio;
};

TEST(Path, JitterModelsHaveTheirTheoreticalMoments) {
  // A FIFO switch at load 0.6 queues a mean of 1.5 frames with a variance of 3.75.
  const std::array<JitterCase, 7> cases{{
      {R"("exponential", mean_ns = 1000)", 1000, 1000, 0},
      {R"("gamma", shape = 4, scale_ns = 500)", 2000, 1000, 0},
      {R"("gamma", shape = 0.64, scale_ns = 100000)", 64000, 80000, 0},
      {R"("uniform", range_ns = [100, 1300])", 700, 1200 / std::sqrt(12), 0},
      {R"("priority", switches = 3, frame_ns = 1200, load = 0.5)", 900,
       1200 * std::sqrt(3 * (0.5 / 3 - 0.0625)), 0.125},
      {R"("fifo", switches = 2, frame_ns = 1200, load = 0.6)", 1800,
       1200 * std::sqrt(2 * (1.5 / 12 + 3.75 / 4)), 0.16},
      {R"("fifo", switches = 1, load = 0.5, frame_ns = [{ ns = 0, share = 0.5 }, { ns = 1200, share = 0.5 }])",
       300, 1200 * std::sqrt(0.5 / 12 + 0.75 / 4), 2.0 / 3},
  }};
  for (const JitterCase& jitter : cases) {
    SCOPED_TRACE(jitter.model);
    const Scenario scenario =
        TestScenario{.link = fmt::format("jitter_up = {{ model = {} }}", jitter.model)}
            .parse_text();
    Path path = make_path(scenario, kRadioNode, kFirstRelayNode);
    const SampleStatistics delay =
        measure_samples(kPacketCount, [&](int index) { return draw_delay_ns(path, index * 1ms); });
    const SampleStatistics is_zero = measure_samples(
        kPacketCount, [&](int index) { return draw_delay_ns(path, index * 1ms) == 0; });
    EXPECT_NEAR(delay.mean / jitter.expected_mean_ns, 1, 0.01);
    EXPECT_NEAR(delay.deviation / jitter.expected_deviation_ns, 1, 0.015);
    EXPECT_NEAR(is_zero.mean, jitter.expected_zero_ratio, 0.004);
    EXPECT_EQ(draw_delay_ns(scenario, kFirstRelayNode, kRadioNode), 0);
  }
}

TEST(Path, AsymmetryLengthensTheDirectionTowardTheClientEnd) {
  const Scenario scenario =
      TestScenario{.link = "floor_ns = [1000, 9000]\nasymmetry_ns = [40, 40]"}.parse_text();
  for (const NodeIndex server : {kGrandmasterNode, kSecondRelayNode}) {
    EXPECT_EQ(draw_delay_ns(scenario, server, kFirstRelayNode) -
                  draw_delay_ns(scenario, kFirstRelayNode, server),
              80);
  }
  EXPECT_NE(draw_delay_ns(scenario, kGrandmasterNode, kFirstRelayNode),
            draw_delay_ns(scenario, kGrandmasterNode, kSecondRelayNode));
}

TEST(Path, PacketFaultsApplyToTheirMessageTypes) {
  const Scenario scenario = TestScenario{.link = R"(loss = 0.1
duplicate = 0.2
signaling_loss = 0.5
control_delay = { probability = 0.25, range_s = [1, 3] })"}
                                .parse_text();
  Path path = make_path(scenario, kFirstRelayNode, kRadioNode);
  const auto expect_means = [&](PacketClass packet_class, double copy_count, double delay_s) {
    const auto draw_transit = [&](int index) {
      return path.draw_transit(index * 1ms, packet_class);
    };
    const auto draw_copy_count = [&](int index) { return draw_transit(index).copy_count; };
    const auto draw_delay_s = [&](int index) { return to_seconds(draw_transit(index).delays[0]); };
    EXPECT_NEAR(measure_samples(kPacketCount, draw_copy_count).mean, copy_count, 0.01);
    EXPECT_NEAR(measure_samples(kPacketCount, draw_delay_s).mean, delay_s, 0.01);
  };
  expect_means(PacketClass::kTiming, 0.9 * 1.2, 0);
  expect_means(PacketClass::kAnnounce, 0.9 * 1.2, 0.9 * 0.5);
  expect_means(PacketClass::kSignaling, 0.45 * 1.2, 0.45 * 0.5);
}

TEST(Path, ClassifiesByTheLowNibbleOfTheFirstOctet) {
  EXPECT_EQ(classify_packet(std::array<std::uint8_t, 1>{0x1B}), PacketClass::kAnnounce);
  EXPECT_EQ(classify_packet(std::array<std::uint8_t, 1>{0x0C}), PacketClass::kSignaling);
  EXPECT_EQ(classify_packet(std::array<std::uint8_t, 1>{0x09}), PacketClass::kTiming);
  EXPECT_EQ(classify_packet({}), PacketClass::kTiming);
}

TEST(Path, LinksOfOneServerShareItsBurstProcess) {
  const Scenario scenario = TestScenario{.settings = "radio_scale = 2",
                                         .link = "",
                                         .first_relay = R"(, burst_down = "cross")",
                                         .second_relay = R"(, burst_down = "cross")",
                                         .tables = R"([burst.cross]
delay_ns = [1, 2000000]
on_s = { model = "exponential", mean = 1 }
off_s = { model = "exponential", mean = 1 })"}
                                .parse_text();
  Path path = make_path(scenario, kFirstRelayNode, kRadioNode);
  const auto measure_agreement = [&](Path other_path) {
    const auto is_same_state = [&](int second) {
      return (draw_delay_ns(path, second * 1s) > 0) == (draw_delay_ns(other_path, second * 1s) > 0);
    };
    return measure_samples(20'000, is_same_state).mean;
  };
  EXPECT_NEAR(measure_agreement(make_path(scenario, kFirstRelayNode, kRadioNode + 1)), 1, 1e-9);
  EXPECT_NEAR(measure_agreement(make_path(scenario, kSecondRelayNode, kRadioNode)), 0.5, 0.02);
}

TEST(Path, MutualLinkHasTheBurstsOfBothEnds) {
  const Scenario scenario =
      TestScenario{.link = "",
                   .first_relay = R"(, burst_down = "small", burst_up = "medium")",
                   .second_relay = R"(, burst_up = "large")",
                   .tables = kConstantBursts}
          .parse_text();
  EXPECT_EQ(draw_delay_ns(scenario, kFirstRelayNode, kSecondRelayNode), 301);
  EXPECT_EQ(draw_delay_ns(scenario, kSecondRelayNode, kFirstRelayNode), 20);
  EXPECT_EQ(draw_delay_ns(scenario, kFirstRelayNode, kGrandmasterNode), 0);
}

TEST(Path, LatestSetBurstAppliesAndIsRestored) {
  const Scenario scenario =
      TestScenario{.events = R"(
    { at_s = 10, action = "set_burst", nodes = ["first"], burst_down = "medium", duration_s = 30 },
    { at_s = 20, action = "set_burst", nodes = ["first"], burst_down = "large", duration_s = 10 })",
                   .link = "",
                   .first_relay = R"(, burst_down = "small", burst_up = "small")",
                   .tables = kConstantBursts}
          .parse_text();
  for (const auto& [time, expected_ns] :
       {std::pair{9s, 1}, {10s, 20}, {20s, 300}, {30s, 20}, {40s, 1}}) {
    EXPECT_EQ(draw_delay_ns(scenario, kFirstRelayNode, kRadioNode, time), expected_ns);
    EXPECT_EQ(draw_delay_ns(scenario, kRadioNode, kFirstRelayNode, time), 1);
  }
}

TEST(Path, SetLinkChangesOnlyTheImpairmentsOfLinksToParents) {
  const Scenario scenario =
      TestScenario{
          .events =
              R"({ at_s = 10, action = "set_link", nodes = ["second"], link = "loaded", duration_s = 5 })",
          .tables = R"([link.loaded]
floor_ns = [7, 7]
jitter_down = { model = "uniform", range_ns = [100, 100] })"}
          .parse_text();
  EXPECT_EQ(draw_delay_ns(scenario, kGrandmasterNode, kSecondRelayNode, 10s), 50'100);
  EXPECT_EQ(draw_delay_ns(scenario, kSecondRelayNode, kFirstRelayNode, 10s), 50'100);
  EXPECT_EQ(draw_delay_ns(scenario, kSecondRelayNode, kRadioNode, 10s), 50'000);
  EXPECT_EQ(draw_delay_ns(scenario, kGrandmasterNode, kSecondRelayNode, 15s), 50'000);
}

TEST(Path, ShiftDelayRampsInAndBackAsSeenFromTheNamedNode) {
  const Scenario scenario =
      TestScenario{
          .events =
              R"({ at_s = 10, action = "shift_delay", nodes = ["second"], down_ns = 800, up_ns = -400, ramp_s = 4, duration_s = 10 })"}
          .parse_text();
  for (const NodeIndex parent : {kGrandmasterNode, kFirstRelayNode}) {
    for (const auto& [time, share] :
         {std::pair{10s, 0.0}, {11s, 0.25}, {20s, 1.0}, {21s, 0.75}, {24s, 0.0}}) {
      EXPECT_EQ(draw_delay_ns(scenario, parent, kSecondRelayNode, time), 50'000 + 800 * share);
      EXPECT_EQ(draw_delay_ns(scenario, kSecondRelayNode, parent, time), 50'000 - 400 * share);
    }
  }
}

TEST(Path, PartitionHonorsPeersAndDirection) {
  const Scenario scenario = TestScenario{.events = R"(
    { at_s = 10, action = "partition", nodes = ["first"], peers = ["g*"], direction = "out", duration_s = 5 },
    { at_s = 20, action = "partition", nodes = ["first"], direction = "in", duration_s = 5 },
    { at_s = 30, action = "partition", nodes = ["first"] })"}
                                .parse_text();
  const auto list_drops = [&](NodeIndex sender, NodeIndex receiver) {
    std::vector<int> seconds;
    for (const int second : {9, 10, 15, 20, 25, 900}) {
      if (draw_delay_ns(scenario, sender, receiver, second * 1s) < 0) seconds.push_back(second);
    }
    return seconds;
  };
  EXPECT_EQ(list_drops(kFirstRelayNode, kGrandmasterNode), (std::vector{10, 900}));
  EXPECT_EQ(list_drops(kGrandmasterNode, kFirstRelayNode), (std::vector{20, 900}));
  EXPECT_EQ(list_drops(kFirstRelayNode, kRadioNode), std::vector{900});
  EXPECT_EQ(list_drops(kGrandmasterNode, kSecondRelayNode), std::vector<int>{});
}

TEST(BurstProcess, StartsOffAndFollowsItsPeriodDistributions) {
  BurstProcess process({.always_on = false,
                        .on_period = {PeriodModel::kPareto, 0.1, 0.4, 0, 2},
                        .off_period = {PeriodModel::kExponential, 0.05, 0.25, 0.1}},
                       1, 0s);
  EXPECT_FALSE(process.is_on(0s));
  ScenarioTime time = 0s;
  const auto measure_periods = [&](bool is_on) {
    return measure_samples(5000, [&](int /*index*/) {
      while (process.is_on(time) != is_on) time += 1ms;
      const ScenarioTime start = time;
      while (process.is_on(time) == is_on) time += 1ms;
      return to_seconds(time - start);
    });
  };
  const SampleStatistics on_s = measure_periods(true);
  EXPECT_NEAR(on_s.min, 0.1, 0.002);
  EXPECT_NEAR(on_s.max, 0.4, 0.002);
  EXPECT_NEAR(on_s.mean, 0.175, 0.004);
  const SampleStatistics off_s = measure_periods(false);
  EXPECT_NEAR(off_s.min, 0.05, 0.002);
  EXPECT_NEAR(off_s.max, 0.25, 0.002);
  EXPECT_NEAR(off_s.mean, 0.05 + 0.1 * (1 - std::exp(-2)), 0.004);
}

TEST(BurstProcess, SeeksBackwardExactly) {
  const BurstProcess original(
      {.always_on = false, .on_period = {.mean_s = 2}, .off_period = {.mean_s = 4}}, 1, 0s);
  BurstProcess reused = original;
  for (ScenarioTime time = 1000s; time > -5s; time -= 700ms) {
    EXPECT_EQ(reused.is_on(time), BurstProcess(original).is_on(time));
  }
}

TEST(Path, SlottedLinkWaitsForTheOpenPartOfItsPeriod) {
  Path path = make_path(
      TestScenario{.link = "jitter_up = { model = 'slotted', period_ns = 1e6, open_ratio = 0.2 }"}
          .parse_text(),
      kRadioNode, kFirstRelayNode);
  int open_count = 0;
  for (ScenarioTime time = 0s; time < 1ms; time += 1us) {
    const Duration wait = round_to_duration(draw_delay_ns(path, time));
    open_count += static_cast<int>(wait == 0s);
    ASSERT_LE(wait, 800'004ns);
    ASSERT_EQ(draw_delay_ns(path, time + wait + 1ns), 0);
  }
  EXPECT_NEAR(open_count, 200, 1);
}

TEST(Path, EachByteBeyondABareEventMessageAddsDelay) {
  Path path = make_path(TestScenario{.link = "floor_ns = 1000\nns_per_byte = 8"}.parse_text(),
                        kRadioNode, kFirstRelayNode);
  EXPECT_EQ(path.draw_transit(0s, std::array<std::uint8_t, 34>{}).delays[0], 1000ns);
  EXPECT_EQ(path.draw_transit(0s, std::array<std::uint8_t, 54>{}).delays[0], 1080ns);
}

TEST(Path, SharedAsymmetryIsTheSameToEveryParent) {
  const Scenario scenario =
      TestScenario{.link = "floor_ns = 9000\nshared_asymmetry_ns = [-5000, 5000]"}.parse_text();
  const double delay_ns = draw_delay_ns(scenario, kFirstRelayNode, kRadioNode);
  EXPECT_EQ(draw_delay_ns(scenario, kSecondRelayNode, kRadioNode), delay_ns);
  EXPECT_EQ(draw_delay_ns(scenario, kRadioNode, kSecondRelayNode), 18'000 - delay_ns);
  EXPECT_NE(draw_delay_ns(scenario, kGrandmasterNode, kFirstRelayNode), delay_ns);
}

/// Returns the distinct delays of 1,000 packets that are sent 1 s apart.
std::set<double> collect_delays_ns(Path path) {
  std::set<double> delays_ns;
  for (ScenarioTime time = 0s; time < 1000s; time += 1s) {
    delays_ns.insert(draw_delay_ns(path, time));
  }
  return delays_ns;
}

TEST(Path, EcmpSelectsARouteForEachPacket) {
  const Scenario scenario = TestScenario{.link = "floor_ns = 5\necmp_ns = [10, 700]"}.parse_text();
  EXPECT_EQ(collect_delays_ns(make_path(scenario, kRadioNode, kFirstRelayNode)),
            (std::set<double>{5, 15, 705}));
}

/// The burst starts at 10 s, with a `delay_ns` of 100 to 500.
Path make_queued_path(std::string_view burst_keys, NodeIndex sender = kFirstRelayNode,
                      NodeIndex receiver = kRadioNode) {
  return make_path(
      TestScenario{
          .events =
              R"({ at_s = 10, action = "set_burst", nodes = ["first"], burst_down = "queue", burst_up = "queue" })",
          .link = "",
          .tables = fmt::format("[burst]\nqueue = {{ delay_ns = [100, 500], {} }}", burst_keys)}
          .parse_text(),
      sender, receiver);
}

TEST(Path, GrowingQueueStopsAtItsLimitAndSawtoothRestarts) {
  Path growing = make_queued_path("shape = 'growing', growth_ns_per_s = 20");
  EXPECT_EQ(draw_delay_ns(growing, 15s), 200);
  EXPECT_EQ(draw_delay_ns(growing, 99s), 500);
  Path sawtooth = make_queued_path("shape = 'sawtooth', period_s = 4");
  EXPECT_EQ(draw_delay_ns(sawtooth, 13s), 400);
  EXPECT_EQ(draw_delay_ns(sawtooth, 14s), 100);
}

TEST(Path, PinnedQueueAndModulationStepsHoldTheirLevels) {
  EXPECT_EQ(collect_delays_ns(make_queued_path("shape = 'pinned'")).size(), 2);
  Path steps = make_queued_path("shape = 'steps', period_s = 5, level_count = 3");
  EXPECT_EQ(collect_delays_ns(steps), (std::set<double>{0, 100, 300, 500}));
  for (ScenarioTime time = 10s; time < 100s; time += 5s) {
    EXPECT_EQ(draw_delay_ns(steps, time + 4999ms), draw_delay_ns(steps, time));
  }
}

TEST(Path, AlternatingQueueDelaysExactlyOneDirection) {
  Path down = make_queued_path("alternate_s = 3");
  Path up = make_queued_path("alternate_s = 3", kRadioNode, kFirstRelayNode);
  for (ScenarioTime time = 10s; time < 30s; time += 1s) {
    EXPECT_EQ(draw_delay_ns(down, time) > 0, time % 6s < 3s);
    EXPECT_EQ(draw_delay_ns(up, time) > 0, time % 6s >= 3s);
  }
}

}  // namespace
}  // namespace synctree::lab
