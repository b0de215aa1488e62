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
/// A later packet is of no use to its node.
constexpr Duration kRetentionTime = 250ms;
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
    peers_.push_back({std::min(connection.read_segment_size(), kMaxBundleSize)});
  }
}

void PacketChannel::queue_bytes(HostIndex host, FrameType type,
                                std::span<const std::uint8_t> bytes) {
  Peer& peer = peers_[host];
  std::deque<Datagram>& datagrams = peer.datagrams;
  if (datagrams.size() == peer.sent_count || type != FrameType::kPackets ||
      datagrams.back().type != type ||
      datagrams.back().bytes.size() + bytes.size() > peer.max_datagram_size) {
    const DatagramHeader header{type, own_index_, peer.first_sequence + datagrams.size()};
    datagrams.push_back({type, read_monotonic_time(), serialize_values(header)});
  }
  datagrams.back().bytes.insert(datagrams.back().bytes.end(), bytes.begin(), bytes.end());
}

int PacketChannel::send_datagrams() {
  const MonotonicTime now = read_monotonic_time();
  int host_count = 0;
  for (HostIndex host = 0; host < peers_.size(); ++host) {
    Peer& peer = peers_[host];
    request_lost_datagrams(host, now);
    if (peer.sent_count < peer.datagrams.size()) ++host_count;
    while (peer.sent_count < peer.datagrams.size()) {
      send_datagram(host, peer.datagrams[peer.sent_count++].bytes);
    }
    for (; peer.sent_count > 0 && now - peer.datagrams.front().queue_time > kRetentionTime;
         --peer.sent_count) {
      peer.datagrams.pop_front();
      ++peer.first_sequence;
    }
  }
  return host_count;
}

void PacketChannel::send_datagram(HostIndex host, std::span<const std::uint8_t> bytes) {
  ::sendto(socket_.get(), bytes.data(), bytes.size(), MSG_DONTWAIT, hosts_[host].get_address(),
           hosts_[host].size);
}

void PacketChannel::request_lost_datagrams(HostIndex host, MonotonicTime now) {
  const std::vector<std::uint64_t> sequences = peers_[host].gaps.take_requests(now);
  for (std::size_t index = 0; index < sequences.size();) {
    ByteWriter writer;
    writer.transfer_values(DatagramHeader{FrameType::kResend, own_index_});
    do {
      writer.transfer_values(sequences[index++]);
    } while (index < sequences.size() && index % kMaxRequestLength != 0);
    send_datagram(host, writer.take_bytes());
  }
}

void PacketChannel::resend_datagrams(HostIndex host, std::span<const std::uint8_t> request) {
  const Peer& peer = peers_[host];
  for (constexpr std::size_t kSize = sizeof(std::uint64_t); request.size() >= kSize;
       request = request.subspan(kSize)) {
    const auto index = deserialize_value<std::uint64_t>(request.first(kSize)) - peer.first_sequence;
    if (index >= peer.sent_count) continue;
    send_datagram(host, peer.datagrams[index].bytes);
    ++retransmission_count_;
  }
}

void PacketChannel::receive_frames(const std::function<void(HostIndex, const Frame&)>& handle) {
  reader_.read_datagrams(
      socket_.get(), [&](const sockaddr_storage& source, std::span<const std::uint8_t> bytes) {
        if (bytes.size() < sizeof(DatagramHeader)) return;
        const auto header = deserialize_value<DatagramHeader>(bytes.first(sizeof(DatagramHeader)));
        if (header.sender >= hosts_.size() || !hosts_[header.sender].is_equal(source)) return;
        const Frame frame{header.type, bytes.subspan(sizeof header)};
        if (frame.type == FrameType::kResend) return resend_datagrams(header.sender, frame.payload);
        if (peers_[header.sender].gaps.accept_sequence(header.sequence))
          handle(header.sender, frame);
      });
}

}  // namespace synctree::lab
