#include <gtest/gtest.h>

#include "ptp/multicast/client.hpp"
#include "ptp/session/parent_session.hpp"
#include "tests/wire/sample_messages.hpp"

namespace synctree::samples {
namespace {

constexpr ClockIdentity kOwnIdentity = 0x77;

class MulticastClientTest : public testing::Test, public FrameSink {
 protected:
  MulticastClientTest() {
    port.reconfigure(0, {.role = EthernetRole::kClient}, {.identity = kOwnIdentity});
  }

  Message make_announce(ClockIdentity sender, GrandmasterData data = {.quality = {6, 0x21}}) {
    return {.type = MessageType::kAnnounce,
            .source_port = {sender, 1},
            .sequence_id = ++sequence_ids[sender],
            .log_interval = kEthernetAnnounceLogInterval,
            .grandmaster = data};
  }
  Admission admit_message(const Message& message) { return client.admit_message(now, {}, message); }
  /// Returns the admission of the second of two Announce messages.
  Admission qualify_server(ClockIdentity sender, GrandmasterData data = {.quality = {6, 0x21}}) {
    std::ignore = admit_message(make_announce(sender, data));
    return admit_message(make_announce(sender, data));
  }
  bool admits_sync(ClockIdentity sender) {
    return admit_message({.source_port = {sender, 1}}) == Admission::kAccepted;
  }

