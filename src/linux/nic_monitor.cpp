#include "linux/nic_monitor.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace synctree {
namespace {

// After a failover, at most one exchange of a relay is stamped by the wrong PHC.
constexpr Duration kBondCheckInterval = 30ms;
constexpr Duration kCounterCheckInterval = 2s;
// Fewer missing timestamps in an interval may be in flight, or lost to a step of the PHC.
constexpr std::uint64_t kMinMissingCount = 8;

bool is_mostly_missing(std::uint64_t stamped_count, std::uint64_t total_count) {
  return total_count >= 2 * stamped_count + kMinMissingCount;
}

}  // namespace

NicMonitor::NicMonitor(EventLoop& loop, std::vector<std::string> interface_names,
                       PhcAttachment attachment, Callbacks callbacks)
    : interface_names_(std::move(interface_names)),
      attachment_(attachment),
      callbacks_(std::move(callbacks)),
      bond_timer_(loop, [this] { check_interfaces(); }),
      counter_timer_(loop, [this] { check_counters(); }) {
  if (attachment.is_bonded) bond_timer_.set_period(kBondCheckInterval);
  counter_timer_.set_period(kCounterCheckInterval);
}

std::string NicMonitor::check_interfaces() {
  const auto has_other_phc = [this](const std::string& name) {
    const int phc_index = find_phc_index(name);
    return phc_index >= 0 && phc_index != attachment_.phc_index;
  };
  if (std::ranges::any_of(interface_names_, has_other_phc)) {
    attachment_ = callbacks_.change_phc();
    counters_ = {};
    callbacks_.report_warning(
        "phc_changed", fmt::format("the node restarted on /dev/ptp{}", attachment_.phc_index));
  }
  try {
    // A new active port, a driver reset or another program may have left timestamps off.
    enable_hardware_timestamps(interface_names_);
  } catch (const std::runtime_error& error) {
    return error.what();
  }
  return {};
}

void NicMonitor::check_counters() {
  const RuntimeCounters previous = std::exchange(counters_, callbacks_.get_counters());
  const auto get_increase = [&](auto counter) { return counters_.*counter - previous.*counter; };
  const auto sent_count = get_increase(&RuntimeCounters::requested_transmit_timestamp_count);
  const auto matched_count = get_increase(&RuntimeCounters::matched_transmit_timestamp_count);
  const auto stamped_count = get_increase(&RuntimeCounters::receive_timestamp_count);
  const auto received_count =
      stamped_count + get_increase(&RuntimeCounters::missing_receive_timestamp_count);
  if (!is_mostly_missing(matched_count, sent_count) &&
      !is_mostly_missing(stamped_count, received_count)) {
    has_warned_ = false;
    return;
  }
  std::string cause = check_interfaces();
  if (std::exchange(has_warned_, true)) return;
  if (cause.empty()) {
    cause = std::ranges::all_of(interface_names_, has_carrier)
                ? "the driver does not deliver them, or the next hop is unreachable"
                : "an interface has no carrier";
  }
  callbacks_.report_warning(
      "timestamps_missing",
      fmt::format("{} of {} sent and {} of {} received event messages have a timestamp: {}",
                  matched_count, sent_count, stamped_count, received_count, cause));
}

}  // namespace synctree
