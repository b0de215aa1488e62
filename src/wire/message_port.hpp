// Converts between packets and messages for one PTP port.
#pragma once

#include <cstdint>

#include "core/packet.hpp"
#include "wire/message.hpp"

namespace synctree {

struct PortConfig {
  ClockIdentity identity = 0;
  std::uint8_t domain = kDefaultDomain;
  std::uint8_t minor_version = 0;
};

struct PortCounters {
  std::uint64_t received_count = 0;
  std::uint64_t sent_count = 0;
  std::uint64_t malformed_count = 0;
  std::uint64_t wrong_domain_count = 0;
  std::uint64_t authentication_failure_count = 0;

  PortCounters& operator+=(const PortCounters& other) {
    received_count += other.received_count;
    sent_count += other.sent_count;
    malformed_count += other.malformed_count;
    wrong_domain_count += other.wrong_domain_count;
    authentication_failure_count += other.authentication_failure_count;
    return *this;
  }
};

class MessagePort {
 public:
  MessagePort(const PortConfig& config, PacketSink& sink);

  void reconfigure(const PortConfig& config);

  /// Decodes `packet` into the default-constructed `message`. Counts the cause and returns false
  /// if the packet must be dropped. Spans in `message` are valid until the thread's next call.
  [[nodiscard]] bool receive_message(const IncomingPacket& packet, Message& message);

  /// Encodes `message` with this port's identity, domain and version, on its type's channel.
  void send_message(const Endpoint& destination, const Message& message, TimestampToken token = 0);

  [[nodiscard]] PortIdentity get_identity() const { return {config_.identity, 1}; }
  [[nodiscard]] const PortCounters& get_counters() const { return counters_; }

 private:
  PortConfig config_;
  PacketSink& sink_;
  PortCounters counters_;
};

}  // namespace synctree
