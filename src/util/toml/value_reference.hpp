// Private to this library, so that its users do not compile toml++.
#pragma once

#include <toml++/toml.h>

#include <string>
#include <unordered_set>

#include "util/toml/toml_reader.hpp"

namespace synctree {

using TomlNodeSet = std::unordered_set<const toml::node*>;

struct TomlValue::Reference {
  const toml::node* node;
  /// Gives the file and line: `node` itself, or the enclosing table if the key is absent.
  const toml::node* location;
  std::string key_path;
  TomlNodeSet* known_nodes;
};

[[nodiscard]] std::string join_key_path(std::string_view table_path, std::string_view key);
[[noreturn]] void throw_located_error(const toml::source_region& source, std::string_view message);

}  // namespace synctree
