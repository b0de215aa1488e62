// Fixed buffers for recvmmsg and sendmmsg.
#pragma once

#include <sys/socket.h>

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "linux/runtime_config.hpp"
#include "linux/udp/socket_address.hpp"
#include "linux/udp/socket_option.hpp"

namespace synctree {

inline constexpr std::size_t kBatchCapacity = 32;
/// Above the Ethernet MTU, and not a power of two, which would map all buffers to few cache sets.
inline constexpr std::size_t kMaxDatagramSize = 1984;
/// A Delay_Resp and a Follow_Up.
inline constexpr std::size_t kMaxSegmentCount = 2;

/// Where a packet arrives or leaves. For a send, the kernel selects each part that is zero.
struct LocalAddress {
  IpAddress address{};
  std::uint32_t interface_index = 0;

  friend auto operator<=>(const LocalAddress&, const LocalAddress&) = default;
};

struct TransmitReport {
  enum class Kind : std::uint8_t {
    kNone,  ///< The message is no report of a timestamp.
    kPacket,
    kProbe,  ///< Of `send_counter_probe`.
  };

  Kind kind = Kind::kNone;
  std::uint32_t id = 0;  ///< The value of SOF_TIMESTAMPING_OPT_ID.
  Duration timestamp{};  ///< As of `find_timestamp`, or zero.
};

/// Returns null unless `control` has `level`, `type` and the size of a `Value`.
template <typename Value>
[[nodiscard]] const Value* get_control_value(const cmsghdr& control, int level, int type) {
  const bool matches = control.cmsg_level == level && control.cmsg_type == type &&
                       control.cmsg_len >= CMSG_LEN(sizeof(Value));
  return matches ? reinterpret_cast<const Value*>(CMSG_DATA(&control)) : nullptr;
}

/// Payload memory is left uninitialized, so only the pages in use become resident.
class ReceiveBatch {
 public:
  ReceiveBatch();
  ReceiveBatch(const ReceiveBatch&) = delete;
  ReceiveBatch& operator=(const ReceiveBatch&) = delete;

  /// Replaces the contents without blocking, and returns the number of messages.
  std::size_t receive_messages(int descriptor, int flags = 0);
  /// The same for an error queue. Without `needs_payloads`, it reads only the ancillary data.
  std::size_t receive_reports(int descriptor, bool needs_payloads);

  /// Returns the packet without its timestamp.
  [[nodiscard]] IncomingPacket get_packet(std::size_t index, Channel channel) const {
    const SocketAddress& source = entries_[index].source;
    const auto event_port =
        static_cast<std::uint16_t>(source.get_port() - (channel == Channel::kEvent ? 0 : 1));
    return {{.address = source.get_ip_address(),
             .event_port = event_port,
             .interface_index = source.get_scope_id()},
            channel,
            get_payload(index)};
  }
  [[nodiscard]] std::span<const std::uint8_t> get_payload(std::size_t index) const {
    return {payloads_[index].data(), headers_[index].msg_len};
  }
  /// Returns the time since the epoch of the PHC or of CLOCK_REALTIME, if the message has it.
  [[nodiscard]] std::optional<Duration> find_timestamp(std::size_t index, TimestampMode mode);
  /// Empty unless the socket reports packet information.
  [[nodiscard]] std::optional<LocalAddress> find_local_address(std::size_t index);
  /// For a message from the error queue.
  [[nodiscard]] TransmitReport parse_transmit_report(std::size_t index, TimestampMode mode);

  template <typename Value>
  [[nodiscard]] const Value* find_control_message(std::size_t index, int level, int type) {
    msghdr& header = headers_[index].msg_hdr;
    for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr;
         control = CMSG_NXTHDR(&header, control)) {
      if (const auto* value = get_control_value<Value>(*control, level, type)) return value;
    }
    return nullptr;
  }

 private:
  struct Entry {
    alignas(cmsghdr) std::array<std::uint8_t, 192> control;
    iovec vector;
    SocketAddress source;
  };

  enum class Fields : std::uint8_t { kAll, kControl };

  void select_fields(Fields fields);
  std::size_t receive_fields(int descriptor, int flags);

  Fields fields_ = Fields::kAll;
  std::size_t size_ = kBatchCapacity;
  std::array<mmsghdr, kBatchCapacity> headers_{};
  std::array<Entry, kBatchCapacity> entries_{};
  std::array<std::array<std::uint8_t, kMaxDatagramSize>, kBatchCapacity> payloads_;
};

