#include "daemon/output/subscriber_table.hpp"

#include <nlohmann/json.hpp>

#include "util/json.hpp"

namespace synctree {

SubscriberTable decode_subscribers(const std::string& data) {
  try {
    SubscriberTable subscribers;
    for (const Json& entry : Json::parse(data)) {
      const std::vector<std::uint8_t> address = entry.at("address");
      subscribers[{address.begin(), address.end()}] = {
          {entry.at("clock_identity"), entry.at("port_number")},
          MonotonicTime{Duration{entry.at("expiry_ns").get<std::int64_t>()}},
          entry.value("events", 1U)};  // Release 0.7.0 notifies only the port state.
    }
    return subscribers;
  } catch (const std::exception&) {
    return {};
  }
}

std::string encode_subscribers(const SubscriberTable& subscribers) {
  Json entries = Json::array();
  for (const auto& [address, subscriber] : subscribers) {
    entries.push_back({{"address", std::vector<std::uint8_t>(address.begin(), address.end())},
                       {"clock_identity", subscriber.identity.clock_identity},
                       {"port_number", subscriber.identity.port_number},
                       {"events", subscriber.events.to_ulong()},
                       {"expiry_ns", subscriber.expiry.time_since_epoch().count()}});
  }
  return serialize_json(entries);
}

}  // namespace synctree
