#include <set>

#include "tests/server/server_harness.hpp"

namespace synctree::samples {
namespace {

class Dither : public ServerTest {
 protected:
  Dither() {
    config.max_reply_dither = ServerConfig{}.max_reply_dither;
    server.reconfigure(config);
  }

  /// Expects a Sync in each 2% of frames of 0.125 to 5 ms.
  void expect_syncs_at_every_phase() const {
    constexpr int kBinCount = 50;
    for (const Duration frame : {125us, 500us, 1000us, 2000us, 2500us, 5000us}) {
      std::set<std::int64_t> bin_indices;
      for (const SentMessage& record : sent) {
        if (record.message.type != MessageType::kSync) continue;
        bin_indices.insert(record.time % frame * kBinCount / frame);
      }
      EXPECT_EQ(bin_indices.size(), kBinCount) << frame.count();
    }
  }
};

TEST_F(Dither, PeriodicSyncsSampleEveryPhaseAndKeepTheirRate) {
  deliver_message(1, {.type = MessageType::kSignaling,
                      .negotiations = {{NegotiationAction::kRequest, MessageType::kSync, -4, 60}}});
  run_for(60s);
  expect_syncs_at_every_phase();
  EXPECT_NEAR(count_sent(MessageType::kSync), 60 * 16, 1);
}

TEST_F(Dither, RepliesToRequestsFromOneSlotSampleEveryPhase) {
  request_grants(1, kActiveRadio);
  for (std::uint16_t sequence_id = 1; sequence_id <= 1000; ++sequence_id) {
    send_delay_req(1, sequence_id);
    run_for(kDitherRange);
    ASSERT_EQ(sent.back().message.sequence_id, sequence_id);
    if (sent.back().message.type == MessageType::kFollowUp) sent.pop_back();
    ASSERT_EQ(sent.back().message.reply->request_receive_time, RemoteTime{now - kDitherRange});
    run_for(50ms - kDitherRange);
  }
  expect_syncs_at_every_phase();
}

TEST_F(Dither, PendingReplyIsDroppedAfterAPauseANewEpochOrTheEndOfService) {
  request_grants(1, kActiveRadio);
  send_delay_req(1, 1);
  now += 1s;
  run_for(1s);
  send_delay_req(1, 2);
  ++snapshot.status.oscillator_epoch;
  server.set_snapshot(snapshot);
  run_for(1s);
  send_delay_req(1, 3);
  set_serving(false);
  run_for(1s);
  EXPECT_EQ(count_sent(MessageType::kSync), 0);
}

}  // namespace
}  // namespace synctree::samples
