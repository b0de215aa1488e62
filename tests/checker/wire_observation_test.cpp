#include "lab/checker/wire_observation.hpp"

#include <gtest/gtest.h>

#include "ptp/wire/codec.hpp"

namespace synctree::lab {
namespace {

bool is_service(const Message& message) {
  MessageBuffer buffer;
  return is_service_packet(encode_message(message, buffer));
}

bool is_reply(const Message& message) {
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
  EXPECT_TRUE(is_reply({.type = MessageType::kDelayResp}));
  EXPECT_TRUE(is_reply({.type = MessageType::kSync, .reply = ReplyTlv{}}));
  EXPECT_FALSE(is_reply({.type = MessageType::kSync}));
  EXPECT_FALSE(is_reply({.type = MessageType::kFollowUp, .raw_timestamp = RemoteTime{}}));
}

}  // namespace
}  // namespace synctree::lab
