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
constexpr Duration kDrainGroupInterval = 125ms;
/// For a greater overflow distance, whose delays add up along a chain of servers.
constexpr Duration kForwardGroupInterval = 30ms;
constexpr std::uint32_t kDrainGroupCount = 16;
// A stall of any length affects two samples at most.
constexpr int kOverloadSampleCount = 3;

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

void AdmissionControl::set_load(const ServerLoad& load) {
  load_ = load;
  const double min_timestamp_rate = table_.get_demand().compute_cost(0, 0).timestamps;
  const bool lacks_timestamps =
      min_timestamp_rate > load.max_timestamp_rate.value_or(min_timestamp_rate);
  timestamp_overload_count_ = lacks_timestamps ? timestamp_overload_count_ + 1 : 0;
  ResourceRates limit = table_.get_reservation();
  if (load.is_overloaded)
    limit.work = std::max(static_cast<double>(load.max_work_rate), kKeptWorkShare * load.work_rate);
  if (timestamp_overload_count_ >= kOverloadSampleCount)
    limit.timestamps = load.compute_planned_timestamp_rate();
  while (!table_.get_reservation().fits_into(limit)) preempt_lowest_grantee();
}

void AdmissionControl::cancel_grants() {
  while (table_.get_size() > 0) cancel_grantee(table_.get_lowest_grantee());
}

bool AdmissionControl::admit_client(MonotonicTime now, Grantee& candidate) {
  if (table_.count_at_address(candidate.endpoint) >= config_.max_clients_per_address) return false;
  const AdmissionRank rank = candidate.rank = candidate.compute_rank(now);
  const ResourceRates addition = candidate.compute_demand(now).compute_reservation(0);
  const ResourceRates limit = compute_reservation_limit();
  const bool is_active_radio = rank == AdmissionRank::kActiveRadio;
  const bool needs_preemption =
      !has_free_slot() || !(table_.get_reservation() + addition).fits_into(limit);
  const bool can_preempt = table_.get_count(AdmissionRank::kStandbyRadio) > 0;
  if (needs_preemption && is_active_radio && !record_excess_request(now, candidate) && can_preempt)
    return false;
  if (preempt_resources(rank, addition, limit) && reserve_slot(rank)) {
    excess_requests_.erase({candidate.endpoint.address, candidate.identity.clock_identity});
    return true;
  }
  if (is_active_radio)
    overflow_.record_denial(now, candidate.session.value_or(SessionTlv{}).overflow_distance);
  return false;
}

bool AdmissionControl::admit_change(MonotonicTime now, Grantee& grantee) {
  const ResourceRates limit = compute_reservation_limit();
  // With its new rank in the table, the grantee cannot preempt itself.
  const AdmissionRank previous_rank = grantee.rank;
  table_.reindex_grantee(grantee, now);
  if (!grantee.in_table) return true;
  if (grantee.rank > previous_rank) suspend_preemption(now);
  return preempt_resources(grantee.rank, {}, limit);
}

bool AdmissionControl::is_allowed(const IpAddress& address) const {
  return contains_address(config_.allowed_networks, address);
}

std::uint8_t AdmissionControl::select_overflow_distance(MonotonicTime now,
                                                        const Grantee& grantee) const {
  const std::uint8_t distance = overflow_.get_distance(now);
  if (distance == 0 || grantee.rank > AdmissionRank::kActiveRadio) return 0;
  const std::uint8_t client_distance = grantee.session.value_or(SessionTlv{}).overflow_distance;
  const bool is_arriving = client_distance != 0 && client_distance < distance;
  const Duration delay = (distance == 1 ? kDrainGroupInterval : kForwardGroupInterval) *
                         (grantee.slot_index % kDrainGroupCount);
  return !is_arriving && overflow_.get_duration(now) >= delay ? distance : 0;
}

SessionTlv AdmissionControl::accept_session(MonotonicTime now, SessionTlv session) const {
  session.short_exchange &= config_.allows_short_exchange;
  session.is_standby |= overflow_.is_reverse_move(now, session.overflow_distance);
  return session;
}

bool AdmissionControl::has_free_slot() const {
  return table_.get_size() < std::min(config_.max_clients, SyncToken::kSlotMask);
}

ResourceRates AdmissionControl::compute_reservation_limit() const {
  const ResourceRates reservation = table_.get_reservation();
  return {std::max(reservation.work, get_max_work_rate()),
          std::max(reservation.timestamps, load_.compute_planned_timestamp_rate())};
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

bool AdmissionControl::preempt_resources(AdmissionRank rank, ResourceRates addition,
                                         ResourceRates limit) {
  if (!(table_.get_reservation(rank) + addition).fits_into(limit)) return false;
  while (!(table_.get_reservation() + addition).fits_into(limit)) preempt_lowest_grantee();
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
  Message message = grantee.make_signaling(cancel_sequence_id_++);
  message.add_cancellations();
  port_.send_message(grantee.endpoint, message);
  table_.remove_grantee(grantee);
}

}  // namespace synctree
