// Limits the event packets and Ethernet frames in flight to the transmit timestamp slots of a NIC,
// and measures the number of those slots and their throughput. See journal/transmit-timestamps.md.
#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "core/packet.hpp"

namespace synctree {

class TransmitPacer {
 public:
  /// A slot whose timestamp is lost is reused once the NIC has returned none for this time.
  static constexpr Duration kSlotTimeout = 2ms;
  /// A lowered slot count doubles after this time, because the shortage may have ended.
  static constexpr Duration kProbeInterval = 16s;
  /// Packets to clients beyond this backlog are dropped, which limits the latency in overload.
  static constexpr std::size_t kMaxReplyBacklog = 256;

  /// A driver reports no refusal of a frame, so a frame assumes one slot. A NIC that is slower than
  /// this has more. At this rate, `kMaxEthernetPortCount` ports still fit into one Sync interval.
  static constexpr Duration kFrameSpacing = 700us;
  /// A busy host wakes too seldom to send one frame at a time. IEEE 1588 allows a Sync interval to
  /// vary by 30%.
  static constexpr Duration kMaxFrameWait = 16ms;

  explicit TransmitPacer(std::size_t max_slot_count)
      : max_slot_count_(max_slot_count), slot_count_(max_slot_count) {}

  /// Copies `packet`. Returns false if the queue is full.
  [[nodiscard]] bool enqueue_packet(const OutgoingPacket& packet);
  /// Returns the next packet if a slot is free, and occupies that slot. The payload is valid
  /// until the next `enqueue_packet`.
  [[nodiscard]] std::optional<OutgoingPacket> dequeue_packet(MonotonicTime now);
  /// Call when the timestamp of `token` has arrived.
  void release_slot(TimestampToken token, MonotonicTime now);
  /// Call when the packet of `token` was not sent, or was sent without a request for a timestamp.
  void cancel_slot(TimestampToken token);
  /// Call when the driver has sent the packet of `token` without giving it a slot.
  void record_refusal(TimestampToken token, MonotonicTime now);

  /// Call after a stamped packet was sent without `enqueue_packet`. It delays only frames.
  void record_unpaced_packet(MonotonicTime now) { unpaced_send_time_ = now; }

  /// Returns whether to send an event frame that has waited since `queue_time`. If not, replies
  /// wait for that frame, until the next call or for `kSlotTimeout`.
  [[nodiscard]] bool request_frame_slot(MonotonicTime queue_time, MonotonicTime now);
  /// Call after an event frame was sent on the Ethernet port `port_index`.
  void occupy_frame_slot(std::size_t port_index, MonotonicTime now);
  /// Call when the timestamp of that frame has arrived.
  void release_frame_slot(std::size_t port_index, MonotonicTime now);

  /// Returns the timestamps per second that remain after frames and requests to parents, once the
  /// NIC's throughput is measured. `interval` is the time since the previous call.
  [[nodiscard]] std::optional<double> sample_server_rate(Duration interval);

  [[nodiscard]] bool has_backlog() const {
    return std::ranges::any_of(queues_, &Queue::has_packets);
  }
  [[nodiscard]] bool can_dequeue() const {
    return (frame_wait_time_ ? queues_.front().has_packets() : has_backlog()) && has_free_slot();
  }
  /// Returns how often to look for timestamps while there is a backlog.
  [[nodiscard]] Duration get_poll_interval() const;

 private:
  struct QueuedPacket {
    Endpoint destination;
    TimestampToken token = 0;
    std::vector<std::uint8_t> payload;  ///< Keeps its allocation for the next packet.
  };

  struct Queue {
    std::array<QueuedPacket, kMaxReplyBacklog> packets;
    std::size_t read_count = 0;
    std::size_t write_count = 0;

    [[nodiscard]] bool has_packets() const { return read_count != write_count; }
  };

  struct Slot {
    TimestampToken token = 0;
    MonotonicTime send_time;
    std::size_t predecessor_count = 0;  ///< Packets that could hold a slot at `send_time`.
    Endpoint destination;
  };

  [[nodiscard]] bool has_free_slot() const { return occupied_slots_.size() < slot_count_; }
  [[nodiscard]] bool is_unreachable(const Endpoint& destination) const;
  void expire_slots(MonotonicTime now);

  std::size_t max_slot_count_;
  std::size_t slot_count_;
  MonotonicTime probe_time_;
  MonotonicTime release_time_;
  MonotonicTime unpaced_send_time_ = MonotonicTime::min();
  std::optional<MonotonicTime> frame_wait_time_;  ///< When a waiting frame last asked for a slot.
  std::vector<Slot> occupied_slots_;
  /// By falling priority: requests to parents, so that an overloaded relay stays locked; replies;
  /// and replies to unreachable clients, each of which holds a slot until its timeout.
  std::array<Queue, 3> queues_;
  /// Consecutive slot timeouts, as of packets that wait for address resolution.
  std::map<Endpoint, std::size_t> timeout_counts_;
  std::deque<Slot> expired_slots_;  ///< The newest, whose timestamps may still arrive.

  // The throughput is measured only while packets wait for a slot.
  std::optional<MonotonicTime> wait_start_;
  Duration wait_duration_{};
  int wait_count_ = 0;
  /// Sum of `timeout_counts_` over the slots that have expired since the last timestamp.
  std::size_t wait_timeout_count_ = 0;
  Duration timestamp_interval_{};  ///< Zero until it is measured.

  std::size_t request_count_ = 0;  ///< With frames, since the last `sample_server_rate`.
};

}  // namespace synctree
