// A grandmaster whose messages are edited to behave as another implementation's.
#pragma once

#include "tests/field_reports/message_network.hpp"

namespace synctree::test {

/// `server`, with index 0, is a third party. Other hosts are synctree nodes.
class ThirdPartyTest : public testing::Test {
 protected:
  ThirdPartyTest() {
    network.message_filter = [this](InFlightPacket& packet, Message& message) {
      if (packet.source == make_endpoint(0)) return edit_response(packet, message);
      if (packet.destination != make_endpoint(0)) return true;
      const bool is_delivered = edit_request(message);
      message.session.reset();
      return is_delivered;
    };
  }

  /// Makes the server apply `edit` to each Announce.
  void edit_announces(const std::function<void(Message&)>& edit) {
    edit_response = [edit](const InFlightPacket&, Message& message) {
      if (message.type == MessageType::kAnnounce) edit(message);
      return true;
    };
  }

  /// Expects that `host` does not lock, and reports `reason`.
  void expect_refusal(const TestNetwork::Host& host, const char* reason) {
    EXPECT_FALSE(network.run_until([&] { return host.is_locked(); }, kRelockTimeout));
    EXPECT_STREQ(to_string(host.get_status().reason), reason);
  }

  MessageNetwork network{ExchangeMode::kShort};
  TestNetwork::Host& server = network.add_host(Role::kGrandmaster);
  /// Each returns false to drop the message.
  std::function<bool(Message&)> edit_request = [](auto&) { return true; };
  std::function<bool(InFlightPacket&, Message&)> edit_response = [](auto&, auto&) { return true; };
};

}  // namespace synctree::test
