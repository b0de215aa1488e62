// A grandmaster's lease, and the receiver of a relay or radio.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "node/reset_recovery.hpp"
#include "tests/node/test_network.hpp"

namespace synctree::test {
namespace {

class GrandmasterLease : public testing::Test {
 protected:
  GrandmasterLease() { grandmaster.has_reference = false; }

  void set_lease(const ReferenceLease& lease) {
    grandmaster.node->set_reference_lease(grandmaster.read_clocks(), lease);
  }
  /// Renews the lease of a clock that keeps UTC.
  void report_offset(std::int16_t utc_offset_s, Duration duration) {
    set_lease({duration + 1s,
               (utc_offset_s - 37) * 1s,
               {.current_utc_offset = utc_offset_s, .current_utc_offset_valid = true}});
    network.run_for(duration);
  }
  void enable_holdover() {
    grandmaster.config.holdover_budget_ns = 400;
    grandmaster.config.oscillator = {1, 0, 1};
    grandmaster.start_node();
  }
  void start_drift(double drift_ppb) {
    const OscillatorTime start_time = grandmaster.read_clocks().oscillator;
    grandmaster.frequency_ppb = drift_ppb;
    grandmaster.phase += start_time - grandmaster.read_clocks().oscillator;
  }
  [[nodiscard]] bool has_false_bound() const {
    return std::ranges::any_of(std::array{&grandmaster, &radio}, [](const auto* host) {
      return std::abs(host->get_error_ns()) > host->read_page().bound_ns;
    });
  }
  [[nodiscard]] int get_clock_class() const {
    return grandmaster.get_status().grandmaster.quality.clock_class;
  }

  TestNetwork network;
  TestNetwork::Host& grandmaster = network.add_host(Role::kGrandmaster);
  TestNetwork::Host& radio = network.add_host(Role::kRadio, {0});
};

TEST_F(GrandmasterLease, BoundCoversDriftSinceTheLastConfirmation) {
  for (const double drift_ppb : {30, -90}) {
    for (int renewal_count = 0; renewal_count < 60; ++renewal_count) {
      network.run_for(1s);
      set_lease({.duration = 20s, .confirmed_duration = 0s});
    }
    ASSERT_TRUE(radio.is_locked());
    EXPECT_LT(radio.read_page().bound_ns, 600);
    start_drift(drift_ppb);
    EXPECT_FALSE(network.run_until([&] { return has_false_bound(); }, 30s));
    grandmaster.frequency_ppb = 0;
    grandmaster.phase = 0s;
  }
}

/// The reference is lost and returns between two renewals, in second 70.
class ReferenceGlitch : public GrandmasterLease {
 protected:
  /// Returns the largest excess of a radio's error over its bound, or 0. In `revocation_second`,
  /// the grandmaster restarts with a wider limit.
  double measure_bound_excess_ns(std::optional<std::size_t> revocation_second = std::nullopt) {
    grandmaster.config.oscillator = {10, 0, 2.5};
    grandmaster.start_node();
    while (radios.size() < 16) radios.push_back(&network.add_host(Role::kRadio, {0}));
    double excess_ns = 0;
    const auto record_excess = [&] {
      for (const TestNetwork::Host* host : radios) {
        excess_ns =
            std::max(excess_ns, std::abs(host->get_error_ns()) - host->read_page().bound_ns);
      }
      return false;
    };
    const auto renew_lease = [&] { set_lease({.duration = 2s, .confirmed_duration = 0s}); };
    for (std::size_t second = 0; second < 110; ++second) {
      // From second 30 on, the standing queue reaches one more uplink every two seconds.
      network.packet_filter = [this, second](InFlightPacket& packet) {
        for (const TestNetwork::Host* host : radios) {
          if (packet.source == make_endpoint(host->index) && second >= 28 + 2 * host->index)
            packet.delay += 2ms;
        }
        return true;
      };
      if (second == revocation_second) {
        grandmaster.config.max_reference_error_ns += 1;
        grandmaster.start_node();
      }
      renew_lease();
      if (second == 70) {
        for (const double drift_ppb : {990, -990}) {
          start_drift(drift_ppb);
          std::ignore = network.run_until(record_excess, 850ms);
        }
        start_drift(0);
        renew_lease();
      }
      std::ignore = network.run_until(record_excess, 1s);
    }
    return excess_ns;
  }

