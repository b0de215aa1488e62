#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <set>

#include "ptp/wire/layout.hpp"
#include "ptp/wire/message_signer.hpp"
#include "ptp/wire/replay_guard.hpp"
#include "tests/wire/sample_messages.hpp"

namespace synctree::samples {
namespace {

class Host {
 public:
  explicit Host(std::uint32_t index, std::uint32_t key_id = 1)
      : config{.identity = index, .authentication = make_authentication(key_id)},
        endpoint(make_endpoint(index)) {
    restart_port();
  }

  void restart_port() { port.emplace(config, sink_, config.identity << 32U | ++start_count_); }

  Bytes make_packet() {
    port->send_message(peer, {.type = MessageType::kDelayReq});
    return take_output();
  }

  bool receive_packet(const Bytes& payload) {
    Message message;
    return port->receive_message({peer, Channel::kEvent, payload}, message);
  }

  Bytes take_output() { return std::exchange(sink_.payload, {}); }

  PortConfig config;
  Endpoint endpoint;
  Endpoint peer;
  std::optional<MessagePort> port;

 private:
  LastPacketSink sink_;
  std::uint32_t start_count_ = 0;
};

/// Delivers one message and any challenge to it. Returns whether the message was accepted.
bool deliver_message(Host& sender, Host& receiver) {
  sender.peer = receiver.endpoint;
  receiver.peer = sender.endpoint;
  const bool accepted = receiver.receive_packet(sender.make_packet());
  if (const Bytes challenge = receiver.take_output(); !challenge.empty()) {
    EXPECT_FALSE(sender.receive_packet(challenge));
    EXPECT_TRUE(sender.take_output().empty());
  }
  return accepted;
}

/// Returns whether both directions work after at most one message of each is lost to a challenge.
bool connect_hosts(Host& first, Host& second) {
  deliver_message(first, second);
  deliver_message(second, first);
  return deliver_message(first, second) && deliver_message(second, first);
}

/// Signs `message` without a freshness TLV, as ptp4l does.
class Authentication : public testing::TestWithParam<std::uint32_t> {
 protected:
  void SetUp() override {
    ASSERT_FALSE(deliver_message(client, server));
    ASSERT_TRUE(deliver_message(client, server));
    ASSERT_TRUE(deliver_message(server, client));
  }

