#include "daemon/state_file.hpp"

#include <fmt/format.h>

#include <cmath>
#include <filesystem>
#include <nlohmann/json.hpp>

#include "output/file_writer.hpp"
#include "toml_reader/toml_reader.hpp"

namespace synctree {
namespace {

constexpr int kStateFileVersion = 1;
constexpr std::size_t kMaxStateFileSize = 4096;

}  // namespace

std::string format_state_file(const SavedState& state) {
  return fmt::format("{{\"version\": {}, \"frequency_ppb\": {}}}\n", kStateFileVersion,
                     state.frequency_ppb);
}

SavedState parse_state_file(std::string_view text, double max_offset_ppb) {
  auto json = nlohmann::json::parse(text, nullptr, false);
  if (!json.is_object()) throw InputError("the file is not a JSON object");
  if (json["version"] != kStateFileVersion) {
    throw InputError(fmt::format("version must be {}", kStateFileVersion));
  }
  const nlohmann::json& frequency_ppb = json["frequency_ppb"];
  if (!frequency_ppb.is_number() || std::abs(frequency_ppb.get<double>()) > max_offset_ppb) {
    throw InputError(fmt::format("frequency_ppb must be a number within +/-{}", max_offset_ppb));
  }
  return {frequency_ppb.get<double>()};
}

std::optional<SavedState> load_state_file(const std::string& path, double max_offset_ppb) {
  if (std::error_code error; !std::filesystem::exists(path, error) && !error) return std::nullopt;
  return parse_state_file(read_input_file(path, kMaxStateFileSize), max_offset_ppb);
}

void save_state_file(const std::string& path, const SavedState& state) {
  // No fsync: it can stall the event loop, and a file emptied by a power loss is harmless.
  const std::string temporary_path = path + ".new";
  write_file(temporary_path, format_state_file(state));
  std::filesystem::rename(temporary_path, path);
}

}  // namespace synctree
