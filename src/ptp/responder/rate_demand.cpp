#include "ptp/responder/rate_demand.hpp"

#include <boost/container/static_vector.hpp>
#include <cmath>

#include "ptp/responder/server_load.hpp"
#include "ptp/wire/message.hpp"

namespace synctree {
namespace {

using Stamping = DemandTotals::Stamping;
using Stream = DemandTotals::Stream;

/// Below this level, standard clients are under their base rate, and the share of sparse radios
/// falls with them.
constexpr ServiceLevel kDenseShareLevel = kBaseLevel - RateLimit::kStepsPerOctave;
constexpr int kFractionBitCount = 20;

double to_rate_hz(std::optional<std::int8_t> log_interval) {
  return log_interval ? std::ldexp(1.0, -*log_interval) : 0;
}

Stamping select_reply_stamping(const RateDemand& demand) {
  if (!demand.uses_short_exchange) return Stamping::kNone;
  if (demand.policy.kind != ClientKind::kRadio) return Stamping::kEveryMessage;
  return demand.accepts_sparse_timestamps ? Stamping::kSparse : Stamping::kDense;
}

boost::container::static_vector<Stream, 2> list_streams(const RateDemand& demand) {
  boost::container::static_vector<Stream, 2> streams;
  if (demand.request_log_interval) {
    const auto work = static_cast<std::uint8_t>(
        kSendWork + (demand.policy.kind == ClientKind::kStandard ? 0 : kReceiveWork) +
        (demand.uses_short_exchange ? kTimestampWork : 0));
    streams.push_back(
        {demand.policy, *demand.request_log_interval, select_reply_stamping(demand), work});
  }
  if (demand.sync_log_interval && !demand.uses_short_exchange) {
    streams.push_back({demand.policy, *demand.sync_log_interval, Stamping::kEveryMessage,
                       2 * kSendWork + kTimestampWork});
  }
  return streams;
}

/// A standard client may keep sending Delay_Req at the rate that it has requested.
double compute_fixed_work_rate(const RateDemand& demand) {
  const bool is_standard = demand.policy.kind == ClientKind::kStandard;
  return kSendWork * to_rate_hz(demand.announce_log_interval) +
         (is_standard ? kReceiveWork * to_rate_hz(demand.request_log_interval) : 0);
}

ResourceRates compute_stream_cost(const Stream& stream, ServiceLevel work_level,
                                  ServiceLevel timestamp_level) {
  const bool can_omit_timestamps = stream.stamping >= Stamping::kDense;
  const double requested_rate_hz = to_rate_hz(stream.log_interval);
  const double rate_hz =
      std::min(requested_rate_hz,
               compute_joint_limit(stream.policy, can_omit_timestamps, work_level, timestamp_level)
                   .to_rate_hz());
  const double work_rate = stream.work * rate_hz;
  if (stream.stamping == Stamping::kNone) return {work_rate, 0};
  if (!can_omit_timestamps || timestamp_level > kBaseLevel) return {work_rate, rate_hz};
  const double octave_count =
      static_cast<double>(timestamp_level - kDenseShareLevel) / RateLimit::kStepsPerOctave;
  const double min_share = stream.stamping == Stamping::kDense ? kMinRadioShare : kMinSparseShare;
  return {work_rate,
          std::min(requested_rate_hz, get_base_rate_hz({})) *
              std::clamp(kMinRadioShare * std::exp2(octave_count), min_share, kMinRadioShare)};
}

}  // namespace

RateLimit compute_joint_limit(RatePolicy policy, bool can_omit_timestamps, ServiceLevel work_level,
                              ServiceLevel timestamp_level) {
  if (can_omit_timestamps) timestamp_level = std::max(timestamp_level, kBaseLevel);
  return policy.compute_limit(std::min(work_level, timestamp_level));
}

ResourceRates RateDemand::compute_reservation(ServiceLevel level) const {
  RateDemand promoted = *this;
  if (is_standby) {
    const auto base_log_interval =
        static_cast<std::int8_t>(-std::ilogb(policy.compute_limit(kBaseLevel).to_rate_hz()));
    for (auto* log_interval : {&promoted.request_log_interval, &promoted.sync_log_interval})
      *log_interval = std::min(log_interval->value_or(base_log_interval), base_log_interval);
  }
  ResourceRates cost{compute_fixed_work_rate(promoted)};
  for (const Stream& stream : list_streams(promoted))
    cost += compute_stream_cost(stream, level, level);
  // Sums of these multiples are exact, so they return to zero.
  cost.timestamps =
      std::ldexp(std::floor(std::ldexp(cost.timestamps, kFractionBitCount)), -kFractionBitCount);
  return cost;
}

void DemandTotals::add_demand(const RateDemand& demand, int sign) {
  if (demand.is_silent) return;
  ++version_;
  fixed_work_rate_ += sign * compute_fixed_work_rate(demand);
  for (const Stream& stream : list_streams(demand)) {
    auto entry = std::ranges::find(stream_counts_, stream, &std::pair<Stream, int>::first);
    if (entry == stream_counts_.end()) entry = stream_counts_.emplace(entry, stream, 0);
    entry->second += sign;
    if (entry->second == 0) stream_counts_.erase(entry);
  }
}

ResourceRates DemandTotals::compute_cost(ServiceLevel work_level,
                                         ServiceLevel timestamp_level) const {
  ResourceRates cost{fixed_work_rate_};
  for (const auto& [stream, count] : stream_counts_) {
    const ResourceRates stream_cost = compute_stream_cost(stream, work_level, timestamp_level);
    cost += {count * stream_cost.work, count * stream_cost.timestamps};
  }
  return cost;
}

}  // namespace synctree
