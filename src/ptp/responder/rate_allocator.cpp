#include "ptp/responder/rate_allocator.hpp"

#include <algorithm>
#include <boost/iterator/counting_iterator.hpp>
#include <cmath>
#include <limits>

namespace synctree {
namespace {

constexpr double kUnlimited = std::numeric_limits<double>::infinity();
/// The estimate of the capacity moves by this factor while the load stays the same. The default
/// `max_cpu_percent` leaves that headroom.
constexpr double kEstimateTolerance = 1.1;
/// Each change costs a message for each client, so grants follow the estimate down but not up.
constexpr Duration kGrantRaiseInterval = 2s;
constexpr int kMaxGrantBatchSize = 64;
/// A client's requests may exceed its rate by this factor. ptp4l draws each interval at random,
/// and queues compress the intervals further.
constexpr int kRateTolerance = 2;
constexpr int kStandardBurstCount = 64;
/// ptp4l ignores an unsolicited grant, so a lowered rate has only an eighth as tolerance,
/// and a burst that lets it apply within a second.
constexpr int kLoweredToleranceDivisor = 8;
constexpr int kLoweredBurstCount = 4;

/// Returns the highest level for which `fits` holds, or 0.
ServiceLevel find_highest_level(const auto& fits) {
  if (fits(kMaxLevel)) return kMaxLevel;
  using LevelIterator = boost::counting_iterator<ServiceLevel>;
  return *std::partition_point(LevelIterator(1), LevelIterator(kMaxLevel), fits) - 1;
}

}  // namespace

RateAllocator::RateAllocator(MessagePort& port, GrantTable& table)
    : port_(port),
      table_(table),
      capacity_{kUnlimited, kUnlimited},
      max_retained_work_rate_(kUnlimited),
      grant_limits_{make_limit_table(false), make_limit_table(true)} {
  compute_limits({});
}

void RateAllocator::set_capacity(MonotonicTime now, const ServerLoad& load, double max_work_rate) {
  const double estimate = static_cast<double>(load.max_work_rate) + load.elastic_work_rate;
  capacity_ = {std::min(estimate, max_work_rate), load.compute_planned_timestamp_rate()};
  const bool has_headroom = !load.is_congested && !load.is_overloaded;
  max_retained_work_rate_ =
      std::min(estimate * (has_headroom ? kEstimateTolerance : 1), max_work_rate);
  compute_limits(now);
}

void RateAllocator::compute_limits(MonotonicTime now) {
  const DemandTotals& demand = table_.get_demand();
  demand_version_ = demand.get_version();
  const ServiceLevel timestamp_level = find_highest_level([&](ServiceLevel level) {
    return demand.compute_cost(kMaxLevel, level).timestamps <= capacity_.timestamps;
  });
  work_level_ = select_work_level(timestamp_level);
  timestamp_level_ = timestamp_level;
  work_rate_ = demand.compute_cost(work_level_, timestamp_level_).work;
  if (const LimitTable limits = make_limit_table(true); limits != reply_limits_) {
    reply_limits_ = limits;
    for (std::size_t index = 0; index < RatePolicy::kCount; ++index) {
      // A client reads a limit only from a reply, and retries before the end of its lease.
      const double base_rate_hz =
          RatePolicy::from_index(index).compute_limit(kBaseLevel).to_rate_hz();
      const double rate_hz = kRateTolerance * std::max(limits[index].to_rate_hz(), base_rate_hz);
      // With a constant duration of the burst, a raised limit applies at once.
      reply_allowances_[index] = {from_seconds(1 / rate_hz),
                                  static_cast<int>(rate_hz * to_seconds(kMaxRoundTrip))};
    }
  }
  schedule_grant_updates(now);
}

ServiceLevel RateAllocator::select_work_level(ServiceLevel timestamp_level) {
  const auto compute_work_rate = [&](ServiceLevel level) {
    return table_.get_demand().compute_cost(level, timestamp_level).work;
  };
  const double base_work_rate = compute_work_rate(kBaseLevel);
  const bool retains_base =
      base_work_rate <= std::min(retained_work_rate_, max_retained_work_rate_);
  const ServiceLevel level = find_highest_level([&](ServiceLevel candidate) {
    return (retains_base && candidate <= kBaseLevel) ||
           compute_work_rate(candidate) <= capacity_.work;
  });
  retained_work_rate_ = level >= kBaseLevel ? base_work_rate : 0;
  return level;
}

RateAllocator::LimitTable RateAllocator::make_limit_table(bool is_short_exchange) const {
  LimitTable limits;
  for (std::size_t index = 0; index < RatePolicy::kCount; ++index) {
    const RatePolicy policy = RatePolicy::from_index(index);
    limits[index] =
        compute_joint_limit(policy, is_short_exchange && policy.kind == ClientKind::kRadio,
                            work_level_, timestamp_level_);
  }
  return limits;
}

void RateAllocator::schedule_grant_updates(MonotonicTime now) {
  const std::array target_limits{make_limit_table(false), reply_limits_};
  auto limits = target_limits;
  if (now < grant_limit_time_ + kGrantRaiseInterval) {
    for (std::size_t table_index = 0; table_index < limits.size(); ++table_index) {
      std::ranges::transform(
          limits[table_index], grant_limits_[table_index], limits[table_index].begin(),
          [](RateLimit left, RateLimit right) { return left.code < right.code ? left : right; });
    }
  }
  if (limits != grant_limits_) {
    grant_limits_ = limits;
    grant_limit_time_ = now;
    unvisited_slot_count_ = table_.get_slot_count();
  }
  if (unvisited_slot_count_ > 0) {
    grant_update_time_ = std::min(grant_update_time_, now);
  } else {
    grant_update_time_ =
        limits == target_limits ? MonotonicTime::max() : grant_limit_time_ + kGrantRaiseInterval;
  }
}

void RateAllocator::send_grant_updates(MonotonicTime now) {
  if (now < grant_update_time_) return;
  for (int sent_count = 0; unvisited_slot_count_ > 0 && sent_count < kMaxGrantBatchSize;
       --unvisited_slot_count_) {
    next_slot_index_ = (next_slot_index_ + 1) % table_.get_slot_count();
    Grantee* grantee = table_.find_slot(next_slot_index_);
    if (grantee == nullptr || grantee->reads_reply_limits() || !limit_grants(now, *grantee))
      continue;
    send_grant_update(now, *grantee);
    ++sent_count;
  }
  schedule_grant_updates(now);
}

// Grants are powers of two. The clients divide between the two that enclose a limit, so that their
// mean rate equals it, and one step of the limit affects few of them.
std::int8_t RateAllocator::select_min_log_interval(const Grantee& grantee) const {
  constexpr double kInverseGoldenRatio = 0.6180339887498949;
  const RateLimit limit =
      grant_limits_[grantee.uses_short_exchange() ? 1 : 0][grantee.get_policy().get_index()];
  int exponent = 0;
  const double fraction = 2 * std::frexp(limit.to_rate_hz(), &exponent) - 1;
  const bool rounds_up = fraction + std::fmod(grantee.slot_index * kInverseGoldenRatio, 1) >= 1;
  return static_cast<std::int8_t>(rounds_up ? -exponent : 1 - exponent);
}

bool RateAllocator::limit_grants(MonotonicTime now, Grantee& grantee) {
  const bool has_changed =
      grantee.set_min_log_interval(grantee.reads_reply_limits() ? std::int8_t{kMinTimingLogInterval}
                                                                : select_min_log_interval(grantee));
  if (has_changed) table_.reindex_grantee(grantee, now);
  return has_changed && grantee.in_table;
}

void RateAllocator::send_grant_update(MonotonicTime now, const Grantee& grantee) {
  if (grantee.has_implicit_grants) return;
  Message message = grantee.make_signaling(grantee.signaling_sequence_id);
  message.rate_limit = get_stated_limit(grantee);
  for (const auto& [type, grant] : {std::pair{MessageType::kSync, grantee.sync},
                                    std::pair{MessageType::kDelayResp, grantee.delay_resp}}) {
    if (!grant.is_valid(now + 1s)) continue;
    message.negotiations.push_back({NegotiationAction::kGrant, type, grant.log_interval,
                                    static_cast<std::uint32_t>((grant.expiry - now) / 1s)});
  }
  if (!message.negotiations.empty()) port_.send_message(grantee.endpoint, message);
}

RateLimit RateAllocator::get_stated_limit(const Grantee& grantee) const {
  const RatePolicy policy = grantee.get_policy();
  if (policy.need == RateNeed::kUnstated) return {};
  if (grantee.uses_short_exchange()) return reply_limits_[policy.get_index()];
  return RateLimit::from_rate_hz(std::ldexp(1.0, -select_min_log_interval(grantee)));
}

bool RateAllocator::try_acquire_reply(MonotonicTime now, Grantee& grantee) const {
  if (!grantee.delay_resp.is_valid(now)) return false;
  if (grantee.session) {
    const auto [period, burst_count] = reply_allowances_[grantee.get_policy().get_index()];
    return grantee.request_limiter.try_acquire(now, period, burst_count);
  }
  const Duration period = grantee.delay_resp.get_period();
  if (grantee.delay_resp.log_interval > grantee.requested_delay_log_interval) {
    return grantee.request_limiter.try_acquire(now, period - period / kLoweredToleranceDivisor,
                                               kLoweredBurstCount);
  }
  return grantee.request_limiter.try_acquire(now, period / kRateTolerance, kStandardBurstCount);
}

double RateAllocator::get_radio_limit_hz() const {
  return reply_limits_[RatePolicy{ClientKind::kRadio, RateNeed::kNormal}.get_index()].to_rate_hz();
}

}  // namespace synctree
