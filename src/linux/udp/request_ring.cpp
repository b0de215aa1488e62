#include "linux/udp/request_ring.hpp"

#include <linux/bpf.h>

#include <atomic>
#include <boost/align/align_up.hpp>

#include "clock/page/oscillator_check.hpp"
#include "core/prefetch.hpp"
#include "linux/network_interface.hpp"
#include "linux/udp/frame_header.hpp"
#include "linux/udp/next_hop_cache.hpp"

namespace synctree {
namespace {

constexpr std::size_t kShortRecordSize = offsetof(RequestRecord, frame) + kShortFrameSize;
constexpr std::size_t kRecordAlignment = 8;

std::uint64_t load_word(__u64& word) {
  return std::atomic_ref(word).load(std::memory_order_relaxed);
}
void store_word(__u64& word, std::uint64_t value) {
  std::atomic_ref(word).store(value, std::memory_order_relaxed);
}

/// Returns CLOCK_MONOTONIC of this process minus that of the BPF program.
Duration read_namespace_offset() {
  OscillatorIdentity identity{};
  check_system_call(read_namespace_offsets(identity) ? 0 : -1, "cannot read timens_offsets");
  return std::bit_cast<std::array<Duration, 2>>(identity.namespace_offsets)[0];
}

}  // namespace

RequestRing::RequestRing(const RuntimeConfig& config, const RequestFilter& filter,
                         std::uint32_t worker_index)
    : event_port_(config.bind_endpoint.event_port),
      interface_index_(find_interface_index(config.interface_name)),
      worker_index_(worker_index),
      reports_local_address_(needs_packet_info(config)),
      namespace_offset_(read_namespace_offset()),
      settings_(filter.get_settings()),
      buckets_(filter.get_buckets()),
      lease_(filter.get_lease(worker_index)),
      page_size_(static_cast<std::size_t>(::getpagesize())),
      consumer_page_(filter.get_ring_map(worker_index), page_size_),
      producer_pages_(filter.get_ring_map(worker_index), page_size_ + 2 * RequestFilter::kRingSize,
                      page_size_, PROT_READ) {}

std::uint64_t RequestRing::to_kernel_time_ns(MonotonicTime time) const {
  return static_cast<std::uint64_t>((time.time_since_epoch() - namespace_offset_).count());
}

void RequestRing::renew_lease(MonotonicTime now) {
  store_word(lease_.expiry_ns, to_kernel_time_ns(now + kLeaseDuration));
}

void RequestRing::permit_client(const Endpoint& source, const IpAddress& local_address,
                                MonotonicTime pass_time) {
  using AddressWords = std::array<__u32, 4>;
  const std::uint64_t hash =
      hash_flow(&settings_, std::bit_cast<AddressWords>(source.address).data(),
                std::bit_cast<AddressWords>(local_address).data(),
                std::bit_cast<__u32>(
                    std::array<std::uint16_t, 2>{htons(source.event_port), htons(event_port_)}));
  // The flow's previous permit, or else the first to expire.
  Permit& permit = *std::ranges::min_element(
      buckets_[select_bucket(&settings_, hash)].permits, {}, [&](Permit& candidate) {
        const std::uint64_t value = load_word(candidate.value);
        return std::pair{(load_word(candidate.check) ^ value) != hash, value};
      });
  const std::uint64_t previous_value = load_word(permit.value);
  const bool has_expired = (load_word(permit.check) ^ previous_value) == hash &&
                           previous_value <= to_kernel_time_ns(pass_time);
  const std::uint64_t expiry_ns =
      to_kernel_time_ns(select_route_expiry(pass_time, hash, has_expired));
  const std::uint64_t value = (expiry_ns & ~std::uint64_t{kWorkerIndexMask}) | worker_index_;
  store_word(permit.value, value);
  store_word(permit.check, hash ^ value);
}

void RequestRing::revoke_permits() {
  for (PermitBucket& bucket : buckets_) {
    for (Permit& permit : bucket.permits) {
      if ((load_word(permit.value) & kWorkerIndexMask) == worker_index_)
        store_word(permit.value, 0);
    }
  }
}

std::size_t RequestRing::receive_requests() {
  std::atomic_ref(consumer_page_.get_value<std::uint64_t>())
      .store(read_position_, std::memory_order_release);
  const std::uint64_t end_position =
      std::atomic_ref(producer_pages_.get_value<std::uint64_t>()).load(std::memory_order_acquire);
  const auto records = producer_pages_.get_bytes().subspan(
      page_size_ + read_position_ % RequestFilter::kRingSize, end_position - read_position_);
  if (records.empty()) return 0;
  prefetch_bytes(
      std::as_bytes(records.first(std::min(records.size(), kBatchCapacity * mean_stride_))));
  std::size_t count = 0;
  std::size_t offset = 0;
  while (offset < records.size() && count < kBatchCapacity) {
    const std::uint32_t header =
        std::atomic_ref(*reinterpret_cast<std::uint32_t*>(&records[offset]))
            .load(std::memory_order_acquire);
    if ((header & BPF_RINGBUF_BUSY_BIT) != 0) break;
    const std::size_t size = header & ~std::uint32_t{BPF_RINGBUF_DISCARD_BIT};
    if (size == header) {
      parse_record(*reinterpret_cast<const RequestRecord*>(&records[offset + BPF_RINGBUF_HDR_SZ]),
                   size == kShortRecordSize, requests_[count++]);
    }
    offset += boost::alignment::align_up(BPF_RINGBUF_HDR_SZ + size, kRecordAlignment);
  }
  read_position_ += offset;
  if (count > 0) mean_stride_ = offset / count;
  return count;
}

void RequestRing::parse_record(const RequestRecord& record, bool is_short, Request& request) const {
  std::span frame(record.frame, record.frame_size);
  if (is_short && frame.size() > kShortFrameSize) {
    std::ranges::copy(frame.first<kShortFrameSize>(), request.padded_frame.begin());
    frame = std::span(request.padded_frame).first(frame.size());
  }
  const auto header = parse_frame_header(frame);
  IncomingPacket& packet = request.packet;
  packet = {};
  if (header) {
    packet.source.address = header->source_address;
    packet.source.event_port = header->source_port;
    if (is_link_local(header->source_address)) packet.source.interface_index = interface_index_;
    if (header->destination_port != 0)
      packet.payload = extract_udp_payload(frame, *header, record.is_checksum_verified != 0);
  }
  request.local_address = header ? header->destination_address : IpAddress{};
  request.timestamp = Duration{record.timestamp_ns};
}

}  // namespace synctree
