// Sources that are alive but wrong.
#include <gtest/gtest.h>

#include "integrity/source_combiner.hpp"
#include "tests/node/test_network.hpp"

namespace synctree::test {
namespace {

/// A chain in which each node has one source.
struct LockedChain {
  explicit LockedChain(std::uint64_t seed = 1) : network(seed) {
    network.run_for(120s);
    EXPECT_TRUE(radio.is_locked());
  }

  bool keeps_radio_within_bound(Duration duration) {
    return !network.run_until(
        [&] { return std::abs(radio.get_error_ns()) > radio.read_page().bound_ns; }, duration);
  }

  /// Ramps the frequency of `host` for `duration`, calling `check` every 10 ms.
  void ramp_frequency(TestNetwork::Host& host, double ppb_per_s, Duration duration,
                      const std::function<void(double)>& check) {
    const Duration start_phase = host.phase;
    for (Duration elapsed{}; elapsed < duration; elapsed += 10ms) {
      const double elapsed_s = to_seconds(elapsed);
      host.phase = start_phase + round_to_duration(ppb_per_s * elapsed_s * elapsed_s / 2);
      network.run_for(10ms);
      check(elapsed_s);
    }
  }

  TestNetwork network;
  TestNetwork::Host& grandmaster = network.add_host(Role::kGrandmaster);
  TestNetwork::Host& upper_relay = network.add_host(Role::kRelay, {0});
  TestNetwork::Host& lower_relay = network.add_host(Role::kRelay, {1});
  TestNetwork::Host& radio = network.add_host(Role::kRadio, {2});
};

class WrongSourceTest : public testing::Test, public LockedChain {};

TEST_F(WrongSourceTest, SteppedGrandmasterStaysRefusedAfterTheBoundHasGrownPastTheStep) {
  grandmaster.phase += 3us;
  EXPECT_TRUE(keeps_radio_within_bound(300s));
  EXPECT_EQ(radio.get_status().reason, SourceCondition::kDisputed);
  grandmaster.phase -= 3us;
  EXPECT_TRUE(keeps_radio_within_bound(30s));
  EXPECT_TRUE(radio.is_locked());
}

TEST_F(WrongSourceTest, RampingGrandmasterStaysRefusedUntilTheRampEnds) {
  double last_locked_s = 0;
  ramp_frequency(grandmaster, 5, 90s, [&](double elapsed_s) {
    if (radio.is_locked()) last_locked_s = elapsed_s;
  });
  EXPECT_LT(last_locked_s, 30);
  grandmaster.phase = {};
  EXPECT_TRUE(network.run_until([&] { return radio.is_locked(); }, kHorizon + 2s));
}

// With one seed in 20, the packets make this ramp end as that of the next test does.
TEST(UndetectedRampTest, EndIsNotTakenForANewFault) {
  int unlocked_count = 0;
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    LockedChain chain(seed);
    const TestNetwork::Host& radio = chain.radio;
    chain.ramp_frequency(chain.grandmaster, 0.15, 100s,
                         [&](double) { ASSERT_TRUE(radio.is_locked()); });
    chain.grandmaster.phase = {};
    chain.network.run_for(30s);
    unlocked_count += radio.is_locked() ? 0 : 1;
    EXPECT_LE(std::abs(radio.get_error_ns()), radio.read_page().bound_ns);
  }
  EXPECT_LE(unlocked_count, 2);
}

// Expected failure: the radio should lock within 30 s. The next test shows why it cannot.
TEST_F(WrongSourceTest, EndOfAFasterUndetectedRampWaitsForTheAdoptionTimeout) {
  ramp_frequency(grandmaster, 0.4, 100s, [&](double) { ASSERT_TRUE(radio.is_locked()); });
  grandmaster.phase = {};
  network.run_for(30s);
  EXPECT_FALSE(radio.is_locked()) << "the known failure is fixed";
  EXPECT_TRUE(keeps_radio_within_bound(kAdoptionTimeout));
  EXPECT_TRUE(radio.is_locked());
}

// The clocks differ exactly as in the previous test, but here the grandmaster ends 2 us wrong.
TEST_F(WrongSourceTest, StepThatCancelsTheDriftOfEveryOscillatorIsRefused) {
  const std::array hosts{&upper_relay, &lower_relay, &radio};
  Duration drift{};
  for (int step = 0; step < 10'000; ++step) {
    const Duration change = round_to_duration(-0.4 * std::pow(step / 100.0, 2) / 2) - drift;
    drift += change;
    for (TestNetwork::Host* host : hosts) host->phase += change;
    network.run_for(10ms);
  }
  grandmaster.phase = drift;
  network.run_for(1s);
  EXPECT_TRUE(keeps_radio_within_bound(120s));
}

TEST_F(WrongSourceTest, StepSoonAfterARevertedStepIsRefused) {
  grandmaster.phase = -8us;
  network.run_for(30s);
  grandmaster.phase = {};
  ASSERT_TRUE(network.run_until([&] { return radio.is_locked(); }, kHorizon + 2s));
  grandmaster.phase = 2us;
  network.run_for(5s);
  EXPECT_FALSE(network.run_until([&] { return radio.is_locked(); }, 60s));
}

TEST_F(WrongSourceTest, RestartedRelayContinuesItsDispute) {
  grandmaster.phase += 1us;
  network.run_for(30s);
  upper_relay.start_node();
  EXPECT_FALSE(network.run_until([&] { return upper_relay.is_locked(); }, 120s));
  grandmaster.phase -= 1us;
  EXPECT_TRUE(network.run_until([&] { return radio.is_locked(); }, 30s));
}

TEST_F(WrongSourceTest, ChildOverrulesARelayThatBlamesItsOnlyGrandmaster) {
  upper_relay.phase += 50us;
  EXPECT_TRUE(keeps_radio_within_bound(30s));
  EXPECT_TRUE(upper_relay.get_status().disputed);
  EXPECT_LE(std::abs(upper_relay.get_error_ns()), upper_relay.read_page().bound_ns);
  EXPECT_TRUE(radio.is_locked());
}

TEST_F(WrongSourceTest, RestartedChildKeepsOverrulingARelayWhoseHeldIntervalGrows) {
  upper_relay.phase += 20us;
  network.run_for(20s);
  lower_relay.start_node();
  ASSERT_TRUE(network.run_until([&] { return lower_relay.get_status().serving; }, 30s));
  EXPECT_FALSE(network.run_until([&] { return !lower_relay.is_locked(); }, 20min));
}

TEST_F(WrongSourceTest, RelayRefusesAGrandmasterThatSteppedWhileItWasDown) {
  upper_relay.node.reset();
  grandmaster.phase += 2us;
  network.run_for(3s);
  upper_relay.start_node();
  EXPECT_FALSE(network.run_until([&] { return upper_relay.is_locked(); }, 300s));
  grandmaster.phase -= 2us;
  EXPECT_TRUE(network.run_until([&] { return upper_relay.is_locked(); }, 30s));
}

TEST_F(WrongSourceTest, RadioStaysWithinItsBoundBelowARampingRelay) {
  ramp_frequency(lower_relay, 50, 150s, [&](double elapsed_s) {
    if (elapsed_s < 10 || HasFailure()) return;
    EXPECT_LE(std::abs(radio.get_error_ns()), radio.read_page().bound_ns) << elapsed_s;
  });
}

// Expected failure: the radio should stay locked. Its only link breaks the declared drift limit.
TEST_F(WrongSourceTest, RadioLocksOnlyAfterTheRampOfItsRelay) {
  bool stays_locked = true;
  ramp_frequency(lower_relay, 50, 150s,
                 [&](double elapsed_s) { stays_locked &= elapsed_s < 60 || radio.is_locked(); });
  EXPECT_FALSE(stays_locked) << "the known failure is fixed";
  EXPECT_TRUE(network.run_until([&] { return radio.is_locked(); }, 30s));
}

TEST_F(WrongSourceTest, RelayRecoversFromAStepOfItsOwnOscillator) {
  lower_relay.phase -= 200us;
  EXPECT_TRUE(keeps_radio_within_bound(30s));
  EXPECT_TRUE(radio.is_locked());
  EXPECT_TRUE(lower_relay.is_locked());
  EXPECT_LT(std::abs(lower_relay.get_error_ns()), 1000);
}

TEST_F(WrongSourceTest, NewLinksAcceptARelayThatHasLeftItsOffsetLimit) {
  lower_relay.frequency_ppb = 4 * kTestOscillator.max_offset_ppb;
  lower_relay.phase -= round_to_duration(lower_relay.get_error_ns());
  network.run_for(1min);
  for (TestNetwork::Host* host : {&radio, &lower_relay}) {
    host->start_node();
    network.run_for(30s);
    EXPECT_TRUE(host->is_locked());
    EXPECT_EQ(host->get_status().parents.front().oscillator_fault_count, 1);
  }
}

TEST_F(WrongSourceTest, DistrustOfTheOnlyGrandmasterExpires) {
  upper_relay.phase += 50us;
  network.run_for(1min);
  EXPECT_TRUE(network.run_until([&] { return upper_relay.is_locked(); }, 1h));
  EXPECT_LT(std::abs(upper_relay.get_error_ns()), 1000);
}

TEST(GrandmasterConflictTest, RelaysThatListEachOtherBothCoverASlowDivergence) {
  // Either relay may notice first, so each grandmaster takes a turn as the wrong one.
  for (const bool is_first_wrong : {true, false}) {
    TestNetwork network;
    TestNetwork::Host& first_grandmaster = network.add_host(Role::kGrandmaster);
    TestNetwork::Host& second_grandmaster = network.add_host(Role::kGrandmaster);
    const TestNetwork::Host& first_relay = network.add_host(Role::kRelay, {0, 3});
    const TestNetwork::Host& second_relay = network.add_host(Role::kRelay, {1, 2});
    network.run_for(300s);
    TestNetwork::Host& wrong_grandmaster = is_first_wrong ? first_grandmaster : second_grandmaster;
    for (int step = 0; wrong_grandmaster.phase < 3us; ++step) {
      const double elapsed_s = step / 10.0;
      wrong_grandmaster.phase = round_to_duration(0.05 * elapsed_s * elapsed_s / 2);
      network.run_for(100ms);
    }
    for (const TestNetwork::Host* relay : {&first_relay, &second_relay}) {
      EXPECT_TRUE(relay->get_status().disputed);
      EXPECT_LE(std::abs(relay->get_error_ns()), relay->read_page().bound_ns);
      EXPECT_LT(relay->read_page().bound_ns, 5000);
    }
  }
}

TEST(FirstLockTest, WaitsWhileTwoGrandmastersDisagree) {
  TestNetwork network;
  TestNetwork::Host& wrong_grandmaster = network.add_host(Role::kGrandmaster);
  wrong_grandmaster.phase = 37s;
  network.add_host(Role::kGrandmaster);
  const TestNetwork::Host& relay = network.add_host(Role::kRelay, {0, 1});
  EXPECT_FALSE(network.run_until([&] { return relay.is_locked(); }, 60s));
  EXPECT_TRUE(relay.get_status().disputed);
  wrong_grandmaster.node.reset();
  ASSERT_TRUE(network.run_until([&] { return relay.is_locked(); }, 30s));
  EXPECT_LT(std::abs(relay.get_error_ns()), 1000);
}

// Only the difference of the grandmasters shows in the packets, and it is the same in both cases.
TEST(FirstLockTest, IsDisputedByALaterGrandmasterWhicheverIsWrong) {
  for (const bool is_first_wrong : {true, false}) {
    TestNetwork network;
    TestNetwork::Host& first = network.add_host(Role::kGrandmaster);
    TestNetwork::Host& second = network.add_host(Role::kGrandmaster);
    const TestNetwork::Host& radio = network.add_host(Role::kRadio, {0, 1});
    first.phase = is_first_wrong ? -1s : 0s;
    second.phase = first.phase + 1s;
    second.node.reset();
    network.run_for(60s);
    second.start_node();
    network.run_for(120s);
    EXPECT_TRUE(radio.get_status().disputed);
    EXPECT_LE(std::abs(radio.get_error_ns()), radio.read_page().bound_ns);
    if (is_first_wrong) continue;
    second.node.reset();
    EXPECT_TRUE(network.run_until([&] { return radio.is_locked(); }, 30s));
  }
}

TEST(FirstLockTest, LockedRelayDecidesASmallDisagreementOfTwoGrandmasters) {
  TestNetwork network;
  TestNetwork::Host& wrong_grandmaster = network.add_host(Role::kGrandmaster);
  network.add_host(Role::kGrandmaster);
  network.add_host(Role::kRelay, {0, 1});
  network.run_for(60s);
  wrong_grandmaster.phase = 3us;
  network.run_for(30s);
  const TestNetwork::Host& relay = network.add_host(Role::kRelay, {0, 1, 2});
  ASSERT_TRUE(network.run_until([&] { return relay.is_locked(); }, 30s));
  EXPECT_FALSE(network.run_until([&] { return std::abs(relay.get_error_ns()) > 1000; }, 60s));
}

TEST(FirstLockTest, TwoRelaysOutvoteThePreferredOneThatLockedFirst) {
  TestNetwork network;
  network.add_host(Role::kGrandmaster).phase = 1s;
  TestNetwork::Host& grandmaster = network.add_host(Role::kGrandmaster);
  grandmaster.config.port.identity = 1;
  grandmaster.node.reset();
  for (const std::size_t parent_index : {0, 1, 1}) network.add_host(Role::kRelay, {parent_index});
  const TestNetwork::Host& radio = network.add_host(Role::kRadio, {2, 3, 4});
  network.run_for(8s);
  grandmaster.start_node();
  ASSERT_TRUE(network.run_until([&] { return radio.is_locked(); }, 30s));
  EXPECT_LT(std::abs(radio.get_error_ns()), 1000);
}

TEST(FrozenHostTest, DoesNotFailOverToAStandbyThatHasNotSeenTheJump) {
  TestNetwork network;
  network.add_host(Role::kGrandmaster);
  network.add_host(Role::kGrandmaster);
  TestNetwork::Host& radio = network.add_host(Role::kRadio, {0, 1});
  network.run_for(60s);
  radio.phase -= 3s;
  ASSERT_TRUE(network.run_until([&] { return radio.get_status().disputed; }, 300ms));
  network.run_for(2 * kActivationDelay);
  EXPECT_FALSE(network.run_until(
      [&] {
        return radio.is_locked() || std::abs(radio.get_error_ns()) > radio.read_page().bound_ns;
      },
      30s));
}

TEST(FirstLockTest, TwoGrandmastersOutvoteThePreferredOne) {
  TestNetwork network;
  network.add_host(Role::kGrandmaster).phase = 37s;
  network.add_host(Role::kGrandmaster);
  network.add_host(Role::kGrandmaster);
  const TestNetwork::Host& relay = network.add_host(Role::kRelay, {0, 1, 2});
  ASSERT_TRUE(network.run_until([&] { return relay.is_locked(); }, 60s));
  EXPECT_LT(std::abs(relay.get_error_ns()), 1000);
}

}  // namespace
}  // namespace synctree::test
