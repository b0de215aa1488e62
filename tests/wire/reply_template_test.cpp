#include <gtest/gtest.h>
#include <openssl/hmac.h>

#include <numeric>

#include "ptp/wire/hmac_sha256.hpp"
#include "ptp/wire/message_port.hpp"

namespace synctree {
namespace {

using Bytes = std::vector<std::uint8_t>;

struct RecordingSink final : PacketSink {
  void send_packet(const OutgoingPacket& packet) override {
    packets.emplace_back(packet.destination, packet.channel, packet.token,
                         Bytes(packet.payload.begin(), packet.payload.end()));
  }

  std::vector<std::tuple<Endpoint, Channel, TimestampToken, Bytes>> packets;
};

PortConfig make_config(std::optional<MacAlgorithm> algorithm) {
  PortConfig config{.identity = 7, .domain = 45, .minor_version = 1};
  if (!algorithm) return config;
  config.authentication.emplace().active_key_id = 1;
  config.authentication->association.keys = {{1, *algorithm, Bytes(16, 0x33)}};
  return config;
}

void expect_same_packets(const PortConfig& config, Message message) {
  RecordingSink expected;
  RecordingSink actual;
  MessagePort encoding_port(config, expected);
  MessagePort template_port(config, actual);
  ReplyTemplate encoded = template_port.encode_template(message);
  for (std::uint16_t index = 1; index <= 4; ++index) {
    const Endpoint client{{static_cast<std::uint8_t>(index)}};
    ReplyTlv& reply =
        message.reply.emplace(ReplyTlv{RemoteTime{index * 1s}, {}, 9, index * 1us, index});
    if (index % 2 == 1) reply.previous_transmit_time = RemoteTime{index * 1ms};
    message.sequence_id = index * 1000;
    encoding_port.send_message(client, message, index, index % 2 * 5000);
    template_port.send_reply(client, encoded, message.sequence_id, reply, index, index % 2 * 5000);
  }
  EXPECT_EQ(actual.packets, expected.packets);
  EXPECT_TRUE(template_port.is_current(encoded));
  template_port.reconfigure(config);
  EXPECT_FALSE(template_port.is_current(encoded));
}

TEST(ReplyTemplate, GivesTheBytesOfAFullEncoding) {
  for (const auto algorithm :
       {std::optional<MacAlgorithm>{}, {MacAlgorithm::kHmacSha256}, {MacAlgorithm::kCmacAes128}}) {
    const PortConfig config = make_config(algorithm);
    expect_same_packets(config, {.status = SourceStatus{}});
    expect_same_packets(config, {.status = SourceStatus{}, .has_version_2 = false});
    expect_same_packets(config, {.link = LinkStatus{}});
  }
}

TEST(HmacSha256, MatchesOpenSslForEveryKeyAndMessageSize) {
  Bytes bytes(400);
  std::iota(bytes.begin(), bytes.end(), 1);
  for (const int key_size : {1, 32, 63, 64, 65, 200}) {
    const auto key = std::span(bytes).last(key_size);
    const HmacSha256 hmac(key);
    for (std::size_t size = 0; size <= bytes.size(); ++size) {
      const std::span<const std::uint8_t> message(bytes.data(), size);
      std::array<std::uint8_t, SHA256_DIGEST_LENGTH> expected{};
      HMAC(EVP_sha256(), key.data(), key_size, message.data(), size, expected.data(), nullptr);
      std::array<std::uint8_t, SHA256_DIGEST_LENGTH> actual{};
      hmac.compute_mac(std::array{message.first(size / 3), message.subspan(size / 3)}, actual);
      ASSERT_EQ(actual, expected) << key_size << " " << size;
    }
  }
}

}  // namespace
}  // namespace synctree