  std::vector<const TestNetwork::Host*> radios{&radio};
};

TEST_F(ReferenceGlitch, LossAndReturnBetweenRenewalsLeaveTrueBoundsInAQueue) {
  EXPECT_EQ(measure_bound_excess_ns(), 0);
  for (const TestNetwork::Host* host : radios)
    EXPECT_EQ(host->get_status().parents.at(0).oscillator_fault_count, 0);
}

TEST_F(ReferenceGlitch, LossAndReturn20SecondsAfterARevocationLeaveTrueBounds) {
  EXPECT_EQ(measure_bound_excess_ns(50), 0);
}

TEST_F(ReferenceGlitch, LossAndReturn12SecondsAfterARevocationLeaveTrueBounds) {
  EXPECT_EQ(measure_bound_excess_ns(58), 0);
}

TEST_F(GrandmasterLease, UnreportedLossWithinTheSteeringLimitBreaksNoLink) {
  const auto send_pulses = [&](int pulse_count, Duration confirmed_duration) {
    for (int index = 0; index < pulse_count; ++index) {
      network.run_for(1s);
      set_lease({.duration = 2s, .confirmed_duration = confirmed_duration});
    }
  };
  for (const Duration confirmed_duration : {0s, 1s}) {
    send_pulses(40, confirmed_duration);
    network.run_for(confirmed_duration);
    ASSERT_TRUE(radio.is_locked());
    start_drift(1900);
    EXPECT_FALSE(network.run_until([&] { return has_false_bound(); }, 5s));
    EXPECT_EQ(radio.get_status().parents.at(0).oscillator_fault_count, 0);
    grandmaster.frequency_ppb = 0;
    grandmaster.phase = 0s;
  }
}

TEST_F(GrandmasterLease, KnownFailureClientThatStartsDuringALongLeaseLocksLate) {
  radio.node.reset();
  grandmaster.config.max_steering_ppb = 30;
  grandmaster.start_node();
  set_lease({.duration = 1h, .confirmed_duration = 0s});
  network.run_for(40s);
  radio.start_node();
  const auto is_locked = [&] { return radio.is_locked(); };
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(network.run_until(is_locked, 5s)), "is_locked");
  EXPECT_TRUE(network.run_until(is_locked, 10s));
  EXPECT_FALSE(has_false_bound());
}

TEST_F(GrandmasterLease, PulsesKeepATightBudget) {
  grandmaster.config.phase_budget_ns = 500;
  grandmaster.start_node();
  for (int pulse_count = 0; pulse_count < 60; ++pulse_count) {
    set_lease({.duration = 1990ms, .confirmed_duration = 990ms});
    const auto has_failed = [&] {
      return pulse_count >= 30 &&
             (get_clock_class() != 6 || !radio.is_locked() || radio.read_page().bound_ns > 300);
    };
    ASSERT_FALSE(network.run_until(has_failed, 1s));
  }
}

TEST_F(GrandmasterLease, RenewalDoesNotDelayTheNextPublication) {
  // The page reaches the budget 47 ms after a publication.
  grandmaster.config.phase_budget_ns = 1500;
  grandmaster.config.max_reference_error_ns = 250;
  grandmaster.config.max_steering_ppb = 20'000;
  grandmaster.start_node();
  for (int pulse_count = 0; pulse_count < 600; ++pulse_count) {
    set_lease({.duration = 2s, .confirmed_duration = 1s});
    ASSERT_FALSE(
        network.run_until([&] { return pulse_count > 1 && !grandmaster.is_locked(); }, 1s));
  }
}

TEST_F(GrandmasterLease, BoundCoversADriftThatBeginsBetweenPulses) {
  enable_holdover();
  grandmaster.config.oscillator.max_offset_ppb = 900;
  grandmaster.start_node();
  for (int pulse_count = 0; pulse_count < 60; ++pulse_count) {
    network.run_for(1s);
    set_lease({.duration = 2s,
               .confirmed_duration = 1s,
               .measurement_time = grandmaster.read_clocks().monotonic});
  }
  network.run_for(100ms);
  ASSERT_TRUE(radio.is_locked());
  start_drift(-900);
  EXPECT_FALSE(network.run_until([&] { return has_false_bound(); }, 5s));
}

TEST_F(GrandmasterLease, KnownFailureDriftBetweenPulsesBreaksTheLinkDespiteAHoldoverBudget) {
  enable_holdover();
  grandmaster.config.oscillator.max_offset_ppb = 900;
  grandmaster.start_node();
  for (int pulse_count = 0; pulse_count < 60; ++pulse_count) {
    network.run_for(1s);
    set_lease({.duration = 2s,
               .confirmed_duration = 1s,
               .measurement_time = grandmaster.read_clocks().monotonic});
  }
  start_drift(-900);
  EXPECT_FALSE(network.run_until([&] { return has_false_bound(); }, 5s));
  const auto fault_count = radio.get_status().parents.at(0).oscillator_fault_count;
  EXPECT_LE(fault_count, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(fault_count, 0), "fault_count");
}

TEST_F(GrandmasterLease, HoldoverCoversPulsesThatAStoppedDaemonMissed) {
  enable_holdover();
  report_offset(37, 30s);
  grandmaster.node.reset();
  start_drift(-300);
  network.run_for(20s);
  grandmaster.start_node();
  EXPECT_FALSE(network.run_until([&] { return has_false_bound(); }, 40ms));
  set_lease({.missed_offset = 300ns});
  EXPECT_FALSE(network.run_until([&] { return has_false_bound(); }, 30s));
  EXPECT_EQ(get_clock_class(), 160);
}

TEST_F(GrandmasterLease, HoldoverCoversAWrongPulseThatIsReportedLate) {
  enable_holdover();
  report_offset(37, 30s);
  const MonotonicTime pulse_time = grandmaster.read_clocks().monotonic;
  start_drift(-1000);
  network.run_for(20s);
  set_lease({.measured_offset = 1us, .measurement_time = pulse_time});
  network.run_for(1s);
  EXPECT_LE(std::abs(grandmaster.get_error_ns()), grandmaster.read_page().bound_ns);
}

TEST_F(GrandmasterLease, HoldoverIsServedUnderACpuQuota) {
  enable_holdover();
  ReferenceFollower follower;
  Instant now = grandmaster.read_clocks();
  follower.set_lease(now, {.duration = 2s});
  for (int index = 0; index < 200; ++index) {
    const Duration interval = index % 2 == 0 ? 70ms : 30ms;
    now = {now.oscillator + interval, now.monotonic + interval};
    ASSERT_LT(follower.decide_state(now, grandmaster.config).status.served.time.get_radius_ns(),
              600);
    ASSERT_LE(follower.compute_validity(now).first, now.oscillator);
  }
}

TEST_F(GrandmasterLease, HoldoverCoversAMeasuredOffset) {
  enable_holdover();
  report_offset(37, 30s);
  network.run_for(50s);
  set_lease({.measured_offset = 60ns});
  network.run_for(200ms);
  EXPECT_EQ(get_clock_class(), 7);
  set_lease({.measured_offset = 200us});
  grandmaster.phase = -200us;
  network.run_for(200ms);
  EXPECT_EQ(get_clock_class(), 160);
  EXPECT_FALSE(network.run_until([&] { return has_false_bound(); }, 5s));
  grandmaster.phase = 0s;
  report_offset(37, 5s);
  EXPECT_EQ(get_clock_class(), 6);
}

TEST_F(GrandmasterLease, HoldoverCoversTheFrequencyThatTheLastPulseLeaves) {
  enable_holdover();
  report_offset(37, 30s);
  set_lease({.measured_offset = 300ns});
  start_drift(-300);
  EXPECT_FALSE(network.run_until([&] { return has_false_bound(); }, 30s));
  grandmaster.start_node();
  EXPECT_FALSE(network.run_until([&] { return has_false_bound(); }, 30s));
  EXPECT_EQ(get_clock_class(), 160);

  grandmaster.frequency_ppb = 0;
  grandmaster.phase = 0s;
  report_offset(37, 5s);
  network.run_for(30s);
  EXPECT_EQ(get_clock_class(), 7);
}

TEST_F(GrandmasterLease, InfrequentRenewalsWidenTheLimitsInsteadOfRestarting) {
  ReferenceFollower follower;
  Instant now = grandmaster.read_clocks();
  const auto count_restarts = [&](Duration period) {
    int restart_count = 0;
    for (int index = 0; index < 100; ++index) {
      now.monotonic += period;
      now.oscillator += period;
      if (follower.set_lease(now, {.duration = 10s, .confirmed_duration = 0s}) !=
          LeaseChange::kNone)
        ++restart_count;
    }
    return restart_count;
  };
  const auto get_wander_ppb = [&] {
    const TimeState state = follower.decide_state(now, grandmaster.config);
    return state.status.served.time.get_limits().max_wander_ppb;
  };
  EXPECT_EQ(count_restarts(3s), 3);
  EXPECT_GT(get_wander_ppb(), grandmaster.config.max_steering_ppb);
  EXPECT_EQ(count_restarts(1s), 1);
  EXPECT_LT(get_wander_ppb(), grandmaster.config.max_steering_ppb);
}

TEST_F(GrandmasterLease, CorrectedOffsetLimitCoversTheWholeHoldover) {
  enable_holdover();
  report_offset(37, 300s);
  start_drift(1000);
  network.run_for(60s);
  grandmaster.config.oscillator.max_offset_ppb = 1000;
  grandmaster.start_node();
  network.run_for(5s);
  EXPECT_FALSE(network.run_until([&] { return has_false_bound(); }, 10s));
  EXPECT_LT(grandmaster.read_page().bound_ns, 100e3);
}

TEST_F(GrandmasterLease, RemovedHoldoverBudgetCoversTheWholeHoldover) {
  enable_holdover();
  report_offset(37, 300s);
  start_drift(1000);
  network.run_for(60s);
  grandmaster.config.holdover_budget_ns.reset();
  grandmaster.start_node();
  network.run_for(5s);
  EXPECT_LE(std::abs(grandmaster.get_error_ns()), grandmaster.read_page().bound_ns);
  EXPECT_LT(grandmaster.read_page().bound_ns, 200e3);
}

TEST_F(GrandmasterLease, LeaseFromBeforeAnOscillatorResetIsVoid) {
  report_offset(37, 5s);
  const MonotonicTime issue_time = grandmaster.read_clocks().monotonic;
  network.run_for(100ms);
  ResetRecovery{}.reset_node(*grandmaster.node, grandmaster.read_clocks());
  set_lease({.duration = 2s, .issue_time = issue_time});
  network.run_for(1s);
  EXPECT_FALSE(grandmaster.is_locked());
  set_lease({.duration = 2s, .issue_time = grandmaster.read_clocks().monotonic});
  network.run_for(1s);
  EXPECT_TRUE(grandmaster.is_locked());
}

TEST_F(GrandmasterLease, ExpiresDuringASuspendThatOnlyThePhcCounts) {
  ReferenceFollower follower;
  Instant now = grandmaster.read_clocks();
  follower.set_lease(now, {.duration = 2s});
  now.oscillator += 1h;
  EXPECT_EQ(follower.decide_state(now, grandmaster.config).condition,
            SourceCondition::kReferenceLost);
  follower.set_lease(now, {.duration = 2s});
  EXPECT_EQ(follower.decide_state(now, grandmaster.config).condition, SourceCondition::kUsable);
}

TEST_F(GrandmasterLease, RestartKeepsTheUtcOffsetAndRecognizesItsCorrection) {
  report_offset(38, 30s);
  ASSERT_TRUE(radio.is_locked());
  grandmaster.start_node();
  network.run_for(1s);
  EXPECT_EQ(grandmaster.record.value().time_properties.current_utc_offset, 38);
  report_offset(37, 10s);
  EXPECT_TRUE(grandmaster.is_locked());
  EXPECT_FALSE(has_false_bound());
}

TEST_F(GrandmasterLease, WithdrawalCountSurvivesARestart) {
  report_offset(38, 2s);
  report_offset(37, 2s);
  ReferenceFollower follower;
  follower.restore_time(grandmaster.record.value(), grandmaster.config);
  EXPECT_EQ(follower.decide_state(grandmaster.read_clocks(), grandmaster.config)
                .status.served.withdrawal_count,
            1);
}

TEST_F(GrandmasterLease, CorrectionAcrossARebootLeavesNoFalseBound) {
  report_offset(38, 60s);
  ASSERT_TRUE(radio.is_locked());
  grandmaster.record.reset();
  grandmaster.start_node();
  report_offset(37, 10s);
  EXPECT_FALSE(has_false_bound());
}

TEST_F(GrandmasterLease, ClientRelocksAfterARebootResetsTheWithdrawalCount) {
  report_offset(38, 0s);
  report_offset(37, 60s);
  ASSERT_TRUE(radio.is_locked());
  grandmaster.record.reset();
  grandmaster.start_node();
  report_offset(37, 30s);
  EXPECT_TRUE(radio.is_locked());
  EXPECT_FALSE(has_false_bound());
}

TEST_F(GrandmasterLease, RestartDoesNotResumeHoldoverAfterAnImpossibleDate) {
  enable_holdover();
  report_offset(37, 5s);
  set_lease({.duration = 2s, .tai_offset = -1024 * 7 * 24h});
  set_lease({});
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    network.run_for(1s);
    grandmaster.start_node();
    network.run_for(1s);
    EXPECT_FALSE(grandmaster.get_status().serving);
  }
  report_offset(37, 2s);
  EXPECT_EQ(get_clock_class(), 6);
}

