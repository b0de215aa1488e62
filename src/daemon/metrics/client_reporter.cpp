#include "daemon/metrics/client_reporter.hpp"

#include <map>
#include <nlohmann/json.hpp>

#include "core/text_format.hpp"
#include "linux/posix_clock.hpp"
#include "telemetry/client_report.hpp"

namespace synctree {
namespace {

constexpr Duration kUpdateInterval = 2s;

const char* describe_service(const MonitoredClient& client) {
  if (client.is_active) return "active";
  return client.is_standby ? "standby" : "none";
}

Json encode_client(const MonitoredClient& client) {
  const bool is_unicast = client.interface_name.empty();
  const ClientMeasurement values = client.measurement.value_or(ClientMeasurement{});
  Json measurement{{"error_ns", values.error_ns},
                   {"error_bound_ns", std::ceil(values.error_bound_ns)},
                   {"confirmed_error_ns", values.confirmed_error_ns},
                   {"round_trip_ns", values.round_trip_ns},
                   {"port_state", values.port_state},
                   {"clock_class", values.clock_class}};
  Json result{{"address", is_unicast ? format_address(client.address)
                                     : format_mac_address(get_mac_address({client.address}))},
              {"interface", is_unicast ? Json() : Json(client.interface_name)},
              {"service", describe_service(client)}};
  for (const auto& [key, value] : measurement.items())
    result[key] = client.measurement ? value : Json();
  return result;
}

}  // namespace

ClientReporter::ClientReporter(EventLoop& loop, NodeRuntime& runtime, ReportService& reports)
    : runtime_(runtime), reports_(reports), timer_(loop, [this] { update_clients(); }) {
  request_update();
}

void ClientReporter::update_clients() {
  runtime_.call_node([&](Node& node, Instant now) { clients_ = node.list_monitored_clients(now); });
  if (std::ranges::count(clients_, "", &MonitoredClient::interface_name) > 0) add_grants();
  const MonotonicTime now = read_monotonic_time();
  reports_.post_client_sections(now, encode_client_sections(clients_));
  if (!clients_.empty()) timer_.set_deadline(now + kUpdateInterval);
}

void ClientReporter::add_grants() {
  std::map<IpAddress, bool> activity;
  for (const ClientStatus& grantee : runtime_.list_clients())
    activity[grantee.endpoint.address] |= !grantee.is_standby;
  for (MonitoredClient& client : clients_) {
    const auto entry = activity.find(client.address);
    if (entry == activity.end() || !client.interface_name.empty()) continue;
    client.is_active = entry->second;
    client.is_standby = !entry->second;
  }
}

Json ClientReporter::encode_clients() const {
  Json result = Json::array();
  for (const MonitoredClient& client : clients_) result.push_back(encode_client(client));
  return result;
}

Json ClientReporter::encode_summary() const {
  if (clients_.empty()) return nullptr;
  std::map<std::string, int> counts{{"measured", 0}, {"unmeasured", 0}, {"unserved", 0}};
  double max_error_ns = 0;
  for (const MonitoredClient& client : clients_) {
    const char* const state = client.measurement ? "measured" : "unmeasured";
    ++counts[client.is_active || client.is_standby ? state : "unserved"];
    if (client.measurement)
      max_error_ns = std::max(max_error_ns, std::abs(client.measurement->confirmed_error_ns));
  }
  return {{"counts", counts}, {"max_confirmed_error_ns", max_error_ns}};
}

}  // namespace synctree
