#include "store/state_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <filesystem>
#include <nlohmann/json.hpp>

#include "util/file_descriptor.hpp"
#include "util/file_writer.hpp"
#include "util/input_file.hpp"

template <typename Value>
struct nlohmann::adl_serializer<std::optional<Value>> {
  static void to_json(json& output, const std::optional<Value>& value) {
    output = value ? json(*value) : json();
  }
  static void from_json(const json& input, std::optional<Value>& value) {
    value = input.is_null() ? std::nullopt : std::optional{input.get<Value>()};
  }
};

namespace synctree {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(OscillatorLimits, max_offset_ppb, max_drift_ppb_per_s,
                                   max_wander_ppb)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(PathLimits, max_asymmetry_ns, min_round_trip_ns,
                                                floor_window_s, max_correction_error_ppm,
                                                max_asymmetry_change_ns, max_round_trip_change_ns)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ThirdPartyLimits, max_error_ns, no_synctree_ancestor,
                                   tai_offset_s, clock, holdover_budget_ns, max_steering_ppb)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ParentDeclarations, source_key, interface_name, path,
                                   delay_asymmetry_ns, third_party)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Declarations, port, oscillator, max_timestamp_error_ns,
                                   max_reference_error_ns, parents)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Interval, low, high)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DriverLimits, resolution_ppb, keeps_adjustment)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SourceLimits, oscillator, max_timestamp_error_ns,
                                                path, delay_asymmetry_ns, max_error_ns,
                                                max_steering_ppb, allows_holdover, tai_offset_s,
                                                remote_clock, holdover_budget_ns,
                                                no_synctree_ancestor, driver)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Refusal, offset_ns, margin_ns, has_new_margin)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LoweredFloor, min_round_trip_ns, max_round_trip_ns)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LimitSummary, digest, process_id, lacks_record)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SourceEvidence, key, limits, revocation_count,
                                                refusal, lowered_floor, has_answered, limit_summary)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BankEvidence, withdrawal_count, revocation_count, sources)

namespace {

constexpr int kStateFileVersion = 1;
constexpr std::size_t kMaxStateFileSize = 1 << 20;
/// No reply is accepted after a longer time, and larger values would lose precision.
constexpr double kMaxDelayNs = 2e9;

template <typename Number>
Number read_number(const nlohmann::json& object, const char* key, Interval range) {
  const auto value = object.find(key);
  if (value == object.end() || !value->is_number() || !range.contains(value->get<double>())) {
    throw InputError(fmt::format("{} must be a number from {} to {}", key, range.low, range.high));
  }
  return value->get<Number>();
}

Interval parse_survey(const nlohmann::json& json) {
  const auto floor_ns = read_number<double>(json, "floor_ns", {0, kMaxDelayNs});
  return {floor_ns, read_number<double>(json, "lowest_round_trip_ns", {floor_ns, kMaxDelayNs})};
}

nlohmann::json format_survey(Interval range_ns) {
  return {{"floor_ns", range_ns.low}, {"lowest_round_trip_ns", range_ns.high}};
}

nlohmann::json format_route(const RouteCalibration& route) {
  nlohmann::json entry = format_survey(route.round_trip_ns);
  entry["min_downstream_delay_ns"] = route.min_delay_ns[kDownstream];
  entry["min_upstream_delay_ns"] = route.min_delay_ns[kUpstream];
  entry["source_keys"] = route.source_keys;
  entry["queueing_ns"] = route.queueing_ns;
  return entry;
}

/// Throws unless `object` has each key of `expected`. An earlier version omits `optional_keys`, and
/// a later one may add keys. Only a damaged name gives both a missing key and an unknown one.
void check_keys(const nlohmann::json& object, const nlohmann::json& expected,
                std::initializer_list<std::string_view> optional_keys) {
  bool has_unknown_key = false;
  for (const auto& item : object.items()) has_unknown_key |= !expected.contains(item.key());
  for (const auto& item : expected.items()) {
    if (!object.contains(item.key()) &&
        (has_unknown_key || std::ranges::count(optional_keys, item.key()) == 0))
      throw InputError(fmt::format("key {} is missing", item.key()));
  }
}

void check_path_keys(const nlohmann::json& owner) {
  check_keys(owner.at("path"), PathLimits{}, {"max_round_trip_change_ns"});
}

void check_evidence_keys(const nlohmann::json& evidence) {
  if (evidence.is_null()) return;
  for (const nlohmann::json& source : evidence.at("sources")) {
    check_keys(source, SourceEvidence{}, {"limit_summary"});
    if (const nlohmann::json& limits = source.at("limits"); !limits.is_null()) {
      check_keys(limits, SourceLimits{}, {"holdover_budget_ns", "no_synctree_ancestor", "driver"});
      check_path_keys(limits);
    }
  }
}

RouteCalibrations parse_calibrations(const nlohmann::json& json) {
  if (!json.is_array()) throw InputError("calibrations must be arrays");
  RouteCalibrations routes;
  for (const nlohmann::json& route : json) {
    nlohmann::json known_route = route;
    for (const char* key : {"is_current", "gap_range_ns", "tracked_gap_ns"}) known_route.erase(key);
    check_keys(known_route, format_route({}), {"source_keys", "queueing_ns"});
    const Interval range_ns{-kMaxDelayNs, kMaxDelayNs};
    routes.push_back({parse_survey(route),
                      {read_number<double>(route, "min_downstream_delay_ns", range_ns),
                       read_number<double>(route, "min_upstream_delay_ns", range_ns)},
                      route.value("source_keys", SourceKeys{}),
                      route.value("queueing_ns", 0.0)});
    if (routes.back().compute_asymmetry_ns().get_width() < -1)
      throw InputError("the delays of a calibration must add up to at most its floor_ns");
  }
  return routes;
}

}  // namespace

