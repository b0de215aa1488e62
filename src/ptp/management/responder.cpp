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

bool has_domain(const NodeConfig& config, std::uint8_t domain) {
  return domain == config.port.domain ||
         std::ranges::count(config.ethernet_ports, domain, &EthernetPortConfig::domain) > 0;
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

void write_subscription(ByteWriter& writer, const Subscription& subscription) {
  const std::span bytes = writer.reserve_bytes(kSubscriptionSize);
  std::ranges::fill(bytes, 0);
  ByteWriter fields(bytes);
  fields.write(
      static_cast<std::uint16_t>(std::min(subscription.duration, kUnlimitedDuration) / 1s));
  fields.write(static_cast<std::uint8_t>(subscription.events.to_ulong()));
}

/// Returns the managementErrorId, or 0.
std::uint16_t handle_subscription(const Message& request, const SubscriptionAccess& subscription,
                                  ByteWriter& data) {
  const ManagementBody& query = request.management.value();
  if (query.action == ManagementAction::kGet) {
    write_subscription(data, subscription.current);
    return 0;
  }
  const std::optional<Subscription> requested = read_subscription(request.source_port, query.data);
  if (!requested) return kNotSupportedError;
  if (!subscription.try_update(*requested)) return kGeneralError;
  data.write_bytes(query.data);
  return 0;
}

/// `response` has the domain, the sequenceId and the target.
Datagram encode_response(const PortConfig& port, std::uint16_t port_number, Message response,
                         const ManagementBody& body) {
  response.type = MessageType::kManagement;
  response.minor_version = port.minor_version;
  response.source_port = {port.identity, port_number};
  response.management = body;
  MessageBuffer buffer;
  const auto encoded = encode_message(response, buffer);
  return {encoded.begin(), encoded.end()};
}

Datagram answer_for_port(const Message& request, const ManagedNode& node, std::uint16_t port_number,
                         const SubscriptionAccess& subscription) {
  const ManagementBody& query = request.management.value();
  const auto hop_count =
      static_cast<std::uint8_t>(std::max(query.starting_boundary_hops - query.boundary_hops, 0));
  ManagementBody answer{hop_count, hop_count, ManagementAction::kResponse, query.management_id};
  const ManagementId management_id{query.management_id};
  MessageBuffer data_buffer;
  ByteWriter data(data_buffer);
  if (query.action == ManagementAction::kCommand) {
    answer.action = ManagementAction::kAcknowledge;
    answer.error_id = kNotSupportedError;
  } else if (management_id == ManagementId::kSubscribeEvents) {
    answer.error_id = handle_subscription(request, subscription, data);
  } else if (!write_data_set(data, management_id, node, port_number)) {
    answer.error_id = kNotSupportedError;
  } else if (query.action == ManagementAction::kSet) {
    answer.error_id = kNotSettableError;
  }
  answer.data = data.get_written_bytes();
  return encode_response(node.config.port, port_number,
                         {.domain = request.domain,
                          .sequence_id = request.sequence_id,
                          .target_port = request.source_port},
                         answer);
}

}  // namespace

std::vector<Datagram> answer_management_request(std::span<const std::uint8_t> payload,
                                                const ManagedNode& node,
                                                const SubscriptionAccess& subscription) {
  Message request;
  if (!decode_message(payload, request) || !request.management ||
      !is_request(request.management->action) || !has_domain(node.config, request.domain)) {
    return {};
  }
  // Port number 0 addresses the clock as a whole.
  if (request.target_port.port_number == 0) request.target_port.port_number = kUnicastPortNumber;
  const bool is_for_each_port = is_port_data_set(ManagementId{request.management->management_id});
  std::vector<Datagram> responses;
  for (std::uint16_t number = 1; number <= node.get_port_count(); ++number) {
    if (!request.is_addressed_to({node.config.port.identity, number})) continue;
    responses.push_back(answer_for_port(request, node, number, subscription));
    if (!is_for_each_port) break;
  }
  return responses;
}

Datagram encode_notification(const ManagedNode& node, ManagementId management_id,
                             std::uint16_t port_number, PortIdentity subscriber) {
  MessageBuffer data_buffer;
  ByteWriter data(data_buffer);
  std::ignore = write_data_set(data, management_id, node, port_number);
  return encode_response(node.config.port, port_number,
                         {.domain = node.config.port.domain, .target_port = subscriber},
                         {.action = ManagementAction::kResponse,
                          .management_id = static_cast<std::uint16_t>(management_id),
                          .data = data.get_written_bytes()});
}

}  // namespace synctree
