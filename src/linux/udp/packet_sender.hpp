// The transmit side of a PTP port: batches, pacing, send failures and transmit timestamps.
#pragma once

#include <memory>
#include <span>

#include "linux/udp/failed_route_set.hpp"
#include "linux/udp/frame_sender.hpp"
#include "linux/udp/local_address_table.hpp"
#include "linux/udp/packet_buffers.hpp"
#include "linux/udp/port_sockets.hpp"
#include "linux/udp/transmit_pacer.hpp"
#include "linux/udp/transmit_timestamp_table.hpp"

namespace synctree {

enum class FlushScope : std::uint8_t {
  kAll,
  /// Beside the fast path, the few packets for the UDP sockets stay queued. A system call for one
  /// packet costs several times its share of a batch.
  kBatch,
};

class PacketSender {
 public:
  /// `sockets`, `local_addresses`, `buffers`, `counters` and any `frame_sender` must outlive the
  /// sender.
  PacketSender(const RuntimeConfig& config, Role role, PortSockets& sockets,
               const LocalAddressTable& local_addresses, PacketBuffers& buffers,
               RuntimeCounters& counters, FrameSender* frame_sender);

  /// Copies `packet` for the next flush of its channel. Returns false if it was dropped.
  [[nodiscard]] bool enqueue_packet(const OutgoingPacket& packet, MonotonicTime now);
  /// Sends the queued packets, except event packets that wait for a timestamp slot.
  void flush_packets(Channel channel, MonotonicTime now, FlushScope scope = FlushScope::kAll);
  /// Returns the timestamps that have arrived. They are valid until any sender reads more.
  [[nodiscard]] std::span<const TransmitTimestamp> receive_timestamps(MonotonicTime now);

  /// Returns how soon to look for timestamps again, if event packets wait for a timestamp slot.
  [[nodiscard]] std::optional<Duration> get_paced_poll_interval() const {
    if (!is_paced_ || !pacer_->has_backlog()) return std::nullopt;
    return pacer_->get_poll_interval();
  }
  /// See `TransmitPacer::sample_server_rate`.
  [[nodiscard]] std::optional<double> sample_timestamp_rate(Duration interval) {
    return is_paced_ ? pacer_->sample_server_rate(interval) : std::nullopt;
  }
  [[nodiscard]] bool can_send_paced_packet() const { return is_paced_ && pacer_->can_dequeue(); }
  /// Returns the pacer of the NIC, which the Ethernet ports share.
  [[nodiscard]] TransmitPacer& get_pacer();
  /// Returns whether `packet` is one that the event socket sent to itself.
  [[nodiscard]] bool is_counter_probe(const IncomingPacket& packet) const {
    return packet.payload.empty() && packet.source.address == probe_endpoint_.address;
  }

 private:
  /// Returns true if `packet` is a Follow_Up that was joined to a queued message for its client.
  [[nodiscard]] bool append_segment(const OutgoingPacket& packet, MonotonicTime now);
  /// Returns whether the next packet of `channel` may not fit.
  [[nodiscard]] bool is_full(Channel channel);
  void append_packet(const OutgoingPacket& packet, MonotonicTime now);
  void append_datagram(const OutgoingPacket& packet);
  void send_datagrams(Channel channel, MonotonicTime now);
  void send_raw_frames(Channel channel, MonotonicTime now);
  void record_sends(std::size_t first_index, std::size_t count);
  void handle_event_failure(std::size_t index, MonotonicTime now);
  /// Returns the kernel's next timestamp identifier, or nothing if the probe fails.
  [[nodiscard]] std::optional<std::uint32_t> probe_counter();
  void handle_general_failure(std::size_t index, MonotonicTime now);
  void drain_error_queue(int descriptor, ReceiveBatch& batch, TransmitTimestampTable& table,
                         MonotonicTime now);
  /// Calls `drain_error_queue` if `table` expects reports.
  void read_error_queue(int descriptor, ReceiveBatch& batch, TransmitTimestampTable& table,
                        MonotonicTime now);
  /// `index` is that of an error queue message in `batch`.
  void handle_report(ReceiveBatch& batch, std::size_t index, TransmitTimestampTable& table,
                     MonotonicTime now);
  void handle_refusal(TimestampToken token, MonotonicTime now);
  [[nodiscard]] SendBatch& get_batch(Channel channel) {
    return channel == Channel::kEvent ? buffers_.event_batch : buffers_.general_batch;
  }

  PortSockets& sockets_;
  const LocalAddressTable& local_addresses_;
  PacketBuffers& buffers_;
  RuntimeCounters& counters_;
  sa_family_t family_;
  Endpoint probe_endpoint_;
  MonotonicTime probe_retry_time_;
  std::optional<std::uint32_t> probe_id_;  ///< Of the last probe that the kernel reported.
  TimestampMode timestamp_mode_;
  MonotonicTime segmentation_retry_time_;
  TransmitTimestampTable timestamp_table_;
  std::vector<TransmitTimestamp> matched_timestamps_;  ///< For the next `receive_timestamps`.
  FailedRouteSet failed_routes_;
  /// Null until a send fails, which can happen while the shared batch holds received packets.
  std::unique_ptr<ReceiveBatch> restart_batch_;
  bool has_configured_slot_count_;
  /// False once the driver has stamped a packet that the kernel had reported without a timestamp.
  bool reports_refusals_ = true;
  bool is_paced_;  ///< A shortage of slots is known, so stamped packets go through `pacer_`.
  std::unique_ptr<TransmitPacer> pacer_;  ///< Null until packets or frames need it.
  FrameSender* frame_sender_;             ///< Null without the fast path.
};

}  // namespace synctree
