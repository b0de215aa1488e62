// Batched, non-blocking packet and timestamp I/O for one PTP port.
#pragma once

#include <memory>

#include "linux/frame_sender.hpp"
#include "linux/load_meter.hpp"
#include "linux/oscillator.hpp"
#include "linux/packet_buffers.hpp"
#include "linux/port_sockets.hpp"
#include "linux/transmit_pacer.hpp"
#include "linux/transmit_timestamp_table.hpp"

namespace synctree {

/// What a transport drives: a node, or a worker's server.
class TransportHandler {
 public:
  virtual ~TransportHandler() = default;
  /// Called for every packet of a batch before the first of them is handled.
  virtual void prefetch_source(const Endpoint& /*source*/) const {}
  virtual void handle_packet(Instant now, const IncomingPacket& packet) = 0;
  virtual void handle_timestamp(TimestampToken token, OscillatorTime transmit_time) = 0;
  virtual void handle_timeout(Instant now) = 0;
  /// Called on a server before its first packet, and then every `LoadMeter::kSampleInterval`.
  virtual void handle_load(const ServerLoad& /*load*/) {}
  [[nodiscard]] virtual MonotonicTime get_next_timeout() const = 0;
};

/// Timestamps are taken at the port, so no packet needs a wake-up of its own: the owner calls
/// `poll_sockets` from a timer.
class Transport final : public PacketSink {
 public:
  Transport(const RuntimeConfig& config, Role role, std::uint32_t worker_index,
            Oscillator& oscillator, PacketBuffers& buffers, TransportHandler& handler);

  /// Queues `packet` in the shared buffers. Unless the handler calls this, call `flush_packets`
  /// before returning to the loop.
  void send_packet(const OutgoingPacket& packet) override;
  void flush_packets();

  /// Passes queued timestamps and packets to the handler, then its timeout if that is due, and
  /// sends its packets. The work of one call is bounded.
  void poll_sockets();
  [[nodiscard]] MonotonicTime get_next_poll_time() const;

  [[nodiscard]] PortSockets& get_sockets() { return sockets_; }
  [[nodiscard]] const RuntimeCounters& get_counters() const { return counters_; }

 private:
  /// Returns true if there were any.
  bool receive_event_packets();
  /// Reads one batch and returns its size.
  std::size_t receive_packets(Channel channel);
  [[nodiscard]] bool is_general_poll_due(bool has_event_packets) const;
  void receive_timestamps();
  void receive_timestamps(int descriptor, TransmitTimestampTable& table);
  [[nodiscard]] std::optional<OscillatorTime> read_timestamp(std::size_t index,
                                                             PacketDirection direction);
  /// Returns true if the handler's timeout is still due.
  bool run_timeouts();
  void complete_batch();
  /// Returns true if `packet` is a Follow_Up that was joined to a queued message for its client.
  [[nodiscard]] bool append_segment(const OutgoingPacket& packet);
  void append_packet(SendBatch& batch, const OutgoingPacket& packet) const;
  void flush_event_packets();
  void flush_batch(Channel channel);
  void send_raw_frames(Channel channel);
  void handle_send_failure(Channel channel, std::size_t index);
  void record_sends(std::size_t first_index, std::size_t count);
  [[nodiscard]] SendBatch& get_batch(Channel channel) {
    return channel == Channel::kEvent ? buffers_.event_batch : buffers_.general_batch;
  }

  Oscillator& oscillator_;
  PacketBuffers& buffers_;
  TransportHandler& handler_;
  PortSockets sockets_;
  sa_family_t family_;
  TimestampMode timestamp_mode_;
  bool is_server_;
  bool has_backlog_ = false;  ///< The last poll left packets or a timeout unhandled.
  bool has_event_backlog_ = false;
  MonotonicTime segmentation_retry_time_;
  Duration poll_interval_;
  MonotonicTime poll_time_;
  MonotonicTime general_poll_time_;
  MonotonicTime general_packet_time_;  ///< Of the last general packet, sent or received.
  TransmitTimestampTable timestamp_table_;
  std::unique_ptr<TransmitPacer> pacer_;
  std::unique_ptr<FrameSender> frame_sender_;
  LoadMeter load_meter_;
  RuntimeCounters counters_;
};

}  // namespace synctree
