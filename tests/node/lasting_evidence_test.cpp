// Only evidence, an adoption or the operator ends a suspicion, a cover or a refutation.
#include "node/reset_recovery.hpp"
#include "tests/node/lifecycle_test.hpp"

namespace synctree::test {
namespace {

class LastingEvidenceTest : public LifecycleTest {
 protected:
  void SetUp() override {
    network.run_for(60s);
    ASSERT_TRUE(radio.is_locked());
  }

  Host& grandmaster = network.add_host(Role::kGrandmaster);
  Host& relay = network.add_host(Role::kRelay, {0});
  Host& radio = network.add_host(Role::kRadio, {1});
};

/// The relay has refused its only grandmaster, and its checkpoint has grown over the step.
class RefusedGrandmasterTest : public LastingEvidenceTest {
 protected:
  void SetUp() override {
    LastingEvidenceTest::SetUp();
    grandmaster.phase = 3us;
    network.run_for(300s);
    ASSERT_TRUE(is_suspect(relay));
  }

  void expect_refusal_until_repair() {
    EXPECT_FALSE(wait_for_lock(relay, 60s));
    EXPECT_TRUE(relay.get_status().disputed);
    EXPECT_TRUE(is_within_bound(radio));
    grandmaster.phase = {};
    EXPECT_TRUE(wait_for_lock(relay));
    EXPECT_TRUE(wait_for_lock(radio));
    EXPECT_TRUE(stays_within_bound(radio, 10s));
  }
};

TEST_F(RefusedGrandmasterTest, RefusalOutlivesARestartWithOtherOscillatorLimits) {
  relay.config.oscillator.max_wander_ppb += 1;
  relay.start_node();
  expect_refusal_until_repair();
}

TEST_F(RefusedGrandmasterTest, RefusalOutlivesARestartWithoutTheCheckpointFile) {
  relay.checkpoint.reset();
  relay.start_node();
  expect_refusal_until_repair();
}

TEST_F(RefusedGrandmasterTest, RefusalOutlivesARestartWithoutThePage) {
  relay.record.reset();
  relay.start_node();
  expect_refusal_until_repair();
}

TEST_F(RefusedGrandmasterTest, RefusalOutlivesAPowerCycle) {
  cycle_power(relay);
  expect_refusal_until_repair();
}

TEST_F(RefusedGrandmasterTest, RefusalOutlivesAnOscillatorReset) {
  ResetRecovery{}.reset_node(*relay.node, relay.read_clocks());
  expect_refusal_until_repair();
}

TEST_F(RefusedGrandmasterTest, CheckpointOutlivesACrashAfterAJump) {
  const auto get_checkpoint_time = [&] {
    return relay.checkpoint.value().combiner.checkpoint.value().time;
  };
  const MonotonicTime checkpoint_time = get_checkpoint_time();
  for (const Duration delay : {0ms, 100ms}) {
    // The second jump finds the page busy.
    for (int index = 0; index < 2; ++index)
      relay.node->handle_oscillator_jump(relay.read_clocks(), 10);
    network.run_for(delay);
    relay.start_node();
    network.run_for(2s);
    EXPECT_EQ(get_checkpoint_time(), checkpoint_time);
  }
  expect_refusal_until_repair();
}

TEST_F(RefusedGrandmasterTest, RefusalOutlivesAReloadOfTheParentsLimits) {
  relay.config.parents[0].path.max_asymmetry_ns = 50;
  reload_config(relay);
  expect_refusal_until_repair();
}

TEST_F(RefusedGrandmasterTest, RefusalOutlivesTheRemovalOfTheParent) {
  relay.config.parents[0].endpoint = make_endpoint(9);
  reload_config(relay);
  network.run_for(5s);
  relay.config.parents[0].endpoint = make_endpoint(0);
  relay.start_node();
  expect_refusal_until_repair();
}

TEST_F(RefusedGrandmasterTest, RefusalOutlivesANewEpochAndAWithdrawalOfTheParent) {
  ++grandmaster.checkpoint.value().combiner.state.withdrawal_count;
  grandmaster.record.reset();
  grandmaster.start_node();
  expect_refusal_until_repair();
}

TEST_F(RefusedGrandmasterTest, RefusalOutlivesAFurtherStepInTheSameDirection) {
  grandmaster.phase += 3us;
  expect_refusal_until_repair();
}

TEST_F(RefusedGrandmasterTest, RefusalOutlivesAPartialReturn) {
  grandmaster.phase = 1us;
  EXPECT_TRUE(stays_within_bound(relay, 60s));
  expect_refusal_until_repair();
}

TEST_F(RefusedGrandmasterTest, RemainderThatIsTooSmallForARefusalIsCovered) {
  grandmaster.phase = 500ns;
  EXPECT_TRUE(stays_within_bound(relay, 300s));
  EXPECT_TRUE(relay.is_locked());
}

TEST_F(RefusedGrandmasterTest, RefusalLastsUntilTheEndOfASlewBack) {
  for (; grandmaster.phase > 0ns; grandmaster.phase -= 1ns) {
    network.run_for(20ms);
    ASSERT_TRUE(is_suspect(relay)) << grandmaster.phase.count();
  }
  EXPECT_TRUE(wait_for_lock(relay, 60s));
  EXPECT_TRUE(stays_within_bound(relay, 10s));
}

TEST_F(RefusedGrandmasterTest, RefusalOutlivesAChangeOfRateAfterAPowerCycle) {
  cycle_power(relay);
  network.run_for(60s);
  for (int index = 0; index < 3000; ++index, grandmaster.phase += 2ns)
    ASSERT_FALSE(wait_for_lock(relay, 20ms));
}

TEST_F(RefusedGrandmasterTest, RefusalOutlivesTheEndOfASlewAway) {
  for (; grandmaster.phase < 13us; grandmaster.phase += 10ns) network.run_for(20ms);
  EXPECT_FALSE(wait_for_lock(relay, 60s));
}

TEST_F(RefusedGrandmasterTest, RefusalOutlivesTheEndOfASlewPastTrueTime) {
  for (; grandmaster.phase > -7us; grandmaster.phase -= 10ns) network.run_for(20ms);
  expect_refusal_until_repair();
}

TEST_F(RefusedGrandmasterTest, RefusalOutlivesAStepPastTrueTime) {
  grandmaster.phase = -3us;
  expect_refusal_until_repair();
}

TEST_F(RefusedGrandmasterTest, RefusalOutlivesWrongCorrectionsAfterAPowerCycle) {
  cycle_power(relay);
  for (const Duration phase : {-1000ms, -100ms, 37'000ms}) {
    EXPECT_FALSE(wait_for_lock(relay, 60s));
    grandmaster.phase = phase;
  }
  expect_refusal_until_repair();
}

TEST_F(RefusedGrandmasterTest, RefusalOutlivesASmallStepBack) {
  grandmaster.phase -= 700ns;
  expect_refusal_until_repair();
}

TEST_F(RefusedGrandmasterTest, IsNotAdoptedAgainstAnotherSourceAfterAPowerCycle) {
  relay.config.parents.push_back(relay.config.parents[0]);
  relay.config.parents[1].endpoint = make_endpoint(network.add_host(Role::kGrandmaster).index);
  cycle_power(relay);
  EXPECT_TRUE(stays_within_bound(relay, 61min));
  EXPECT_FALSE(relay.node->adopt_suspect(relay.read_clocks()));
  grandmaster.node.reset();
  EXPECT_TRUE(wait_for_lock(relay));
}

TEST_F(RefusedGrandmasterTest, LimitThatExplainsTheOffsetEndsTheRefusal) {
  grandmaster.config.max_reference_error_ns = 3500;
  reload_config(grandmaster);
  EXPECT_TRUE(wait_for_lock(radio));
  EXPECT_TRUE(stays_within_bound(radio, 60s));
}

TEST_F(RefusedGrandmasterTest, AdoptCommandWorksAfterAPowerCycle) {
  cycle_power(relay);
  network.run_for(5s);
  ASSERT_TRUE(relay.node->adopt_suspect(relay.read_clocks()));
  EXPECT_TRUE(wait_for_lock(relay));
  cycle_power(relay);
  EXPECT_TRUE(wait_for_lock(relay));
}

TEST_F(RefusedGrandmasterTest, AdoptionTimeoutWorksAfterAPowerCycle) {
  cycle_power(relay);
  EXPECT_FALSE(wait_for_lock(relay, 59min));
  EXPECT_TRUE(wait_for_lock(relay, 90s));
}

TEST_F(RefusedGrandmasterTest, ResetClockCommandEndsTheRefusal) {
  relay.node->clear_evidence();
  relay.node->reset_clock(relay.read_clocks());
  EXPECT_TRUE(wait_for_lock(relay));
}

TEST_F(LastingEvidenceTest, StepWithinTheCheckpointIsCoveredForAnHour) {
  grandmaster.phase = 600ns;
  network.run_for(10s);
  EXPECT_TRUE(stays_within_bound(radio, 300s));
  EXPECT_TRUE(radio.is_locked());
  relay.start_node();
  EXPECT_TRUE(stays_within_bound(relay, 50min));
  network.run_for(10min);
  EXPECT_LT(relay.read_page().bound_ns, 400);
}

TEST_F(LastingEvidenceTest, StepDuringARestartOfTheParentIsCovered) {
  grandmaster.phase = 600ns;
  grandmaster.record.reset();
  grandmaster.start_node();
  network.run_for(10s);
  EXPECT_TRUE(stays_within_bound(relay, 300s));
}

TEST_F(LastingEvidenceTest, CoverOfAStepOutlivesABriefFault) {
  grandmaster.phase = 600ns;
  network.run_for(90s);
  grandmaster.phase += 1ms;
  network.run_for(1s);
  grandmaster.phase -= 1ms;
  EXPECT_TRUE(stays_within_bound(relay, 300s));
  EXPECT_TRUE(relay.is_locked());
}

// A lasting step and a drift of 1 ppb in the relay's oscillator give the same packets.
TEST_F(LastingEvidenceTest, CoverOfAStepOutlastsASlowRepair) {
  for (grandmaster.phase = 600ns; grandmaster.phase > 0ns; grandmaster.phase -= 1ns)
    network.run_for(1s);
  EXPECT_GT(relay.read_page().bound_ns, 400);
  EXPECT_LT(relay.read_page().bound_ns, 1000);
}

TEST_F(LastingEvidenceTest, CoverOfAStepOutlastsADriftThatResemblesARepair) {
  grandmaster.phase = 600ns;
  for (int index = 0; index < 600; ++index, relay.phase += 1ns) network.run_for(1s);
  EXPECT_GT(relay.get_error_ns(), 400);
  EXPECT_TRUE(is_within_bound(relay));
}

// The estimate of the step is noisy: with one seed in six, it adds over 100 ns by chance.
TEST(StepCoverTest, QueueAfterABreakIsNoStep) {
  int wide_count = 0;
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    TestNetwork network(seed);
    TestNetwork::Host& grandmaster = network.add_host(Role::kGrandmaster);
    const TestNetwork::Host& relay = network.add_host(Role::kRelay, {0});
    network.run_for(60s);
    grandmaster.phase = 10ms;
    network.run_for(1s);
    grandmaster.phase = {};
    bool is_queued = true;
    network.packet_filter = [&](InFlightPacket& packet) {
      if (is_queued && packet.source == make_endpoint(grandmaster.index)) packet.delay += 500us;
      return true;
    };
    network.run_for(60s);
    is_queued = false;
    network.run_for(120s);
    EXPECT_GT(relay.get_status().parents[0].oscillator_fault_count, 0);
    wide_count += relay.read_page().bound_ns < 450 ? 0 : 1;
  }
  EXPECT_LE(wide_count, 5);
}

TEST_F(LastingEvidenceTest, ParentWithoutFilesCostsNoHoldoverInAQueue) {
  shift_delays(grandmaster, 500us, 0us);
  restart_without_files(grandmaster);
  EXPECT_FALSE(network.run_until([&] { return relay.read_page().bound_ns > 5000; }, 60s));
}

TEST_F(LastingEvidenceTest, ParentWithoutFilesIsRefusedAfterAQueueHidItsStep) {
  shift_delays(grandmaster, 500us, 0us);
  grandmaster.phase = 50us;
  restart_without_files(grandmaster);
  network.run_for(60s);
  shift_delays(grandmaster, 0us, 0us);
  EXPECT_TRUE(stays_within_bound(relay, 60s));
  EXPECT_TRUE(is_suspect(relay));
}

TEST_F(LastingEvidenceTest, WideStandbyDoesNotStopTheAdoptionTimeout) {
  relay.config.parents.push_back(
      {.endpoint = make_endpoint(network.add_host(Role::kGrandmaster).index)});
  reload_config(relay);
  network.run_for(30s);
  relay.phase += 3us;
  network.run_for(5min);
  EXPECT_FALSE(wait_for_lock(relay, 54min));
  EXPECT_TRUE(wait_for_lock(relay, 6min));
}

TEST_F(LastingEvidenceTest, CoverOfASilentSuspectOutlivesAReload) {
  grandmaster.phase = 1s;
  network.run_for(2s);
  grandmaster.node.reset();
  relay.config.parents[0].path.max_asymmetry_ns = 10;
  reload_config(relay);
  EXPECT_FALSE(network.run_until([&] { return relay.read_page().bound_ns < 1e9; }, 30s));
}

TEST_F(LastingEvidenceTest, InheritedCoverOutlivesARestartAndTheRemovalOfTheParent) {
  grandmaster.phase = 1s;
  network.run_for(500ms);
  relay.node.reset();
  radio.start_node();
  const auto is_cover_lost = [&] { return radio.read_page().bound_ns < 1e9; };
  EXPECT_FALSE(network.run_until(is_cover_lost, 30s));
  radio.config.parents[0].endpoint = make_endpoint(9);
  reload_config(radio);
  EXPECT_FALSE(network.run_until(is_cover_lost, 30s));
}

/// `min_round_trip_ns` is 8 us too high. An upstream queue hides that, except for 2 s.
class RefutedFloorTest : public LastingEvidenceTest {
 protected:
  void SetUp() override {
    shift_delays(grandmaster, -4us, 4us);
    LastingEvidenceTest::SetUp();
    ASSERT_FALSE(is_within_bound(relay));
    shift_delays(grandmaster, -4us, -4us);
    network.run_for(2s);
    shift_delays(grandmaster, -4us, 4us);
    ASSERT_TRUE(is_within_bound(relay));
  }
};

TEST_F(RefutedFloorTest, CoverOutlivesARestart) {
  relay.start_node();
  EXPECT_TRUE(stays_within_bound(relay, 20s));
}

TEST_F(RefutedFloorTest, CoverOutlivesAJumpOfEitherEnd) {
  for (Host* host : {&grandmaster, &relay}) {
    host->node->handle_oscillator_jump(host->read_clocks(), 10);
    EXPECT_TRUE(stays_within_bound(relay, 5s));
  }
}

TEST_F(RefutedFloorTest, LoweredFloorOutlivesAPowerCycleButNotResetClock) {
  cycle_power(relay);
  EXPECT_TRUE(stays_within_bound(relay, 20s));
  EXPECT_TRUE(relay.get_status().parents[0].floor_lowered);
  shift_delays(grandmaster, 0us, 0us);
  relay.node->clear_evidence();
  relay.node->reset_clock(relay.read_clocks());
  network.run_for(1s);
  EXPECT_TRUE(wait_for_lock(relay));
  EXPECT_FALSE(relay.get_status().parents[0].floor_lowered);
}

TEST_F(LastingEvidenceTest, WithdrawalCountsOutliveARestartAndAPowerCycle) {
  for (Host* host : {&relay, &grandmaster}) {
    const std::uint8_t count = ++host->checkpoint.value().combiner.state.withdrawal_count;
    const Host& client = host == &relay ? radio : relay;
    host->start_node();
    network.run_for(10s);
    EXPECT_EQ(client.checkpoint.value().combiner.sources[0].withdrawal_count, count);
    cycle_power(*host);
    network.run_for(10s);
    EXPECT_EQ(client.checkpoint.value().combiner.sources[0].withdrawal_count, count);
  }
}

TEST_F(LastingEvidenceTest, StateFileIsOutdatedByANewRefusalAndByItsEnd) {
  const auto export_state = [&] { return relay.node->export_state(relay.read_clocks()).state; };
  for (const Duration phase : {3us, 0us}) {
    const SavedState stored = export_state();
    network.run_for(20s);
    EXPECT_FALSE(stored.is_outdated_by(export_state()));
    grandmaster.phase = phase;
    network.run_for(1s);
    EXPECT_TRUE(stored.is_outdated_by(export_state()));
  }
}

TEST_F(LastingEvidenceTest, StepSoonAfterAnOutageIsRefused) {
  grandmaster.node.reset();
  network.run_for(300s);
  grandmaster.start_node();
  ASSERT_TRUE(wait_for_lock(relay));
  network.run_for(10s);
  grandmaster.phase = 5us;
  EXPECT_TRUE(stays_within_bound(relay, 60s));
}

}  // namespace
}  // namespace synctree::test