  MonotonicTime now{10s};
  std::map<ClockIdentity, std::uint16_t> sequence_ids;
  FramePort port{2, *this, 0};
  MulticastClient client{port};
};

TEST_F(MulticastClientTest, NeedsTwoDistinctAnnounceMessagesInTime) {
  const Message announce = make_announce(1);
  EXPECT_EQ(admit_message(announce), Admission::kRejected);
  EXPECT_EQ(admit_message(announce), Admission::kRejected);
  now += 1s;
  EXPECT_EQ(admit_message(make_announce(1)), Admission::kRejected);
  EXPECT_FALSE(client.is_granted(now));
  EXPECT_EQ(admit_message(make_announce(1)), Admission::kNewParent);
  EXPECT_TRUE(client.is_granted(now));
  EXPECT_FALSE(client.is_granted(now + kLeaseDuration));
}

TEST_F(MulticastClientTest, FollowsTheProfilesOrderOfComparison) {
  const std::vector<GrandmasterData> worst_first{
      {.identity = 9, .quality = {165}},
      {.identity = 8, .quality = {165}, .steps_removed = 9},
      {.identity = 1, .quality = {7, 0x21}, .priority1 = 1},
      {.identity = 1, .quality = {6, 0x22, 1}},
      {.identity = 1, .quality = {6, 0x21, 2}, .priority2 = 1},
      {.identity = 1, .quality = {6, 0x21, 1}, .priority2 = 3},
      {.identity = 1, .quality = {6, 0x21, 1}, .priority2 = 2, .steps_removed = 5},
      {.identity = 2, .quality = {6, 0x21, 1}, .priority2 = 2, .steps_removed = 4}};
  for (std::size_t index = 0; index < worst_first.size(); ++index) {
    EXPECT_EQ(qualify_server(index + 1, worst_first[index]), Admission::kNewParent) << index;
    for (std::size_t worse = 0; worse < index; ++worse) {
      EXPECT_EQ(qualify_server(worse + 1, worst_first[worse]), Admission::kRejected) << worse;
      EXPECT_FALSE(admits_sync(worse + 1));
    }
    EXPECT_TRUE(admits_sync(index + 1));
  }
}

TEST_F(MulticastClientTest, AdmitsTheSelectedServersWithdrawalBeforeItChanges) {
  ASSERT_EQ(qualify_server(1), Admission::kNewParent);
  ASSERT_EQ(qualify_server(2), Admission::kRejected);
  EXPECT_EQ(admit_message(make_announce(1, {})), Admission::kAccepted);
  EXPECT_EQ(admit_message(make_announce(2)), Admission::kNewParent);
}

TEST_F(MulticastClientTest, KeepsItsServerThroughASilenceAndAFloodOfIdentities) {
  ASSERT_EQ(qualify_server(1), Admission::kNewParent);
  now += 1s;
  for (ClockIdentity sender = 1000; sender < 2000; ++sender)
    ASSERT_EQ(admit_message(make_announce(sender)), Admission::kRejected);
  EXPECT_EQ(admit_message(make_announce(1)), Admission::kAccepted);
}

TEST_F(MulticastClientTest, PrefersAnyServerToADescendant) {
  constexpr std::array<std::uint8_t, 8> kPathTrace{0, 0, 0, 0, 0, 0, 0, kOwnIdentity};
  ASSERT_EQ(qualify_server(2, {.quality = {7}}), Admission::kNewParent);
  for (int index = 0; index < 3; ++index) {
    Message announce = make_announce(1);
    announce.path_trace = kPathTrace;
    EXPECT_EQ(admit_message(announce), Admission::kRejected);
  }
}

TEST_F(MulticastClientTest, RejectsItsOwnClockTooManyStepsAndSynctreeItems) {
  EXPECT_EQ(qualify_server(kOwnIdentity), Admission::kRejected);
  EXPECT_EQ(qualify_server(1, {.steps_removed = 255}), Admission::kRejected);
  ASSERT_EQ(qualify_server(2), Admission::kNewParent);
  EXPECT_EQ(admit_message(
                {.type = MessageType::kDelayResp, .source_port = {2, 1}, .status = make_status()}),
            Admission::kRejected);
}

TEST_F(MulticastClientTest, SendsAtTheProfilesRateUnlessTheServerLowersIt) {
  ASSERT_EQ(qualify_server(1), Admission::kNewParent);
  for (const auto& [log_interval, expected_hz] : {std::pair{-7, 16}, {-2, 4}, {5, 1}, {0x7F, 16}}) {
    std::ignore = admit_message({.type = MessageType::kDelayResp,
                                 .source_port = {1, 1},
                                 .log_interval = static_cast<std::int8_t>(log_interval),
                                 .target_port = port.get_identity()});
    EXPECT_EQ(client.limit_rate(1), expected_hz);
    EXPECT_EQ(client.limit_rate(128), expected_hz);
  }
}

TEST_F(MulticastClientTest, SessionNeverJoinsOneServersClassWithAnothersTime) {
  ParentSession session({}, std::make_unique<MulticastClient>(port), 1, 0);
  session.set_has_time(false);
  std::uint16_t request_id = 0;
  const auto run_exchange = [&](ClockIdentity sender, const GrandmasterData& data) {
    const auto receive_message = [&](const Message& message) {
      std::ignore = session.handle_message(now, {.receive_time = OscillatorTime{1s}}, message);
    };
    receive_message(make_announce(sender, data));
    receive_message(make_announce(sender, data));
    receive_message({.source_port = {sender, 1}, .sequence_id = request_id});
    session.send_requests(now, 63ms, {});
    receive_message({.type = MessageType::kDelayResp,
                     .source_port = {sender, 1},
                     .sequence_id = request_id++,
                     .target_port = port.get_identity()});
    const ParentReply& reply = session.get_reply().value();
    return std::pair{reply.identity.clock_identity, reply.status.grandmaster.quality.clock_class};
  };
  // The second server's sequenceId is behind the first one's, as that of a delayed copy would be.
  sequence_ids[1] = 20;
  EXPECT_EQ(run_exchange(1, {.quality = {6, 0x21}}),
            (std::pair<ClockIdentity, std::uint8_t>{1, 6}));
  now += 500ms;
  EXPECT_EQ(run_exchange(2, {}), (std::pair<ClockIdentity, std::uint8_t>{2, kClassFreeRunning}));
}

}  // namespace
}  // namespace synctree::samples
