#include <gtest/gtest.h>

#include "tests/server/server_harness.hpp"

namespace synctree::samples {
namespace {

/// The parameter is the active key of `make_authentication`, or 0 for no authentication.
class EventSize : public ServerHarness, public testing::TestWithParam<std::uint32_t> {
 protected:
  EventSize() {
    if (GetParam() != 0) port_config.authentication = make_authentication(GetParam());
    port.reconfigure(port_config);
  }

  [[nodiscard]] std::size_t get_request_size(std::optional<SessionTlv> granted_session) const {
    LastPacketSink sink;
    MessagePort(port_config, sink)
        .send_message({}, {.type = MessageType::kDelayReq,
                           .event_format = select_event_format(granted_session)});
    return sink.payload.size();
  }

  void expect_event_sizes(std::optional<SessionTlv> session, std::size_t expected_size) {
    ASSERT_GT(request_grants(1, session), 0);
    request_payload.resize(get_request_size(sent.back().message.session));
    EXPECT_EQ(request_payload.size(), expected_size);
    EXPECT_NE(send_delay_req(1, 1), nullptr);
    run_for(1s);
    EXPECT_GT(count_sent(MessageType::kSync), 0);
    for (const SentMessage& record : sent) {
      if (record.message.type != MessageType::kSync) continue;
      EXPECT_EQ(record.payload.size(), expected_size);
    }
  }

  PortConfig port_config{.identity = kServerPort.clock_identity};
  std::size_t signature_size = std::array{0U, 26U, 42U, 26U, 26U}.at(GetParam());
};

INSTANTIATE_TEST_SUITE_P(KeyId, EventSize, testing::Values(0, 1, 2, 3, 4));

TEST_P(EventSize, IsFixedInTheShortExchange) { expect_event_sizes(kActiveRadio, 368); }

TEST_P(EventSize, IsFixedInTheStandardExchange) { expect_event_sizes(SessionTlv{}, 368); }

TEST_P(EventSize, MatchesAThirdParty) { expect_event_sizes(kStandardClient, 44 + signature_size); }

TEST_P(EventSize, IsFixedWithVersion1Items) {
  expect_event_sizes(SessionTlv{.short_exchange = true, .has_version_2 = false}, 368);
}

TEST_P(EventSize, ShorterRequestThanNegotiatedIsNotAnswered) {
  ASSERT_GT(request_grants(1, kActiveRadio), 0);
  request_payload.resize(get_request_size(kStandardClient));
  EXPECT_EQ(send_delay_req(1, 1), nullptr);
}

}  // namespace
}  // namespace synctree::samples
