// One worker's end of the request filter: it permits clients, and reads their Delay_Req.
#pragma once

#include "linux/udp/packet_buffers.hpp"
#include "linux/udp/request_filter.hpp"

namespace synctree {

/// Reading needs no system call. It has the accessors of `ReceiveBatch`.
class RequestRing {
 public:
  /// The filter passes every packet this long after the last `renew_lease`. Its clock can be a
  /// timer tick late, so this is below 1 s.
  static constexpr Duration kLeaseDuration = 900ms;

  RequestRing(const RuntimeConfig& config, const RequestFilter& filter, std::uint32_t worker_index);

  /// Call at every poll.
  void renew_lease(MonotonicTime now);
  /// Permits the requests from `source` to `local_address`, one of which passed the
  /// input firewall at `pass_time`.
  void permit_client(const Endpoint& source, const IpAddress& local_address,
                     MonotonicTime pass_time);
  /// Sends this worker's clients through UDP again, which may take them to another worker.
  void revoke_permits();

  /// Releases the previous batch, and returns the size of the next.
  std::size_t receive_requests();
  /// The payload is empty if a length or a checksum is wrong.
  [[nodiscard]] IncomingPacket& get_packet(std::size_t index, Channel /*channel*/) {
    return requests_[index].packet;
  }
  [[nodiscard]] std::optional<Duration> find_timestamp(std::size_t index,
                                                       TimestampMode /*mode*/) const {
    return requests_[index].timestamp;
  }
  [[nodiscard]] std::optional<LocalAddress> find_local_address(std::size_t index) const {
    if (!reports_local_address_) return std::nullopt;
    return LocalAddress{requests_[index].local_address, interface_index_};
  }

 private:
  struct Request {
    IncomingPacket packet;
    IpAddress local_address{};
    Duration timestamp{};
    /// The frame of a short record. The bytes after `kShortFrameSize` stay zero.
    std::array<std::uint8_t, kMaxRawFrameSize> padded_frame{};
  };

  [[nodiscard]] std::uint64_t to_kernel_time_ns(MonotonicTime time) const;
  void parse_record(const RequestRecord& record, bool is_short, Request& request) const;

  std::uint16_t event_port_;
  std::uint32_t interface_index_;
  std::uint32_t worker_index_;
  bool reports_local_address_;
  Duration namespace_offset_;
  FilterSettings settings_;
  std::span<PermitBucket> buckets_;  ///< Shared with the other workers.
  WorkerLease& lease_;
  std::size_t page_size_;
  SharedMapping consumer_page_;
  SharedMapping producer_pages_;  ///< The producer's position, then the ring twice.
  std::uint64_t read_position_ = 0;
  std::size_t mean_stride_ = sizeof(RequestRecord);  ///< Of the previous batch.
  std::array<Request, kBatchCapacity> requests_;
};

}  // namespace synctree
