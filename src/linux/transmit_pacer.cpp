#include "linux/transmit_pacer.hpp"

#include <algorithm>
#include <utility>

namespace synctree {
namespace {

// Frees the slot of a lost timestamp while other timestamps keep arriving.
constexpr Duration kMaxSlotAge = 100ms;
// The fastest NICs deliver a transmit timestamp in tens of microseconds.
constexpr Duration kMinPollInterval = 10us;
constexpr int kPollsPerTimestamp = 8;
constexpr int kWaitsPerMeasurement = 256;
// A longer wait is a stall of the process, and says nothing about the NIC.
constexpr Duration kMaxMeasuredWait = 10ms;

}  // namespace

bool TransmitPacer::enqueue_packet(const OutgoingPacket& packet) {
  const bool is_reply = (packet.token & kClientTokenFlag) == 0;
  if (!is_reply) ++request_count_;
  if (write_count_ - read_count_ >= (is_reply ? kMaxReplyBacklog : kQueueCapacity)) return false;
  QueuedPacket& queued = queue_[write_count_++ % kQueueCapacity];
  queued.destination = packet.destination;
  queued.token = packet.token;
  queued.payload.assign(packet.payload.begin(), packet.payload.end());
  return true;
}

std::optional<OutgoingPacket> TransmitPacer::dequeue_packet(MonotonicTime now) {
  const Duration max_age = now >= release_time_ + kSlotTimeout ? kSlotTimeout : kMaxSlotAge;
  std::erase_if(occupied_slots_, [&](const Slot& slot) { return now >= slot.send_time + max_age; });
  if (now >= probe_time_) {
    slot_count_ = std::min(2 * slot_count_, max_slot_count_);
    probe_time_ = now + kProbeInterval;
  }
  if (!can_dequeue()) {
    if (has_backlog() && !wait_start_) wait_start_ = now;
    return std::nullopt;
  }
  const QueuedPacket& queued = queue_[read_count_++ % kQueueCapacity];
  if (!has_backlog()) wait_start_.reset();
  occupied_slots_.push_back({queued.token, now, occupied_slots_.size()});
  return OutgoingPacket{queued.destination, Channel::kEvent, queued.payload, queued.token};
}

void TransmitPacer::release_slot(TimestampToken token, MonotonicTime now) {
  const auto slot = std::ranges::find(occupied_slots_, token, &Slot::token);
  if (slot != occupied_slots_.end()) occupied_slots_.erase(slot);
  release_time_ = now;
  if (!wait_start_) return;
  wait_duration_ += std::min(now - std::exchange(*wait_start_, now), kMaxMeasuredWait);
  if (++wait_count_ == kWaitsPerMeasurement) {
    timestamp_interval_ = std::exchange(wait_duration_, {}) / std::exchange(wait_count_, 0);
  }
}

void TransmitPacer::record_refusal(TimestampToken token, MonotonicTime now) {
  auto slot = std::ranges::find(occupied_slots_, token, &Slot::token);
  if (slot == occupied_slots_.end()) return;
  // Without a predecessor, the cause is not a shortage that pacing could prevent.
  if (slot->predecessor_count > 0) {
    slot_count_ = std::min(slot_count_, slot->predecessor_count);
    probe_time_ = now + kProbeInterval;
  }
  for (slot = occupied_slots_.erase(slot); slot != occupied_slots_.end(); ++slot) {
    --slot->predecessor_count;
  }
}

std::optional<double> TransmitPacer::sample_server_rate(Duration interval) {
  const auto request_count = static_cast<double>(std::exchange(request_count_, 0));
  if (timestamp_interval_ == Duration{} || interval == Duration{}) return std::nullopt;
  return std::max(1 / to_seconds(timestamp_interval_) - request_count / to_seconds(interval), 1.0);
}

Duration TransmitPacer::get_poll_interval() const {
  return std::max(kMinPollInterval, timestamp_interval_ / kPollsPerTimestamp);
}

}  // namespace synctree
