#include "ptp/responder/holdover_offset_table.hpp"
#include "tests/server/server_harness.hpp"
#include "tests/wire/sample_link_keys.hpp"

namespace synctree::samples {
namespace {

constexpr ReferenceTime kLowRoot{100s};
constexpr ReferenceTime kHighRoot{101s};

TEST(HoldoverOffsetTable, GivesTheMedianOfTheHighestRootUntilItExpires) {
  HoldoverOffsetTable table;
  const MonotonicTime start{10s};
  table.add_offset(start, {kLowRoot, 5});
  for (const float offset_ns : {1e9F, -40.0F, 30.0F})
    table.add_offset(start, {kHighRoot, offset_ns});
  table.add_offset(start + 1s, {kLowRoot, 5});
  EXPECT_EQ(table.find_median(start + 2s), (HoldoverOffset{kHighRoot, 30}));
  EXPECT_FALSE(table.find_median(start + 3s));
  table.add_offset(start + 3s, {kLowRoot, 5});
  EXPECT_EQ(table.find_median(start + 3s), (HoldoverOffset{kLowRoot, 5}));
}

TEST(HoldoverOffsetTable, ServerWithKeysTakesOnlyTheSignedOffsetOfAGrantee) {
  constexpr std::uint32_t kKeyId = 7;
  ServerHarness harness;
  harness.port.reconfigure({.identity = 1,
                            .authentication = make_link_authentication(
                                {{{.key_id = kKeyId, .server_secret = Bytes(32, 1)}}})});
  Message grant_request = make_signaling(NegotiationAction::kRequest, kActiveRelay, -4, 60);
  grant_request.source_port = {1234, 1};
  grant_request.key_id = kKeyId;
  const auto is_accepted = [&](std::uint32_t key_id) {
    Message request{.type = MessageType::kSignaling};
    request.source_port = grant_request.source_port;
    request.key_id = key_id;
    request.anchor_demand_s = 10;
    request.holdover_offset = HoldoverOffset{kHighRoot, 30};
    harness.deliver_message(1, request);
    return harness.server.get_anchors().get_offsets().find_median(MonotonicTime::min()).has_value();
  };
  EXPECT_FALSE(is_accepted(kKeyId));
  harness.deliver_message(1, grant_request);
  EXPECT_FALSE(is_accepted(0));
  EXPECT_TRUE(is_accepted(kKeyId));
}

}  // namespace
}  // namespace synctree::samples
