#include "linux/transmit_pacer.hpp"

namespace synctree {

bool TransmitPacer::enqueue_packet(const OutgoingPacket& packet) {
  const bool is_reply = (packet.token & kClientTokenFlag) == 0;
  if (write_count_ - read_count_ >= (is_reply ? kMaxReplyBacklog : kQueueCapacity)) return false;
  QueuedPacket& queued = queue_[write_count_++ % kQueueCapacity];
  queued.destination = packet.destination;
  queued.token = packet.token;
  queued.payload.assign(packet.payload.begin(), packet.payload.end());
  return true;
}

std::optional<OutgoingPacket> TransmitPacer::dequeue_packet(MonotonicTime now) {
  std::erase_if(occupied_slots_, [&](const Slot& slot) { return slot.expiry <= now; });
  if (!can_dequeue()) return std::nullopt;
  const QueuedPacket& queued = queue_[read_count_++ % kQueueCapacity];
  occupied_slots_.push_back({queued.token, now + kSlotTimeout});
  return OutgoingPacket{queued.destination, Channel::kEvent, queued.payload, queued.token};
}

void TransmitPacer::release_slot(TimestampToken token) {
  std::erase_if(occupied_slots_, [&](const Slot& slot) { return slot.token == token; });
}

}  // namespace synctree
