#include "store/state_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/crc.hpp>
#include <cmath>
#include <filesystem>

#include "ptp/wire/version_1_adapter.hpp"
#include "store/record_json.hpp"
#include "store/released_checkpoint.hpp"
#include "util/file_descriptor.hpp"
#include "util/file_writer.hpp"
#include "util/input_file.hpp"

namespace synctree {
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

/// The keys that an earlier release may omit.
constexpr auto kAddedKeys = std::to_array<std::string_view>(
    {"source_keys", "queueing_ns", "holdover_budget_ns", "no_synctree_ancestor", "driver",
     "frequency_reference", "max_round_trip_change_ns", "cooling_allowance_ns", "premises",
     "is_adoptable", "is_corroborated", "has_jumped", "conflicting_keys", "explained_ns",
     "max_shift_exponent", "reset_count"});

/// Throws unless `value` has each key of `expected`, at any depth. A later release may add keys,
/// and only a damaged name gives both a missing key and an unknown one.
void check_keys(const nlohmann::json& value, const nlohmann::json& expected) {
  if (expected.is_array()) {
    for (std::size_t index = 0; index < expected.size(); ++index)
      check_keys(value.at(index), expected[index]);
  }
  if (!expected.is_object()) return;
  bool has_unknown_key = false;
  for (const auto& item : value.items()) has_unknown_key |= !expected.contains(item.key());
  for (const auto& item : expected.items()) {
    if (value.contains(item.key())) {
      check_keys(value[item.key()], item.value());
    } else if (has_unknown_key || std::ranges::count(kAddedKeys, item.key()) == 0) {
      throw InputError(fmt::format("key {} is missing", item.key()));
    }
  }
}

template <typename Section>
void read_section(const nlohmann::json& json, std::optional<Section>& section) {
  json.get_to(section);
  check_keys(json, section);
}

/// Converts the section `evidence` of release 0.7.0 to the sections `integrity` and `edits`.
void migrate_evidence(nlohmann::json& json) {
  nlohmann::json& evidence = json["integrity"] = json["evidence"];
  evidence.erase("revocation_count");
  for (nlohmann::json& source : evidence.at("sources")) {
    const nlohmann::json count = source.at("revocation_count");
    nlohmann::json summary = source["limit_summary"];
    if (summary.is_null()) summary = {{"digest", 0}, {"process_id", 0}, {"lacks_record", false}};
    source.erase("revocation_count");
    source.erase("limit_summary");
    if (count.is_null()) continue;
    source["premises"] = ParentPremises::from_first(layout::version_1::make_premises(
        read_field<std::uint8_t>(count), read_field<std::uint32_t>(summary.at("digest")),
        read_field<std::uint16_t>(summary.at("process_id")), summary.at("lacks_record") != true));
  }
  json["edits"] = kReleasedEditRecord;
}

RouteCalibrations parse_calibrations(const nlohmann::json& json) {
  if (!json.is_array()) throw InputError("calibrations must be arrays");
  RouteCalibrations routes;
  for (const nlohmann::json& route : json) {
    nlohmann::json known_route = route;
    for (const char* key : {"is_current", "gap_range_ns", "tracked_gap_ns"}) known_route.erase(key);
    check_keys(known_route, format_route({}));
    const Interval range_ns{-kMaxDelayNs, kMaxDelayNs};
    routes.push_back({parse_survey(route),
                      {read_number<double>(route, "min_downstream_delay_ns", range_ns),
                       read_number<double>(route, "min_upstream_delay_ns", range_ns)},
                      read_field<SourceKeys>(route.value("source_keys", nlohmann::json::array())),
                      route.value("queueing_ns", 0.0)});
    if (routes.back().compute_asymmetry_ns().get_width() < -1)
      throw InputError("the delays of a calibration must add up to at most its floor_ns");
  }
  return routes;
}

constexpr const char* kDigestKey = "digest";

std::uint32_t compute_digest(const Declarations& declarations) {
  const std::string text = nlohmann::json(declarations).dump();
  boost::crc_32_type checksum;
  checksum.process_bytes(text.data(), text.size());
  return checksum.checksum();
}

std::string make_digest_path(const std::string& path) { return path + '.' + kDigestKey; }

/// Null if neither the file nor the symbolic link beside it has one.
nlohmann::json read_digest(const std::string& path) {
  auto json = nlohmann::json::parse(read_input_file(path, kMaxStateFileSize), nullptr, false);
  if (json.is_object() && json.contains(kDigestKey)) return json[kDigestKey];
  std::error_code error;
  const std::string target = std::filesystem::read_symlink(make_digest_path(path), error);
  return error ? nlohmann::json{} : nlohmann::json::parse(target, nullptr, false);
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
  json["integrity"] = state.evidence;
  json["edits"] = state.edits;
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
  if (!json["evidence"].is_null()) migrate_evidence(json);
  read_section(json["declarations"], state.declarations);
  read_section(json["integrity"], state.evidence);
  read_section(json["edits"], state.edits);
  // Every release that writes evidence also writes `file_id`.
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
  unlink(make_digest_path(path).c_str());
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

bool mark_legacy_file(const std::string& path, const SavedState& measurements,
                      const Declarations& declarations) try {
  const nlohmann::json digest = read_digest(path);
  if (digest == compute_digest(declarations)) return true;
  // A symbolic link needs no data block, which a copy-on-write file system needs for any write.
  if (digest.is_null() && symlink(std::to_string(compute_digest(declarations)).c_str(),
                                  make_digest_path(path).c_str()) == 0) {
    return true;
  }
  auto json = nlohmann::json::parse(format_state_file(measurements));
  for (const char* key : {"declarations", "integrity", "edits", "file_id"}) json.erase(key);
  json[kDigestKey] = compute_digest(declarations);
  overwrite_file_durably(path, json.dump() + '\n');
  return true;
} catch (const std::runtime_error&) {
  return false;
}

bool matches_legacy_file(const std::string& path, const Declarations& declarations) {
  const nlohmann::json digest = read_digest(path);
  return digest.is_null() || digest == compute_digest(declarations);
}

bool overwrite_state_file(const std::string& path, const SavedState& state) try {
  overwrite_file_durably(path, format_state_file(state, read_file_id(path)));
  return true;
} catch (const std::system_error&) {
  return false;
}

}  // namespace synctree
