#include "daemon/metrics/report_publisher.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

#include "daemon/metrics/report_details.hpp"

namespace synctree {
namespace {

constexpr Duration kDetailInterval = 10s;
/// The range of a link's narrowest bound, and the age of a lasting condition.
constexpr std::chrono::minutes kLongRange{5};
/// The median of this many seconds hides a burst of queueing.
constexpr std::size_t kOffsetCount = 15;
constexpr float kUnknown = std::numeric_limits<float>::quiet_NaN();
constexpr float kInfinity = std::numeric_limits<float>::infinity();

float compute_median(const boost::circular_buffer<float>& values) {
  if (!values.full()) return kUnknown;
  std::array<float, kOffsetCount> sorted{};
  std::ranges::copy(values, sorted.begin());
  std::ranges::nth_element(sorted, sorted.begin() + kOffsetCount / 2);
  return sorted[kOffsetCount / 2];
}

std::uint32_t get_alarm_bit(std::string_view name) {
  return 1U << find_code(kReportedAlarms, name);
}

std::uint8_t encode_condition(SourceCondition condition) {
  return find_code(kReportedConditions, to_string(condition));
}

const ParentStatus* find_parent(const NodeStatus& status, const ParentConfig& config) {
  const auto parent = std::ranges::find(status.parents, config.name, &ParentStatus::name);
  return parent == status.parents.end() ? nullptr : &*parent;
}

}  // namespace

void ReportPublisher::adopt_config(MonotonicTime now, const DaemonConfig& config) {
  std::vector<LinkHistory> links;
  std::vector<Endpoint> endpoints;
  for (const ParentConfig& parent : config.node.parents) {
    if (links.size() == kMaxReportedLinkCount) break;
    const auto known = std::ranges::find(links_, parent, &LinkHistory::config);
    if (known != links_.end()) {
      links.push_back(*known);
    } else {
      links.push_back({.config = parent,
                       .start_time = now,
                       .condition_time = now,
                       .offsets_ns = boost::circular_buffer<float>(kOffsetCount),
                       .min_bounds_ns = boost::circular_buffer<float>(kLongRange.count() + 1)});
      links.back().min_bounds_ns.push_back(kInfinity);
    }
    endpoints.push_back(parent.endpoint);
  }
  links_ = std::move(links);
  outbox_.set_parents(endpoints);
  digest_ = config.digest.digest;
  edit_time_ms_ = config.digest.limits_edit_time_ms;
}

bool ReportPublisher::record_link(MonotonicTime now, const ParentStatus& parent, bool is_new_second,
                                  LinkHistory& link) {
  if (std::exchange(link.condition, parent.condition) != parent.condition)
    link.condition_time = now;
  const bool is_comparable = parent.condition == SourceCondition::kUsable ||
                             parent.condition == SourceCondition::kLoopRule;
  if (!is_comparable || !std::isfinite(parent.offset_ns.value_or(kUnknown))) {
    link.offsets_ns.clear();
  } else if (is_new_second) {
    link.offsets_ns.push_back(static_cast<float>(parent.offset_ns.value_or(0)));
  }
  float& min_bound_ns = link.min_bounds_ns.back();
  min_bound_ns = std::min(min_bound_ns, round_up_to_float(parent.bound_ns.value_or(kInfinity)));
  const std::array flags{parent.survey_progress == 1, parent.asymmetry_ns.has_value(),
                         parent.floor_lowered, parent.round_trip_floor_ns.has_value(),
                         parent.assumed_round_trip_ns.has_value()};
  return std::exchange(link.survey_flags, flags) != flags;
}

// These stand for the alert rules on counters, which Prometheus cannot evaluate for a radio that it
// does not scrape.
std::uint32_t ReportPublisher::compute_counter_alarms() const {
  const auto holds_each_minute = [&](const auto& predicate) {
    const auto count = static_cast<std::size_t>(kLongRange.count());
    if (counter_samples_.size() <= count) return false;
    const auto first = counter_samples_.end() - count;
    return std::equal(first - 1, counter_samples_.end() - 1, first, predicate);
  };
  std::uint32_t mask = 0;
  if (counter_samples_.back().parent_change_count >
      counter_samples_.front().parent_change_count + 4)
    mask |= get_alarm_bit("parent_flapping");
  if (holds_each_minute([](const CounterSample& earlier, const CounterSample& later) {
        return later.authentication_failure_count > earlier.authentication_failure_count;
      }))
    mask |= get_alarm_bit("authentication_failing");
  if (holds_each_minute([](const CounterSample& earlier, const CounterSample& later) {
        return 100 * (later.matched_timestamp_count - earlier.matched_timestamp_count) <
               95 * (later.requested_timestamp_count - earlier.requested_timestamp_count);
      }))
    mask |= get_alarm_bit("timestamps_lost");
  if (const std::size_t count = counter_samples_.size();
      count > 1 && counter_samples_[count - 1].missing_ethernet_timestamp_count >
                       counter_samples_[count - 2].missing_ethernet_timestamp_count + 60)
    mask |= get_alarm_bit("ethernet_port_failing");
  return mask;
}

ReportedState ReportPublisher::describe_state(MonotonicTime now, const NodeStatus& status) const {
  ReportedState state{.state = status.clock.state,
                      .reason = encode_condition(status.reason),
                      .is_relay = status.role == Role::kRelay,
                      .alarm_mask = compute_counter_alarms(),
                      .bound_ns = round_up_to_float(std::ceil(status.clock.bound_ns))};
  if (!std::ranges::all_of(status.ethernet_ports, &EthernetPortStatus::has_link))
    state.alarm_mask |= get_alarm_bit("ethernet_port_failing");
  if (const auto& reference = status.local_reference) {
    state.has_reference = true;
    state.has_usable_reference = reference->condition == SourceCondition::kUsable;
    state.follows_reference = state.has_usable_reference && status.find_active_parent() == nullptr;
    state.disputes_reference = reference->condition == SourceCondition::kDisputed;
  }
  for (const LinkHistory& link : links_) {
    const ParentStatus* parent = find_parent(status, link.config);
    if (parent != nullptr && parent->active)
      state.active_link_index = static_cast<std::uint8_t>(state.links.size());
    state.links.push_back(
        {compute_address_checksum(link.config.endpoint.address), encode_condition(link.condition),
         now - link.condition_time >= kLongRange, compute_median(link.offsets_ns),
         round_up_to_float(parent != nullptr ? parent->bound_ns.value_or(kUnknown) : kUnknown)});
  }
  return state;
}

void ReportPublisher::post_details(MonotonicTime now, const DaemonConfig& config,
                                   const NodeStatus& status) {
  outbox_.post_section(kNodeSectionIndex, encode_node_section(generation_, config));
  for (std::size_t link_index = 0; link_index < kMaxReportedLinkCount; ++link_index) {
    const auto index = static_cast<std::uint8_t>(kFirstLinkSectionIndex + link_index);
    Section section;
    if (link_index < links_.size()) {
      const LinkHistory& link = links_[link_index];
      const bool has_range = now - link.start_time >= kLongRange;
      if (const ParentStatus* parent = find_parent(status, link.config)) {
        section = encode_link_section({index, generation_}, link.config, *parent,
                                      has_range ? std::ranges::min(link.min_bounds_ns) : kUnknown);
      }
    }
    outbox_.post_section(index, std::move(section));
  }
  next_detail_time_ = now + kDetailInterval;
}

void ReportPublisher::update_report(MonotonicTime now, const DaemonConfig& config,
                                    const NodeStatus& status, const RuntimeCounters& counters,
                                    const std::map<std::string, std::string>& alarms) {
  bool is_changed =
      config.digest.digest != digest_ || config.digest.limits_edit_time_ms != edit_time_ms_;
  if (is_changed) adopt_config(now, config);
  if (now >= next_minute_time_) {
    next_minute_time_ = now + 1min;
    counter_samples_.push_back(
        {status.parent_change_count, status.port.authentication_failure_count,
         counters.requested_transmit_timestamp_count, counters.matched_transmit_timestamp_count});
    for (const EthernetPortStatus& port : status.ethernet_ports) {
      counter_samples_.back().missing_ethernet_timestamp_count +=
          port.server.missing_timestamp_count;
    }
    for (LinkHistory& link : links_) link.min_bounds_ns.push_back(kInfinity);
  }
  // The margin tolerates a timer that was late for the previous call.
  const bool is_new_second = now >= next_second_time_;
  if (is_new_second) next_second_time_ = now + kReportInterval * 3 / 4;
  for (LinkHistory& link : links_) {
    if (const ParentStatus* parent = find_parent(status, link.config))
      is_changed |= record_link(now, *parent, is_new_second, link);
  }
  if (is_changed) ++generation_;
  if (is_changed || now >= next_detail_time_) post_details(now, config, status);
  ReportedState state = describe_state(now, status);
  for (const auto& [name, message] : alarms) state.alarm_mask |= get_alarm_bit(name);
  outbox_.post_section(kStateSectionIndex, encode_state(generation_, state));
}

}  // namespace synctree
