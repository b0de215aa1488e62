#include "ptp/multicast/port_set.hpp"

#include <algorithm>
#include <utility>

namespace synctree {
namespace {

constexpr std::uint16_t kFirstPortNumber = 2;  // The unicast port has number 1.

}  // namespace

EthernetPortSet::EthernetPortSet(const ServiceSnapshot& snapshot, FrameSink& sink,
                                 std::uint64_t random_seed)
    : snapshot_(snapshot), sink_(sink), random_seed_(random_seed) {}

void EthernetPortSet::reconfigure(MonotonicTime now, std::span<const EthernetPortConfig> configs,
                                  const PortConfig& node_port) {
  identity_ = node_port.identity;
  std::vector<Entry> previous_entries = std::exchange(entries_, std::vector<Entry>(configs.size()));
  for (std::size_t index = 0; index < configs.size(); ++index) {
    const auto previous = std::ranges::find_if(previous_entries, [&](const Entry& entry) {
      return entry.port && entry.port->get_config().role == configs[index].role &&
             entry.port->get_config().interface_name == configs[index].interface_name;
    });
    if (previous != previous_entries.end()) entries_[index] = std::move(*previous);
  }
  for (std::size_t index = 0; index < configs.size(); ++index) {
    Entry& entry = entries_[index];
    if (!entry.port)
      entry.port = std::make_unique<FramePort>(find_free_port_number(), sink_, ++random_seed_);
    entry.port->reconfigure(index, configs[index], node_port);
    if (entry.server || configs[index].role != EthernetRole::kServer) continue;
    // Evenly spaced Sync messages need only one of the NIC's timestamp slots at a time.
    const Duration phase = to_period(kEthernetTimingLogInterval) *
                           static_cast<std::int64_t>(index) / std::ssize(configs);
    entry.server = std::make_unique<MulticastServer>(*entry.port, snapshot_, now + phase);
  }
  update_next_timeout();
}

std::uint16_t EthernetPortSet::find_free_port_number() const {
  std::uint16_t number = kFirstPortNumber;
  const auto has_number = [&](const Entry& entry) {
    return entry.port && entry.port->get_identity().port_number == number;
  };
  while (std::ranges::any_of(entries_, has_number)) ++number;
  return number;
}

bool EthernetPortSet::handle_frame(Instant now, IncomingFrame& frame, Message& message) {
  const Entry& entry = entries_.at(frame.port_index);
  if (!entry.port->receive_message(frame, message)) return false;
  if (entry.server && !message.is_monitor_request)
    entry.server->handle_message(now, frame, message);
  return true;
}

void EthernetPortSet::handle_timestamp(std::size_t port_index, TimestampToken token,
                                       OscillatorTime transmit_time) {
  if (const auto& server = entries_.at(port_index).server)
    server->handle_timestamp(token, transmit_time);
}

void EthernetPortSet::handle_timeout(Instant now, const GrandmasterData& grandmaster) {
  // A grandmaster is locked shortly before its first lease, and would start with a degraded class.
  const bool awaits_lease = grandmaster.quality.clock_class == kClassLockedGrandmaster &&
                            now.oscillator >= snapshot_.status.chain_expiry;
  is_announcing_ = snapshot_.serving && (is_announcing_ || !awaits_lease);
  std::optional<GrandmasterData> announced;
  if (is_announcing_)
    announced = announced_quality_.update_data(now, snapshot_, grandmaster, identity_);
  for (const Entry& entry : entries_) {
    if (entry.server) entry.server->handle_timeout(now, announced);
  }
  update_next_timeout();
}

void EthernetPortSet::update_next_timeout() {
  next_timeout_ = MonotonicTime::max();
  for (const Entry& entry : entries_) {
    if (entry.server) next_timeout_ = std::min(next_timeout_, entry.server->get_next_timeout());
  }
}

void EthernetPortSet::expire_peers(MonotonicTime now) {
  for (const Entry& entry : entries_) entry.port->expire_peers(now);
}

FramePort& EthernetPortSet::find_port(const std::string& interface_name) {
  const auto entry = std::ranges::find(entries_, interface_name, [](const Entry& candidate) {
    return candidate.port->get_config().interface_name;
  });
  return get_port(static_cast<std::size_t>(entry - entries_.begin()));
}

std::vector<EthernetPortStatus> EthernetPortSet::list_statuses() const {
  std::vector<EthernetPortStatus> statuses;
  statuses.reserve(entries_.size());
  for (const Entry& entry : entries_) {
    statuses.push_back(entry.port->get_status());
    if (entry.server) statuses.back().server = entry.server->get_status();
  }
  return statuses;
}

}  // namespace synctree
