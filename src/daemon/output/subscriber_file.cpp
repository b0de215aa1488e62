#include "daemon/output/subscriber_file.hpp"

#include <nlohmann/json.hpp>

#include "util/file_writer.hpp"
#include "util/input_file.hpp"
#include "util/json.hpp"

namespace synctree {

SubscriberTable load_subscribers(const std::string& path) {
  constexpr std::size_t kMaxEntrySize = 1024;
  try {
    reject_special_file(path);
    SubscriberTable subscribers;
    for (const Json& entry :
         Json::parse(read_input_file(path, kMaxSubscriberCount * kMaxEntrySize))) {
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

void store_subscribers(const std::string& path, const SubscriberTable& subscribers) {
  Json entries = Json::array();
  for (const auto& [address, subscriber] : subscribers) {
    entries.push_back({{"address", std::vector<std::uint8_t>(address.begin(), address.end())},
                       {"clock_identity", subscriber.identity.clock_identity},
                       {"port_number", subscriber.identity.port_number},
                       {"events", subscriber.events.to_ulong()},
                       {"expiry_ns", subscriber.expiry.time_since_epoch().count()}});
  }
  // No subscriber outlives the boot, so the event loop does not wait for a flush.
  const std::string temporary_path = path + ".new";
  write_file(temporary_path, serialize_json(entries));
  std::filesystem::rename(temporary_path, path);
}

}  // namespace synctree
