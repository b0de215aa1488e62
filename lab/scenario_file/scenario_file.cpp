#include "lab/scenario_file/scenario_file.hpp"

#include "lab/model/neighbor_pairs.hpp"
#include "lab/scenario_file/sections.hpp"

namespace synctree::lab {
namespace {

constexpr std::size_t kMaxFileSize = std::size_t{64} << 20;
constexpr std::size_t kMaxExtendsDepth = 16;
/// A class replaces the inherited class of the same name whole; other classes are kept.
constexpr int kClassMergeDepth = 1;

/// Returns `document`, which is the content of `path`, applied over the files that it extends.
TomlDocument resolve_extends(TomlDocument document, std::filesystem::path path) {
  std::vector<TomlDocument> derived_documents;
  while (const auto extends = document.get_root().find_value("extends")) {
    if (derived_documents.size() == kMaxExtendsDepth) {
      extends->throw_error(
          fmt::format("forms a cycle or a chain of more than {} files", kMaxExtendsDepth));
    }
    path = path.parent_path() / extends->to_string();
    std::string text;
    try {
      reject_special_file(path);
      text = read_input_file(path, kMaxFileSize);
    } catch (const InputError& error) {
      extends->throw_error(fmt::format("cannot be loaded: {}", error.what()));
    }
    derived_documents.push_back(std::move(document));
    document = TomlDocument::parse_text(text, path.string());
  }
  for (; !derived_documents.empty(); derived_documents.pop_back()) {
    document.apply_overrides(std::move(derived_documents.back()), kClassMergeDepth);
  }
  return document;
}

/// Parses KEY=VALUE. VALUE is TOML, except that a word needs no quotes.
TomlDocument parse_override(std::string_view assignment) {
  constexpr std::string_view kWordCharacters =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz_0123456789";
  const std::size_t separator = assignment.find('=');
  const std::string_view key = assignment.substr(0, separator);
  if (separator == std::string_view::npos || key.empty() ||
      key.find_first_not_of(kWordCharacters) != std::string_view::npos || key == "extends") {
    throw InputError(fmt::format(
        "--set must be KEY=VALUE with a top-level key other than extends, got {:?}", assignment));
  }
  const std::string_view value = assignment.substr(separator + 1);
  const bool is_word = value.find_first_of("0123456789") != 0 &&
                       value.find_first_not_of(kWordCharacters) == std::string_view::npos &&
                       value != "true" && value != "false";
  return TomlDocument::parse_text(
      is_word ? fmt::format("{}='{}'", key, value) : std::string(assignment),
      fmt::format("--set {}", key));
}

void read_device_settings(const TomlTable& root, Scenario& scenario) {
  if (const auto timestamping = root.find_value("timestamping")) {
    scenario.timestamping = read_enum(*timestamping, Timestamping::kKernel);
  }
  scenario.steer_phc = root.get_boolean("steer_phc", false);
  scenario.timestamp_quantum_ns =
      root.get_number("timestamp_quantum_ns", scenario.timestamp_quantum_ns, {0, 1e6});
  scenario.timestamp_noise_ns =
      root.get_number("timestamp_noise_ns", scenario.timestamp_noise_ns, {0, 1e6});
  if (const auto nic = root.find_value("nic")) scenario.nic = read_enum(*nic, NicModel::kMacb);
  const NicProfile& nic = get_nic_profile(scenario.nic);
  scenario.transmit_timestamp_slots =
      root.get_integer<std::uint32_t>("transmit_timestamp_slots", nic.timestamp_slot_count);
  scenario.transmit_timestamp_loss =
      root.get_number("transmit_timestamp_loss", 0, kProbabilityRange);
  scenario.transmit_timestamp_delay_ns =
      get_interval(root, "transmit_timestamp_delay_ns", nic.timestamp_delay_ns, kDelayRange);
}

void read_settings(const TomlTable& root, Scenario& scenario) {
  constexpr NumberRange kRateRange{1, 128};
  scenario.duration = from_seconds(root.get_value("duration_s").to_number({1e-3, kMaxTimeS}));
  scenario.warmup = from_seconds(root.get_number("warmup_s", 0, kTimeRange));
  scenario.seed = root.get_integer("seed", scenario.seed);
  scenario.radio_rate_hz = root.get_number("radio_rate_hz", scenario.radio_rate_hz, kRateRange);
  scenario.relay_rate_hz = root.get_number("relay_rate_hz", scenario.relay_rate_hz, kRateRange);
  scenario.radio_scale = root.get_number("radio_scale", scenario.radio_scale, {0, 1e6});
  scenario.phase_budget_ns = root.get_number("phase_budget_ns", scenario.phase_budget_ns, {1, 1e9});
  scenario.initial_offset_ns =
      get_interval(root, "initial_offset_ns", scenario.initial_offset_ns, kPhaseRange);
  scenario.edit_times = root.get_boolean("edit_times", scenario.edit_times);
  scenario.short_exchange = root.get_boolean("short_exchange", scenario.short_exchange);
  if (const auto count = root.find_value("max_radio_processes")) {
    scenario.max_radio_processes = count->to_integer<std::uint32_t>();
  }
  if (const auto port = root.find_value("metrics_port")) {
    scenario.metrics_port = port->to_integer<std::uint16_t>({.min = 1});
  }
  scenario.authentication = root.get_boolean("authentication", false);
  scenario.commissioned = root.get_boolean("commissioned", false);
  scenario.round_trip_slack_ns =
      root.get_number("round_trip_slack_ns", scenario.round_trip_slack_ns, kDelayRange);
  scenario.round_trip_slack_ppm = root.get_number("round_trip_slack_ppm", 0, {0, 1e6});
  scenario.peer_floor_window_s = root.find_number("peer_floor_window_s", kFloorWindowRange);
  read_device_settings(root, scenario);
}

}  // namespace

Scenario parse_scenario(std::string_view text, const std::filesystem::path& path,
                        const std::vector<std::string>& overrides) {
  TomlDocument document = resolve_extends(TomlDocument::parse_text(text, path.string()), path);
  for (const std::string& assignment : overrides) {
    document.apply_overrides(parse_override(assignment), kClassMergeDepth);
  }
  const TomlTable root = document.get_root();
  // Marks the keys as known. synctree-fleet reads the second from a classes file.
  for (const char* key : {"extends", "settings", "derived_keys", "scrape_radios"})
    std::ignore = root.find_value(key);
  Scenario scenario{.name = path.stem(), .source = document.format_text()};
  read_settings(root, scenario);
  read_classes(root, scenario);
  if (scenario.radio_scale < 1 && root.find_value("event")) {
    // Only the full set of radios shows whether a pattern without a match is an error.
    Scenario full_scenario = scenario;
    full_scenario.radio_scale = 1;
    read_nodes(root, full_scenario);
    read_events(root, full_scenario);
  }
  read_nodes(root, scenario);
  read_events(root, scenario);
  draw_neighbor_pairs(root.get_integer<std::uint32_t>("neighbor_pairs", 0, {0, 100'000}),
                      root.get_integer<std::uint32_t>("neighbor_max_links", 8, {2, 32}), scenario);
  document.reject_unknown_keys();
  return scenario;
}

Scenario load_scenario(const std::filesystem::path& path,
                       const std::vector<std::string>& overrides) {
  return parse_scenario(read_input_file(path, kMaxFileSize), path, overrides);
}

}  // namespace synctree::lab
