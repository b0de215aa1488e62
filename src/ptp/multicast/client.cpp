#include "ptp/multicast/client.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

#include "ptp/session/announce_record.hpp"

namespace synctree {
namespace {

/// IEEE 1588-2019 9.3.2.5: an Announce with this many steps is not qualified.
constexpr std::uint16_t kMaxStepsRemoved = 255;
/// G.8275.1 6.3.7: up to this class, the topology decides between two grandmasters.
constexpr std::uint8_t kMaxGrandmasterClass = 127;

/// Returns the period that `message` states, between the profile's and 1 s. A longer one could not
/// renew a lease.
Duration read_period(const Message& message, std::int8_t profile_log_interval) {
  constexpr std::int8_t kUnspecifiedLogInterval = 0x7F;
  if (message.log_interval == kUnspecifiedLogInterval) return to_period(profile_log_interval);
  return to_period(std::clamp<std::int8_t>(message.log_interval, profile_log_interval, 0));
}

}  // namespace

// The profile's alternate BMCA. All servers on one link have the same localPriority.
bool MulticastClient::Server::is_better_than(const Server& other) const {
  const auto compute_rank = [](const Server& server) {
    const GrandmasterData& data = server.grandmaster;
    return std::tuple{
        server.is_descendant, data.quality,
        data.priority2,       data.quality.clock_class > kMaxGrandmasterClass ? data.identity : 0,
        data.steps_removed,   server.identity};
  };
  return compute_rank(*this) < compute_rank(other);
}

Admission MulticastClient::admit_message(MonotonicTime now, const IncomingPacket& /*packet*/,
                                         const Message& message) {
  // A synctree item would replace the limits that are declared for this port.
  if (message.source_port.clock_identity == port_.get_identity().clock_identity || message.reply ||
      message.status || message.link || message.raw_timestamp)
    return Admission::kRejected;
  if (message.type == MessageType::kAnnounce) return admit_announce(now, message);
  if (message.source_port != selected_) return Admission::kRejected;
  if (message.type == MessageType::kSync)
    sync_period_ = read_period(message, kEthernetTimingLogInterval);
  if (message.type == MessageType::kDelayResp && message.target_port == port_.get_identity())
    request_period_ = read_period(message, kEthernetTimingLogInterval);
  return Admission::kAccepted;
}

const MulticastClient::Server* MulticastClient::record_announce(MonotonicTime now,
                                                                const Message& announce) {
  const auto has_expired = [now](const Server& server) { return now >= server.expiry; };
  servers_.erase(std::remove_if(servers_.begin(), servers_.end(), has_expired), servers_.end());
  auto server = std::ranges::find(servers_, announce.source_port, &Server::identity);
  if (server == servers_.end()) {
    // The selected server may have timed out, and further senders must not keep it out.
    const bool is_selected = announce.source_port == selected_;
    if (servers_.size() == kMaxServerCount && !is_selected) return nullptr;
    if (servers_.size() == kMaxServerCount) servers_.pop_back();
    server = servers_.insert(servers_.end(), Server{.identity = announce.source_port,
                                                    .sequence_id = announce.sequence_id,
                                                    .is_qualified = is_selected});
  }
  server->is_qualified |=
      std::exchange(server->sequence_id, announce.sequence_id) != announce.sequence_id;
  server->grandmaster = announce.grandmaster;
  server->is_descendant =
      is_in_path_trace(announce.path_trace, port_.get_identity().clock_identity);
  server->expiry =
      now + kEthernetAnnounceReceiptTimeout * read_period(announce, kEthernetAnnounceLogInterval);
  return &*server;
}

Admission MulticastClient::admit_announce(MonotonicTime now, const Message& announce) {
  if (announce.grandmaster.steps_removed >= kMaxStepsRemoved) return Admission::kRejected;
  const Server* const sender = record_announce(now, announce);
  if (sender == nullptr || !sender->is_qualified) return Admission::kRejected;
  const bool is_new_server = sender->identity != selected_;
  // The selected server's Announce always counts, because it may withdraw that server's time.
  if (is_new_server && std::ranges::any_of(servers_, [&](const Server& server) {
        return server.is_qualified && server.is_better_than(*sender);
      }))
    return Admission::kRejected;
  if (is_new_server || !is_granted(now)) service_start_ = now;
  selected_ = sender->identity;
  announce_period_ = read_period(announce, kEthernetAnnounceLogInterval);
  service_expiry_ = now + kLeaseDuration;
  return is_new_server ? Admission::kNewParent : Admission::kAccepted;
}

}  // namespace synctree
