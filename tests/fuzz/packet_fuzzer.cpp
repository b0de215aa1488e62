// Fuzzes the decoder, the verification of signatures and the management responder.
#include <cstdlib>

#include "ptp/management/responder.hpp"
#include "ptp/wire/layout.hpp"
#include "tests/wire/sample_messages.hpp"

namespace synctree::samples {
namespace {

/// Aborts unless the encoding of a decoded message decodes, and encodes to the same bytes.
void check_round_trip(std::span<const std::uint8_t> payload) {
  Message first;
  if (!decode_message(payload, first)) return;
  // A reply item can lack the generation, which the encoder always writes.
  Bytes first_buffer(payload.size() + (first.reply ? layout::kReplySize : 0));
  const auto first_bytes = encode_message(first, first_buffer);
  Message second;
  Bytes second_buffer(first_bytes.size());
  if (!decode_message(first_bytes, second) ||
      !std::ranges::equal(encode_message(second, second_buffer), first_bytes)) {
    std::abort();
  }
}

void fuzz_packet(std::span<const std::uint8_t> payload) {
  check_round_trip(payload);

  static LastPacketSink sink;
  static MessagePort port({.identity = 1, .authentication = make_authentication()}, sink);
  Message message;
  // No seed echoes this port's nonce, so only a forged signature could be accepted.
  if (port.receive_message({make_endpoint(1), Channel::kEvent, payload}, message)) std::abort();

  const NodeConfig config;
  ManagedNode node{config};
  node.status.ethernet_ports = {{"a", EthernetRole::kServer, 2}, {"b", EthernetRole::kClient, 4}};
  const SubscriptionAccess subscription{.try_update = [](const Subscription&) { return true; }};
  for (const Datagram& response : answer_management_request(payload, node, subscription)) {
    Message decoded_response;
    if (!decode_message(response, decoded_response)) std::abort();
  }
}

}  // namespace
}  // namespace synctree::samples

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  synctree::samples::fuzz_packet({data, size});
  return 0;
}
