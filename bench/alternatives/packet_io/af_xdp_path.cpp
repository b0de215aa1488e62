#include <linux/if_xdp.h>
#include <net/if.h>

#include <atomic>

#include "frames.hpp"
#include "linux/posix_clock.hpp"
#include "udp_path.hpp"

namespace synctree::bench {
namespace {

constexpr std::uint32_t kChunkCount = kBatchCapacity;
constexpr std::size_t kChunkSize = 4096;

// Transmit metadata needs Linux 6.11. Debian 12's headers and libxdp do not have it.
constexpr std::uint32_t kUmemMetadataFlag = 4;          // XDP_UMEM_TX_METADATA_LEN
constexpr std::uint32_t kDescriptorMetadataOption = 2;  // XDP_TX_METADATA
constexpr std::uint64_t kTimestampRequestFlag = 1;      // XDP_TXMD_FLAGS_TIMESTAMP

/// xdp_umem_reg
struct UmemRegistration {
  void* address;
  std::uint64_t size;
  std::uint32_t chunk_size;
  std::uint32_t headroom;
  std::uint32_t flags;
  std::uint32_t metadata_size;
};

/// xsk_tx_metadata, followed by its frame.
struct alignas(kChunkSize) Chunk {
  std::uint64_t flags;
  std::int64_t completion_tai_ns;
  std::uint64_t launch_time_ns;
  std::array<std::uint8_t, kMaxDatagramSize> frame;
};

class AfXdpPath final : public UdpPath {
 public:
  explicit AfXdpPath(const RuntimeConfig& config) : UdpPath(config), source_(config.bind_endpoint) {
    const int socket = socket_.get();
    const UmemRegistration registration{chunks_.data(),    sizeof(chunks_),       kChunkSize, 0,
                                        kUmemMetadataFlag, offsetof(Chunk, frame)};
    set_socket_option(socket, SOL_XDP, XDP_UMEM_REG, registration, "XDP_UMEM_REG");
    for (const int ring : {XDP_UMEM_FILL_RING, XDP_UMEM_COMPLETION_RING, XDP_TX_RING}) {
      set_socket_option(socket, SOL_XDP, ring, kChunkCount, "cannot create an AF_XDP ring");
    }
    socklen_t size = sizeof(offsets_);
    check_system_call(::getsockopt(socket, SOL_XDP, XDP_MMAP_OFFSETS, &offsets_, &size),
                      "XDP_MMAP_OFFSETS");
    transmit_ring_ =
        map_ring(socket, offsets_.tx.desc + kChunkCount * sizeof(xdp_desc), XDP_PGOFF_TX_RING);
    completion_ring_ = map_ring(socket, offsets_.cr.desc, XDP_UMEM_PGOFF_COMPLETION_RING);
    const sockaddr_xdp address{AF_XDP, XDP_COPY, if_nametoindex(config.interface_name.c_str())};
    check_system_call(::bind(socket, reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
                      "bind");
  }

  void send_packet(const OutgoingPacket& packet) override {
    // A completion follows the delivery, so the relay could not lock with such timestamps.
    if ((packet.token & kClientTokenFlag) != 0) return UdpPath::send_packet(packet);
    const std::uint32_t index = queued_count_++ % kChunkCount;
    tokens_[index] = packet.token;
    chunks_[index].flags = packet.token != 0 ? kTimestampRequestFlag : 0;
    const auto frame = build_frame(source_, packet, chunks_[index].frame);
    reinterpret_cast<xdp_desc*>(transmit_ring_ + offsets_.tx.desc)[index] = {
        index * kChunkSize + offsetof(Chunk, frame), static_cast<std::uint32_t>(frame.size()),
        kDescriptorMetadataOption};
    if (queued_count_ - completed_count_ == kChunkCount) flush_packets(packet.channel);
  }

  void flush_packets(Channel channel) override {
    UdpPath::flush_packets(channel);
    get_counter(transmit_ring_[offsets_.tx.producer]) = queued_count_;
    while (get_counter(completion_ring_[offsets_.cr.producer]) != queued_count_) {
      const auto result = ::send(socket_.get(), nullptr, 0, MSG_DONTWAIT);
      if (errno != EAGAIN) check_system_call(result, "AF_XDP send");
    }
    for (; completed_count_ != queued_count_; ++completed_count_) {
      const std::uint32_t index = completed_count_ % kChunkCount;
      if (tokens_[index] == 0) continue;
      tai_times_.emplace_back(tokens_[index], chunks_[index].completion_tai_ns);
    }
    get_counter(completion_ring_[offsets_.cr.consumer]) = completed_count_;
  }

  void receive_timestamps(Node& node) override {
    UdpPath::receive_timestamps(node);
    oscillator.prepare_conversion();
    // A Follow_Up has no token, so the node does not extend the vector.
    for (const auto& [token, tai_time] : tai_times_) {
      const auto time =
          oscillator.convert_timestamp(tai_time - tai_offset_, PacketDirection::kTransmit);
      if (time) node.handle_timestamp(token, *time);
    }
    tai_times_.clear();
  }

 private:
  static std::atomic_ref<std::uint32_t> get_counter(std::uint8_t& first_byte) {
    return std::atomic_ref(reinterpret_cast<std::uint32_t&>(first_byte));
  }

  std::array<Chunk, kChunkCount> chunks_{};
  std::array<TimestampToken, kChunkCount> tokens_{};
  Endpoint source_;
  FileDescriptor socket_{check_system_call(::socket(AF_XDP, SOCK_RAW, 0), "AF_XDP socket")};
  xdp_mmap_offsets offsets_{};
  std::uint8_t* transmit_ring_ = nullptr;
  std::uint8_t* completion_ring_ = nullptr;
  std::uint32_t queued_count_ = 0;
  std::uint32_t completed_count_ = 0;
  Duration tai_offset_ =
      std::chrono::round<std::chrono::seconds>(read_clock(CLOCK_TAI) - read_clock(CLOCK_REALTIME));
  std::vector<std::pair<TimestampToken, Duration>> tai_times_;
};

}  // namespace

PathPointer create_af_xdp_path(const RuntimeConfig& config) {
  return std::make_unique<AfXdpPath>(config);
}

}  // namespace synctree::bench
