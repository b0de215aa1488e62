// Batched, non-blocking packet and timestamp I/O for one PTP port.
#pragma once

#include "linux/loop/kernel_time_meter.hpp"
#include "linux/loop/load_meter.hpp"
#include "linux/phc/oscillator.hpp"
#include "linux/udp/fast_path.hpp"
#include "linux/udp/packet_sender.hpp"

namespace synctree {

/// What a transport drives: a node, or a worker's server.
class TransportHandler {
 public:
  virtual ~TransportHandler() = default;
  /// Called before the first packet of a batch is handled.
  virtual void prefetch_sources(std::span<const Endpoint> /*sources*/) const {}
  /// Called for each timestamp of a batch before the first is handled.
  virtual void prefetch_token(TimestampToken /*token*/) const {}
  /// Called after each batch of timestamps or event packets has been read, so that it covers all of
  /// them. If the oscillator may have jumped, it returns false, and the batch is dropped.
  virtual bool check_timestamps() { return true; }
  virtual void handle_packet(Instant now, const IncomingPacket& packet) = 0;
  virtual void handle_timestamp(TimestampToken token, OscillatorTime transmit_time) = 0;
  virtual void handle_timeout(Instant now) = 0;
  /// Called on a server before its first packet, and then every `LoadMeter::kSampleInterval`.
  virtual void handle_load(const ServerLoad& /*load*/) {}
  [[nodiscard]] virtual MonotonicTime get_next_timeout() const = 0;
  /// Like `get_next_timeout`, without the timeouts that may wait for a server's next poll.
  [[nodiscard]] virtual MonotonicTime get_next_schedule_time() const = 0;
};

/// Timestamps are taken at the port, so no packet needs a wake-up of its own: the owner calls
/// `poll_sockets` from a timer.
class Transport final : public PacketSink {
 public:
  /// Without `fast_path`, it uses only its UDP sockets.
  Transport(const RuntimeConfig& config, Role role, std::uint32_t worker_index,
            Oscillator& oscillator, PacketBuffers& buffers, TransportHandler& handler,
            FastPath* fast_path = nullptr);

  /// Queues `packet` in the shared buffers. Unless the handler calls this, call `flush_packets`
  /// before returning to the loop.
  void send_packet(const OutgoingPacket& packet) override;
  void prefetch_destinations(std::span<const Endpoint> destinations) const override;
  void flush_packets(FlushScope scope = FlushScope::kAll);

  /// Passes queued timestamps and packets to the handler, then its timeout if that is due, and
  /// sends its packets. The work of one call is bounded.
  void poll_sockets();
  [[nodiscard]] MonotonicTime get_next_poll_time() const;

  /// Drops timestamps and event packets until a later poll has emptied the sockets' queues, however
  /// long the thread pauses.
  void discard_queued_timestamps() { discarded_poll_count_ = 2; }

  /// Call on the transport of each worker, with a result of `build_steering_program`.
  void attach_steering_program(const std::vector<sock_filter>& program);

  [[nodiscard]] TransmitPacer& get_pacer() { return sender_.get_pacer(); }
  [[nodiscard]] PortSockets& get_sockets() { return sockets_; }
  [[nodiscard]] LocalAddressTable& get_local_addresses() { return local_addresses_; }
  [[nodiscard]] const RuntimeCounters& get_counters() const { return counters_; }

 private:
  void sample_load();
  /// Returns true if there were any.
  bool receive_event_packets();
  /// Reads one batch and returns its size.
  std::size_t receive_packets(Channel channel);
  /// The same for the ring of the fast path.
  std::size_t receive_raw_requests();
  void prefetch_sources(auto& batch, std::size_t count, Channel channel) const;
  /// `batch` is a `ReceiveBatch` or a `RequestRing` with `count` packets. Returns `count`.
  std::size_t handle_packets(auto& batch, std::size_t count, Channel channel);
  /// `packet` has come through the event socket, and so through the input firewall.
  void permit_client(const IncomingPacket& packet, const IpAddress& local_address, Instant now);
  [[nodiscard]] bool is_general_poll_due(bool has_event_packets) const;
  void receive_timestamps();
  [[nodiscard]] bool is_discarding() const { return discarded_poll_count_ > 0; }
  void set_receive_time(IncomingPacket& packet, std::optional<Duration> timestamp,
                        OscillatorTime now);
  /// Returns true if the handler's timeout is still due.
  bool run_timeouts();
  void complete_batch(FlushScope scope);

  Oscillator& oscillator_;
  PacketBuffers& buffers_;
  TransportHandler& handler_;
  PortSockets sockets_;
  LocalAddressTable local_addresses_;
  TimestampMode timestamp_mode_;
  bool is_server_;
  bool has_backlog_ = false;  ///< The last poll left packets or a timeout unhandled.
  bool has_event_backlog_ = false;
  int discarded_poll_count_ = 0;  ///< Includes the poll in progress.
  Duration poll_interval_;
  MonotonicTime poll_time_;
  MonotonicTime general_poll_time_;
  MonotonicTime general_packet_time_;  ///< Of the last general packet, sent or received.
  RuntimeCounters counters_;
  FastPathWorker* fast_path_;
  IpAddress bound_address_;
  std::vector<sock_filter> steering_program_;
  PacketSender sender_;
  LoadMeter load_meter_;
  KernelTimeMeter kernel_time_meter_;
};

}  // namespace synctree
