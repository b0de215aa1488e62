#include "ptp/responder/timestamp_budget.hpp"

#include <algorithm>
#include <utility>

namespace synctree {
namespace {

constexpr std::uint32_t kCreditPerTimestamp = 65'536;
/// `kCreditPerTimestamp` over the golden ratio. It spreads the phases of consecutive grantees.
constexpr std::uint32_t kCreditPhaseStep = 40'503;
/// A burst of replies may occupy the NIC for this time, which is longer than a poll interval.
constexpr double kMaxBurstDurationS = 0.03;
/// Of the timestamps above the minimum shares. Radios that never lock cannot take the rest.
constexpr double kAcquisitionSpareRatio = 0.5;

}  // namespace

bool TimestampBudget::try_acquire(MonotonicTime now, Grantee& grantee) {
  const SessionTlv session = grantee.session.value();
  if (session.is_relay) {
    record_required_timestamp();
    return true;
  }
  ++(session.accepts_sparse_timestamps ? demand_.sparse_count : demand_.dense_count);
  double share =
      session.accepts_sparse_timestamps ? radio_share_ : std::max(radio_share_, kMinRadioShare);
  if (grantee.is_acquiring) {
    ++demand_.acquiring_count;
    share = std::min(share + acquisition_share_, 1.0);
  }
  const auto increment = static_cast<std::uint32_t>(share * kCreditPerTimestamp);
  grantee.timestamp_credit += increment;
  const std::uint32_t phase =
      (grantee.timestamp_credit + grantee.slot_index * kCreditPhaseStep) % kCreditPerTimestamp;
  return phase < increment &&
         radio_limiter_.try_acquire(now, min_radio_interval_, max_radio_burst_count_);
}

void TimestampBudget::set_load(const ServerLoad& load) {
  apply_nic_limit(load);
  // Timestamps take an eighth of the CPU time, which may clear the backlog without a cancellation.
  if (load.is_congested) radio_share_ = std::min(radio_share_, kMinRadioShare);
}

double TimestampBudget::Demand::compute_min_count() const {
  return required_count + kMinRadioShare * dense_count + kMinSparseShare * sparse_count;
}

double TimestampBudget::Demand::compute_share(double timestamp_count) const {
  const double available_count = timestamp_count - required_count;
  const double equal_share = available_count / std::max(dense_count + sparse_count, 1.0);
  if (equal_share >= kMinRadioShare || sparse_count == 0)
    return std::clamp(equal_share, kMinRadioShare, 1.0);
  return std::max((available_count - kMinRadioShare * dense_count) / sparse_count, kMinSparseShare);
}

void TimestampBudget::apply_nic_limit(const ServerLoad& load) {
  const Demand demand = std::exchange(demand_, {});
  if (!load.max_timestamp_rate || load.interval == Duration{}) {
    *this = {};
    return;
  }
  const double interval_s = to_seconds(load.interval);
  const double max_rate = *load.max_timestamp_rate;
  const double planned_rate = load.compute_planned_timestamp_rate();
  const double planned_count = planned_rate * interval_s;
  const double spare_count = std::max(planned_count - demand.compute_min_count(), 0.0);
  acquisition_share_ =
      std::min(kAcquisitionSpareRatio * spare_count / std::max(demand.acquiring_count, 1.0),
               1 - demand.compute_share(planned_count));
  radio_share_ = demand.compute_share(planned_count - acquisition_share_ * demand.acquiring_count);
  max_radio_burst_count_ = 1 + static_cast<int>(kMaxBurstDurationS * max_rate);
  min_radio_interval_ =
      from_seconds(1 / (max_rate - std::min(demand.required_count / interval_s, planned_rate)));
}

}  // namespace synctree
