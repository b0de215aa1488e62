#include "daemon/lost_grant_canceller.hpp"

#include <fmt/format.h>
#include <net/if.h>

#include <filesystem>
#include <nlohmann/json.hpp>
#include <sstream>

#include "core/text_format.hpp"
#include "daemon/cancel_backoff.hpp"
#include "daemon/event_log.hpp"
#include "util/file_writer.hpp"
#include "util/input_file.hpp"

namespace synctree {
namespace {

constexpr Duration kMinUpdateInterval = 1s;
// Keeps the cost of listing the clients a constant share of a core.
constexpr Duration kUpdateIntervalPerClient = 1ms;
constexpr Duration kForeignGrantDuration = 3600s;  // The default of ptp4l.
constexpr std::size_t kMaxLostClientCount = 100'000;
constexpr std::size_t kMaxFileSize = 64 << 20;

/// Each line has the address, event port, local address and interface of a client.
std::string format_clients(const std::vector<ClientContact>& clients) {
  std::string text;
  for (const ClientContact& client : clients) {
    // An interface index may change at a boot. No interface has the name "/".
    std::array<char, IF_NAMESIZE> name{'/'};
    if (client.interface_index != 0) ::if_indextoname(client.interface_index, name.data());
    text += fmt::format("{} {} {} {}\n", format_address(client.address), client.event_port,
                        format_address(client.local_address), name.data());
  }
  return text;
}

std::vector<ClientContact> load_clients(const std::string& path) try {
  if (!std::filesystem::exists(path)) return {};
  reject_special_file(path);
  std::vector<ClientContact> clients;
  std::istringstream stream(read_input_file(path, kMaxFileSize));
  for (std::string address_text; stream >> address_text;) {
    ClientContact& client = clients.emplace_back();
    std::string local_address_text;
    std::string name;
    stream >> client.event_port >> local_address_text >> name;
    const auto address = parse_address(address_text);
    const auto local_address = parse_address(local_address_text);
    if (!stream || !address || !local_address)
      throw InputError(fmt::format("line {} is malformed", clients.size()));
    client.address = *address;
    client.local_address = *local_address;
    if (name != "/") client.interface_index = ::if_nametoindex(name.c_str());
  }
  return clients;
} catch (const std::runtime_error& error) {
  log_event(LogLevel::kWarning, "client_file_ignored", {{"path", path}, {"error", error.what()}});
  return {};
}

}  // namespace

LostGrantCanceller::LostGrantCanceller(EventLoop& loop, NodeRuntime& runtime, std::string path)
    : runtime_(runtime),
      path_(std::move(path)),
      lost_clients_(load_clients(path_)),
      saved_clients_(lost_clients_),
      lost_grant_expiry_(read_monotonic_time() + kMaxGrantedDuration),
      timer_(loop, [this] { update_clients(); }) {
  timer_.set_period(kMinUpdateInterval);
}

void LostGrantCanceller::recall_clients(const std::vector<ClientContact>& clients) {
  if (lost_clients_.size() + clients.size() > kMaxLostClientCount)
    throw std::runtime_error(
        fmt::format("at most {} clients can be recalled", kMaxLostClientCount));
  lost_clients_.insert(lost_clients_.end(), clients.begin(), clients.end());
  lost_grant_expiry_ = read_monotonic_time() + kForeignGrantDuration;
  next_cancel_time_ = {};
  cancel_interval_ = kMinUpdateInterval;
}

void LostGrantCanceller::update_clients() {
  const MonotonicTime now = read_monotonic_time();
  const NodeStatus status = runtime_.get_status();
  const std::int64_t client_count =
      status.server.active_client_count + status.server.standby_client_count;
  timer_.set_period(std::max(kMinUpdateInterval, kUpdateIntervalPerClient * client_count));

  std::vector<ClientContact> clients = runtime_.list_contacts();
  const auto is_synctree_client = [](const ClientContact& client) { return !client.is_standard; };
  // This thread also serves, and sorting 10,000 clients would delay their replies by milliseconds.
  if (lost_clients_.empty()) std::erase_if(clients, is_synctree_client);
  std::ranges::sort(clients);
  std::ranges::sort(lost_clients_);
  lost_clients_.erase(std::unique(lost_clients_.begin(), lost_clients_.end()), lost_clients_.end());
  // Another client on the same port has replaced a lost one.
  const auto compare_ports = [](const ClientContact& left, const ClientContact& right) {
    return std::tie(left.address, left.event_port) < std::tie(right.address, right.event_port);
  };
  std::erase_if(lost_clients_, [&](const ClientContact& lost) {
    const auto has_local_address = [&](const ClientContact& client) {
      return client.local_address == lost.local_address || client.local_address == IpAddress{} ||
             lost.local_address == IpAddress{};
    };
    const auto matches = std::equal_range(clients.begin(), clients.end(), lost, compare_ports);
    return now >= lost_grant_expiry_ ||
           std::any_of(matches.first, matches.second, has_local_address);
  });
  if (!lost_clients_.empty() && status.serving && now >= next_cancel_time_) {
    runtime_.cancel_lost_grants(lost_clients_);
    next_cancel_time_ = now + cancel_interval_;
    cancel_interval_ = compute_next_cancel_interval(cancel_interval_);
  }
  std::erase_if(clients, is_synctree_client);
  clients.insert(clients.end(), lost_clients_.begin(), lost_clients_.end());
  save_clients(std::move(clients));
}

void LostGrantCanceller::save_clients(std::vector<ClientContact> clients) try {
  if (save_.valid()) {
    if (save_.wait_for(0s) != std::future_status::ready) return;
    saved_clients_ = save_.get();
    has_save_failed_ = false;
  }
  if (clients == saved_clients_) return;
  save_ = std::async(std::launch::async, [path = path_, new_clients = std::move(clients)] {
    replace_file_durably(path, format_clients(new_clients));
    return new_clients;
  });
} catch (const std::system_error& error) {
  if (std::exchange(has_save_failed_, true)) return;
  log_event(LogLevel::kWarning, "client_file_not_saved",
            {{"path", path_}, {"error", error.what()}});
}

}  // namespace synctree
