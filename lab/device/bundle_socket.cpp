#include "lab/device/bundle_socket.hpp"

#include "lab/device/address_translation.hpp"
#include "lab/device/host_calls.hpp"

namespace synctree::lab {
namespace {

/// Far below an exchange period, and about the time in which a radio host serves its due radios.
constexpr Duration kMinReceiveInterval = 1ms;
constexpr Duration kMaxQueueTime = 2ms;
/// Like the receive buffer of a radio's own socket, it limits what a pause can leave behind.
constexpr std::size_t kMaxInboxSize = 64 << 10;

}  // namespace

BundleWriter& get_bundle_writer() {
  static BundleWriter writer(get_device().get_state(), SYNCTREE_HOST(sendmmsg));
  return writer;
}

int BundleSocket::open_socket(NodeIndex primary_node) {
  const int descriptor = SYNCTREE_HOST(socket)(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  const sockaddr_in address = make_node_address(primary_node, htons(kBundlePort));
  if (descriptor < 0) return -1;
  if (enable_kernel_timestamps(descriptor) < 0 ||
      SYNCTREE_HOST(setsockopt)(descriptor, SOL_SOCKET, SO_RCVBUF, &kBundleReceiveBufferSize,
                                sizeof kBundleReceiveBufferSize) < 0 ||
      SYNCTREE_HOST(bind)(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof address) <
          0) {
    SYNCTREE_HOST(close)(descriptor);
    return -1;
  }
  descriptor_ = descriptor;
  return 0;
}

void BundleSocket::add_inbox(NodeIndex node, in_port_t port, PacketInbox& inbox) {
  const InboxKey key{node, port};
  inboxes_.insert(std::ranges::lower_bound(inboxes_, key, {}, &InboxEntry::key), {key, &inbox});
}

void BundleSocket::remove_inbox(const PacketInbox& inbox) {
  std::erase_if(inboxes_, [&](const InboxEntry& entry) { return entry.inbox == &inbox; });
}

void BundleSocket::queue_packet(const PacketHeader& header, std::span<const std::uint8_t> payload) {
  BundleWriter& writer = get_bundle_writer();
  if (writer.is_empty()) oldest_egress_time_ = header.egress_time;
  writer.add_packet(descriptor_, header, payload);
  if (header.egress_time - oldest_egress_time_ > kMaxQueueTime) send_packets();
}

void BundleSocket::send_packets() const { get_bundle_writer().send_bundles(descriptor_); }

void BundleSocket::poll_packets(ScenarioTime now) {
  if (now - receive_time_ >= kMinReceiveInterval) receive_packets(now);
}

void BundleSocket::receive_packets(ScenarioTime now) {
  receive_time_ = now;
  for (std::size_t count = kMaxBatchSize; count == kMaxBatchSize;) {
    const std::span<Datagram> datagrams = receive_datagrams(descriptor_, get_datagram_buffers());
    for (const Datagram& datagram : datagrams) {
      std::span<const std::uint8_t> bundle = datagram.get_payload();
      while (const auto packet = take_packet(bundle)) {
        store_packet(*packet, datagram.host_receive_time);
      }
    }
    count = datagrams.size();
  }
}

void BundleSocket::store_packet(const BundledPacket& packet, ScenarioTime receive_time) {
  const PacketHeader& header = packet.header;
  const bool is_frame = header.destination_port == htons(kFramePort);
  const InboxKey key{is_frame ? header.source_node : header.destination_node,
                     header.destination_port};
  for (auto entry = std::ranges::lower_bound(inboxes_, key, {}, &InboxEntry::key);
       entry != inboxes_.end() && entry->key == key; ++entry) {
    PacketInbox& inbox = *entry->inbox;
    if (inbox.size() >= kMaxInboxSize) continue;
    const auto* time_bytes = reinterpret_cast<const std::uint8_t*>(&receive_time);
    inbox.insert(inbox.end(), time_bytes, time_bytes + sizeof receive_time);
    inbox.insert(inbox.end(), packet.bytes.begin(), packet.bytes.end());
  }
}

}  // namespace synctree::lab
