#include "daemon/metrics/status_json.hpp"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "core/text_format.hpp"

namespace synctree {
namespace {

Json encode_number(std::optional<double> number) {
  return number && std::isfinite(*number) ? Json(*number) : Json();
}

Json encode_identity(ClockIdentity identity) {
  return identity != 0 ? Json(format_identity(identity)) : Json();
}

Json encode_key_id(std::uint32_t key_id) { return key_id != 0 ? Json(key_id) : Json(); }

Json encode_reason(SourceCondition reason) {
  return reason != SourceCondition::kUsable ? Json(to_string(reason)) : Json();
}

Json encode_falseticker_reason(FalsetickerReason reason) {
  return reason != FalsetickerReason::kNone ? Json(to_string(reason)) : Json();
}

/// The lowest measured round trip lies above the floor, so only a complete survey gives a value.
std::optional<double> find_round_trip_to_declare(const ParentStatus& parent) {
  if (parent.survey_progress != 1 || !parent.assumed_round_trip_ns) return std::nullopt;
  return std::floor(*parent.assumed_round_trip_ns);
}

Json encode_flags(const TimeProperties& properties) {
  return {{"leap61", properties.leap61},
          {"leap59", properties.leap59},
          {"utc_offset_valid", properties.current_utc_offset_valid},
          {"ptp_timescale", properties.ptp_timescale},
          {"time_traceable", properties.time_traceable},
          {"frequency_traceable", properties.frequency_traceable}};
}

Json encode_reference(const NodeStatus& status) {
  const std::optional<ReferenceStatus>& reference = status.local_reference;
  if (!reference) return Json::object();
  const bool follows_parent = std::ranges::any_of(status.parents, &ParentStatus::active);
  return {{"active", reference->condition == SourceCondition::kUsable && !follows_parent},
          {"condition", to_string(reference->condition)},
          {"falseticker_reason", encode_falseticker_reason(reference->falseticker_reason)},
          {"offset_ns", encode_number(reference->offset_ns)}};
}

Json encode_counters(const NodeStatus& status, const RuntimeCounters& runtime) {
  return {{"exchange_count", status.active_exchange_count},
          {"parent_change_count", status.parent_change_count},
          {"received_count", status.port.received_count},
          {"sent_count", status.port.sent_count},
          {"malformed_count", status.port.malformed_count},
          {"wrong_domain_count", status.port.wrong_domain_count},
          {"authentication_failure_count", status.port.authentication_failure_count},
          {"unsigned_count", status.port.unsigned_count},
          {"replay_count", status.port.replay_count},
          {"grant_count", status.server.grant_count},
          {"denial_count", status.server.denial_count},
          {"preemption_count", status.server.preemption_count},
          {"reply_count", status.server.reply_count},
          {"shed_request_count", runtime.shed_request_count},
          {"raw_frame_count", runtime.raw_frame_count},
          {"raw_request_count", runtime.raw_request_count},
          {"send_failure_count", runtime.send_failure_count},
          {"missing_receive_timestamp_count", runtime.missing_receive_timestamp_count},
          {"requested_transmit_timestamp_count", runtime.requested_transmit_timestamp_count},
          {"matched_transmit_timestamp_count", runtime.matched_transmit_timestamp_count}};
}

}  // namespace

Json encode_source(const ParentStatus& parent) {
  std::optional<double> asymmetry_ns;
  std::optional<double> max_asymmetry_ns;
  if (parent.asymmetry_ns) {
    asymmetry_ns = std::round(parent.asymmetry_ns->get_midpoint());
    max_asymmetry_ns = std::ceil(parent.asymmetry_ns->shift(-*asymmetry_ns).get_magnitude());
  }
  return {{"name", parent.name},
          {"address", parent.address},
          {"identity", encode_identity(parent.identity.clock_identity)},
          {"active", parent.active},
          {"third_party", parent.third_party},
          {"key_id", encode_key_id(parent.key_id)},
          {"condition", to_string(parent.condition)},
          {"falseticker_reason", encode_falseticker_reason(parent.falseticker_reason)},
          {"assurance", to_string(parent.assurance)},
          {"grandmaster", encode_identity(parent.grandmaster.identity)},
          {"clock_class", parent.grandmaster.quality.clock_class},
          {"clock_accuracy", parent.grandmaster.quality.clock_accuracy},
          {"offset_scaled_log_variance", parent.grandmaster.quality.offset_scaled_log_variance},
          {"priority1", parent.grandmaster.priority1},
          {"priority2", parent.grandmaster.priority2},
          {"local_priority", parent.local_priority},
          {"time_source", parent.grandmaster.time_properties.time_source},
          {"utc_offset_s", parent.grandmaster.time_properties.current_utc_offset},
          {"flags", encode_flags(parent.grandmaster.time_properties)},
          {"steps_removed", parent.grandmaster.steps_removed},
          {"rate_hz", parent.rate_hz},
          {"requested_rate_hz", parent.requested_rate_hz},
          {"offset_ns", encode_number(parent.offset_ns)},
          {"bound_ns", encode_number(parent.bound_ns)},
          {"frequency_ppb", encode_number(parent.frequency_ppb)},
          {"round_trip_floor_ns", encode_number(parent.round_trip_floor_ns)},
          {"assumed_round_trip_ns", encode_number(parent.assumed_round_trip_ns)},
          {"round_trip_to_declare_ns", encode_number(find_round_trip_to_declare(parent))},
          {"asymmetry_to_declare_ns", encode_number(asymmetry_ns)},
          {"max_asymmetry_to_declare_ns", encode_number(max_asymmetry_ns)},
          {"survey_progress_ratio", encode_number(parent.survey_progress)},
          {"floor_window_s", encode_number(parent.floor_window_s)},
          {"cooling_allowance_ns", encode_number(parent.cooling_allowance_ns)},
          {"floor_lowered", parent.floor_lowered},
          {"exchange_count", parent.exchange_count},
          {"oscillator_fault_count", parent.oscillator_fault_count},
          {"route_change_count", parent.route_change_count}};
}

Json encode_status(const NodeStatus& status, const RuntimeCounters& counters) {
  Json sources = Json::array();
  for (const ParentStatus& parent : status.parents) sources.push_back(encode_source(parent));
  const ParentStatus* parent = status.find_active_parent();
  const bool has_reason = status.reason != SourceCondition::kUsable;
  const TimeProperties& properties = status.grandmaster.time_properties;
  return {{"role", to_string(status.role)},
          {"identity", encode_identity(status.identity)},
          {"state", to_string(status.clock.state)},
          {"reason", encode_reason(status.reason)},
          {"reason_text", has_reason ? Json(describe_condition(status.reason)) : Json()},
          {"time_ns", status.clock.time.time_since_epoch().count()},
          {"bound_ns", encode_number(std::ceil(status.clock.bound_ns))},
          {"assurance", to_string(status.clock.assurance)},
          {"frequency_ppb", status.clock.frequency_ppb},
          {"parent", parent != nullptr ? Json(parent->name) : Json()},
          {"grandmaster", encode_identity(status.clock.grandmaster)},
          {"clock_class", status.grandmaster.quality.clock_class},
          {"steps_removed", status.grandmaster.steps_removed},
          {"utc_offset_s", properties.current_utc_offset},
          {"utc_offset_valid", properties.current_utc_offset_valid},
          {"leap_s", properties.get_leap_s()},
          {"healthy_holdover", status.clock.has_healthy_holdover},
          {"frequency_reference",
           status.frequency_reference ? Json(to_string(*status.frequency_reference)) : Json()},
          {"frequency_reference_confirmed",
           status.frequency_reference
               ? Json(status.frequency_reference == FrequencyReferenceState::kConfirmed)
               : Json()},
          {"disputed", status.disputed},
          {"serving", status.serving},
          {"draining", status.draining},
          {"active_client_count", status.server.active_client_count},
          {"standby_client_count", status.server.standby_client_count},
          {"granted_capacity_ratio", status.server.granted_capacity_ratio},
          {"radio_timestamp_ratio", status.server.radio_timestamp_ratio},
          {"radio_rate_limit_hz", status.server.radio_rate_limit_hz},
          {"rate_need", static_cast<int>(status.rate_need)},
          {"counters", encode_counters(status, counters)},
          {"local_reference", encode_reference(status)},
          {"sources", std::move(sources)}};
}

Json encode_client(const ClientStatus& client) {
  return {{"address", format_endpoint(client.endpoint)},
          {"identity", encode_identity(client.identity.clock_identity)},
          {"type", !client.session            ? "standard"
                   : client.session->is_relay ? "relay"
                                              : "radio"},
          {"key_id", encode_key_id(client.key_id)},
          {"standby", client.is_standby},
          {"rate_hz", client.rate_hz},
          {"remaining_s", to_seconds(client.remaining_duration)}};
}

Json encode_event(const NodeEvent& event) {
  return {{"state", to_string(event.state)},
          {"reason", encode_reason(event.reason)},
          {"parent", event.parent_name.empty() ? Json() : Json(event.parent_name)},
          {"grandmaster", encode_identity(event.grandmaster)}};
}

}  // namespace synctree
