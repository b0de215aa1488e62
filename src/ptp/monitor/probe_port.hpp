// The unicast port or an Ethernet port, as the prober and the responder use it.
#pragma once

#include "ptp/multicast/frame_port.hpp"

namespace synctree {

/// The tokens of both have this as their highest set bit, and no other token does.
inline constexpr unsigned kMonitorTokenShift = 61;
inline constexpr TimestampToken kProbeToken = TimestampToken{2} << (kMonitorTokenShift - 1);
inline constexpr TimestampToken kAnswerToken = TimestampToken{3} << (kMonitorTokenShift - 1);

[[nodiscard]] constexpr bool is_monitor_token(TimestampToken token) {
  return token >> kMonitorTokenShift == 1;
}

/// Returns whether `message` can be a probe or a part of an answer.
[[nodiscard]] inline bool is_monitor_message(const Message& message) {
  return message.is_monitor_request || message.type == MessageType::kSync ||
         message.type == MessageType::kFollowUp || message.type == MessageType::kDelayResp;
}

struct ProbePort {
  MessagePort* unicast = nullptr;
  FramePort* ethernet = nullptr;  ///< If set, it is used instead.

  [[nodiscard]] PortIdentity get_identity() const {
    return ethernet != nullptr ? ethernet->get_identity() : unicast->get_identity();
  }

  void send_message(const Endpoint& destination, Message message, TimestampToken token = 0) const {
    message.event_format = EventFormat::kThirdParty;
    if (ethernet != nullptr) return ethernet->send_unicast(destination, message, token);
    unicast->send_message(destination, message, token);
  }
};

}  // namespace synctree
