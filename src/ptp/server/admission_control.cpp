#include "ptp/server/admission_control.hpp"

#include <algorithm>
#include <utility>
#include <vector>

#include "ptp/server/sync_token.hpp"

namespace synctree {
namespace {

/// The failure that sends new radios here also promotes standbys. This allows for their requests
/// and one retry, so that only those that remain standbys are preempted.
constexpr Duration kPreemptionDelay = 250ms;
/// A denied radio asks all its candidates, and by now it has a grant from any that has capacity.
constexpr Duration kDrainDelay = 1s;
constexpr Duration kDrainGroupInterval = 125ms;
constexpr std::uint32_t kDrainGroupCount = 16;
/// An overloaded thread keeps grants for this share of the work that it completes. The rest clears
/// its backlog; restoring all of the headroom would cancel several times as many.
constexpr double kKeptWorkShare = 0.9;

bool contains_address(const IpNetwork& network, const IpAddress& address) {
  for (std::size_t index = 0; index < address.size(); ++index) {
    const int bit_count = std::clamp(network.prefix_length - 8 * static_cast<int>(index), 0, 8);
    if ((network.address[index] ^ address[index]) >> (8 - bit_count) != 0) return false;
  }
  return true;
}

}  // namespace

AdmissionControl::AdmissionControl(ServerConfig config, MessagePort& port, GrantTable& table)
    : config_(std::move(config)), port_(port), table_(table) {}

void AdmissionControl::reconfigure(const ServerConfig& config) {
  config_ = config;
  std::vector<Grantee*> excluded;
  table_.visit_grantees([&](Grantee& grantee) {
    if (!is_allowed(grantee.endpoint.address)) excluded.push_back(&grantee);
  });
  for (Grantee* grantee : excluded) cancel_grantee(*grantee);
  while (table_.get_size() > config_.max_clients) cancel_grantee(table_.get_lowest_grantee());
}

void AdmissionControl::set_load(const ServerLoad& load) {
  load_ = load;
  if (!load.is_overloaded) return;
  const std::uint64_t kept_rate =
      std::max(load.max_work_rate, static_cast<std::uint64_t>(kKeptWorkShare * load.work_rate));
  while (table_.get_work_rate() > kept_rate) cancel_grantee(table_.get_lowest_grantee());
}

void AdmissionControl::cancel_grants() {
  while (table_.get_size() > 0) cancel_grantee(table_.get_lowest_grantee());
}

bool AdmissionControl::admit_client(MonotonicTime now, AdmissionRank rank,
                                    std::uint32_t work_rate) {
  const std::uint64_t granted_total = table_.get_work_rate();
  if (has_free_slot() && work_rate <= compute_free_work_rate(granted_total)) return true;
  const bool is_active_radio = rank == AdmissionRank::kActiveRadio;
  if (is_active_radio) {
    excess_requests_.add_request(now);
    if (excess_requests_.get_duration(now) < kPreemptionDelay) return false;
  }
  if (reserve_work(rank, granted_total, work_rate) && reserve_slot(rank)) return true;
  if (is_active_radio) denied_requests_.add_request(now);
  return false;
}

bool AdmissionControl::reserve_work(AdmissionRank rank, std::uint64_t previous_total,
                                    std::uint32_t increase) {
  // A dip of the estimate below the granted total preempts no more than `increase` requires.
  const std::uint64_t free_rate = compute_free_work_rate(previous_total);
  if (increase <= free_rate) return true;
  const std::uint64_t deficit = increase - free_rate;
  if (deficit > table_.get_preemptible_work_rate(rank)) return false;
  const std::uint64_t target_rate = table_.get_work_rate() - deficit;
  while (table_.get_work_rate() > target_rate) cancel_grantee(table_.get_lowest_grantee());
  return true;
}

bool AdmissionControl::is_allowed(const IpAddress& address) const {
  return std::ranges::any_of(config_.allowed_networks, [&](const IpNetwork& network) {
    return contains_address(network, address);
  });
}

bool AdmissionControl::should_drain(MonotonicTime now, const Grantee& grantee) const {
  const Duration duration = denied_requests_.get_duration(now) - kDrainDelay;
  return duration >= 0s && grantee.rank <= AdmissionRank::kActiveRadio &&
         duration >= kDrainGroupInterval * (grantee.slot_index % kDrainGroupCount);
}

bool AdmissionControl::has_free_slot() const {
  return table_.get_size() < std::min(config_.max_clients, SyncToken::kSlotMask);
}

std::uint64_t AdmissionControl::compute_free_work_rate(std::uint64_t granted_total) const {
  return std::max(load_.max_work_rate, granted_total) - granted_total;
}

bool AdmissionControl::reserve_slot(AdmissionRank rank) {
  if (has_free_slot()) return true;
  if (table_.get_size() == 0 || table_.get_lowest_grantee().rank >= rank) return false;
  cancel_grantee(table_.get_lowest_grantee());
  return true;
}

void AdmissionControl::cancel_grantee(Grantee& grantee) {
  Message message;
  message.type = MessageType::kSignaling;
  message.sequence_id = cancel_sequence_id_++;
  message.target_port = grantee.identity;
  message.session = grantee.session;
  for (const auto type : {MessageType::kAnnounce, MessageType::kSync, MessageType::kDelayResp}) {
    message.negotiations.push_back({NegotiationAction::kCancel, type});
  }
  port_.send_message(grantee.endpoint, message);
  table_.remove_grantee(grantee);
}

}  // namespace synctree
