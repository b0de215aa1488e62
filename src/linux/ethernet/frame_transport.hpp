// Non-blocking frame and timestamp I/O for the G.8275.1 ports of one node.
#pragma once

#include <poll.h>

#include <boost/circular_buffer.hpp>
#include <deque>
#include <functional>
#include <vector>

#include "linux/ethernet/frame_socket.hpp"
#include "linux/phc/oscillator.hpp"
#include "linux/udp/transport.hpp"
#include "node/node.hpp"

namespace synctree {

/// Like `Transport`, it is polled from a timer.
class FrameTransport {
 public:
  /// What a poll drives.
  struct Context {
    Node& node;
    Oscillator& oscillator;
    Transport& transport;  ///< Has the pacer of the NIC.
    ReceiveBatch& batch;
    std::function<bool()> check_timestamps;  ///< See `TransportHandler::check_timestamps`.
  };

  /// Throws as `reconfigure` does. With `defers_opening`, the first poll opens the ports instead,
  /// and an unusable one only loses its link.
  FrameTransport(RuntimeConfig config, std::span<const EthernetPortConfig> ports,
                 WarningCallback warning_callback, bool defers_opening);

  /// Keeps the sockets of unchanged interfaces. Throws, and changes nothing, if a new interface
  /// cannot be opened or has another PHC than the node.
  void reconfigure(std::span<const EthernetPortConfig> ports);

  /// Passes the link states, queued timestamps and frames to the node. The work is bounded.
  void receive_frames(const Context& context);
  void enqueue_frame(const OutgoingFrame& frame);
  /// Sends the queued frames, except event frames that wait for a timestamp slot.
  void send_frames(const Context& context);
  [[nodiscard]] MonotonicTime get_next_poll_time() const;
  /// Drops each timestamp that may have been taken before this call.
  void discard_queued_timestamps();

  [[nodiscard]] std::uint64_t get_send_failure_count() const { return send_failure_count_; }

 private:
  struct QueuedFrame {
    std::size_t port_index = 0;
    MacAddress destination{};
    std::vector<std::uint8_t> payload;
    TimestampToken token = 0;
    MonotonicTime poll_time;  ///< Precedes the clock reading from which the node made the frame.
  };

  struct Port {
    static constexpr std::size_t kMaxPendingCount = 4;

    std::string interface_name;
    std::optional<FrameSocket> socket;  ///< Empty while the interface is missing or unusable.
    bool has_link = false;
    bool has_warned = false;
    bool is_bonded = false;  ///< Its PHC can change without a loss of the link.
    int discarded_read_count = 0;
    bool is_stamping = true;  ///< The timestamp of the previous event frame has arrived.
    MonotonicTime next_request_time;
    /// The newest sent frames whose timestamps are missing.
    boost::circular_buffer<QueuedFrame> pending_frames{kMaxPendingCount};
  };

  /// Returns null with software timestamps, which need no slot.
  [[nodiscard]] TransmitPacer* find_pacer(const Context& context) const;
  void open_socket(Port& port) const;
  /// Returns whether the timestamps that were just read from `port` can be converted.
  [[nodiscard]] static bool check_timestamps(const Context& context, const Port& port);
  void check_link(Port& port);
  void update_descriptors();
  /// Returns true if the socket may have more frames.
  bool read_frames(const Context& context, std::size_t port_index);
  void read_timestamps(const Context& context, std::size_t port_index);
  [[nodiscard]] bool transmit_frame(const QueuedFrame& frame);

  RuntimeConfig config_;
  WarningCallback warning_callback_;
  std::vector<Port> ports_;
  std::vector<pollfd> descriptors_;  ///< Each port's receive socket, then its transmit socket.
  std::vector<QueuedFrame> general_frames_;
  std::deque<QueuedFrame> event_frames_;
  MonotonicTime poll_time_;
  MonotonicTime link_check_time_;
  std::uint64_t send_failure_count_ = 0;
};

}  // namespace synctree
