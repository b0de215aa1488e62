#include <fmt/format.h>
#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "core/text_format.hpp"
#include "daemon/config/sa_file.hpp"
#include "ptp/wire/message_signer.hpp"
#include "ptp/wire/network_set.hpp"
#include "tests/wire/sample_link_keys.hpp"
#include "tests/wire/sample_messages.hpp"
#include "util/input_file.hpp"

namespace synctree::samples {
namespace {

IpAddress make_address(std::uint32_t index) { return make_endpoint(index).address; }

LinkKey make_server_key(std::uint8_t index) {
  return {.key_id = 7, .server_secret = Bytes(32, index)};
}

bool accepts_signature(const LinkKeys& sender, const IpAddress& destination,
                       const LinkKeys& receiver, const IpAddress& source) {
  MessageBuffer buffer;
  ByteWriter writer(buffer);
  writer.reserve_bytes(encode_message({}, buffer).size());
  if (!MessageSigner(make_link_authentication(sender)).sign_message(writer, destination))
    return false;
  Message message;
  return decode_message(writer.get_written_bytes(), message) &&
         MessageSigner(make_link_authentication(receiver))
             .verify_message(writer.get_written_bytes(), message.authentication, source);
}

TEST(LinkKeys, MatchesTheKdfCommandOfOpenSslAfterAnotherDerivation) {
  const IpAddress address = parse_address("192.0.2.7").value();
  LinkKeyTable table(std::make_shared<LinkKeys>(LinkKeys{.client_generations = {{address, 3}}}),
                     make_server_key(1));
  std::ignore = table.derive_client_secret(make_address(1));
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(table.derive_client_secret(address), "")),
            "39871ecc6c834aca7dba76c46621a0252de18f057d70b6cc459c1e9658a409ae");
}

/// Nodes 0 and 1 are each other's client, 2 is a client of 0, and 3 and 4 are radios.
TEST(LinkKeys, OnlyTheTwoEndsOfALinkCanSignForIt) {
  const std::vector<std::pair<std::uint8_t, std::uint8_t>> links{{0, 1}, {1, 0}, {2, 0}, {3, 0},
                                                                 {3, 1}, {4, 1}, {4, 2}};
  std::vector<LinkKeys> nodes(5, {.keys = {{.key_id = 7}}});
  for (std::uint8_t index = 0; index < 3; ++index) nodes[index].keys = {make_server_key(index)};
  for (const auto& [client, server] : links) {
    nodes[client].keys[0].peer_secrets[make_address(server)] =
        derive_client_secret(make_server_key(server), make_address(client));
  }
  for (const auto& [client, server] : links) {
    for (const auto& [sender, receiver] : {std::pair{client, server}, std::pair{server, client}}) {
      EXPECT_TRUE(accepts_signature(nodes[sender], make_address(receiver), nodes[receiver],
                                    make_address(sender)));
      for (std::size_t holder = 0; holder < nodes.size(); ++holder) {
        if (holder == sender || holder == receiver) continue;
        for (std::uint32_t selected = 0; selected < nodes.size(); ++selected) {
          EXPECT_FALSE(accepts_signature(nodes[holder], make_address(selected), nodes[receiver],
                                         make_address(sender)));
        }
      }
    }
  }
}

TEST(LinkKeys, GenerationRevokesOnlyItsAddress) {
  const LinkKeys server{.keys = {make_server_key(1)}, .client_generations = {{make_address(2), 1}}};
  for (const std::uint32_t index : {2, 3}) {
    const Bytes secret = derive_client_secret(server.keys[0], make_address(index));
    const LinkKeys client{.keys = {{.key_id = 7, .peer_secrets = {{make_address(1), secret}}}}};
    EXPECT_EQ(accepts_signature(client, make_address(1), server, make_address(index)), index == 3);
  }
}

TEST(LinkKeys, DerivesOnceForAClientAndCachesNothingForAWrongSignature) {
  LinkKeyTable table(std::make_shared<LinkKeys>(), make_server_key(1));
  for (int round = 0; round < 3; ++round) {
    EXPECT_TRUE(table.matches_key(make_address(1), [](const HmacSha256&) { return true; }));
    EXPECT_FALSE(table.matches_key(make_address(1), [](const HmacSha256&) { return false; }));
    EXPECT_NE(table.find_signing_key(make_address(1)), nullptr);
  }
  EXPECT_EQ(table.get_derivation_count(), 1);
  for (int round = 0; round < 3; ++round)
    EXPECT_FALSE(table.matches_key(make_address(2), [](const HmacSha256&) { return false; }));
  EXPECT_EQ(table.get_derivation_count(), 4);
}

