// Transparent clocks and third-party parents, as a client sees them on the wire.
#include <gtest/gtest.h>

#include <map>

#include "lab/model/addressing.hpp"
#include "lab/simulator/simulator.hpp"
#include "ptp/wire/codec.hpp"
#include "tests/lab_model/test_scenario.hpp"

namespace synctree::lab {
namespace {

/// The last message of each type from the grandmaster.
using LastMessages = std::map<MessageType, Message>;

class DecodingProcess : public NodeProcess {
 public:
  DecodingProcess(const NodeConfig& config, const NodeStartup& startup, NodeOutput& output,
                  LastMessages& messages)
      : NodeProcess(config, startup, output), messages_(messages) {}

  void handle_packet(Instant now, const IncomingPacket& packet) override {
    Message message;
    if (AddressPlan{}.to_node_index(packet.source.address) == kGrandmasterNode &&
        decode_message(packet.payload, message)) {
      messages_[message.type] = message;
    }
    NodeProcess::handle_packet(now, packet);
  }

 private:
  LastMessages& messages_;
};

LastMessages receive_at_first_relay(const TestScenario& text) {
  Scenario scenario = text.parse_text();
  scenario.duration = 10s;
  std::vector<LastMessages> messages(scenario.nodes.size());
  const auto create_process = [&](NodeIndex node, const NodeConfig& config,
                                  const NodeStartup& startup, NodeOutput& output) {
    return std::make_unique<DecodingProcess>(config, startup, output, messages[node]);
  };
  EXPECT_FALSE(simulate_scenario(scenario, {.process_factory = create_process}).has_violations());
  return messages[kFirstRelayNode];
}

LastMessages receive_through_transparent_clock(bool two_step) {
  return receive_at_first_relay({.settings = "short_exchange = false",
                                 .link = fmt::format(R"(floor_ns = 50000
jitter_down = {{ model = "uniform", range_ns = 2e6 }}
jitter_up = {{ model = "uniform", range_ns = 1e6 }}
transparent_clock = {{ two_step = {}, frequency_error_ppm = 100 }})",
                                                     two_step)});
}

TEST(TransparentClock, OneStepCorrectsEventMessages) {
  const LastMessages messages = receive_through_transparent_clock(false);
  EXPECT_EQ(messages.at(MessageType::kSync).get_correction(), 2'000'200ns);
  EXPECT_EQ(messages.at(MessageType::kFollowUp).get_correction(), 0ns);
  EXPECT_EQ(messages.at(MessageType::kDelayResp).get_correction(), 1'000'100ns);
}

TEST(TransparentClock, TwoStepCorrectsGeneralMessages) {
  const LastMessages messages = receive_through_transparent_clock(true);
  EXPECT_EQ(messages.at(MessageType::kSync).get_correction(), 0ns);
  EXPECT_EQ(messages.at(MessageType::kFollowUp).get_correction(), 2'000'200ns);
  EXPECT_EQ(messages.at(MessageType::kDelayResp).get_correction(), 1'000'100ns);
}

TEST(ThirdPartyParent, ServesTheStandardExchangeWithoutTlvs) {
  const LastMessages messages = receive_at_first_relay({.grandmaster = ", third_party = true"});
  EXPECT_EQ(messages.size(), 5);
  for (const auto& [type, message] : messages) {
    EXPECT_FALSE(message.session || message.reply || message.raw_timestamp || message.status);
  }
}

TEST(Authentication, SignsEveryMessage) {
  const LastMessages messages = receive_at_first_relay({.settings = "authentication = true"});
  EXPECT_TRUE(messages.contains(MessageType::kSync));
  for (const auto& [type, message] : messages) EXPECT_FALSE(message.authentication.empty());
}

}  // namespace
}  // namespace synctree::lab
