// Reads scenario files. docs/scenarios.md defines the format.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "lab/model/scenario.hpp"
#include "util/toml/toml_reader.hpp"

namespace synctree::lab {

/// Each of `overrides` is KEY=VALUE and replaces a top-level key; the last one for a key wins.
/// Throws `InputError`, which names the file, line and key.
[[nodiscard]] Scenario load_scenario(const std::filesystem::path& path,
                                     const std::vector<std::string>& overrides = {});

/// Like `load_scenario`, with `text` as the content of `path`.
[[nodiscard]] Scenario parse_scenario(std::string_view text,
                                      const std::filesystem::path& path = "scenario.toml",
                                      const std::vector<std::string>& overrides = {});

}  // namespace synctree::lab
