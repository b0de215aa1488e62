#include "daemon/metrics/steered_status.hpp"

#include <limits>

namespace synctree {

void include_phc_deviation(const ClockPage& page, const std::function<PhcTime()>& read_phc,
                           NodeStatus& status) {
  const ClockState node_state = status.clock.state;
  if (node_state == ClockState::kFreeRunning) return;
  ClockSample sample;
  PhcSample phc;
  if (page.read_steered_sample(read_phc, sample, phc) == ReadStatus::kOk) {
    status.clock = phc.compute_reading(sample.record);
  } else {
    status.clock.state = ClockState::kFreeRunning;
    status.clock.bound_ns = std::numeric_limits<double>::infinity();
  }
  if (status.clock.state == ClockState::kLocked) {
    status.clock.state = node_state;
  } else if (node_state == ClockState::kLocked) {
    status.reason = SourceCondition::kBoundOverBudget;
  }
}

}  // namespace synctree
