#include "daemon/cancel_backoff.hpp"
#include "tests/server/server_harness.hpp"

namespace synctree::samples {
namespace {

TEST(GrantLimits, EndingDelayRespEarlyRestoresTheLimitOnSync) {
  for (const auto action : {NegotiationAction::kRequest, NegotiationAction::kCancel}) {
    ServerHarness harness;
    ASSERT_EQ(harness.request_grants(1, kStandardClient, -4, 300), 300);
    Message message = make_signaling(action, kStandardClient, -4, 1);
    message.sequence_id = ++harness.signaling_sequence_id;
    message.negotiations.clear();
    message.negotiations.push_back({action, MessageType::kDelayResp, -4, 1});
    harness.deliver_message(1, message);
    harness.run_for(300s);
    EXPECT_NEAR(harness.count_sent(MessageType::kSync), 60 * 16, 2);
  }
}

TEST(GrantLimits, CancelIntervalDoublesUpToItsMaximum) {
  Duration interval = 1s;
  for (const auto expected : {2s, 4s, 8s, 16s, 16s}) {
    interval = compute_next_cancel_interval(interval);
    EXPECT_EQ(interval, expected);
  }
}

}  // namespace
}  // namespace synctree::samples
