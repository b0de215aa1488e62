// Builds and sends the messages that a grant entitles a client to.
#pragma once

#include <cstdint>

#include "unicast/grantee.hpp"
#include "unicast/service_snapshot.hpp"
#include "wire/message_port.hpp"

namespace synctree {

/// The contents of the timestamp token of a Sync.
struct SyncToken {
  static constexpr unsigned kSlotBitCount = 24;
  static constexpr unsigned kGenerationBitCount = 22;
  static constexpr std::uint32_t kSlotMask = (1U << kSlotBitCount) - 1;
  static constexpr std::uint32_t kGenerationMask = (1U << kGenerationBitCount) - 1;

  std::uint32_t slot_index = 0;
  std::uint32_t generation = 0;
  std::uint16_t sequence_id = 0;

  [[nodiscard]] TimestampToken pack() const;
  [[nodiscard]] static SyncToken unpack(TimestampToken token);
};

class Transmitter {
 public:
  /// Both arguments must outlive the transmitter.
  Transmitter(MessagePort& port, const ServiceSnapshot& snapshot)
      : port_(port), snapshot_(snapshot) {}

  void send_announce(OscillatorTime now, Grantee& grantee);
  void send_sync(Grantee& grantee);
  void send_follow_up(const Grantee& grantee, std::uint16_t sequence_id,
                      OscillatorTime transmit_time);
  /// `should_move` sets the draining flag in this reply alone.
  void send_delay_resp(const Grantee& grantee, const Message& request, OscillatorTime receive_time,
                       bool should_move);
  /// Answers `request` in the short exchange, and requests a transmit timestamp if `stamped`.
  void send_short_reply(Grantee& grantee, const Message& request, OscillatorTime receive_time,
                        bool should_move, bool stamped);

 private:
  MessagePort& port_;
  const ServiceSnapshot& snapshot_;
};

}  // namespace synctree
