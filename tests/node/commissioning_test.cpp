// Reloads that change the declared limits of a running link.
#include <gtest/gtest.h>

#include "tests/node/test_network.hpp"

namespace synctree::test {
namespace {

constexpr PathLimits kSurveyedPath{.max_asymmetry_ns = 20, .floor_window_s = 30};
constexpr PathLimits kCommissionedPath{.max_asymmetry_ns = 20, .min_round_trip_ns = 99'700};

/// A grandmaster, two relays that list each other and a radio, on surveyed links.
class CommissioningTest : public testing::Test {
 protected:
  void SetUp() override {
    declare_paths(kSurveyedPath);
    network.run_for(200s);
    ASSERT_TRUE(radio.is_locked());
    ASSERT_EQ(radio.read_page().assurance, Assurance::kSurveyed);
  }

  void declare_paths(const PathLimits& path) {
    for (TestNetwork::Host* host : {&first_relay, &second_relay, &radio}) {
      for (ParentConfig& parent : host->config.parents) parent.path = path;
      host->node->reconfigure(host->read_clocks(), host->config);
    }
  }

  bool keeps_radio_locked(Duration duration) {
    const auto has_failed = [&] {
      return !radio.is_locked() || std::abs(radio.get_error_ns()) > radio.read_page().bound_ns;
    };
    return !network.run_until(has_failed, duration);
  }

  TestNetwork network;
  TestNetwork::Host& grandmaster = network.add_host(Role::kGrandmaster);
  TestNetwork::Host& first_relay = network.add_host(Role::kRelay, {0, 2});
  TestNetwork::Host& second_relay = network.add_host(Role::kRelay, {0, 1});
  TestNetwork::Host& radio = network.add_host(Role::kRadio, {1, 2});
};

TEST_F(CommissioningTest, ReloadDuringAQueueKeepsTheLockAndEndsProven) {
  Duration queue_delay = 200us;
  network.packet_filter = [&](InFlightPacket& packet) {
    if (packet.source.address < packet.destination.address) packet.delay += queue_delay;
    return true;
  };
  declare_paths(kCommissionedPath);
  EXPECT_TRUE(keeps_radio_locked(15s));
  EXPECT_EQ(radio.read_page().assurance, Assurance::kSurveyed);
  queue_delay = {};
  EXPECT_TRUE(keeps_radio_locked(120s));
  EXPECT_FALSE(
      network.run_until([&] { return radio.read_page().assurance != Assurance::kProven; }, 30s));
}

TEST_F(CommissioningTest, CheckpointThatAStandbyNarrowsEndsProven) {
  declare_paths(kCommissionedPath);
  radio.config.parents[0].path.min_round_trip_ns = 98'000;
  radio.node->reconfigure(radio.read_clocks(), radio.config);
  network.run_for(200s);
  ASSERT_TRUE(radio.get_status().parents[0].active);
  EXPECT_EQ(radio.read_page().assurance, Assurance::kProven);
}

TEST_F(CommissioningTest, ReloadThatKeepsTheWindowKeepsTheSurvey) {
  declare_paths({.max_asymmetry_ns = 20, .min_round_trip_ns = 99'700, .floor_window_s = 30});
  EXPECT_TRUE(keeps_radio_locked(2s));
  for (const ParentStatus& parent : radio.get_status().parents)
    EXPECT_EQ(parent.survey_progress, 1);
}

TEST_F(CommissioningTest, WeakerDeclarationDiscardsTheLink) {
  declare_paths(kCommissionedPath);
  network.run_for(2s);
  declare_paths({.max_asymmetry_ns = 20, .min_round_trip_ns = 98'000});
  network.packet_filter = [](InFlightPacket& packet) {
    packet.delay += 1us;
    return true;
  };
  network.run_for(2s);
  EXPECT_GT(radio.get_status().parents[0].round_trip_floor_ns, 100'900);
}

TEST(DeclaredAsymmetryTest, LimitAboveHalfOfTheRoundTripCoversANegativeCorrectedDelay) {
  for (const double asymmetry_ns : {-200'000.0, 200'000.0}) {
    TestNetwork network;
    network.add_host(Role::kGrandmaster);
    TestNetwork::Host& radio = network.add_host(Role::kRadio, {0});
    radio.config.phase_budget_ns = 1e6;
    radio.config.parents[0].delay_asymmetry_ns = asymmetry_ns;
    radio.config.parents[0].path.max_asymmetry_ns = 250'000;
    radio.start_node();
    ASSERT_TRUE(network.run_until([&] { return radio.is_locked(); }, 60s));
    EXPECT_LE(std::abs(radio.get_error_ns()), radio.read_page().bound_ns);
  }
}

TEST_F(CommissioningTest, FibreCoolingKeepsTheSurveyAndTheLock) {
  Duration shortening{};
  network.packet_filter = [&](InFlightPacket& packet) {
    packet.delay -= shortening;
    return true;
  };
  for (; shortening < 150ns; shortening += 10ns) ASSERT_TRUE(keeps_radio_locked(1s));
  EXPECT_EQ(radio.get_status().parents[0].survey_progress, 1);
  EXPECT_TRUE(keeps_radio_locked(200s));
}

TEST_F(CommissioningTest, SmallStepOfTheRoundTripKeepsTheSurvey) {
  network.packet_filter = [](InFlightPacket& packet) {
    packet.delay -= 150ns;
    return true;
  };
  network.run_for(15s);
  EXPECT_EQ(radio.get_status().parents[0].survey_progress, 1);
  network.run_for(15s);
  EXPECT_TRUE(keeps_radio_locked(200s));
}

TEST_F(CommissioningTest, TighterAsymmetryLimitKeepsTheSurveyAndTheLock) {
  declare_paths({.max_asymmetry_ns = 10, .floor_window_s = 30});
  EXPECT_TRUE(keeps_radio_locked(5s));
  EXPECT_EQ(radio.get_status().parents[0].survey_progress, 1);
  EXPECT_TRUE(keeps_radio_locked(200s));
}

TEST_F(CommissioningTest, FalseDeclarationIsRefuted) {
  declare_paths({.max_asymmetry_ns = 20, .min_round_trip_ns = 110'000});
  network.run_for(5s);
  EXPECT_TRUE(first_relay.get_status().parents[0].floor_lowered);
}

}  // namespace
}  // namespace synctree::test
