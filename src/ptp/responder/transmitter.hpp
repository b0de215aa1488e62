// Builds and sends the messages that a grant entitles a client to.
#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <vector>

#include "ptp/responder/grantee.hpp"
#include "ptp/responder/reply_queue.hpp"
#include "ptp/responder/service_snapshot.hpp"
#include "ptp/wire/message_port.hpp"

namespace synctree {

class Transmitter {
 public:
  /// Both arguments must outlive the transmitter.
  Transmitter(MessagePort& port, const ServiceSnapshot& snapshot)
      : port_(port), snapshot_(snapshot) {}

  /// Call when the snapshot changes.
  void discard_templates() { has_template_.reset(); }

  void send_announce(OscillatorTime now, Grantee& grantee);
  void send_sync(Grantee& grantee);
  void send_follow_up(const Grantee& grantee, std::uint16_t sequence_id,
                      OscillatorTime transmit_time);
  /// A nonzero `overflow_distance` sets the draining flag in this reply alone.
  void send_delay_resp(Grantee& grantee, const Message& request, OscillatorTime receive_time,
                       std::uint8_t overflow_distance);
  /// Requests a transmit timestamp if `is_stamped`.
  void send_short_reply(Grantee& grantee, const PendingReply& reply, std::uint8_t overflow_distance,
                        bool is_stamped, RateLimit rate_limit);

 private:
  /// For each wire version, with and without the draining flag. They are link-only while the
  /// snapshot is.
  static constexpr std::size_t kTemplateCount = 4;

  [[nodiscard]] ReplyTemplate& select_template(const SessionTlv& session, bool is_draining,
                                               std::uint8_t overflow_distance);

  MessagePort& port_;
  const ServiceSnapshot& snapshot_;
  std::bitset<kTemplateCount> has_template_;
  std::array<std::uint8_t, kTemplateCount> overflow_distances_{};  ///< Of each template.
  std::vector<ReplyTemplate> templates_{kTemplateCount};
};

}  // namespace synctree
