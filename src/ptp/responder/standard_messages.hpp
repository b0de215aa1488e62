// The standard fields of a server's messages, for unicast and for multicast ports.
#pragma once

#include <algorithm>

#include "ptp/responder/service_snapshot.hpp"

namespace synctree {

/// A standard client cannot read `status`, so only Announce can make it leave. Unless the node is
/// locked and usable, this makes `grandmaster` lose to every traceable server, under the default
/// and the alternate BMCA. The default BMCA compares no quality under one grandmaster identity.
inline void degrade_for_standard_client(const SourceStatus& status, OscillatorTime now,
                                        ClockIdentity own_identity, GrandmasterData& grandmaster) {
  const std::uint8_t clock_class = grandmaster.quality.clock_class;
  const bool is_locked = clock_class == kClassLockedGrandmaster ||
                         (clock_class == kClassGrandmasterHoldover && status.has_healthy_holdover);
  const bool is_unusable = status.draining || (is_locked && now > status.chain_expiry);
  if (is_locked && !is_unusable) return;
  grandmaster.identity = own_identity;
  grandmaster.priority1 = std::max(grandmaster.priority1, GrandmasterData{}.priority1);
  grandmaster.quality = {is_unusable ? std::max(clock_class, kClassRelayOutOfSpecification)
                                     : clock_class};
  grandmaster.steps_removed = 0;
  grandmaster.time_properties.time_traceable = false;
  grandmaster.time_properties.frequency_traceable = false;
}

/// The message refers to the TLVs in `snapshot`.
[[nodiscard]] inline Message make_announce(const ServiceSnapshot& snapshot,
                                           const GrandmasterData& grandmaster) {
  Message message;
  message.type = MessageType::kAnnounce;
  message.grandmaster = grandmaster;
  message.synchronization_uncertain = grandmaster.quality.clock_class > kClassGrandmasterHoldover;
  message.path_trace = snapshot.path_trace;
  message.propagated_tlvs = snapshot.propagated_tlvs;
  return message;
}

[[nodiscard]] inline Message make_follow_up(const ServiceSnapshot& snapshot,
                                            std::uint16_t sequence_id,
                                            OscillatorTime transmit_time) {
  Message message;
  message.type = MessageType::kFollowUp;
  message.sequence_id = sequence_id;
  if (snapshot.serving) message.timestamp = snapshot.clock.compute_time(transmit_time);
  return message;
}

[[nodiscard]] inline Message make_delay_resp(const ServiceSnapshot& snapshot,
                                             const Message& request, OscillatorTime receive_time) {
  Message message;
  message.type = MessageType::kDelayResp;
  message.sequence_id = request.sequence_id;
  message.correction_scaled_ns = request.correction_scaled_ns;
  message.target_port = request.source_port;
  if (snapshot.serving) message.timestamp = snapshot.clock.compute_time(receive_time);
  return message;
}

}  // namespace synctree
