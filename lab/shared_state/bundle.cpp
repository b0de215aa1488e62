#include "lab/shared_state/bundle.hpp"

namespace synctree::lab {
namespace {

struct alignas(cmsghdr) SourceControl {
  std::array<std::uint8_t, CMSG_SPACE(sizeof(in_pktinfo))> bytes;
};

void set_source_address(msghdr& message, SourceControl& buffer, in_addr_t source) {
  message.msg_control = &buffer;
  message.msg_controllen = sizeof buffer;
  cmsghdr* const control = CMSG_FIRSTHDR(&message);
  *control = {CMSG_LEN(sizeof(in_pktinfo)), IPPROTO_IP, IP_PKTINFO};
  const in_pktinfo packet_info{.ipi_spec_dst = {source}};
  std::memcpy(CMSG_DATA(control), &packet_info, sizeof packet_info);
}

}  // namespace

bool requires_bundles(const SharedState& state, NodeIndex node, in_port_t port) {
  const Placement placement = state.get_node_settings(node).placement;
  // An ephemeral port of a hosted radio may belong to another process, such as pmc.
  return placement == Placement::kOtherHost || port == htons(kFramePort) ||
         (placement == Placement::kBundlingRadioHost && to_host_port(node, port) != port);
}

BundleWriter::Bundle BundleWriter::route_packet(const PacketHeader& header) const {
  const AddressPlan& plan = state_.get_run_settings().addresses;
  const NodeIndex node = header.destination_node;
  const NodeSettings& settings = state_.get_node_settings(node);
  if (settings.placement == Placement::kOtherHost) return {make_gateway_address(plan)};
  if (requires_bundles(state_, node, header.destination_port)) {
    return {make_socket_address(plan, settings.primary_node, htons(kBundlePort))};
  }
  const bool needs_source = settings.placement == Placement::kPeerProcess;
  return {make_socket_address(plan, node, to_host_port(node, header.destination_port)),
          needs_source ? htonl(plan.first_address + header.source_node) : INADDR_ANY};
}

void BundleWriter::add_packet(int descriptor, const PacketHeader& header,
                              std::span<const std::uint8_t> payload) {
  const Bundle route = route_packet(header);
  const std::size_t size = sizeof header + payload.size();
  // Only the last bundle for a socket may grow, so that its packets stay in order.
  const auto bundles = std::span(bundles_).first(bundle_count_);
  const auto last = std::find_if(bundles.rbegin(), bundles.rend(), [&](const Bundle& bundle) {
    return bundle.destination.sin_addr.s_addr == route.destination.sin_addr.s_addr &&
           bundle.destination.sin_port == route.destination.sin_port &&
           bundle.source == route.source;
  });
  std::size_t index = 0;
  if (last != bundles.rend() && last->size + size <= kMaxBundleSize) {
    index = &*last - bundles.data();
  } else {
    if (bundle_count_ == kMaxBundleCount) send_bundles(descriptor);
    index = bundle_count_++;
    bundles_[index] = route;
  }
  std::uint8_t* const position = &contents_[index][bundles_[index].size];
  std::memcpy(position, &header, sizeof header);
  std::ranges::copy(payload, position + sizeof header);
  bundles_[index].size += size;
}

void BundleWriter::send_bundles(int descriptor) {
  std::array<iovec, kMaxBundleCount> buffers;
  std::array<SourceControl, kMaxBundleCount> controls;
  std::array<mmsghdr, kMaxBundleCount> messages;
  const std::size_t count = std::exchange(bundle_count_, 0);
  for (std::size_t index = 0; index < count; ++index) {
    Bundle& bundle = bundles_[index];
    buffers[index] = {contents_[index].data(), bundle.size};
    messages[index] = {{&bundle.destination, sizeof bundle.destination, &buffers[index], 1}};
    if (bundle.source == INADDR_ANY) continue;
    set_source_address(messages[index].msg_hdr, controls[index], bundle.source);
  }
  for (std::size_t index = 0; index < count;) {
    index += std::max(send_messages_(descriptor, &messages[index], count - index, MSG_DONTWAIT), 1);
  }
}

}  // namespace synctree::lab
