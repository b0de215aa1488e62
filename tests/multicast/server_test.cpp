#include <gtest/gtest.h>

#include "tests/multicast/port_harness.hpp"

namespace synctree::test {
namespace {

class ServingPort : public testing::Test, public PortHarness {
 protected:
  GrandmasterData read_announce(Duration delay = 125ms) {
    run_for(delay);
    return take_frames(MessageType::kAnnounce).back().decode_payload().grandmaster;
  }
  SentFrame send_sync() {
    run_for(62500us);
    return take_frames(MessageType::kSync).back();
  }
};

TEST_F(ServingPort, SendsNothingBeforeTheFirstLock) {
  snapshot.serving = false;
  run_for(1s);
  deliver_request(1);
  EXPECT_TRUE(frames.empty());
}

TEST_F(ServingPort, FirstAnnounceWaitsForTheLease) {
  snapshot.status.chain_expiry = OscillatorTime::min();
  run_for(1s);
  // Without a lease, a grandmaster's decision states its own time as the expiry.
  snapshot.status.chain_expiry = OscillatorTime{ports.get_next_timeout().time_since_epoch()};
  run_for(1s);
  EXPECT_TRUE(frames.empty());
  snapshot.status.chain_expiry = now.oscillator + 1s;
  EXPECT_EQ(read_announce().quality.clock_class, 6);
  EXPECT_EQ(read_announce(2s).quality.clock_class, 165);
}

TEST_F(ServingPort, LatenciesMoveTheTimestampsToTheWire) {
  configs[0].ingress_latency = 300ns;
  configs[0].egress_latency = 170ns;
  apply_configs();
  const SentFrame sync = send_sync();
  ports.handle_timestamp(0, sync.token, OscillatorTime{1000ns});
  const Message follow_up = take_frames(MessageType::kFollowUp).at(0).decode_payload();
  EXPECT_EQ(follow_up.timestamp, ReferenceTime{kClockOffset + 1170ns});
  EXPECT_EQ(follow_up.sequence_id, sync.decode_payload().sequence_id);

  deliver_request(9);
  const Message reply = take_frames(MessageType::kDelayResp).at(0).decode_payload();
  EXPECT_EQ(reply.timestamp, ReferenceTime{kClockOffset + 62500us - 300ns});
  EXPECT_EQ(reply.target_port.clock_identity, 9);
  EXPECT_EQ(reply.sequence_id, 7);
  EXPECT_EQ(reply.get_correction(), 5ns);
}

TEST_F(ServingPort, IgnoresLateTimestampsAndThoseFromBeforeAJump) {
  const SentFrame late_sync = send_sync();
  const SentFrame sync = send_sync();
  ports.handle_timestamp(0, late_sync.token, now.oscillator);
  ++snapshot.status.oscillator_epoch;
  ports.handle_timestamp(0, sync.token, now.oscillator);
  deliver_request(1, kMaxRoundTrip + 1ms);
  EXPECT_TRUE(frames.empty());
  EXPECT_EQ(get_status().server.missing_timestamp_count, 1);
}

TEST_F(ServingPort, AccuracyWorsensAtOnceAndImprovesAfterADelay) {
  EXPECT_EQ(read_announce().quality, make_locked_quality(100));
  snapshot.clock.error_ns = {-900, 900};
  EXPECT_EQ(read_announce().quality, make_locked_quality(1000));
  snapshot.clock.error_ns = {-200, 200};
  EXPECT_EQ(read_announce(AnnouncedQuality::kImprovementDelay - 1s).quality,
            make_locked_quality(1000));
  EXPECT_EQ(read_announce(2s).quality, make_locked_quality(250));
}

TEST_F(ServingPort, AccuracyHoldsUntilTheAnnounceTimesOut) {
  snapshot.clock.slow_rate_ppb = {-200, 200};  // The bound is 127 ns after 375 ms.
  EXPECT_EQ(read_announce().quality, make_locked_quality(250));
}

TEST_F(ServingPort, NamesItselfInHoldoverAndWhileDraining) {
  EXPECT_EQ(read_announce().identity, kGrandmasterIdentity);
  snapshot.status.draining = true;
  EXPECT_EQ(read_announce().quality, ClockQuality{165});
  snapshot.status.draining = false;
  for (const std::uint8_t clock_class : {135, 165}) {
    snapshot.status.grandmaster.quality = {clock_class};
    const GrandmasterData announced = read_announce();
    EXPECT_EQ(announced.identity, kIdentity);
    EXPECT_EQ(announced.steps_removed, 0);
    EXPECT_EQ(announced.quality, ClockQuality{clock_class});
    EXPECT_EQ(announced.time_properties.time_traceable, clock_class == 135);
  }
}

TEST_F(ServingPort, FloodsGetFewRepliesAndDisplaceNoClient) {
  constexpr ClockIdentity kClient = 1;
  constexpr ClockIdentity kFlooder = 2;
  constexpr int kIntervalCount = 64;
  std::map<ClockIdentity, int> reply_counts;
  ClockIdentity forged_identity = 100;
  for (int interval = 0; interval < kIntervalCount; ++interval) {
    deliver_request(kClient);
    for (int count = 0; count < 500; ++count) {
      deliver_request(kFlooder);
      deliver_request(++forged_identity);
    }
    for (const SentFrame& frame : take_frames(MessageType::kDelayResp))
      ++reply_counts[frame.decode_payload().target_port.clock_identity];
    run_for(62500us);
  }
  EXPECT_EQ(reply_counts[kClient], kIntervalCount);
  EXPECT_LE(reply_counts[kFlooder], 2 * kIntervalCount + MulticastServer::kMaxReplyBurstCount);
  EXPECT_LE(reply_counts.size(), 2 * MulticastServer::kMaxClientCount);
  const EthernetServerStatus status = get_status().server;
  EXPECT_EQ(status.reply_count + status.rate_limited_count, kIntervalCount * 1001);
  run_for(MulticastServer::kClientTimeout + 1s);
  EXPECT_EQ(get_status().server.client_count, 0);
}

TEST_F(ServingPort, ReloadKeepsThePortNumberAndTheSequence) {
  configs.push_back({.interface_name = "kept"});
  apply_configs();
  const Message before = send_sync().decode_payload();
  configs.erase(configs.begin());
  apply_configs();
  const SentFrame sync = send_sync();
  EXPECT_EQ(sync.port_index, 0);
  EXPECT_EQ(sync.decode_payload().source_port, before.source_port);
  EXPECT_EQ(sync.decode_payload().sequence_id, before.sequence_id + 1);
}

TEST(ServingPorts, KeepTheProfilesRatesAndSpaceTheirSyncMessages) {
  PortHarness harness(48);
  harness.run_for(1s);
  for (const EthernetPortStatus& status : harness.ports.list_statuses())
    EXPECT_EQ(status.sent_counts[static_cast<int>(MessageType::kAnnounce)], 8);
  const std::vector<SentFrame> syncs = harness.take_frames(MessageType::kSync);
  ASSERT_EQ(syncs.size(), 48 * 16);
  for (std::size_t index = 1; index < syncs.size(); ++index)
    EXPECT_GT(syncs[index].time.monotonic - syncs[index - 1].time.monotonic, 1300us);
}

}  // namespace
}  // namespace synctree::test
