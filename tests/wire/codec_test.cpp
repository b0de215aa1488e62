#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "ptp/wire/layout.hpp"
#include "ptp/wire/version_1_adapter.hpp"
#include "tests/wire/sample_messages.hpp"

namespace synctree::samples {
namespace {

using testing::ElementsAreArray;

Bytes encode_sample(const std::string& name, const std::string& appended_hex = "") {
  Bytes bytes = encode_bytes(make_messages().at(name));
  std::ranges::copy(parse_hex(appended_hex), std::back_inserter(bytes));
  layout::set_message_length(bytes);
  return bytes;
}

bool is_decodable(const Bytes& bytes) {
  Message message;
  return decode_message(bytes, message);
}

std::int64_t draw_integer(std::int64_t min, std::int64_t limit) {
  return *rc::gen::resize(100, rc::gen::inRange(min, limit));
}

TEST(Codec, EncodesTheStandardLayout) {
  EXPECT_EQ(encode_sample("sync"),
            parse_hex("00 02 002C 2C 00 0600 0000000000000000 00000000"
                      "001122FFFE334455 0001 1234 00 7F 00000000000000000000"));
  EXPECT_EQ(encode_sample("announce"),
            parse_hex("0B 02 0060 2C 00 043C 0000000000000000 00000000 001122FFFE334455 0001 1234"
                      "05 00 00000000000000000000 0025 00 80 06 21 4E5D 4D 0102030405060708 0001 20"
                      "0008 0010 0102030405060708 001122FFFE334455 4000 0008 020001 000001 0707"));
  EXPECT_EQ(encode_sample("grant"),
            parse_hex("0C 02 005C 2C 00 0400 0000000000000000 00000000 001122FFFE334455 0001 1234"
                      "05 7F FFFFFFFFFFFFFFFF FFFF 0005 0008 B0 00 0000003C 00 01"
                      "0005 0008 00 FC 0000003C 00 01 0005 0008 90 FC 0000003C 00 01"
                      "8000 0008 025354 010001 2D 00"));
}

TEST(Codec, RoundTripsEverySample) {
  for (const auto& [name, message] : make_messages()) {
    const Bytes bytes = encode_bytes(message);
    Message decoded;
    ASSERT_TRUE(decode_message(bytes, decoded)) << name;
    EXPECT_EQ(encode_bytes(decoded), bytes) << name;
    EXPECT_EQ(decoded.negotiations, message.negotiations) << name;
    EXPECT_EQ(decoded.session, message.session) << name;
    EXPECT_EQ(decoded.grandmaster, message.grandmaster) << name;
    EXPECT_EQ(decoded.target_port, message.target_port) << name;
  }
}

TEST(Codec, CarriesTheFlagsForTheTimestampShare) {
  Message decoded;
  ASSERT_TRUE(decode_message(
      encode_bytes({.type = MessageType::kDelayReq, .synchronization_uncertain = true}), decoded));
  EXPECT_TRUE(decoded.synchronization_uncertain);
  const SessionTlv session{.accepts_sparse_timestamps = true, .accepts_link_only = true};
  ASSERT_TRUE(
      decode_message(encode_bytes({.type = MessageType::kSignaling, .session = session}), decoded));
  EXPECT_EQ(decoded.session, session);
}

TEST(Codec, IgnoresTheSessionOfAPeerThatDoesNotPad) {
  Message message;
  ASSERT_TRUE(decode_message(encode_sample("cancel", "8000 0008 025354 010001 0500"), message));
  EXPECT_FALSE(message.session);
}

RC_GTEST_PROP(Codec, PreservesTimesExactly, (bool has_version_2, bool has_optional_fields)) {
  const auto draw_time = [] {
    return Duration{draw_integer(kMinWireTime.count(), kMaxWireTime.count())};
  };
  SourceStatus status = make_status();
  if (!has_version_2) status.premises = layout::version_1::make_premises(2, 3, 4, true);
  status.estimate.anchor = OscillatorTime{draw_time()};
  status.estimate.time = ReferenceTime{draw_time()};
  status.served.time = {status.estimate.anchor, status.estimate.time, {-1, 2}, {3, 4}, {}};
  ReplyTlv reply{RemoteTime{draw_time()}, {}, *rc::gen::arbitrary<std::uint16_t>()};
  reply.generation = *rc::gen::arbitrary<std::uint32_t>();
  if (has_optional_fields) reply.previous_transmit_time = RemoteTime{draw_time()};
  const Message message{
      .correction_scaled_ns = draw_integer(-(1LL << 50), 1LL << 50),
      .timestamp = ReferenceTime{Duration{draw_integer(0, (kMaxWireTime - 1s).count())}},
      .reply = reply,
      .raw_timestamp = RemoteTime{draw_time()},
      .status = status,
      .has_version_2 = has_version_2};
  Message decoded;
  RC_ASSERT(decode_message(encode_bytes(message), decoded));
  RC_ASSERT(decoded.correction_scaled_ns == message.correction_scaled_ns);
  RC_ASSERT(decoded.timestamp == message.timestamp);
  RC_ASSERT(decoded.reply == message.reply);
  RC_ASSERT(decoded.raw_timestamp == message.raw_timestamp);
  RC_ASSERT(decoded.status == message.status);
}

TEST(Codec, RejectsTimesThatCouldOverflow) {
  EXPECT_FALSE(is_decodable(encode_bytes({.timestamp = ReferenceTime{kMaxWireTime}})));
  EXPECT_FALSE(is_decodable(encode_bytes({.timestamp = ReferenceTime::max()})));
  EXPECT_FALSE(is_decodable(encode_bytes({.raw_timestamp = RemoteTime{kMaxWireTime + 1ns}})));
  EXPECT_FALSE(is_decodable(encode_bytes({.raw_timestamp = RemoteTime{kMinWireTime - 1ns}})));
  EXPECT_FALSE(is_decodable(encode_bytes({.correction_scaled_ns = INT64_MAX})));
  Bytes bytes = encode_sample("sync");
  std::ranges::copy(parse_hex("3B9ACA00"), bytes.end() - 4);  // 10^9 nanoseconds.
  EXPECT_FALSE(is_decodable(bytes));
}

TEST(Codec, RejectsOtherVersionsProfilesAndTypes) {
  for (const auto& [offset, value] : {std::pair{1, 0x01}, {1, 0x03}, {0, 0x10}, {0, 0x02}}) {
    Bytes bytes = encode_sample("sync");
    bytes[offset] = value;
    EXPECT_FALSE(is_decodable(bytes)) << offset << ": " << value;
  }
}

TEST(Codec, IgnoresPaddingMinorVersionAndControlField) {
  Bytes bytes = encode_sample("follow_up");
  bytes[1] = 0x12;
  bytes[32] = 0;
  bytes.resize(bytes.size() + 2);
  Message message;
  ASSERT_TRUE(decode_message(bytes, message));
  EXPECT_EQ(message.type, MessageType::kFollowUp);
  EXPECT_EQ(message.timestamp, kTimestamp);
}

TEST(Codec, IgnoresUnknownTlvsOrganizationsAndExtensionVersions) {
  for (const char* tlv : {"2004 0000", "0003 0006 0080C2 000001", "8000 0008 0080C2 010001 0700",
                          "8000 0008 025354 020001 0700", "8000 0006 025354 0100FF"}) {
    Message message;
    EXPECT_TRUE(decode_message(encode_sample("cancel", tlv), message)) << tlv;
    EXPECT_FALSE(message.session) << tlv;
  }
}

TEST(Codec, RejectsMalformedTlvs) {
  for (const char* tlv : {"20", "2004 00", "2004 0001 00", "2004 0004 0000", "0004 0002 B000",
                          "8000 0006 025354 010001"}) {
    EXPECT_FALSE(is_decodable(encode_sample("cancel", tlv))) << tlv;
  }
  EXPECT_FALSE(is_decodable(encode_sample("announce", "0008 0008 0000000000000001")));
}

TEST(Codec, CarriesPremisesInSignaling) {
  Message message = make_messages().at("grant");
  message.premises = {1, 2, 3, 4, 0x050000000006, kMaxEditTime, 7};
  const Bytes bytes = encode_sample("grant",
                                    "8000 0024 025354 01000A 00000001 02 00 00000003 00000004 "
                                    "050000000006 FFFFFFFFFFFF 00000007");
  EXPECT_EQ(encode_bytes(message), bytes);
  Message decoded;
  ASSERT_TRUE(decode_message(bytes, decoded));
  EXPECT_EQ(decoded.premises, message.premises);
  EXPECT_FALSE(is_decodable(encode_sample("grant", "8000 000C 025354 01000A 00000001 02 00")));
}

TEST(Codec, CarriesAnObjectionInSignalingAndRoundsItOutward) {
  Message message = make_messages().at("grant");
  message.objection_ns = {-1023.99999, -256.00001};
  const Bytes bytes = encode_sample("grant", "8000 000E 025354 010010 C4800000 C3800000");
  EXPECT_EQ(encode_bytes(message), bytes);
  Message decoded;
  ASSERT_TRUE(decode_message(bytes, decoded));
  EXPECT_EQ(decoded.objection_ns, (Interval{-1024, -256}));
  for (const std::string ends : {"C3800000 C4800000", "00000000 7F800000", "7FC00000 00000000"})
    EXPECT_FALSE(is_decodable(encode_sample("grant", "8000 000E 025354 010010" + ends))) << ends;
  EXPECT_FALSE(is_decodable(encode_sample("grant", "8000 0006 025354 010010")));
}

TEST(Codec, AnchorRequestCarriesAFiniteHoldoverOffset) {
  Message message = make_messages().at("grant");
  message.anchor_demand_s = 9;
  message.holdover_offset = HoldoverOffset{ReferenceTime{258ns}, -256};
  const std::string prefix = "8000 0014 025354 010014 0009 0000000000000102";
  EXPECT_EQ(encode_bytes(message), encode_sample("grant", prefix + "C3800000"));
  Message decoded;
  ASSERT_TRUE(decode_message(encode_bytes(message), decoded));
  EXPECT_EQ(decoded.holdover_offset, message.holdover_offset);
  for (const std::string offset : {"7F800000", "7FC00000"})
    EXPECT_FALSE(is_decodable(encode_sample("grant", prefix + offset))) << offset;
}

TEST(Codec, CarriesAClaimAndRejectsAnInvalidOne) {
  const std::string item = "8000 002A 025354 010011 00000007 0000000000000010 0000000000000020";
  Message message = make_messages().at("grant");
  message.claim = {7, RemoteTime{16ns}, ReferenceTime{32ns}, {-255.99999, 256}, {-1024, 1024}};
  const Bytes bytes = encode_sample("grant", item + "C3800000 43800000 C4800000 44800000");
  EXPECT_EQ(encode_bytes(message), bytes);
  Message decoded;
  ASSERT_TRUE(decode_message(bytes, decoded));
  message.claim->error_ns.low = -256;
  EXPECT_EQ(decoded.claim, message.claim);
  for (const std::string ends :
       {"43800000 C3800000 C4800000 44800000", "C3800000 43800000 7FC00000 44800000"})
    EXPECT_FALSE(is_decodable(encode_sample("grant", item + ends))) << ends;
  EXPECT_FALSE(is_decodable(encode_sample("grant", "8000 0006 025354 010011")));
}

TEST(Codec, LimitsTheNegotiationCount) {
  std::string tlvs;
  for (auto count = kGrantedTypes.size(); count < kMaxNegotiationCount; ++count)
    tlvs += "0006 0002 0000";
  EXPECT_TRUE(is_decodable(encode_sample("cancel", tlvs)));
  EXPECT_FALSE(is_decodable(encode_sample("cancel", tlvs + "0006 0002 0000")));
}

TEST(Codec, GathersOnlyPropagatedTlvs) {
  const Bytes bytes = encode_sample("announce", "8008 0002 0000 7FFF 0002 ABCD 3FFF 0000");
  Message message;
  ASSERT_TRUE(decode_message(bytes, message));
  EXPECT_THAT(message.path_trace, ElementsAreArray(kPathTrace));
  EXPECT_THAT(message.propagated_tlvs,
              ElementsAreArray(parse_hex("4000 0008 020001 000001 0707 7FFF 0002 ABCD")));
}

TEST(MessagePort, CountsEachDroppedPacketByCause) {
  LastPacketSink sink;
  MessagePort port({.identity = 1}, sink);
  const auto is_received = [&](const Bytes& bytes, Channel channel) {
    Message message;
    return port.receive_message({{}, channel, bytes}, message);
  };
  EXPECT_TRUE(is_received(encode_sample("sync"), Channel::kEvent));
  EXPECT_FALSE(is_received(encode_sample("sync"), Channel::kGeneral));
  EXPECT_FALSE(is_received({}, Channel::kEvent));
  EXPECT_FALSE(is_received(encode_bytes({.domain = 0}), Channel::kEvent));
  EXPECT_EQ(port.get_counters().received_count, 4);
  EXPECT_EQ(port.get_counters().malformed_count, 2);
  EXPECT_EQ(port.get_counters().wrong_domain_count, 1);
}

}  // namespace
}  // namespace synctree::samples