/// The packet information, then the segment size or the timestamping flags.
using SendControlBuffer =
    std::array<std::uint8_t, CMSG_SPACE(sizeof(in6_pktinfo)) + CMSG_SPACE(sizeof(std::uint32_t))>;

class SendBatch {
 public:
  SendBatch();
  SendBatch(const SendBatch&) = delete;
  SendBatch& operator=(const SendBatch&) = delete;

  /// Appends `payload` and `padding_size` zero bytes, together at most `kMaxDatagramSize`.
  /// The batch must not be full.
  void append_message(const SocketAddress& destination, std::span<const std::uint8_t> payload,
                      TimestampToken token = 0, std::size_t padding_size = 0,
                      const std::optional<LocalAddress>& origin = {});
  /// Joins `payload` to a queued message for `destination` that is at least as long. The kernel
  /// sends them as two datagrams (UDP_SEGMENT). Returns false if there is no such message.
  [[nodiscard]] bool append_segment(const SocketAddress& destination,
                                    std::span<const std::uint8_t> payload,
                                    const std::optional<LocalAddress>& origin = {});
  /// Withdraws the request for a timestamp of message `index`, which must not have been sent.
  void suppress_timestamp(std::size_t index) {
    tokens_[index] = 0;
    suppress_transmit_timestamp(get_header(index));
  }
  /// Sends each datagram of message `index` with its own call. Returns false if one fails.
  [[nodiscard]] bool send_unsegmented(int descriptor, std::size_t index) const;
  /// Sends from `first_index` on. Returns the result of sendmmsg.
  int send_messages(int descriptor, std::size_t first_index);
  void clear() { size_ = payload_size_ = segment_search_index_ = 0; }

  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] bool is_full() const { return size_ == kBatchCapacity; }
  [[nodiscard]] TimestampToken get_token(std::size_t index) const { return tokens_[index]; }
  [[nodiscard]] const SocketAddress& get_destination(std::size_t index) const {
    return *static_cast<const SocketAddress*>(headers_[index].msg_hdr.msg_name);
  }
  [[nodiscard]] const std::optional<LocalAddress>& find_origin(std::size_t index) const {
    return origins_[index];
  }
  [[nodiscard]] std::span<const iovec> get_segments(std::size_t index) const {
    return {headers_[index].msg_hdr.msg_iov, headers_[index].msg_hdr.msg_iovlen};
  }
  /// Returns the first datagram of message `index`, with its padding.
  [[nodiscard]] std::span<const std::uint8_t> get_payload(std::size_t index) const {
    const iovec& segment = get_segments(index).front();
    return {static_cast<const std::uint8_t*>(segment.iov_base), segment.iov_len};
  }
  [[nodiscard]] msghdr& get_header(std::size_t index) { return headers_[index].msg_hdr; }

 private:
  struct Entry {
    std::array<iovec, kMaxSegmentCount> segments;
    SocketAddress destination;
    alignas(cmsghdr) SendControlBuffer control;
  };

  iovec copy_payload(std::span<const std::uint8_t> payload, std::size_t padding_size);

  std::size_t size_ = 0;
  std::size_t payload_size_ = 0;
  /// Most segments arrive in the order of their messages, so a search starts after the last match.
  std::size_t segment_search_index_ = 0;
  std::array<mmsghdr, kBatchCapacity> headers_{};
  std::array<Entry, kBatchCapacity> entries_{};
  std::array<TimestampToken, kBatchCapacity> tokens_{};
  std::array<std::optional<LocalAddress>, kBatchCapacity> origins_{};
  std::array<std::uint8_t, kBatchCapacity * kMaxDatagramSize> payloads_;
};

/// Sends an empty datagram to `destination`, an address of this host. It consumes one timestamp
/// identifier, which the kernel reports before the call returns. Returns false if the send fails.
[[nodiscard]] bool send_counter_probe(int descriptor, SocketAddress destination);

struct TransmitTimestamp {
  TimestampToken token = 0;
  Duration timestamp{};  ///< Since the epoch of the PHC or of CLOCK_REALTIME.
};

/// Shared by the transports of one loop. The send batches are empty between callbacks.
struct PacketBuffers {
  ReceiveBatch receive_batch;
  SendBatch event_batch;
  SendBatch general_batch;
  std::vector<TransmitTimestamp> transmit_timestamps;
};

}  // namespace synctree
