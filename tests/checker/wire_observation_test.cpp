#include "lab/checker/wire_observation.hpp"

#include <gtest/gtest.h>

#include "lab/checker/service_detector.hpp"
#include "ptp/wire/codec.hpp"

namespace synctree::lab {
namespace {

bool is_service(const Message& message) {
  MessageBuffer buffer;
  return is_service_packet(encode_message(message, buffer));
}

bool is_exchange(const Message& message) {
  MessageBuffer buffer;
  return completes_exchange(encode_message(message, buffer));
}

TEST(WireObservation, CountsServerMessagesAsService) {
  using enum MessageType;
  for (const MessageType type : {kSync, kFollowUp, kDelayResp, kAnnounce}) {
    EXPECT_TRUE(is_service({.type = type}));
  }
  EXPECT_FALSE(is_service({.type = kDelayReq}));
  EXPECT_FALSE(is_service_packet({}));
}

TEST(WireObservation, CountsAGrantButNotARequestOrDenialAsService) {
  Message message{.type = MessageType::kSignaling};
  message.negotiations = {{.action = NegotiationAction::kRequest, .duration_s = 60},
                          {.action = NegotiationAction::kGrant, .duration_s = 0}};
  EXPECT_FALSE(is_service(message));
  message.negotiations.push_back({.action = NegotiationAction::kGrant, .duration_s = 60});
  EXPECT_TRUE(is_service(message));
}

TEST(WireObservation, CountsOnePacketOfEachExchange) {
  EXPECT_TRUE(is_exchange({.type = MessageType::kDelayResp}));
  EXPECT_TRUE(is_exchange({.type = MessageType::kSync, .reply = ReplyTlv{}}));
  EXPECT_FALSE(is_exchange({.type = MessageType::kSync}));
  EXPECT_FALSE(is_exchange({.type = MessageType::kFollowUp, .raw_timestamp = RemoteTime{}}));
  EXPECT_FALSE(is_exchange({.type = MessageType::kDelayResp, .link = LinkStatus{}}));
  EXPECT_FALSE(
      is_exchange({.type = MessageType::kSync, .reply = ReplyTlv{}, .link = LinkStatus{}}));
}

std::vector<std::uint8_t> encode_payload(const Message& message) {
  MessageBuffer buffer;
  const std::span<std::uint8_t> encoded = encode_message(message, buffer);
  return {encoded.begin(), encoded.end()};
}

TEST(WireObservation, CountsALinkOnlyReplyAndADenialOfSynctreeAsTimelessAnswers) {
  Message message{.type = MessageType::kSignaling,
                  .negotiations = {{.action = NegotiationAction::kGrant, .duration_s = 0}}};
  EXPECT_FALSE(is_timeless_answer(encode_payload(message)));
  message.session = SessionTlv{};
  EXPECT_TRUE(is_timeless_answer(encode_payload(message)));
  message.negotiations.front().duration_s = 60;
  EXPECT_FALSE(is_timeless_answer(encode_payload(message)));
  EXPECT_TRUE(
      is_timeless_answer(encode_payload({.type = MessageType::kDelayResp, .link = LinkStatus{}})));
  EXPECT_FALSE(is_timeless_answer(encode_payload({.type = MessageType::kDelayResp})));
}

std::vector<std::uint8_t> encode_signaling(NegotiationAction action, bool is_link_only) {
  return encode_payload({.type = MessageType::kSignaling,
                         .negotiations = {{.action = action, .duration_s = 60}},
                         .session = SessionTlv{.accepts_link_only = is_link_only}});
}

TEST(ServiceDetector, PermitsLinkOnlyMessagesOnlyWhileThatPeerAsks) {
  using enum MessageType;
  for (const auto& payload :
       {encode_signaling(NegotiationAction::kGrant, true), encode_payload({.type = kSync}),
        encode_payload({.type = kSync, .reply = ReplyTlv{}, .link = LinkStatus{}}),
        encode_payload({.type = kFollowUp, .raw_timestamp = RemoteTime{1s}}),
        encode_payload(
            {.type = kDelayResp, .raw_timestamp = RemoteTime{1s}, .link = LinkStatus{}})}) {
    ServiceDetector detector;
    detector.observe_received_packet(1, encode_signaling(NegotiationAction::kGrant, true));
    EXPECT_TRUE(detector.is_service(1, payload));
    detector.observe_received_packet(1, encode_signaling(NegotiationAction::kRequest, true));
    EXPECT_FALSE(detector.is_service(1, payload));
    EXPECT_TRUE(detector.is_service(2, payload));
    detector.observe_received_packet(1, encode_signaling(NegotiationAction::kRequest, false));
    EXPECT_TRUE(detector.is_service(1, payload));
  }
}

TEST(ServiceDetector, CountsEveryOtherMessageToThatPeerAsService) {
  using enum MessageType;
  ServiceDetector detector;
  detector.observe_received_packet(1, encode_signaling(NegotiationAction::kRequest, true));
  const auto reply = encode_payload({.type = kSync, .reply = ReplyTlv{}, .link = LinkStatus{}});
  const auto append_bytes = [&](std::initializer_list<std::uint8_t> bytes) {
    std::vector<std::uint8_t> payload = reply;
    std::ranges::copy(bytes, std::back_inserter(payload));
    return payload;
  };
  std::vector<std::uint8_t> longer_item = append_bytes({1, 2});
  longer_item[reply.size() - ptp_layout::kLinkItem.size - ptp_layout::kItemHeaderSize - 1] += 2;
  for (const auto& payload :
       {encode_signaling(NegotiationAction::kGrant, false), encode_payload({.type = kAnnounce}),
        encode_payload({.type = kFollowUp, .timestamp = ReferenceTime{1ns}}),
        encode_payload({.type = kDelayResp, .timestamp = ReferenceTime{1s}, .link = LinkStatus{}}),
        encode_payload({.type = kDelayResp, .status = SourceStatus{}}),
        encode_payload({.type = kSync, .status = SourceStatus{}, .has_version_2 = false}),
        append_bytes({0x40, 0, 0, 2, 1, 2}), append_bytes({1, 2}), longer_item}) {
    EXPECT_TRUE(detector.is_service(1, payload));
  }
}

}  // namespace
}  // namespace synctree::lab
