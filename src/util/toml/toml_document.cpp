#include <fmt/format.h>

#include <sstream>

#include "util/toml/value_reference.hpp"

namespace synctree {
namespace {

// toml++ recurses once for each component of a dotted key, with no limit of its own.
constexpr int kMaxKeyDepth = 256;

void check_key_depth(std::string_view text, std::string_view source_name) {
  int line_number = 1;
  int dot_count = 0;
  for (const char character : text) {
    if (character == '\n') ++line_number;
    if (character == '\n' || character == ',') dot_count = 0;
    if (character == '.') ++dot_count;
    if ((character == '=' || character == ']') && dot_count > kMaxKeyDepth) {
      throw InputError(fmt::format("{}:{}: a key has more than {} components", source_name,
                                   line_number, kMaxKeyDepth));
    }
  }
}

void merge_tables(toml::table& base, toml::table& overrides, int merge_depth) {
  for (auto&& [key, node] : overrides) {
    auto* base_table = base.get_as<toml::table>(key.str());
    if (merge_depth > 0 && base_table != nullptr && node.is_table()) {
      merge_tables(*base_table, *node.as_table(), merge_depth - 1);
    } else {
      base.insert_or_assign(key, std::move(node));
    }
  }
}

void check_keys(const toml::node& node, const std::string& key_path, const TomlNodeSet& known) {
  if (const auto* table = node.as_table()) {
    for (const auto& [key, child] : *table) {
      const std::string child_path = join_key_path(key_path, key.str());
      if (!known.contains(&child)) throw_located_error(child.source(), "unknown key " + child_path);
      check_keys(child, child_path, known);
    }
  } else if (const auto* array = node.as_array()) {
    for (std::size_t index = 0; index < array->size(); ++index) {
      check_keys((*array)[index], fmt::format("{}[{}]", key_path, index), known);
    }
  }
}

}  // namespace

struct TomlDocument::Contents {
  toml::table root;
  TomlNodeSet known_nodes;
};

TomlDocument::TomlDocument(std::unique_ptr<Contents> contents) : contents_(std::move(contents)) {}
TomlDocument::TomlDocument(TomlDocument&&) noexcept = default;
TomlDocument& TomlDocument::operator=(TomlDocument&&) noexcept = default;
TomlDocument::~TomlDocument() = default;

TomlDocument TomlDocument::load_file(const std::string& path, std::size_t max_size) {
  return parse_text(read_input_file(path, max_size), path);
}

TomlDocument TomlDocument::parse_text(std::string_view text, std::string_view source_name) {
  check_key_depth(text, source_name);
  auto contents = std::make_unique<Contents>();
  try {
    // toml++ gives the root table of an empty text no source location.
    contents->root = toml::parse(std::string(text) + '\n', source_name);
  } catch (const toml::parse_error& error) {
    throw_located_error(error.source(), error.description());
  }
  return TomlDocument(std::move(contents));
}

void TomlDocument::apply_overrides(TomlDocument overrides, int merge_depth) {
  merge_tables(contents_->root, overrides.contents_->root, merge_depth);
  contents_->known_nodes.clear();
}

TomlTable TomlDocument::get_root() const {
  return TomlValue({&contents_->root, &contents_->root, "", &contents_->known_nodes}).to_table();
}

std::string TomlDocument::format_text() const {
  std::ostringstream text;
  text << contents_->root;
  return text.str();
}

void TomlDocument::reject_unknown_keys() const {
  check_keys(contents_->root, "", contents_->known_nodes);
}

}  // namespace synctree
