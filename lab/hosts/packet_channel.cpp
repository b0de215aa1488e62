#include "lab/hosts/packet_channel.hpp"

#include <fmt/format.h>

#include "lab/model/byte_archive.hpp"
#include "linux/posix_clock.hpp"
#include "util/input_file.hpp"

namespace synctree::lab {
namespace {

/// Lets the other direction and the keep-alive run during a flood.
constexpr int kMaxBatchCount = 64;
/// Holds a second of all traffic between one host and the others. The kernel limits it to
/// net.core.rmem_max.
constexpr int kSocketBufferSize = 64 << 20;
/// Packets wait this long for others to share their datagram, which also compresses better.
constexpr Duration kMinSendInterval = 4ms;
/// Limits a host to 10,000 writes a second, however many hosts there are.
constexpr Duration kMinTimePerWrite = 100us;
/// These sequence numbers fit any MTU.
constexpr std::size_t kMaxRequestLength = 64;

}  // namespace

FileDescriptor create_datagram_socket(int family) {
  FileDescriptor socket(check_system_call(::socket(family, SOCK_DGRAM | SOCK_CLOEXEC, 0),
                                          "cannot create a UDP socket"));
  for (const int option : {SO_RCVBUF, SO_SNDBUF}) {
    check_system_call(::setsockopt(socket.get(), SOL_SOCKET, option, &kSocketBufferSize,
                                   sizeof kSocketBufferSize),
                      "cannot set the buffer size of a UDP socket");
  }
  return socket;
}

void DatagramReader::read_datagrams(int descriptor, const Handler& handle) {
  std::array<sockaddr_storage, kBatchSize> sources;
  std::array<iovec, kBatchSize> vectors;
  std::array<mmsghdr, kBatchSize> messages;
  int count = kBatchSize;
  for (int batch_count = 0; count == kBatchSize && batch_count < kMaxBatchCount; ++batch_count) {
    for (std::size_t index = 0; index < kBatchSize; ++index) {
      vectors[index] = {buffers_[index].data(), kMaxBundleSize};
      messages[index] = {{&sources[index], sizeof sources[index], &vectors[index], 1}};
    }
    count = ::recvmmsg(descriptor, messages.data(), kBatchSize, MSG_DONTWAIT, nullptr);
    for (int index = 0; index < count; ++index) {
      handle(sources[index], {buffers_[index].data(), messages[index].msg_len});
    }
  }
}

PacketChannel::PacketChannel(std::vector<HostAddress> hosts, HostIndex own_index,
                             std::span<const Connection> connections)
    : hosts_(std::move(hosts)),
      own_index_(own_index),
      socket_(create_datagram_socket(hosts_[own_index].storage.ss_family)) {
  const HostAddress& address = hosts_[own_index];
  if (::bind(socket_.get(), address.get_address(), address.size) < 0) {
    throw InputError(fmt::format("--host-index {}: cannot listen on {} with UDP: {}", own_index,
                                 address.text, std::strerror(errno)));
  }
  for (const Connection& connection : connections) {
    const std::size_t max_datagram_size =
        std::clamp(connection.read_segment_size(), sizeof(DatagramHeader), kMaxBundleSize);
    peers_.push_back({max_datagram_size - sizeof(DatagramHeader)});
  }
}

void PacketChannel::queue_packet(HostIndex host, std::span<const std::uint8_t> packet) {
  std::vector<std::uint8_t>& bundle = peers_[host].bundle;
  bundle.insert(bundle.end(), packet.begin(), packet.end());
}

void PacketChannel::send_status(HostIndex host, std::span<const std::uint8_t> status) {
  send_packets(host);
  send_frame(host, {FrameType::kStatus, status});
}

void PacketChannel::send_datagrams() {
  const MonotonicTime now = read_monotonic_time();
  for (HostIndex host = 0; host < peers_.size(); ++host) request_lost_datagrams(host, now);
  if (now < send_time_) return;
  int host_count = 0;
  for (HostIndex host = 0; host < peers_.size(); ++host) {
    if (peers_[host].bundle.empty()) continue;
    ++host_count;
    send_packets(host);
  }
  if (host_count > 0) send_time_ = now + std::max(kMinSendInterval, host_count * kMinTimePerWrite);
}

void PacketChannel::send_packets(HostIndex host) {
  Peer& peer = peers_[host];
  codec_.compress_bundle(peer.bundle, peer.max_block_size, [&](auto block) {
    send_frame(host, {FrameType::kPackets, block});
  });
  peer.bundle.clear();
}

void PacketChannel::send_frame(HostIndex host, const Frame& frame) {
  SendHistory& history = peers_[host].history;
  std::vector<std::uint8_t> bytes =
      serialize_values(DatagramHeader{frame.type, own_index_, history.get_next_sequence()});
  bytes.insert(bytes.end(), frame.payload.begin(), frame.payload.end());
  send_datagram(host, bytes);
  history.add_datagram(std::move(bytes), read_monotonic_time());
}

void PacketChannel::send_datagram(HostIndex host, std::span<const std::uint8_t> bytes) {
  ::sendto(socket_.get(), bytes.data(), bytes.size(), MSG_DONTWAIT, hosts_[host].get_address(),
           hosts_[host].size);
  ++counters_.datagram_count;
  counters_.byte_count += bytes.size();
}

void PacketChannel::request_lost_datagrams(HostIndex host, MonotonicTime now) {
  GapTracker& gaps = peers_[host].gaps;
  const std::vector<std::uint64_t> sequences = gaps.take_requests(now);
  for (std::size_t index = 0; index < sequences.size();) {
    ByteWriter writer;
    writer.transfer_values(
        DatagramHeader{FrameType::kResend, own_index_, gaps.get_newest_sequence()});
    do {
      writer.transfer_values(sequences[index++]);
    } while (index < sequences.size() && index % kMaxRequestLength != 0);
    send_datagram(host, writer.take_bytes());
  }
}

void PacketChannel::resend_datagrams(const DatagramHeader& header,
                                     std::span<const std::uint8_t> request) {
  const MonotonicTime now = read_monotonic_time();
  for (constexpr std::size_t kSize = sizeof(std::uint64_t); request.size() >= kSize;
       request = request.subspan(kSize)) {
    const auto bytes = peers_[header.sender].history.take_retransmission(
        deserialize_value<std::uint64_t>(request.first(kSize)), header.sequence, now);
    if (bytes.empty()) continue;
    send_datagram(header.sender, bytes);
    ++counters_.retransmission_count;
  }
}

void PacketChannel::receive_frames(const std::function<void(HostIndex, const Frame&)>& handle) {
  reader_.read_datagrams(
      socket_.get(), [&](const sockaddr_storage& source, std::span<const std::uint8_t> bytes) {
        if (bytes.size() < sizeof(DatagramHeader)) return;
        const auto header = deserialize_value<DatagramHeader>(bytes.first(sizeof(DatagramHeader)));
        if (header.sender >= hosts_.size() || !hosts_[header.sender].is_equal(source)) return;
        std::optional payload = bytes.subspan(sizeof header);
        if (header.type == FrameType::kResend) return resend_datagrams(header, *payload);
        if (header.type == FrameType::kPackets) payload = codec_.decompress_block(*payload);
        if (payload && peers_[header.sender].gaps.accept_sequence(header.sequence))
          handle(header.sender, {header.type, *payload});
      });
}

}  // namespace synctree::lab
