#include "ptp/responder/admission_control.hpp"

#include <algorithm>
#include <utility>
#include <vector>

#include "ptp/responder/sync_token.hpp"
#include "ptp/wire/network_match.hpp"

namespace synctree {
namespace {

/// The failure that sends new radios here also promotes standbys. This allows for their requests
/// and one retry, so that only those that remain standbys are preempted.
constexpr Duration kPreemptionDelay = 250ms;
/// Promotions suspend preemption once in this time, so that they cannot starve a waiting radio.
constexpr Duration kMinSuspensionInterval = 2s;
constexpr std::size_t kMaxExcessClientCount = 65'536;
constexpr Duration kPurgeInterval = 1s;
/// A denied radio asks all its candidates, and by now it has a grant from any that has capacity.
constexpr Duration kDrainDelay = 1s;
constexpr Duration kDrainGroupInterval = 125ms;
constexpr std::uint32_t kDrainGroupCount = 16;

std::uint64_t subtract_saturating(std::uint64_t minuend, std::uint64_t subtrahend) {
  return minuend - std::min(minuend, subtrahend);
}

Message make_signaling(const Grantee& grantee, std::uint16_t sequence_id) {
  return {.type = MessageType::kSignaling,
          .sequence_id = sequence_id,
          .target_port = grantee.identity,
          .session = grantee.session};
}

}  // namespace

AdmissionControl::AdmissionControl(ServerConfig config, MessagePort& port, GrantTable& table)
    : config_(std::move(config)), port_(port), table_(table) {}

void AdmissionControl::reconfigure(MonotonicTime now, const ServerConfig& config) {
  const ServerConfig previous = std::exchange(config_, config);
  std::vector<Grantee*> grantees;
  table_.visit_grantees([&](Grantee& grantee) { grantees.push_back(&grantee); });
  for (Grantee* grantee : grantees) {
    const IpAddress& address = grantee->endpoint.address;
    if (!is_allowed(address) || previous.steered_addresses.contains(address) !=
                                    config_.steered_addresses.contains(address)) {
      cancel_grantee(*grantee);
    } else if (grantee->is_in_relay_network != contains_address(config_.relay_networks, address)) {
      grantee->is_in_relay_network = !grantee->is_in_relay_network;
      table_.reindex_grantee(*grantee, now);
    }
  }
  while (table_.get_size() > config_.max_clients) cancel_grantee(table_.get_lowest_grantee());
}

void AdmissionControl::set_load(MonotonicTime now, const ServerLoad& load) {
  load_ = load;
  if (!load.is_overloaded) return;
  const std::uint64_t kept_rate =
      std::max(load.max_work_rate, static_cast<std::uint64_t>(kKeptWorkShare * load.work_rate));
  reclaim_surplus(now, subtract_saturating(table_.get_work_rate(), kept_rate));
  while (table_.get_work_rate() > kept_rate) preempt_lowest_grantee();
}

void AdmissionControl::cancel_grants() {
  while (table_.get_size() > 0) cancel_grantee(table_.get_lowest_grantee());
}

bool AdmissionControl::admit_client(MonotonicTime now, Grantee& candidate) {
  if (table_.count_at_address(candidate.endpoint) >= config_.max_clients_per_address) return false;
  const std::uint64_t free_rate = compute_free_work_rate(table_.get_work_rate());
  candidate.limit_work_rate(now, free_rate);
  const std::uint64_t deficit = subtract_saturating(candidate.compute_work_rate(now), free_rate);
  const AdmissionRank rank = candidate.compute_rank(now);
  const bool is_active_radio = rank == AdmissionRank::kActiveRadio;
  const bool needs_preemption = !has_free_slot() || deficit > table_.get_surplus_work_rate();
  if (needs_preemption && is_active_radio && !record_excess_request(now, candidate)) return false;
  if (preempt_work(rank, reclaim_surplus(now, deficit)) && reserve_slot(rank)) {
    excess_requests_.erase({candidate.endpoint.address, candidate.identity.clock_identity});
    return true;
  }
  if (is_active_radio) denied_requests_.add_request(now);
  return false;
}

bool AdmissionControl::admit_change(MonotonicTime now, Grantee& grantee) {
  // A dip of the estimate below the granted total preempts no more than the increase requires.
  const std::uint64_t available_rate =
      grantee.work_rate + compute_free_work_rate(table_.get_work_rate());
  grantee.limit_work_rate(now, available_rate);
  // With its new rank in the table, the grantee cannot preempt itself.
  const AdmissionRank previous_rank = grantee.rank;
  table_.reindex_grantee(grantee, now);
  if (!grantee.in_table) return true;
  if (grantee.rank > previous_rank) suspend_preemption(now);
  const std::uint64_t deficit = subtract_saturating(grantee.work_rate, available_rate);
  return preempt_work(grantee.rank, reclaim_surplus(now, deficit));
}

bool AdmissionControl::is_allowed(const IpAddress& address) const {
  return contains_address(config_.allowed_networks, address);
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
  return subtract_saturating(load_.max_work_rate, granted_total);
}

bool AdmissionControl::record_excess_request(MonotonicTime now, const Grantee& candidate) {
  if (purge_limiter_.try_acquire(now, kPurgeInterval, 1)) {
    std::erase_if(excess_requests_,
                  [&](const auto& entry) { return entry.second.has_expired(now); });
  }
  const std::pair key{candidate.endpoint.address, candidate.identity.clock_identity};
  if (excess_requests_.size() >= kMaxExcessClientCount && !excess_requests_.contains(key)) {
    return false;
  }
  RequestStreak& streak = excess_requests_[key];
  streak.add_request(now);
  if (streak.get_duration(now) < kPreemptionDelay || now < suspension_time_ + kPreemptionDelay) {
    return false;
  }
  preempting_requests_.add_request(now);
  return true;
}

void AdmissionControl::suspend_preemption(MonotonicTime now) {
  if (!preempting_requests_.has_expired(now) && now >= suspension_time_ + kMinSuspensionInterval) {
    suspension_time_ = now;
  }
}

std::uint64_t AdmissionControl::reclaim_surplus(MonotonicTime now, std::uint64_t deficit) {
  while (deficit > 0 && table_.get_surplus_work_rate() > 0) {
    Grantee& grantee = table_.select_surplus_grantee();
    const std::uint64_t previous_total = table_.get_work_rate();
    grantee.limit_work_rate(now, subtract_saturating(grantee.work_rate, deficit));
    Message message = make_signaling(grantee, grantee.signaling_sequence_id);
    for (const auto type : {MessageType::kSync, MessageType::kDelayResp}) {
      const Grant& grant = *grantee.find_grant(type);
      if (!grant.is_valid(now + 1s)) continue;
      message.negotiations.push_back({NegotiationAction::kGrant, type, grant.log_interval,
                                      static_cast<std::uint32_t>((grant.expiry - now) / 1s)});
    }
    if (!message.negotiations.empty()) port_.send_message(grantee.endpoint, message);
    table_.reindex_grantee(grantee, now);
    deficit = subtract_saturating(deficit, previous_total - table_.get_work_rate());
  }
  return deficit;
}

bool AdmissionControl::preempt_work(AdmissionRank rank, std::uint64_t deficit) {
  if (deficit > table_.get_preemptible_work_rate(rank)) return false;
  const std::uint64_t target_rate = table_.get_work_rate() - deficit;
  while (table_.get_work_rate() > target_rate) preempt_lowest_grantee();
  return true;
}

bool AdmissionControl::reserve_slot(AdmissionRank rank) {
  if (has_free_slot()) return true;
  if (table_.get_size() == 0 || table_.get_lowest_grantee().rank >= rank) return false;
  preempt_lowest_grantee();
  return true;
}

void AdmissionControl::preempt_lowest_grantee() {
  ++preemption_count_;
  cancel_grantee(table_.get_lowest_grantee());
}

void AdmissionControl::cancel_grantee(Grantee& grantee) {
  Message message = make_signaling(grantee, cancel_sequence_id_++);
  message.add_cancellations();
  port_.send_message(grantee.endpoint, message);
  table_.remove_grantee(grantee);
}

}  // namespace synctree
