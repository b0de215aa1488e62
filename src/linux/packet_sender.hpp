// The transmit side of a PTP port: batches, pacing, send failures and transmit timestamps.
#pragma once

#include <memory>
#include <span>

#include "linux/frame_sender.hpp"
#include "linux/packet_buffers.hpp"
#include "linux/port_sockets.hpp"
#include "linux/transmit_pacer.hpp"
#include "linux/transmit_timestamp_table.hpp"

namespace synctree {

class PacketSender {
 public:
  /// `sockets`, `buffers` and `counters` must outlive the sender.
  PacketSender(const RuntimeConfig& config, Role role, PortSockets& sockets, PacketBuffers& buffers,
               RuntimeCounters& counters);

  /// Copies `packet` for the next flush of its channel. Returns false if it was dropped.
  [[nodiscard]] bool enqueue_packet(const OutgoingPacket& packet, MonotonicTime now);
  /// Sends the queued packets, except event packets that wait for a timestamp slot.
  void flush_packets(Channel channel, MonotonicTime now);
  /// Returns the timestamps that have arrived. They are valid until any sender reads more.
  [[nodiscard]] std::span<const TransmitTimestamp> receive_timestamps(MonotonicTime now);

  /// Returns whether event packets wait for a timestamp slot.
  [[nodiscard]] bool has_paced_backlog() const { return pacer_ && pacer_->has_backlog(); }
  [[nodiscard]] bool can_send_paced_packet() const { return pacer_ && pacer_->can_dequeue(); }

 private:
  /// Returns true if `packet` is a Follow_Up that was joined to a queued message for its client.
  [[nodiscard]] bool append_segment(const OutgoingPacket& packet, MonotonicTime now);
  void append_packet(const OutgoingPacket& packet);
  void send_raw_frames(Channel channel, MonotonicTime now);
  void record_sends(std::size_t first_index, std::size_t count, MonotonicTime now);
  void handle_event_failure(std::size_t index);
  void handle_general_failure(std::size_t index, MonotonicTime now);
  void read_error_queue(int descriptor, TransmitTimestampTable& table, MonotonicTime now);
  [[nodiscard]] SendBatch& get_batch(Channel channel) {
    return channel == Channel::kEvent ? buffers_.event_batch : buffers_.general_batch;
  }

  PortSockets& sockets_;
  PacketBuffers& buffers_;
  RuntimeCounters& counters_;
  sa_family_t family_;
  TimestampMode timestamp_mode_;
  MonotonicTime segmentation_retry_time_;
  TransmitTimestampTable timestamp_table_;
  std::unique_ptr<TransmitPacer> pacer_;
  std::unique_ptr<FrameSender> frame_sender_;
};

}  // namespace synctree
