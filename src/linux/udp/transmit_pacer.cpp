#include "linux/udp/transmit_pacer.hpp"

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
// A single timeout is a timestamp that the NIC has lost.
constexpr std::size_t kUnreachableTimeoutCount = 2;
constexpr std::size_t kMaxDestinationCount = 16'384;
constexpr std::size_t kMaxExpiredSlotCount = 256;

/// No packet has a token whose high bits are all set.
TimestampToken make_frame_token(std::size_t port_index) { return ~TimestampToken{port_index}; }

}  // namespace

bool TransmitPacer::enqueue_packet(const OutgoingPacket& packet) {
  const bool is_reply = (packet.token & kClientTokenFlag) == 0;
  if (!is_reply) ++request_count_;
  auto& [requests, replies, unreachable_packets] = queues_;
  Queue& regular_queue = is_reply ? replies : requests;
  Queue& queue =
      is_reply && is_unreachable(packet.destination) ? unreachable_packets : regular_queue;
  if (queue.write_count - queue.read_count == kMaxReplyBacklog) return false;
  QueuedPacket& queued = queue.packets[queue.write_count++ % kMaxReplyBacklog];
  queued.destination = packet.destination;
  queued.token = packet.token;
  queued.payload.assign(packet.payload.begin(), packet.payload.end());
  return true;
}

bool TransmitPacer::is_unreachable(const Endpoint& destination) const {
  const auto entry = timeout_counts_.find(destination);
  return entry != timeout_counts_.end() && entry->second >= kUnreachableTimeoutCount;
}

void TransmitPacer::expire_slots(MonotonicTime now) {
  const Duration max_age = now >= release_time_ + kSlotTimeout ? kSlotTimeout : kMaxSlotAge;
  while (!occupied_slots_.empty() && now >= occupied_slots_.front().send_time + max_age) {
    if (timeout_counts_.size() == kMaxDestinationCount) timeout_counts_.clear();
    if (expired_slots_.size() == kMaxExpiredSlotCount) expired_slots_.pop_front();
    expired_slots_.push_back(occupied_slots_.front());
    occupied_slots_.erase(occupied_slots_.begin());
    wait_timeout_count_ += ++timeout_counts_[expired_slots_.back().destination];
  }
}

std::optional<OutgoingPacket> TransmitPacer::dequeue_packet(MonotonicTime now) {
  expire_slots(now);
  if (now >= probe_time_) {
    slot_count_ = std::min(2 * slot_count_, max_slot_count_);
    probe_time_ = now + kProbeInterval;
  }
  if (frame_wait_time_ && now >= *frame_wait_time_ + kSlotTimeout) frame_wait_time_.reset();
  if (!can_dequeue()) {
    if (has_backlog() && !has_free_slot() && !wait_start_) wait_start_ = now;
    return std::nullopt;
  }
  Queue& queue = *std::ranges::find_if(queues_, &Queue::has_packets);
  const QueuedPacket& queued = queue.packets[queue.read_count++ % kMaxReplyBacklog];
  if (!has_backlog()) wait_start_.reset();
  occupied_slots_.push_back({queued.token, now, occupied_slots_.size(), queued.destination});
  return OutgoingPacket{queued.destination, Channel::kEvent, queued.payload, queued.token};
}

void TransmitPacer::release_slot(TimestampToken token, MonotonicTime now) {
  const auto try_release = [&](auto& slots) {
    const auto slot = std::ranges::find(slots, token, &Slot::token);
    if (slot == slots.end()) return false;
    timeout_counts_.erase(slot->destination);
    slots.erase(slot);
    return true;
  };
  if (!try_release(occupied_slots_)) try_release(expired_slots_);
  release_time_ = now;
  const bool has_unsent_packets = std::exchange(wait_timeout_count_, 0) >= kUnreachableTimeoutCount;
  if (!wait_start_) return;
  const Duration wait = now - std::exchange(*wait_start_, now);
  if (has_unsent_packets) return;
  wait_duration_ += std::min(wait, kMaxMeasuredWait);
  if (++wait_count_ == kWaitsPerMeasurement) {
    timestamp_interval_ = std::exchange(wait_duration_, {}) / std::exchange(wait_count_, 0);
  }
}

void TransmitPacer::record_refusal(TimestampToken token, MonotonicTime now) {
  const auto slot = std::ranges::find(occupied_slots_, token, &Slot::token);
  // Without a predecessor, the cause is not a shortage that pacing could prevent.
  if (slot != occupied_slots_.end() && slot->predecessor_count > 0) {
    slot_count_ = std::min(slot_count_, slot->predecessor_count);
    probe_time_ = now + kProbeInterval;
  }
  cancel_slot(token);
}

void TransmitPacer::cancel_slot(TimestampToken token) {
  auto slot = std::ranges::find(occupied_slots_, token, &Slot::token);
  if (slot == occupied_slots_.end()) return;
  for (slot = occupied_slots_.erase(slot); slot != occupied_slots_.end(); ++slot) {
    --slot->predecessor_count;
  }
}

bool TransmitPacer::request_frame_slot(MonotonicTime queue_time, MonotonicTime now) {
  expire_slots(now);
  const MonotonicTime send_time =
      std::max(unpaced_send_time_,
               occupied_slots_.empty() ? MonotonicTime::min() : occupied_slots_.back().send_time);
  const bool may_send =
      (has_free_slot() && now >= send_time + kFrameSpacing && !queues_.front().has_packets()) ||
      now >= queue_time + kMaxFrameWait;
  frame_wait_time_ = may_send ? std::nullopt : std::optional{now};
  return may_send;
}

void TransmitPacer::occupy_frame_slot(std::size_t port_index, MonotonicTime now) {
  ++request_count_;
  occupied_slots_.push_back({make_frame_token(port_index), now, occupied_slots_.size()});
}

void TransmitPacer::release_frame_slot(std::size_t port_index, MonotonicTime now) {
  release_slot(make_frame_token(port_index), now);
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
