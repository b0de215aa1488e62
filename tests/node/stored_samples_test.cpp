// A restarted process applies the samples of its predecessor, unless they may no longer hold.
#include <gtest/gtest.h>

#include "tests/node/lifecycle_test.hpp"

namespace synctree::test {
namespace {

class StoredSamplesTest : public LifecycleTest {
 protected:
  void SetUp() override {
    network.run_for(70s);
    ASSERT_TRUE(radio.is_locked());
    radio.node.reset();
    crash_time = radio.read_clocks().oscillator;
    network.run_for(5s);
  }

  /// Waits for a lock, and returns whether the link then has samples from before the crash.
  bool has_earlier_samples() {
    network.run_for(8s);
    EXPECT_TRUE(wait_for_lock(radio));
    EXPECT_TRUE(stays_within_bound(radio, 2s));
    EXPECT_EQ(radio.get_status().parents.at(0).oscillator_fault_count, 0);
    const LinkSamples& samples = radio.checkpoint.value().samples.begin()->second;
    return samples.downstream.at(0).local_time < crash_time &&
           samples.upstream.at(0).local_time < crash_time;
  }

  Host& grandmaster = network.add_host(Role::kGrandmaster);
  Host& relay = network.add_host(Role::kRelay, {0});
  Host& radio = network.add_host(Role::kRadio, {1});
  OscillatorTime crash_time;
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

}  // namespace
}  // namespace synctree::test
