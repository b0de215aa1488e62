// Limits the event packets in flight to the transmit timestamp slots of a NIC.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "core/packet.hpp"

namespace synctree {

class TransmitPacer {
 public:
  /// A slot whose timestamp is lost is reused after this time.
  static constexpr Duration kSlotTimeout = 2ms;
  /// Packets to clients beyond this backlog are dropped, which limits the latency in overload.
  static constexpr std::size_t kMaxReplyBacklog = 256;
  /// The rest is for requests to parents, so that an overloaded relay stays locked.
  static constexpr std::size_t kQueueCapacity = kMaxReplyBacklog + 64;

  explicit TransmitPacer(std::size_t slot_count) : slot_count_(slot_count) {}

  /// Copies `packet`. Returns false if the queue is full.
  [[nodiscard]] bool enqueue_packet(const OutgoingPacket& packet);
  /// Returns the oldest packet if a slot is free, and occupies that slot. The payload is valid
  /// until the next `enqueue_packet`.
  [[nodiscard]] std::optional<OutgoingPacket> dequeue_packet(MonotonicTime now);
  void release_slot(TimestampToken token);

  [[nodiscard]] bool has_backlog() const { return read_count_ != write_count_; }
  [[nodiscard]] bool can_dequeue() const {
    return has_backlog() && occupied_slots_.size() < slot_count_;
  }

 private:
  struct QueuedPacket {
    Endpoint destination;
    TimestampToken token = 0;
    std::vector<std::uint8_t> payload;  ///< Keeps its allocation for the next packet.
  };

  struct Slot {
    TimestampToken token = 0;
    MonotonicTime expiry;
  };

  std::size_t slot_count_;
  std::vector<Slot> occupied_slots_;
  std::array<QueuedPacket, kQueueCapacity> queue_;
  std::size_t read_count_ = 0;
  std::size_t write_count_ = 0;
};

}  // namespace synctree
