#include "ptp/management/responder.hpp"

#include <algorithm>

#include "ptp/management/data_set_writer.hpp"
#include "ptp/wire/codec.hpp"

namespace synctree {
namespace {

constexpr std::uint16_t kNotSettableError = 0x0005;
constexpr std::uint16_t kNotSupportedError = 0x0006;

bool is_request(ManagementAction action) {
  return action == ManagementAction::kGet || action == ManagementAction::kSet ||
         action == ManagementAction::kCommand;
}

}  // namespace

std::vector<std::uint8_t> answer_management_request(std::span<const std::uint8_t> payload,
                                                    const NodeConfig& config,
                                                    const NodeStatus& status) {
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
  MessageBuffer data_buffer;
  ByteWriter data(data_buffer);
  if (query.action == ManagementAction::kCommand) {
    answer.action = ManagementAction::kAcknowledge;
    answer.error_id = kNotSupportedError;
  } else if (!write_data_set(data, ManagementId{query.management_id}, config, status)) {
    answer.error_id = kNotSupportedError;
  } else if (query.action == ManagementAction::kSet) {
    answer.error_id = kNotSettableError;
  }
  answer.data = data.get_written_bytes();

  const Message response{.type = MessageType::kManagement,
                         .minor_version = config.port.minor_version,
                         .domain = config.port.domain,
                         .source_port = port,
                         .sequence_id = request.sequence_id,
                         .target_port = request.source_port,
                         .management = answer};
  MessageBuffer buffer;
  const auto encoded = encode_message(response, buffer);
  return {encoded.begin(), encoded.end()};
}

}  // namespace synctree
