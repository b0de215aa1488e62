#include "lab/device/clock_ids.hpp"

#include "lab/device/descriptor_table.hpp"
#include "lab/model/host_clock.hpp"

namespace synctree::lab {
namespace {

std::optional<SimulatedClock> find_hardware_clock(clockid_t clock_id) {
  // The inverse of FD_TO_CLOCKID in clock_gettime(2).
  constexpr int kTypeBitCount = 3;
  constexpr int kDescriptorType = 3;
  if ((clock_id & ((1 << kTypeBitCount) - 1)) != kDescriptorType) return std::nullopt;
  const PhcDescriptor* phc = phc_table.find_entry(~(clock_id >> kTypeBitCount));
  if (phc == nullptr) return std::nullopt;
  return SimulatedClock{&phc->node, ClockKind::kHardware};
}

}  // namespace

Duration SimulatedClock::read_time() const {
  const Device& device = get_device();
  if (kind == ClockKind::kMonotonicRaw) return read_raw_host_clock(device.read_true_time());
  if (node == nullptr) return device.read_process_clock(kind) + offset;
  return node->clocks.read_clock(kind, device.read_true_time()) + offset;
}

std::optional<SimulatedClock> find_simulated_clock(clockid_t clock_id) {
  switch (clock_id) {
    case CLOCK_REALTIME:
    case CLOCK_REALTIME_COARSE:
    case CLOCK_REALTIME_ALARM:
      return SimulatedClock{get_device().get_primary_node(), ClockKind::kSystem};
    case CLOCK_TAI:
      return SimulatedClock{get_device().get_primary_node(), ClockKind::kSystem, kUtcOffset};
    case CLOCK_MONOTONIC:
    case CLOCK_MONOTONIC_COARSE:
    case CLOCK_BOOTTIME:
    case CLOCK_BOOTTIME_ALARM:
      return SimulatedClock{get_device().get_primary_node(), ClockKind::kMonotonic};
    case CLOCK_MONOTONIC_RAW:
      return SimulatedClock{nullptr, ClockKind::kMonotonicRaw};
    default:
      return find_hardware_clock(clock_id);
  }
}

}  // namespace synctree::lab
