#include "ptp/client/parent_session.hpp"

#include <gtest/gtest.h>

#include "tests/wire/sample_messages.hpp"

namespace synctree::samples {
namespace {

TEST(ParentSession, UsesNoTransmitTimeOfARequestWithTwoDifferentReplies) {
  for (const Duration copy_delay : {0ms, 1ms}) {
    constexpr MonotonicTime kNow{10s};
    LastPacketSink sink;
    MessagePort port({.identity = kClientPort.clock_identity}, sink);
    ParentSession session({.endpoint = make_endpoint(1)}, port, 1, 0);
    std::ignore =
        session.handle_message(kNow, make_signaling(NegotiationAction::kGrant, SessionTlv{}), {});
    for (int index = 0; index < 2; ++index) session.send_requests(kNow, 1s, {.rate_hz = 16});
    const auto count_samples = [&](std::uint16_t sequence_id, const ReplyTlv& reply) {
      const Message message{.sequence_id = sequence_id, .reply = reply, .status = make_status()};
      return session.handle_message(kNow, message, OscillatorTime{10s}).samples.size();
    };
    EXPECT_EQ(count_samples(0, {RemoteTime{5s}}), 0);
    EXPECT_EQ(count_samples(0, {RemoteTime{5s + copy_delay}}), 0);
    EXPECT_EQ(count_samples(1, {RemoteTime{5060ms}, RemoteTime{5002ms}, 0}),
              copy_delay == 0ms ? 1 : 0);
  }
}

}  // namespace
}  // namespace synctree::samples
