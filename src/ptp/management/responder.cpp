#include "ptp/management/responder.hpp"

#include <algorithm>
#include <tuple>

#include "ptp/wire/codec.hpp"

namespace synctree {
namespace {

constexpr std::size_t kSubscriptionSize = 66;  // A duration and 512 event flags.
constexpr std::uint16_t kNotSettableError = 0x0005;
constexpr std::uint16_t kNotSupportedError = 0x0006;
constexpr std::uint16_t kGeneralError = 0xFFFE;

bool is_request(ManagementAction action) {
  return action == ManagementAction::kGet || action == ManagementAction::kSet ||
         action == ManagementAction::kCommand;
}

/// Empty if `data` has the wrong size, or selects an event outside `kEventDataSets`.
std::optional<Subscription> read_subscription(PortIdentity identity,
                                              std::span<const std::uint8_t> data) {
  if (data.size() != kSubscriptionSize) return std::nullopt;
  ByteReader reader(data);
  const std::chrono::seconds duration{reader.read<std::uint16_t>()};
  const auto flags = reader.read<std::uint8_t>();
  const EventFlags events{flags};
  if (events.to_ulong() != flags || std::ranges::max(data.subspan(3)) != 0) return std::nullopt;
  return Subscription{identity, events.any() ? duration : 0s, events};
}

std::vector<std::uint8_t> encode_response(const PortConfig& port, PortIdentity target,
                                          std::uint16_t sequence_id, const ManagementBody& body) {
  const Message response{.type = MessageType::kManagement,
                         .minor_version = port.minor_version,
                         .domain = port.domain,
                         .source_port = {port.identity, 1},
                         .sequence_id = sequence_id,
                         .target_port = target,
                         .management = body};
  MessageBuffer buffer;
  const auto encoded = encode_message(response, buffer);
  return {encoded.begin(), encoded.end()};
}

}  // namespace

std::vector<std::uint8_t> answer_management_request(
    std::span<const std::uint8_t> payload, const ManagedNode& node,
    const SubscriptionHandler& handle_subscription) {
  const NodeConfig& config = node.config;
  const PortIdentity port{config.port.identity, 1};
  Message request;
  if (!decode_message(payload, request) || !request.management ||
      !is_request(request.management->action) || request.domain != config.port.domain ||
      // Port number 0 addresses the clock as a whole.
      !(request.is_addressed_to(port) || request.is_addressed_to({port.clock_identity, 0}))) {
    return {};
  }
  const ManagementBody& query = *request.management;
  const auto hop_count =
      static_cast<std::uint8_t>(std::max(query.starting_boundary_hops - query.boundary_hops, 0));
  ManagementBody answer{hop_count, hop_count, ManagementAction::kResponse, query.management_id};
  const ManagementId management_id{query.management_id};
  MessageBuffer data_buffer;
  ByteWriter data(data_buffer);
  if (query.action == ManagementAction::kCommand) {
    answer.action = ManagementAction::kAcknowledge;
    answer.error_id = kNotSupportedError;
  } else if (query.action == ManagementAction::kSet &&
             management_id == ManagementId::kSubscribeEvents) {
    const std::optional<Subscription> subscription =
        read_subscription(request.source_port, query.data);
    if (!subscription) {
      answer.error_id = kNotSupportedError;
    } else if (handle_subscription(*subscription)) {
      data.write_bytes(query.data);
    } else {
      answer.error_id = kGeneralError;
    }
  } else if (!write_data_set(data, management_id, node)) {
    answer.error_id = kNotSupportedError;
  } else if (query.action == ManagementAction::kSet) {
    answer.error_id = kNotSettableError;
  }
  answer.data = data.get_written_bytes();
  return encode_response(config.port, request.source_port, request.sequence_id, answer);
}

std::vector<std::uint8_t> encode_notification(const ManagedNode& node, ManagementId management_id,
                                              PortIdentity subscriber) {
  MessageBuffer data_buffer;
  ByteWriter data(data_buffer);
  std::ignore = write_data_set(data, management_id, node);
  return encode_response(node.config.port, subscriber, 0,
                         {.action = ManagementAction::kResponse,
                          .management_id = static_cast<std::uint16_t>(management_id),
                          .data = data.get_written_bytes()});
}

}  // namespace synctree