TEST_F(GrandmasterLease, HoldoverContinuesUnderANewIdentityButNotFromThePageOfARadio) {
  enable_holdover();
  report_offset(37, 30s);
  grandmaster.config.port.identity = 99;
  radio.config = grandmaster.config;
  grandmaster.start_node();
  radio.start_node();
  network.run_for(1s);
  EXPECT_TRUE(grandmaster.get_status().serving);
  EXPECT_EQ(get_clock_class(), 7);
  EXPECT_FALSE(radio.get_status().serving);
}

class LocalReceiver : public GrandmasterLease {
 protected:
  LocalReceiver() {
    radio.config.has_local_reference = true;
    radio.start_node();
  }

  void send_pulses(int pulse_count, Duration delay = 0s) {
    for (int index = 0; index < pulse_count; ++index) {
      const Instant now = radio.read_clocks();
      const ReferenceTime time{grandmaster.read_clocks().oscillator.time_since_epoch()};
      radio.node->add_reference_pulse(now, {now.oscillator, time - delay});
      network.run_for(1s);
    }
  }
};

TEST_F(LocalReceiver, DropsOneWrongPulseButNotTwo) {
  for (const int wrong_pulse_count : {1, 1, 2}) {
    send_pulses(30);
    ASSERT_TRUE(radio.is_locked());
    send_pulses(wrong_pulse_count, 50us);
    EXPECT_EQ(radio.is_locked(), wrong_pulse_count == 1);
  }
}

