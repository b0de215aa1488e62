// A restarted process applies the samples of its predecessor, unless they may no longer hold.
#include <gtest/gtest.h>

#include "tests/node/lifecycle_test.hpp"

namespace synctree::test {
namespace {

class ArchivedSamplesTest : public LifecycleTest {
 protected:
  void SetUp() override {
    network.run_for(70s);
    ASSERT_TRUE(radio.is_locked());
    event_time = radio.read_clocks().oscillator;
  }

  [[nodiscard]] bool stores_earlier_samples() const {
    const LinkSamples& samples = radio.checkpoint.value().samples.begin()->second;
    return samples.downstream.at(0).local_time < event_time &&
           samples.upstream.at(0).local_time < event_time;
  }

  Host& grandmaster = network.add_host(Role::kGrandmaster);
  Host& relay = network.add_host(Role::kRelay, {0});
  Host& radio = network.add_host(Role::kRadio, {1});
  OscillatorTime event_time;
};

TEST_F(ArchivedSamplesTest, OutliveARestartOfTheParent) {
  relay.start_node();
  network.run_for(5s);
  EXPECT_TRUE(stores_earlier_samples());
}

TEST_F(ArchivedSamplesTest, AreDiscardedAtANewEpochOfTheParent) {
  cycle_power(relay);
  network.run_for(5s);
  EXPECT_FALSE(stores_earlier_samples());
}

TEST_F(ArchivedSamplesTest, AreDiscardedAtNewLimitsOfTheParent) {
  relay.config.max_timestamp_error_ns /= 2;
  relay.start_node();
  network.run_for(5s);
  EXPECT_FALSE(stores_earlier_samples());
}

TEST_F(ArchivedSamplesTest, AreDiscardedAtAReloadOfALimit) {
  radio.config.parents[0].path.max_asymmetry_ns = 10;
  reload_config(radio);
  network.run_for(5s);
  EXPECT_FALSE(stores_earlier_samples());
}

TEST_F(ArchivedSamplesTest, AreDiscardedWhenTheLinkBreaks) {
  radio.phase += 20us;
  network.run_for(5s);
  EXPECT_FALSE(stores_earlier_samples());
}

TEST_F(ArchivedSamplesTest, AreDiscardedWhenTheRouteShortens) {
  shift_delays(relay, -5us, -5us);
  network.run_for(5s);
  EXPECT_FALSE(stores_earlier_samples());
}

class StoredSamplesTest : public ArchivedSamplesTest {
 protected:
  void SetUp() override {
    ArchivedSamplesTest::SetUp();
    radio.node.reset();
    network.run_for(5s);
  }

  /// Waits for a lock, and returns whether the link then has samples from before the crash.
  bool has_earlier_samples() {
    network.run_for(8s);
    EXPECT_TRUE(wait_for_lock(radio));
    EXPECT_TRUE(stays_within_bound(radio, 2s));
    EXPECT_EQ(radio.get_status().parents.at(0).oscillator_fault_count, 0);
    return stores_earlier_samples();
  }
};

TEST_F(StoredSamplesTest, ApplyAfterARestart) {
  radio.start_node();
  EXPECT_TRUE(has_earlier_samples());
}

TEST_F(StoredSamplesTest, OutliveAProcessThatGotNoReply) {
  relay.node.reset();
  radio.start_node();
  network.run_for(2s);
  radio.start_node();
  relay.start_node();
  EXPECT_TRUE(has_earlier_samples());
}

TEST_F(StoredSamplesTest, DoNotApplyToAnotherOscillatorOfTheParent) {
  relay.phase += 20us;
  cycle_power(relay);
  radio.start_node();
  EXPECT_FALSE(has_earlier_samples());
}

TEST_F(StoredSamplesTest, DoNotApplyToAnotherIdentityOfTheParent) {
  relay.config.port.identity = 99;
  relay.start_node();
  radio.start_node();
  EXPECT_FALSE(has_earlier_samples());
}

TEST_F(StoredSamplesTest, DoNotApplyUnderOtherLimitsOfTheParent) {
  relay.config.max_timestamp_error_ns /= 2;
  relay.start_node();
  radio.start_node();
  EXPECT_FALSE(has_earlier_samples());
}

TEST_F(StoredSamplesTest, DoNotApplyToAnOlderCopyOfThePage) {
  radio.checkpoint.value().store_time.value() += 4s;
  radio.start_node();
  EXPECT_FALSE(has_earlier_samples());
}

TEST_F(StoredSamplesTest, DoNotApplyAfterAJumpOfTheLocalOscillator) {
  radio.phase += 2us;
  radio.start_node();
  radio.node->handle_oscillator_jump(radio.read_clocks(), 2100, JumpKind::kPhase);
  EXPECT_FALSE(has_earlier_samples());
}

TEST_F(StoredSamplesTest, DoNotApplyAfterAnEditOfALimit) {
  radio.config.parents[0].path.max_asymmetry_ns = 10;
  radio.start_node();
  EXPECT_FALSE(has_earlier_samples());
}

TEST_F(StoredSamplesTest, DoNotApplyUnderAHigherFloor) {
  radio.checkpoint.value().samples.begin()->second.floor_ns -= 1000;
  radio.start_node();
  EXPECT_FALSE(has_earlier_samples());
}

TEST_F(StoredSamplesTest, AreDiscardedIfTheyContradictEachOther) {
  radio.checkpoint.value().samples.begin()->second.downstream.back().remote_time += 1ms;
  radio.start_node();
  EXPECT_FALSE(has_earlier_samples());
}

TEST(SampleArchiveTest, RestoresEveryTermOfASample) {
  const Sample sample{.direction = kUpstream,
                      .local_time = OscillatorTime{1s},
                      .remote_time = RemoteTime{2s},
                      .residence_time = 3us,
                      .steering_error_ns = 4};
  SampleArchive archive;
  archive.add_sample(sample);
  const Sample restored =
      LinkSamples{.upstream = archive.get_samples(kUpstream)}.merge_samples().at(0);
  EXPECT_EQ(restored.direction, sample.direction);
  EXPECT_EQ(restored.local_time, sample.local_time);
  EXPECT_EQ(restored.remote_time, sample.remote_time);
  EXPECT_EQ(restored.residence_time, sample.residence_time);
  EXPECT_EQ(restored.steering_error_ns, sample.steering_error_ns);
}

}  // namespace
}  // namespace synctree::test
