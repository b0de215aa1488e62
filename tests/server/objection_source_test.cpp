#include "tests/server/server_harness.hpp"
#include "tests/wire/sample_link_keys.hpp"

namespace synctree::samples {
namespace {

TEST(ObjectionSource, ClientWithALinkKeyCannotWithdrawTheObjectionOfAnotherAddress) {
  constexpr std::uint32_t kKeyId = 7;
  ServerHarness harness;
  harness.port.reconfigure({.identity = 1,
                            .authentication = make_link_authentication(
                                {{{.key_id = kKeyId, .server_secret = Bytes(32, 1)}}})});
  Message message = make_signaling(NegotiationAction::kRequest, kActiveRelay, -4, 60);
  message.source_port = {1234, 1};
  message.key_id = kKeyId;
  message.objection_ns = {1000, 2000};
  harness.deliver_message(1, message);
  message.objection_ns = {};
  harness.deliver_message(2, message);
  ASSERT_EQ(harness.get_client_count(), 2);
  ASSERT_EQ(harness.server.get_objections().size(), 1);
  EXPECT_EQ(harness.server.get_objections().front().address, make_endpoint(1).address);
  ++message.sequence_id;
  harness.deliver_message(1, message);
  EXPECT_TRUE(harness.server.get_objections().empty());
}

}  // namespace
}  // namespace synctree::samples
