#include "daemon/metrics/metrics_text.hpp"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <array>
#include <nlohmann/json.hpp>

#include "core/text_format.hpp"
#include "daemon/alarm_set.hpp"

namespace synctree {
namespace {

using prometheus::MetricFamily;
using Labels = std::vector<prometheus::ClientMetric::Label>;

constexpr double kNano = 1e-9;
constexpr const char* kStateHelp = "0 free-running, 1 locked, 2 holdover.";

/// A name that ends in "_total" is a counter, any other a gauge.
struct MetricDefinition {
  const char* name;
  const char* json_pointer;
  const char* help;
  double scale = 1;
};

constexpr auto kNodeMetrics = std::to_array<MetricDefinition>({
    {"bound_seconds", "/bound_ns", "Limit on the time error; absent while free-running.", kNano},
    {"phase_budget_seconds", "/phase_budget_ns", "Largest bound of a locked clock.", kNano},
    {"frequency_offset_ratio", "/frequency_ppb", "Clock rate against the oscillator.", kNano},
    {"clock_class", "/clock_class", "IEEE 1588 clockClass."},
    {"steps_removed", "/steps_removed", "Hops from the grandmaster."},
    {"utc_offset_seconds", "/utc_offset_s", "TAI minus UTC."},
    {"utc_offset_valid", "/utc_offset_valid", "1 if the grandmaster knows the UTC offset."},
    {"leap_seconds", "/leap_s", "Leap second at the end of this UTC day."},
    {"frequency_reference_confirmed", "/frequency_reference_confirmed",
     "1 while a feeder confirms the frequency reference."},
    {"healthy_holdover", "/healthy_holdover",
     "1 if locked to a grandmaster without its reference."},
    {"disputed", "/disputed", "1 if sources or the checkpoint contradict each other."},
    {"serving", "/serving", "1 if the node serves time."},
    {"draining", "/draining", "1 if the node is moving its clients away."},
    {"active_clients", "/active_client_count", "Clients that follow this node."},
    {"standby_clients", "/standby_client_count", "Clients that hold this node as a standby."},
    {"max_clients", "/max_clients", "Limit on active and standby clients together."},
    {"granted_capacity_ratio", "/granted_capacity_ratio",
     "Share of the busiest worker's capacity that its clients need at their base rates."},
    {"radio_rate_limit_hertz", "/radio_rate_limit_hz",
     "Highest exchange rate that the busiest worker allows a radio of normal need."},
    {"radio_timestamp_ratio", "/radio_timestamp_ratio",
     "Share of the replies to radios that get a transmit timestamp."},
    {"rate_need", "/rate_need",
     "Need for exchanges of this node and those below it: 1 low, 2 normal, 3 high."},
    {"exchanges_total", "/counters/exchange_count", "Exchanges with active parents."},
    {"parent_changes_total", "/counters/parent_change_count", "Changes of the active parent."},
    {"received_packets_total", "/counters/received_count", "Packets received."},
    {"sent_packets_total", "/counters/sent_count", "Packets sent."},
    {"malformed_packets_total", "/counters/malformed_count", "Malformed packets dropped."},
    {"wrong_domain_packets_total", "/counters/wrong_domain_count", "Packets of other domains."},
    {"authentication_failures_total", "/counters/authentication_failure_count",
     "Packets that failed authentication."},
    {"unsigned_packets_total", "/counters/unsigned_count",
     "Unsigned packets accepted because authentication is permissive."},
    {"active_key_id", "/active_key_id", "The key that signs; absent without authentication."},
    {"revocation_id", "/revocation_id",
     "The latest revocation in the key file; absent without one."},
    {"replayed_packets_total", "/counters/replay_count", "Replayed packets dropped."},
    {"grants_total", "/counters/grant_count", "Unicast requests granted."},
    {"denials_total", "/counters/denial_count", "Unicast requests denied."},
    {"preemptions_total", "/counters/preemption_count", "Clients cancelled for lack of capacity."},
    {"replies_total", "/counters/reply_count", "Delay requests answered."},
    {"shed_requests_total", "/counters/shed_request_count", "Requests dropped in overload."},
    {"send_failures_total", "/counters/send_failure_count", "Packets that the kernel rejected."},
    {"missing_receive_timestamps_total", "/counters/missing_receive_timestamp_count",
     "Event packets received without a timestamp."},
    {"requested_transmit_timestamps_total", "/counters/requested_transmit_timestamp_count",
     "Transmit timestamps requested."},
    {"matched_transmit_timestamps_total", "/counters/matched_transmit_timestamp_count",
     "Transmit timestamps delivered."},
    {"local_reference_active", "/local_reference/active",
     "1 while the node follows its local reference; absent without one."},
    {"dropped_log_lines_total", "/counters/dropped_log_line_count",
     "Log lines that standard error did not accept."},
});

constexpr auto kSourceMetrics = std::to_array<MetricDefinition>({
    {"source_active", "/active", "1 for the active parent."},
    {"source_key_id", "/key_id", "The key that authenticated the last message, if any."},
    {"source_offset_seconds", "/offset_ns", "The source's time minus the published time.", kNano},
    {"source_bound_seconds", "/bound_ns", "Bound from this source alone.", kNano},
    {"source_round_trip_floor_seconds", "/round_trip_floor_ns", "Lowest measured round trip.",
     kNano},
    {"source_assumed_round_trip_seconds", "/assumed_round_trip_ns",
     "Declared or surveyed round trip that the bound rests on.", kNano},
    {"source_round_trip_to_declare_seconds", "/round_trip_to_declare_ns",
     "Value for min_round_trip_ns; absent without a complete survey.", kNano},
    {"source_asymmetry_to_declare_seconds", "/asymmetry_to_declare_ns",
     "Value for delay_asymmetry_ns; absent without a calibration.", kNano},
    {"source_max_asymmetry_to_declare_seconds", "/max_asymmetry_to_declare_ns",
     "Value for max_asymmetry_ns; absent without a calibration.", kNano},
    {"source_survey_progress_ratio", "/survey_progress_ratio",
     "Completed share of the floor survey; absent without floor_window_s."},
    {"source_floor_window_seconds", "/floor_window_s", "The declared floor_window_s, if any."},
    {"source_floor_lowered", "/floor_lowered", "1 if round trips have refuted min_round_trip_ns."},
    {"source_rate_hertz", "/rate_hz", "Exchanges a second with this source."},
    {"source_requested_rate_hertz", "/requested_rate_hz", "The rate that was asked of it."},
    {"source_exchanges_total", "/exchange_count", "Exchanges with this source."},
    {"source_oscillator_faults_total", "/oscillator_fault_count",
     "Contradictions of the declared oscillator limits."},
    {"source_route_changes_total", "/route_change_count", "Changes of the delay floor."},
});

constexpr auto kEthernetMetrics = std::to_array<MetricDefinition>({
    {"ethernet_link", "/link", "1 while the G.8275.1 port has a link."},
    {"ethernet_clock_class", "/clock_class", "Announced clockClass; absent while not serving."},
    {"ethernet_clock_accuracy", "/clock_accuracy", "Announced clockAccuracy."},
    {"ethernet_clients", "/client_count", "Clients that send delay requests."},
    {"ethernet_received_frames_total", "/received_count", "Frames received."},
    {"ethernet_sent_frames_total", "/sent_count", "Frames sent."},
    {"ethernet_malformed_frames_total", "/malformed_count", "Malformed frames dropped."},
    {"ethernet_wrong_domain_frames_total", "/wrong_domain_count", "Frames of other domains."},
    {"ethernet_authentication_failures_total", "/authentication_failure_count",
     "Frames that failed authentication."},
    {"ethernet_rate_limited_requests_total", "/rate_limited_count", "Delay requests over a limit."},
    {"ethernet_missing_timestamps_total", "/missing_timestamp_count",
     "Event frames of a serving port without a timestamp."},
});

MetricFamily& add_family(std::vector<MetricFamily>& families, const std::string& name,
                         const char* help) {
  using prometheus::MetricType;
  const auto type = name.ends_with("_total") ? MetricType::Counter : MetricType::Gauge;
  return families.emplace_back(MetricFamily{"synctree_" + name, help, type});
}

void add_sample(MetricFamily& family, double value, Labels labels = {}) {
  family.metric.push_back({.label = std::move(labels), .counter = {value}, .gauge = {value}});
}

void add_json_sample(MetricFamily& family, const MetricDefinition& definition, const Json& object,
                     Labels labels = {}) {
  const Json value = object.value(Json::json_pointer(definition.json_pointer), Json());
  if (value.is_null()) return;
  const double number = value.is_boolean() ? value.get<bool>() : value.get<double>();
  add_sample(family, number * definition.scale, std::move(labels));
}

Labels make_labels(const Json& object, std::initializer_list<const char*> keys) {
  Labels labels;
  for (const char* key : keys) {
    if (!object.at(key).is_null()) labels.push_back({key, object.at(key)});
  }
  return labels;
}

void add_state_sample(MetricFamily& family, const Json& clock, const Labels& labels = {}) {
  for (const auto state : {ClockState::kFreeRunning, ClockState::kLocked, ClockState::kHoldover}) {
    if (clock.at("state") == to_string(state)) add_sample(family, static_cast<int>(state), labels);
  }
}

void add_system_clock_families(std::vector<MetricFamily>& families, const Json& clocks) {
  constexpr MetricDefinition kBound{"system_clock_bound_seconds", "/bound_ns",
                                    "Limit on the error of each system clock.", kNano};
  auto& state_family = add_family(families, "system_clock_state", kStateHelp);
  for (const auto& [name, clock] : clocks.items()) {
    add_state_sample(state_family, clock, {{"clock", name}});
  }
  auto& bound_family = add_family(families, kBound.name, kBound.help);
  for (const auto& [name, clock] : clocks.items()) {
    add_json_sample(bound_family, kBound, clock, {{"clock", name}});
  }
}

void add_node_families(std::vector<MetricFamily>& families, const Json& status) {
  add_state_sample(add_family(families, "state", kStateHelp), status);
  add_sample(
      add_family(families, "info", "The node, its source and its reason for not being locked."), 1,
      make_labels(status, {"version", "role", "identity", "parent", "grandmaster", "reason"}));
  add_sample(add_family(families, "assurance_info", "What the bound rests on."), 1,
             make_labels(status, {"assurance"}));
  add_sample(add_family(families, "authentication_info", "Whether authentication is enforced."), 1,
             make_labels(status, {"authentication"}));
  auto& alarm_family = add_family(families, "alarm", "1 for each alarm that is raised.");
  for (const char* name : kAlarmNames) {
    add_sample(alarm_family, status.at("alarms").contains(name) ? 1 : 0, {{"alarm", name}});
  }
  for (const MetricDefinition& definition : kNodeMetrics) {
    add_json_sample(add_family(families, definition.name, definition.help), definition, status);
  }
  if (const Json& reference = status.at("local_reference"); !reference.empty()) {
    add_sample(add_family(families, "local_reference_usable",
                          "1 while the local reference is usable, even if a parent is followed."),
               reference.at("condition") == "usable" ? 1 : 0);
    add_sample(add_family(families, "local_reference_disputed",
                          "1 while the local reference is a falseticker that delivers pulses."),
               reference.at("condition") == "disputed" ? 1 : 0);
  }
}

void add_source_families(std::vector<MetricFamily>& families, const Json& sources) {
  const auto add_info_family = [&](const char* name, const char* help,
                                   std::initializer_list<const char*> keys) {
    auto& family = add_family(families, name, help);
    for (const Json& source : sources) add_sample(family, 1, make_labels(source, keys));
  };
  add_info_family("source_info", "Each parent and its condition.",
                  {"name", "address", "condition"});
  add_info_family("source_assurance_info",
                  "What each parent's bound rests on, and why it is a falseticker.",
                  {"name", "assurance", "falseticker_reason"});
  for (const MetricDefinition& definition : kSourceMetrics) {
    auto& family = add_family(families, definition.name, definition.help);
    for (const Json& source : sources) {
      add_json_sample(family, definition, source, make_labels(source, {"name"}));
    }
  }
}

void add_neighbor_families(std::vector<MetricFamily>& families, const Json& neighbors) {
  constexpr MetricDefinition kBound{"neighbor_bound_seconds", "/bound_ns",
                                    "Limit on the difference from a neighbor's clock.", kNano};
  auto& info_family = add_family(families, "neighbor_info", "Each neighbor and its condition.");
  for (const Json& neighbor : neighbors)
    add_sample(info_family, 1, make_labels(neighbor, {"name", "condition"}));
  auto& bound_family = add_family(families, kBound.name, kBound.help);
  for (const Json& neighbor : neighbors)
    add_json_sample(bound_family, kBound, neighbor, make_labels(neighbor, {"name"}));
}

void add_ethernet_families(std::vector<MetricFamily>& families, const Json& ports) {
  for (const MetricDefinition& definition : kEthernetMetrics) {
    auto& family = add_family(families, definition.name, definition.help);
    for (const Json& port : ports)
      add_json_sample(family, definition, port, make_labels(port, {"interface"}));
  }
}

// One series has all members as labels, which keeps their exact values and a fleet's series few.
void add_labels_sample(MetricFamily& family, const Json& object) {
  Labels labels;
  for (const auto& [key, value] : object.items()) {
    labels.push_back({key, value.is_string() ? value.get<std::string>() : value.dump()});
  }
  add_sample(family, 1, std::move(labels));
}

void add_limits_families(std::vector<MetricFamily>& families, const Json& limits) {
  add_labels_sample(add_family(families, "limits_info", "The node's declared limits."),
                    limits.at("node"));
  auto& family = add_family(families, "source_limits_info", "Each parent's declared path limits.");
  for (const Json& parent : limits.at("parents")) add_labels_sample(family, parent);
}

void add_monitor_families(std::vector<MetricFamily>& families, const Json& summary) {
  constexpr MetricDefinition kError{"monitored_max_error_seconds", "/max_confirmed_error_ns",
                                    "Largest confirmed error of a monitored client.", kNano};
  auto& family = add_family(families, "monitored_clients", "Third-party clients by state.");
  for (const auto& [state, count] : summary.at("counts").items())
    add_sample(family, count, {{"state", state}});
  add_json_sample(add_family(families, kError.name, kError.help), kError, summary);
}

void add_report_families(std::vector<MetricFamily>& families, const Json& summary) {
  constexpr MetricDefinition kBound{"radio_max_bound_seconds", "/max_bound_ns",
                                    "Widest bound in the radios' recent reports.", kNano};
  auto& count_family = add_family(families, "radio_reports", "Client radios by reported state.");
  for (const auto& [state, count] : summary.at("counts").items())
    add_sample(count_family, count, {{"state", state}});
  add_json_sample(add_family(families, kBound.name, kBound.help), kBound, summary);
  add_sample(add_family(families, "radio_address_checksum",
                        "Sum of the CRC-32 of each counted radio's address, modulo 2^32."),
             summary.at("address_checksum"));
  auto& family = add_family(families, "radio_info", "Up to 8 client radios that are not locked.");
  for (const Json& radio : summary.at("exceptions")) add_labels_sample(family, radio);
}

}  // namespace

std::string format_metrics(const Json& status) {
  std::vector<MetricFamily> families;
  if (!status.is_null()) {
    add_node_families(families, status);
    add_system_clock_families(families, status.at("system_clock"));
    add_source_families(families, status.at("sources"));
    add_ethernet_families(families, status.at("ethernet_ports"));
    if (status.contains("neighbors")) add_neighbor_families(families, status.at("neighbors"));
    add_limits_families(families, status.at("limits"));
    add_labels_sample(add_family(families, "config_info", "Digests of the running configuration."),
                      status.at("config"));
    if (status.contains("reports")) add_report_families(families, status.at("reports"));
    if (const Json summary = status.value("monitor", Json()); !summary.is_null())
      add_monitor_families(families, summary);
  }
  add_sample(add_family(families, "up", "1 if the event loop answers."), status.is_null() ? 0 : 1);
  std::erase_if(families, [](const MetricFamily& family) { return family.metric.empty(); });
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace synctree
