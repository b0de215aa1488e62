#include "ptp/server/timestamp_budget.hpp"

#include <algorithm>
#include <utility>

namespace synctree {
namespace {

constexpr std::uint32_t kCreditPerTimestamp = 256;
/// `kCreditPerTimestamp` over the golden ratio. It spreads the phases of consecutive grantees.
constexpr std::uint32_t kCreditPhaseStep = 159;
constexpr int kMaxRadioBurstCount = 48;
// A stall of any length affects two samples at most.
constexpr int kOverloadSampleCount = 3;
constexpr double kShortExchangeWork = kReceiveWork + kSendWork + kTimestampWork;

}  // namespace

bool TimestampBudget::try_acquire(MonotonicTime now, Grantee& grantee, std::uint16_t sequence_id) {
  if (grantee.session.value().is_relay || sequence_id % kShortFollowUpPeriod == 0) {
    record_required_timestamp();
    return true;
  }
  ++radio_reply_count_;
  const auto increment = static_cast<std::uint32_t>(radio_share_ * kCreditPerTimestamp);
  grantee.timestamp_credit += increment;
  const std::uint32_t phase =
      (grantee.timestamp_credit + grantee.slot_index * kCreditPhaseStep) % kCreditPerTimestamp;
  return phase < increment &&
         radio_limiter_.try_acquire(now, min_radio_interval_, kMaxRadioBurstCount);
}

void TimestampBudget::limit_load(ServerLoad& load) {
  apply_nic_limit(load);
  // Timestamps take an eighth of the CPU time, which may clear the backlog without a cancellation.
  if (load.has_shed_request) radio_share_ = kMinRadioShare;
}

void TimestampBudget::apply_nic_limit(ServerLoad& load) {
  const auto required_count = static_cast<double>(std::exchange(required_count_, 0));
  const auto radio_reply_count = static_cast<double>(std::exchange(radio_reply_count_, 0));
  if (!load.max_timestamp_rate || load.interval == Duration{}) {
    *this = {};
    return;
  }
  const double required_rate = required_count / to_seconds(load.interval);
  const double radio_reply_rate = std::max(radio_reply_count / to_seconds(load.interval), 1.0);
  const double max_rate = *load.max_timestamp_rate;
  const double planned_rate = kMaxUtilization * max_rate;
  radio_share_ = std::clamp((planned_rate - required_rate) / radio_reply_rate, kMinRadioShare, 1.0);
  min_radio_interval_ = from_seconds(1 / (max_rate - std::min(required_rate, planned_rate)));

  const double min_demand_rate = required_rate + kMinRadioShare * radio_reply_rate;
  const double max_work_rate =
      planned_rate * std::clamp(load.work_rate / min_demand_rate, kShortExchangeWork,
                                kShortExchangeWork / kMinRadioShare);
  load.max_work_rate = std::min(load.max_work_rate, static_cast<std::uint64_t>(max_work_rate));
  overload_sample_count_ = min_demand_rate > max_rate ? overload_sample_count_ + 1 : 0;
  if (overload_sample_count_ >= kOverloadSampleCount) {
    load.is_overloaded = true;
    load.work_rate = std::min(load.work_rate, max_work_rate);
  }
}

}  // namespace synctree
