#include "linux/phc/nic_monitor.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace synctree {
namespace {

// After a failover, at most one exchange of a relay is stamped by the wrong PHC.
constexpr Duration kBondCheckInterval = 30ms;
constexpr Duration kCounterCheckInterval = 2s;
// Fewer missing timestamps in an interval may be in flight, or lost to a step of the PHC.
constexpr std::uint64_t kMinMissingCount = 8;
// Some drivers interrupt the link, or reset the PHC, at each request to enable timestamps.
constexpr Duration kMinRequestInterval = 16s;

}  // namespace

NicMonitor::MessageCounts NicMonitor::MessageCounts::add_interval(MessageCounts increase) {
  const MessageCounts sum{stamped_count + increase.stamped_count,
                          total_count + increase.total_count};
  const bool is_undecided = sum.total_count > 2 * sum.stamped_count && !sum.is_mostly_missing();
  *this = is_undecided ? sum : MessageCounts{};
  return sum;
}

bool NicMonitor::MessageCounts::is_mostly_missing() const {
  return total_count >= 2 * stamped_count + kMinMissingCount;
}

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

std::string NicMonitor::check_interfaces(bool repeats_request) {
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
    enable_hardware_timestamps(interface_names_, repeats_request);
  } catch (const std::runtime_error& error) {
    return error.what();
  }
  return {};
}

void NicMonitor::check_counters() {
  const RuntimeCounters previous = std::exchange(counters_, callbacks_.get_counters());
  const auto get_increase = [&](auto counter) { return counters_.*counter - previous.*counter; };
  const MessageCounts sent =
      sent_.add_interval({get_increase(&RuntimeCounters::matched_transmit_timestamp_count),
                          get_increase(&RuntimeCounters::requested_transmit_timestamp_count)});
  const auto stamped_count = get_increase(&RuntimeCounters::receive_timestamp_count);
  const MessageCounts received = received_.add_interval(
      {stamped_count,
       stamped_count + get_increase(&RuntimeCounters::missing_receive_timestamp_count)});
  if (!sent.is_mostly_missing() && !received.is_mostly_missing()) {
    if (sent_.total_count + received_.total_count == 0) has_warned_ = false;
    return;
  }
  const bool has_carriers = std::ranges::all_of(interface_names_, has_carrier);
  const MonotonicTime now = read_monotonic_time();
  // stmmac and ice can lose the setting, and still report it. A sent message shows that only if the
  // driver reports it: one that waits for ARP, or that a queue drops, never reaches the driver.
  // Without a peer, the request would risk the holdover for no measurement.
  const bool has_lost_transmit_setting =
      sent.stamped_count == 0 && has_carriers &&
      get_increase(&RuntimeCounters::refused_transmit_timestamp_count) > 0;
  const bool has_lost_setting = received.is_mostly_missing()
                                    ? has_lost_transmit_setting || received.stamped_count == 0
                                    : has_lost_transmit_setting && stamped_count > 0;
  const bool repeats_request = has_lost_setting && now >= next_request_time_;
  if (repeats_request) next_request_time_ = now + kMinRequestInterval;
  std::string cause = check_interfaces(repeats_request);
  if (std::exchange(has_warned_, true)) return;
  if (cause.empty()) {
    cause = has_carriers ? "the driver does not deliver them, or the next hop is unreachable"
                         : "an interface has no carrier";
  }
  callbacks_.report_warning(
      "timestamps_missing",
      fmt::format("{} of {} sent and {} of {} received event messages have a timestamp: {}",
                  sent.stamped_count, sent.total_count, received.stamped_count,
                  received.total_count, cause));
}

}  // namespace synctree