TEST_F(LocalReceiver, StoppedReceiverDoesNotQualify) {
  report_offset(37, 30s);
  set_lease({.duration = 1h});
  send_pulses(3);
  EXPECT_FALSE(network.run_until([&] { return radio.read_page().parent == 0; }, 5s));
  send_pulses(6);
  EXPECT_EQ(radio.read_page().parent, 0);
}

TEST_F(LocalReceiver, ClientIsUnlockedTwoSecondsAfterTheFirstMissingPulse) {
  radio.config = network.add_host(Role::kRelay, {0}).config;
  radio.config.port.identity = 99;
  radio.config.has_local_reference = true;
  radio.start_node();
  const auto& client = network.add_host(Role::kRadio, {1});
  send_pulses(60);
  EXPECT_FALSE(network.run_until([&] { return !client.is_locked(); }, 1s)) << "one missing pulse";
  send_pulses(1);
  ASSERT_TRUE(client.is_locked());
  network.run_for(2s);
  EXPECT_FALSE(client.is_locked());
  EXPECT_LE(std::abs(client.get_error_ns()), client.read_page().bound_ns);
}

TEST_F(LocalReceiver, IgnoresAQueuedPulseFromBeforeAnOscillatorJump) {
  send_pulses(30);
  const ReferencePulse pulse{
      radio.read_clocks().oscillator,
      ReferenceTime{grandmaster.read_clocks().oscillator.time_since_epoch()}};
  radio.phase += 10us;
  radio.node->handle_oscillator_jump(radio.read_clocks(), 10'100);
  radio.node->add_reference_pulse(radio.read_clocks(), pulse);
  network.run_for(200ms);
  EXPECT_FALSE(network.run_until([&] { return has_false_bound(); }, 800ms));
  send_pulses(12);
  EXPECT_TRUE(radio.is_locked());
}

TEST_F(LocalReceiver, UtcOffsetOfAParentDoesNotStayValid) {
  report_offset(37, 30s);
  ASSERT_TRUE(radio.record.value().time_properties.current_utc_offset_valid);
  send_pulses(10);
  ASSERT_TRUE(radio.is_locked());
  EXPECT_FALSE(radio.record.value().time_properties.current_utc_offset_valid);
}

/// The first of three grandmasters reports a wrong UTC offset.
class UtcMinority : public testing::Test {
 protected:
  UtcMinority() {
    for (const std::int16_t offset_s : std::array<std::int16_t, 3>{38, 37, 37}) {
      auto& host = network.add_host(Role::kGrandmaster);
      host.has_reference = false;
      host.node->set_reference_lease(
          host.read_clocks(),
          {1h, 0s, {.current_utc_offset = offset_s, .current_utc_offset_valid = true}});
    }
  }

  [[nodiscard]] bool publishes_wrong_offset(const TestNetwork::Host& host, Duration duration) {
    return network.run_until(
        [&] {
          const TimeProperties& properties = host.record.value().time_properties;
          return properties.current_utc_offset_valid && properties.current_utc_offset != 37;
        },
        duration);
  }

  TestNetwork network;
};

TEST_F(UtcMinority, StaysOutvotedWhileAllParentsTimeOut) {
  const auto& radio = network.add_host(Role::kRadio, {0, 1, 2});
  for (Duration phase{}; phase < 500ms; phase += 70ms) {
    network.packet_filter = [](const InFlightPacket&) { return true; };
    network.run_for(60s + phase);
    ASSERT_TRUE(radio.is_locked());
    network.packet_filter = [](const InFlightPacket&) { return false; };
    EXPECT_FALSE(publishes_wrong_offset(radio, 20s));
  }
}

TEST_F(UtcMinority, IsNotValidIfRelaysOfAnotherGrandmasterDisagree) {
  network.add_host(Role::kRelay, {1});
  network.add_host(Role::kRelay, {1});
  const auto& relay = network.add_host(Role::kRelay, {0, 3, 4});
  network.run_for(60s);
  ASSERT_EQ(relay.read_page().parent, 1);
  EXPECT_FALSE(publishes_wrong_offset(relay, 20s));
}

}  // namespace
}  // namespace synctree::test
