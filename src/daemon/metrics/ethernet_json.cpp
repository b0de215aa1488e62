#include "daemon/metrics/ethernet_json.hpp"

#include <nlohmann/json.hpp>

namespace synctree {
namespace {

Json encode_port(const EthernetPortStatus& port) {
  const std::optional<GrandmasterData>& announced = port.server.announced;
  return {{"interface", port.interface_name},
          {"role", to_string(port.role)},
          {"port_number", port.port_number},
          {"link", port.has_link},
          {"serving", announced.has_value()},
          {"clock_class", announced ? Json(announced->quality.clock_class) : Json()},
          {"clock_accuracy", announced ? Json(announced->quality.clock_accuracy) : Json()},
          {"client_count", port.server.client_count},
          {"received_count", port.counters.received_count},
          {"sent_count", port.counters.sent_count},
          {"malformed_count", port.counters.malformed_count},
          {"wrong_domain_count", port.counters.wrong_domain_count},
          {"authentication_failure_count", port.counters.authentication_failure_count},
          {"replay_count", port.counters.replay_count},
          {"reply_count", port.server.reply_count},
          {"rate_limited_count", port.server.rate_limited_count},
          {"missing_timestamp_count", port.server.missing_timestamp_count}};
}

}  // namespace

Json encode_ethernet_ports(const std::vector<EthernetPortStatus>& ports) {
  Json result = Json::array();
  for (const EthernetPortStatus& port : ports) result.push_back(encode_port(port));
  return result;
}

}  // namespace synctree