TEST(LinkKeys, CacheKeepsEachKeyWhileItGrowsAndIsClearedAtItsLimit) {
  LinkKeyTable table(std::make_shared<LinkKeys>(), make_server_key(1));
  const auto compute_mac = [&](std::uint32_t index) {
    DerivedSecret mac{};
    table.find_signing_key(make_address(index))->compute_mac({}, mac);
    return mac;
  };
  std::vector<DerivedSecret> macs;
  for (std::uint32_t index = 0; index < LinkKeyTable::kMaxCachedCount; ++index)
    macs.push_back(compute_mac(index));
  for (std::uint32_t index = 0; index < macs.size(); ++index)
    ASSERT_EQ(compute_mac(index), macs[index]);
  EXPECT_EQ(table.get_derivation_count(), macs.size());
  compute_mac(LinkKeyTable::kMaxCachedCount);
  EXPECT_EQ(compute_mac(0), macs[0]);
  EXPECT_EQ(table.get_derivation_count(), macs.size() + 2);
  EXPECT_EQ(table.find_signing_key({}), nullptr);
}

TEST(LinkKeys, FileErrorNamesTheLineAndCause) {
  const std::string header = "[link_association]\nspp 0\nactive_key_id 7\n";
  const std::string key = header + "link_key 7 0123abcd\n";
  const std::string secret = " " + std::string(32, 'k') + "\n";
  const std::vector<std::pair<std::string, std::string>> cases{
      {header, "1: [link_association] must have an active_key_id that names one of its keys"},
      {key + key, "5: [link_association] is defined twice"},
      {key + "7 SHA256" + secret, "5: key 7 is defined twice"},
      {header + "link_key 7 123", "4: the fingerprint must have 8 hexadecimal digits"},
      {header + "server" + secret, "4: a server or peer line must follow a link_key line"},
      {key + "server short", "5: key value must have 32 bytes, got 5"},
      {key + "server" + secret + "server" + secret, "6: a link_key must have at most one server"},
      {key + "peer host" + secret, "5: the address must be a numeric IPv4 or IPv6 address"},
      {key + "peer ::1" + secret + "peer ::1" + secret, "6: a link_key must have at most one peer"},
      {key + "generation ::1 -1", "5: generation must be an integer from 0 to 4294967295"},
      {key + "revocation_id 0", "5: revocation_id must be an integer from 1 to 4294967295"},
      {key + "peer ::1", "5: expected \"active_key_id ID\""},
  };
  for (const auto& test_case : cases) {
    EXPECT_THAT(
        [&] { return parse_sa_file(test_case.first, "sa.cfg"); },
        testing::ThrowsMessage<InputError>(testing::StartsWith("sa.cfg:" + test_case.second)));
  }
}

RC_GTEST_PROP(NetworkSet, EqualsTheComparisonOfEachPrefix, ()) {
  const auto draw_address = [] {
    IpAddress address{};
    address.fill(*rc::gen::element<std::uint8_t>(0, 0xFF));
    address.back() = *rc::gen::arbitrary<std::uint8_t>();
    return address;
  };
  std::vector<IpNetwork> networks(*rc::gen::inRange(0, 30));
  for (IpNetwork& network : networks)
    network = {draw_address(),
               *rc::gen::weightedElement<std::uint8_t>({{1, 0}, {1, 63}, {9, 125}, {30, 128}})};
  const IpAddress address = draw_address();
  const bool expected = std::ranges::any_of(networks, [&](const IpNetwork& network) {
    for (unsigned bit = 0; bit < network.prefix_length; ++bit) {
      if (((network.address[bit / 8] ^ address[bit / 8]) & 0x80U >> bit % 8) != 0) return false;
    }
    return true;
  });
  RC_ASSERT(NetworkSet(networks).contains(address) == expected);
  RC_ASSERT(contains_address(networks, address) == expected);
}

}  // namespace
}  // namespace synctree::samples