// Each save creates an inode, and no copy keeps both its number and its creation time. The device
// number is left out, because it can change at a boot.
std::string read_file_id(const std::string& path) {
  struct statx status {};
  check_system_call(statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &status),
                    "cannot stat " + path);
  return fmt::format("{}:{}.{:09}", status.stx_ino, status.stx_btime.tv_sec,
                     status.stx_btime.tv_nsec);
}

std::string format_state_file(const SavedState& state, const std::string& file_id) {
  nlohmann::json surveys = nlohmann::json::object();
  for (const auto& [endpoint, range_ns] : state.surveys_ns)
    surveys[endpoint] = format_survey(range_ns);
  nlohmann::json json{
      {"version", kStateFileVersion}, {"frequency_ppb", state.frequency_ppb}, {"surveys", surveys}};
  for (const auto& [endpoint, routes] : state.calibrations) {
    for (const RouteCalibration& route : routes)
      json["calibrations"][endpoint].push_back(format_route(route));
  }
  json["declarations"] = state.declarations;
  json["evidence"] = state.evidence;
  json["file_id"] = file_id;
  return json.dump() + '\n';
}

SavedState parse_state_file(std::string_view text, double max_offset_ppb,
                            const std::string& file_id) try {
  auto json = nlohmann::json::parse(text, nullptr, false);
  if (!json.is_object()) throw InputError("the file is not a JSON object");
  if (json["version"] != kStateFileVersion) {
    throw InputError(fmt::format("version must be {}", kStateFileVersion));
  }
  SavedState state{.frequency_ppb = read_number<double>(json, "frequency_ppb",
                                                        {-max_offset_ppb, max_offset_ppb})};
  // The "floors" of releases up to 0.4.0 are no surveys, so nothing may rest on them.
  for (const auto& survey : json["surveys"].items())
    state.surveys_ns[survey.key()] = parse_survey(survey.value());
  for (const auto& routes : json["calibrations"].items())
    state.calibrations[routes.key()] = parse_calibrations(routes.value());
  json["declarations"].get_to(state.declarations);
  if (state.declarations) std::ranges::for_each(json["declarations"]["parents"], check_path_keys);
  check_evidence_keys(json["evidence"]);
  json["evidence"].get_to(state.evidence);
  // Every release that writes `evidence` also writes `file_id`.
  state.has_current_measurements = state.evidence && !json.contains("file_id");
  state.is_copy = state.has_current_measurements || json.value("file_id", file_id) != file_id;
  return state;
} catch (const nlohmann::json::exception& error) {
  throw InputError(error.what());
}

std::optional<SavedState> load_state_file(const std::string& path, double max_offset_ppb) {
  if (std::error_code error; !std::filesystem::exists(path, error) && !error) return std::nullopt;
  reject_special_file(path);
  const std::string text = read_input_file(path, kMaxStateFileSize);
  return parse_state_file(text, max_offset_ppb, read_file_id(path));
}

void save_state_file(const std::string& path, const SavedState& state) {
  generate_file_durably(path, [&](const std::filesystem::path& new_path) {
    return format_state_file(state, read_file_id(new_path));
  });
}

bool extend_state_file(const std::string& path, const SavedState& state) try {
  unlink((path + ".new").c_str());  // The remains of a failed save can hold the last free blocks.
  const std::size_t size = format_state_file(state, read_file_id(path)).size();
  const std::string padding(size - std::min<std::size_t>(size, std::filesystem::file_size(path)),
                            ' ');
  const FileDescriptor file = open_file(path, O_WRONLY | O_APPEND | O_NONBLOCK | O_NOFOLLOW);
  return write(file.get(), padding.data(), padding.size()) == std::ssize(padding);
} catch (const std::system_error&) {
  return false;
}

bool overwrite_state_file(const std::string& path, const SavedState& state) try {
  overwrite_file_durably(path, format_state_file(state, read_file_id(path)));
  return true;
} catch (const std::system_error&) {
  return false;
}

}  // namespace synctree