  Host client{1, GetParam()};
  Host server{2, GetParam()};
};

INSTANTIATE_TEST_SUITE_P(KeyId, Authentication, testing::Values(1, 2, 3, 4));

TEST_P(Authentication, RejectsEveryFlippedBit) {
  Bytes packet = client.make_packet();
  for (std::size_t bit_index = 0; bit_index < 8 * packet.size(); ++bit_index) {
    packet[bit_index / 8] ^= 1U << bit_index % 8;
    EXPECT_FALSE(server.receive_packet(packet)) << bit_index;
    packet[bit_index / 8] ^= 1U << bit_index % 8;
  }
  EXPECT_TRUE(server.take_output().empty());
  EXPECT_TRUE(server.receive_packet(packet));
}

TEST_P(Authentication, RejectsUnsignedMessagesAndAppendedTlvs) {
  EXPECT_FALSE(server.receive_packet(encode_bytes({})));
  Bytes packet = client.make_packet();
  packet.insert(packet.end(), {0x80, 0x08, 0, 0});
  layout::set_message_length(packet);
  EXPECT_FALSE(server.receive_packet(packet));
  EXPECT_EQ(server.port->get_counters().authentication_failure_count, 2);
}

TEST(PermissiveAuthentication, LosesNoMessageWhileKeysAreAddedAndRemoved) {
  std::array<Host, 2> hosts{Host(1), Host(2)};
  const std::optional<AuthenticationConfig> enforced = make_authentication();
  std::optional<AuthenticationConfig> permissive = enforced;
  permissive->enforce = false;
  for (Host& host : hosts) {
    host.config.authentication.reset();
    host.restart_port();
  }
  for (const auto& authentication : {permissive, enforced, permissive, {}, permissive, enforced}) {
    for (Host& host : hosts) {
      host.config.authentication = authentication;
      host.port->reconfigure(host.config);
      EXPECT_EQ(host.make_packet().size(), kEventMessageSize);
      for (std::size_t index = 0; index < 4; ++index) {
        EXPECT_TRUE(deliver_message(hosts.at(index % 2), hosts.at(1 - index % 2)));
      }
    }
  }
  EXPECT_FALSE(hosts[0].receive_packet(encode_bytes({})));
}

TEST_P(Authentication, AllowMutableExemptsOnlyTheCorrectionField) {
  server.config.authentication->association.allow_mutable = true;
  server.port->reconfigure(server.config);
  for (std::size_t offset = 7; offset <= 16; ++offset) {
    Bytes packet = client.make_packet();
    ++packet[offset];
    const bool is_plausible_correction = offset > 8 && offset < 16;
    EXPECT_EQ(server.receive_packet(packet), is_plausible_correction) << offset;
  }
}

TEST_P(Authentication, AcceptsReorderedMessagesOnceEach) {
  const Bytes first = client.make_packet();
  const Bytes second = client.make_packet();
  EXPECT_TRUE(server.receive_packet(second));
  EXPECT_TRUE(server.receive_packet(first));
  EXPECT_FALSE(server.receive_packet(second));
  EXPECT_FALSE(server.receive_packet(first));
  EXPECT_EQ(server.port->get_counters().replay_count, 2);
}

TEST_P(Authentication, SurvivesALossBurst) {
  const Bytes delayed = client.make_packet();
  for (int index = 0; index < 1000; ++index) client.make_packet();
  EXPECT_TRUE(deliver_message(client, server));
  EXPECT_FALSE(server.receive_packet(delayed));
}

TEST_P(Authentication, RejectsRedirectedAndReflectedMessages) {
  Host other_client(3);
  ASSERT_TRUE(connect_hosts(other_client, server));
  const Bytes for_other_client = server.make_packet();
  EXPECT_FALSE(client.receive_packet(for_other_client));
  EXPECT_FALSE(server.receive_packet(for_other_client));
  EXPECT_FALSE(server.receive_packet(client.make_packet()));  // From the other client's address.
  EXPECT_TRUE(other_client.receive_packet(for_other_client));
}

TEST_P(Authentication, RotatesKeysWithoutLosingAMessage) {
  const auto apply_step = [&](const auto& edit) {
    for (Host* host : {&server, &client}) {
      edit(*host->config.authentication);
      host->port->reconfigure(host->config);
      EXPECT_TRUE(deliver_message(client, server));
      EXPECT_TRUE(deliver_message(server, client));
    }
  };
  const SecurityKey new_key{9, MacAlgorithm::kCmacAes128, Bytes(16, 9)};
  apply_step([&](auto& config) { config.association.keys.push_back(new_key); });
  const Bytes signed_with_old_key = client.make_packet();
  apply_step([&](auto& config) { config.active_key_id = new_key.key_id; });
  apply_step([&](auto& config) { config.association.keys = {new_key}; });
  EXPECT_FALSE(server.receive_packet(signed_with_old_key));
}

TEST_P(Authentication, RejectsThirdPartyMessagesFromASynctreeAddress) {
  EXPECT_FALSE(client.receive_packet(sign_as_third_party({.timestamp = kTimestamp})));
}

TEST(Interoperation, VerifiesMessagesThatPtp4lSigned) {
  // Follow_Up messages captured from linuxptp 4.4, one for each key of `make_authentication`.
  const std::array packets{
      "081200462c0004000000000000000000000000006a6b19fffef9b51d0001000000fc00006b404fed037324a0"
      "80090016070000000001fe1ee29a36c71580c6c50cd3088e1ef1",
      "081200562c0004000000000000000000000000005e59c1fffe9ae9560001000000fc00006b404fec285f9497"
      "80090026070000000002c685d934889a5fca2cb83d4c734728cf2350b5289643e68734214d7519a73560",
      "081200462c000400000000000000000000000000a65135fffed00b640001000000fc00006b404fed0585b1d9"
      "8009001607000000000340464d70a102cd4091e996f0cd7e5fe6",
      "081200462c000400000000000000000000000000ba0273fffe220cef0001000000fc00006b404fec2dc1e08d"
      "8009001607000000000435b9eef0f00fa836d77a4fda75fc2161",
  };
  for (const char* packet : packets)
    EXPECT_TRUE(Host(1).receive_packet(parse_hex(packet))) << packet;
}

TEST(ReplayProtection, HoldsAfterAnIdlePeerIsEvicted) {
  Host server(1);
  Host idle_client(2);
  Host busy_client(3);
  ASSERT_TRUE(connect_hosts(idle_client, server));
  const Bytes recorded = idle_client.make_packet();
  ASSERT_TRUE(server.receive_packet(recorded));
  ASSERT_TRUE(connect_hosts(busy_client, server));
  for (Duration time = 0s; time <= 64s; time += 1s) {
    server.port->expire_peers(MonotonicTime{time});
    ASSERT_TRUE(deliver_message(busy_client, server));
  }
  server.peer = idle_client.endpoint;
  EXPECT_FALSE(server.receive_packet(recorded));
  EXPECT_FALSE(server.take_output().empty()) << "an evicted peer is challenged";
  EXPECT_TRUE(connect_hosts(idle_client, server));
  EXPECT_FALSE(server.receive_packet(recorded));
}

TEST(ReplayProtection, CopiesOfAnOldPacketGetOneAnswerAtMostAndEvictNoPeer) {
  Host server(1);
  Host client(2);
  server.config.authentication->peer_networks = {{client.endpoint.address}};
  const Bytes recorded = client.make_packet();
  server.restart_port();
  ASSERT_TRUE(connect_hosts(client, server));
  for (const auto& [source, expected_answer_count] :
       {std::pair{make_endpoint(9), 0}, {client.endpoint, 1}}) {
    const std::uint64_t sent_count = server.port->get_counters().sent_count;
    server.peer = source;
    for (int index = 0; index < 3000; ++index) ASSERT_FALSE(server.receive_packet(recorded));
    EXPECT_EQ(server.port->get_counters().sent_count - sent_count, expected_answer_count);
    EXPECT_TRUE(deliver_message(client, server));
  }
}

TEST(ReplayProtection, StateIsBoundedUnderClientChurn) {
  ReplayGuard guard(1);
  const auto connect_client = [&](std::uint32_t index) {
    const FreshnessTlv challenge = guard.make_tlv(make_endpoint(index));
    const Message message{.freshness = FreshnessTlv{index, 1, challenge.nonce, challenge.counter}};
    return guard.check_message(make_endpoint(index), message) == ReplayVerdict::kFresh;
  };
  for (std::uint32_t index = 0; index < 70'000; ++index) {
    ASSERT_EQ(connect_client(index), index < ReplayGuard::kMaxEntryCount);
  }
  for (const Duration time : {0s, 32s}) guard.evict_idle_entries(MonotonicTime{time});
  EXPECT_FALSE(guard.has_peer(make_endpoint(0)));
  EXPECT_TRUE(connect_client(70'000));
}

TEST(ReplayProtection, AcceptsAPeerFromATranslatedPortOnce) {
  Host server(1);
  Host client(2);
  ASSERT_TRUE(connect_hosts(client, server));
  const Bytes packet = client.make_packet();
  server.peer.event_port = 50'000;
  EXPECT_TRUE(server.receive_packet(packet));
  server.peer = client.endpoint;
  EXPECT_FALSE(server.receive_packet(packet));
}

/// Connects `server` and `client` by a pair of addresses, as each of them sees the other.
struct Association {
  Host& client;
  Endpoint client_endpoint;
  Endpoint server_endpoint;

  void select_endpoints(Host& server) const {
    client.endpoint = client_endpoint;
    server.endpoint = server_endpoint;
  }
};

void expect_concurrent_associations(Host& server, std::initializer_list<Association> associations) {
  for (const Association& association : associations) {
    association.select_endpoints(server);
    ASSERT_TRUE(connect_hosts(association.client, server));
  }
  Bytes recorded;
  for (int round = 0; round < 3; ++round) {
    for (const Association& association : associations) {
      association.select_endpoints(server);
      EXPECT_TRUE(deliver_message(server, association.client));
      EXPECT_FALSE(server.receive_packet(recorded));
      recorded = association.client.make_packet();
      EXPECT_TRUE(server.receive_packet(recorded));
    }
  }
}

TEST(ReplayProtection, PeerUsesTwoAddressesOfOneHost) {
  Host server(1);
  Host client(2);
  const IpAddress address = client.endpoint.address;
  expect_concurrent_associations(
      server, {{client, {.address = address, .local_address_index = 1}, make_endpoint(1)},
               {client, {.address = address, .local_address_index = 2}, make_endpoint(7)}});
  const Bytes recorded = client.make_packet();
  ASSERT_TRUE(server.receive_packet(recorded));
  Association{client, {.address = address, .local_address_index = 1}, make_endpoint(1)}
      .select_endpoints(server);
  for (Duration time = 0s; time <= 64s; time += 1s) {
    server.port->expire_peers(MonotonicTime{time});
    ASSERT_TRUE(deliver_message(client, server));
  }
  EXPECT_FALSE(server.receive_packet(recorded)) << "after the eviction of its nonce";
}

TEST(ReplayProtection, PeersHaveOneLinkLocalAddress) {
  Host server(1);
  Host first(2);
  Host second(3);
  expect_concurrent_associations(
      server, {{first, {.address = {0xFE, 0x80}, .interface_index = 1}, server.endpoint},
               {second, {.address = {0xFE, 0x80}, .interface_index = 2}, server.endpoint}});
}

TEST(ReplayProtection, AcceptsACancelOfAThirdPartyOnce) {
  Host server(1);
  const Bytes request = sign_as_third_party(make_signaling(NegotiationAction::kRequest));
  const Bytes cancel = sign_as_third_party(make_signaling(NegotiationAction::kCancel));
  for (const Duration time : {0h, 1h, 2h}) {
    server.port->expire_peers(MonotonicTime{time});
    EXPECT_TRUE(server.receive_packet(request)) << "a restarted client repeats its sequenceId";
    EXPECT_EQ(server.receive_packet(cancel), time == 0h);
  }
}

TEST(MessageSigner, RefusesOpenSslBefore303) {
  EXPECT_THROW(check_openssl_version(0x30000020), std::runtime_error);
  EXPECT_NO_THROW(check_openssl_version(0x30000030));
}

TEST(ReplayProtection, RequiresIncreasingTimestampsFromThirdParties) {
  Host client(1);
  const auto is_accepted = [&](std::uint16_t sequence_id, Duration offset) {
    return client.receive_packet(sign_as_third_party({.type = MessageType::kFollowUp,
                                                      .sequence_id = sequence_id,
                                                      .timestamp = kTimestamp + offset}));
  };
  EXPECT_TRUE(is_accepted(10, 0s));
  EXPECT_FALSE(is_accepted(10, 0s));
  EXPECT_TRUE(is_accepted(5000, 300s)) << "after a loss burst";
  EXPECT_TRUE(is_accepted(0, 310s)) << "after a restart";
  EXPECT_FALSE(is_accepted(1, -1s));
}

TEST(ReplayProtection, AnnounceOfAThirdPartyMustAdvanceUnlessItsSyncHasRestarted) {
  Host client(1);
  Duration time{};
  const auto is_accepted = [&](MessageType type, int sequence_id) {
    client.port->expire_peers(MonotonicTime{time += 1s});
    return client.receive_packet(sign_as_third_party(
        {.type = type,
         .sequence_id = static_cast<std::uint16_t>(sequence_id),
         .timestamp = type == MessageType::kAnnounce ? ReferenceTime{} : kTimestamp + time}));
  };
  for (const int sequence_id : {65'535, 0, 500})
    EXPECT_TRUE(is_accepted(MessageType::kAnnounce, sequence_id));
  for (int sequence_id = 300; sequence_id <= 500; ++sequence_id) {
    ASSERT_TRUE(is_accepted(MessageType::kFollowUp, sequence_id));
    ASSERT_FALSE(is_accepted(MessageType::kAnnounce, sequence_id)) << sequence_id;
  }
  EXPECT_TRUE(is_accepted(MessageType::kFollowUp, 0));
  EXPECT_TRUE(is_accepted(MessageType::kAnnounce, 0));
  EXPECT_FALSE(is_accepted(MessageType::kAnnounce, 0));
}

TEST(ReplayProtection, KnownFailureRecordedAnnouncePassesAfterHalfAWrapOfItsCounter) {
  Host client(1);
  const auto is_accepted = [&](int sequence_id) {
    return client.receive_packet(sign_as_third_party(
        {.type = MessageType::kAnnounce, .sequence_id = static_cast<std::uint16_t>(sequence_id)}));
  };
  for (int sequence_id = 0; sequence_id < 33'000; ++sequence_id)
    ASSERT_TRUE(is_accepted(sequence_id));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_accepted(0)), "is_accepted");
}

TEST(ReplayProtection, KnownFailureRecordedRequestOfAThirdPartyPassesAgain) {
  Host server(1);
  Bytes request = sign_as_third_party(make_signaling(NegotiationAction::kRequest));
  ASSERT_TRUE(server.receive_packet(request));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(server.receive_packet(request)), "receive_packet");
  request.back() ^= 1U;
  EXPECT_FALSE(server.receive_packet(request));
}

RC_GTEST_PROP(ReplayProtection, AcceptsNoPacketTwiceAcrossRestartsAndRecovers, ()) {
  std::array<Host, 2> hosts{Host(1), Host(2)};
  hosts[0].peer = hosts[1].endpoint;
  hosts[1].peer = hosts[0].endpoint;
  const auto draw_index = [](std::size_t count) {
    return *rc::gen::resize(100, rc::gen::inRange<std::size_t>(0, count));
  };
  std::array<std::vector<Bytes>, 2> recorded;
  std::set<Bytes> accepted;
  for (int step = 0; step < 400; ++step) {
    const std::size_t side = draw_index(2);
    Host& receiver = hosts[1 - side];
    std::vector<Bytes>& packets = recorded[side];
    if (draw_index(25) == 0) hosts[side].restart_port();
    if (packets.empty() || draw_index(2) == 0) packets.push_back(hosts[side].make_packet());
    const Bytes packet = draw_index(3) == 0 ? packets[draw_index(packets.size())] : packets.back();
    if (receiver.receive_packet(packet)) RC_ASSERT(accepted.insert(packet).second);
    if (Bytes challenge = receiver.take_output(); !challenge.empty()) {
      recorded[1 - side].push_back(std::move(challenge));
    }
  }
  RC_ASSERT(connect_hosts(hosts[0], hosts[1]));
}

}  // namespace
}  // namespace synctree::samples
