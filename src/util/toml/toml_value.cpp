#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <sstream>

#include "util/toml/value_reference.hpp"

namespace synctree {
namespace {

template <typename Number>
Number check_range(const TomlValue& value, Number number, NumberRange range) {
  if (static_cast<double>(number) < range.min) {
    value.throw_error(fmt::format("must be >= {}, got {}", range.min, number));
  }
  if (static_cast<double>(number) > range.max) {
    value.throw_error(fmt::format("must be <= {}, got {}", range.max, number));
  }
  return number;
}

std::string describe_node(const toml::node& node) {
  if (node.is_table()) return "a table";
  if (node.is_array()) return "an array";
  if (node.is_string()) return fmt::format("{:?}", node.as_string()->get());
  std::ostringstream text;
  text << toml::toml_formatter(node);
  return text.str();
}

}  // namespace

std::string join_key_path(std::string_view table_path, std::string_view key) {
  return table_path.empty() ? std::string(key) : fmt::format("{}.{}", table_path, key);
}

void throw_located_error(const toml::source_region& source, std::string_view message) {
  throw InputError(
      fmt::format("{}:{}: {}", source.path ? *source.path : "", source.begin.line, message));
}

TomlValue::TomlValue(Reference reference)
    : reference_(std::make_shared<const Reference>(std::move(reference))) {}

bool TomlValue::is_array() const { return reference_->node->is_array(); }
bool TomlValue::is_table() const { return reference_->node->is_table(); }
bool TomlValue::is_string() const { return reference_->node->is_string(); }

bool TomlValue::is_boolean() const { return reference_->node->is_boolean(); }

double TomlValue::to_number(NumberRange range) const {
  if (reference_->node->is_integer()) return static_cast<double>(to_int64(range));
  const auto* number = reference_->node->as_floating_point();
  if (number == nullptr) throw_type_error("a number");
  if (!std::isfinite(number->get())) throw_type_error("finite");
  return check_range(*this, number->get(), range);
}

std::int64_t TomlValue::to_int64(NumberRange range) const {
  const auto* integer = reference_->node->as_integer();
  if (integer == nullptr) throw_type_error("an integer");
  return check_range(*this, integer->get(), range);
}

bool TomlValue::to_boolean() const {
  const auto* boolean = reference_->node->as_boolean();
  if (boolean == nullptr) throw_type_error("true or false");
  return boolean->get();
}

std::string TomlValue::to_string() const {
  const auto* text = reference_->node->as_string();
  if (text == nullptr) throw_type_error("a string");
  if (text->get().find('\0') != std::string::npos) throw_error("must not contain a NUL character");
  return text->get();
}

std::vector<TomlValue> TomlValue::to_array() const {
  if (!is_array()) throw_type_error("an array");
  std::vector<TomlValue> elements;
  for (const toml::node& element : *reference_->node->as_array()) {
    auto key_path = fmt::format("{}[{}]", reference_->key_path, elements.size());
    elements.push_back(
        TomlValue({&element, &element, std::move(key_path), reference_->known_nodes}));
  }
  return elements;
}

TomlTable TomlValue::to_table() const {
  if (!is_table()) throw_type_error("a table");
  return TomlTable(*this);
}

std::size_t TomlValue::find_choice_index(const std::vector<std::string_view>& names) const {
  const auto match = std::find(names.begin(), names.end(), to_string());
  if (match == names.end()) throw_type_error(fmt::format("one of {:?}", fmt::join(names, ", ")));
  return static_cast<std::size_t>(match - names.begin());
}

void TomlValue::throw_error(std::string_view predicate) const {
  throw_located_error(reference_->location->source(),
                      fmt::format("{} {}", reference_->key_path, predicate));
}

std::string TomlValue::get_source_name() const { return *reference_->location->source().path; }

void TomlValue::throw_type_error(std::string_view expected_type) const {
  throw_error(fmt::format("must be {}, got {}", expected_type, describe_node(*reference_->node)));
}

std::optional<TomlValue> TomlTable::find_value(std::string_view key) const {
  const auto& table = *value_.reference_;
  const toml::node* node = table.node->as_table()->get(key);
  if (node == nullptr) return std::nullopt;
  table.known_nodes->insert(node);
  return TomlValue({node, node, join_key_path(table.key_path, key), table.known_nodes});
}

TomlValue TomlTable::get_value(std::string_view key) const {
  auto value = find_value(key);
  if (!value) throw_error(key, "is required");
  return *std::move(value);
}

std::vector<std::pair<std::string, TomlValue>> TomlTable::list_entries() const {
  std::vector<std::pair<std::string, TomlValue>> entries;
  for (const auto& [key, node] : *value_.reference_->node->as_table()) {
    entries.emplace_back(key.str(), get_value(key.str()));
  }
  return entries;
}

double TomlTable::get_number(std::string_view key, double default_value, NumberRange range) const {
  return find_number(key, range).value_or(default_value);
}

bool TomlTable::get_boolean(std::string_view key, bool default_value) const {
  const auto value = find_value(key);
  return value ? value->to_boolean() : default_value;
}

std::string TomlTable::get_string(std::string_view key, std::string_view default_value) const {
  const auto value = find_value(key);
  return value ? value->to_string() : std::string(default_value);
}

std::optional<double> TomlTable::find_number(std::string_view key, NumberRange range) const {
  const auto value = find_value(key);
  return value ? std::optional(value->to_number(range)) : std::nullopt;
}

std::vector<TomlValue> TomlTable::get_array(std::string_view key) const {
  const auto value = find_value(key);
  return value ? value->to_array() : std::vector<TomlValue>{};
}

TomlTable TomlTable::get_table(std::string_view key) const {
  if (const auto value = find_value(key)) return value->to_table();
  static const toml::table empty_table;
  const auto& table = *value_.reference_;
  return TomlTable(TomlValue(
      {&empty_table, table.location, join_key_path(table.key_path, key), table.known_nodes}));
}

void TomlTable::throw_error(std::string_view key, std::string_view predicate) const {
  if (const auto value = find_value(key)) value->throw_error(predicate);
  const auto& table = *value_.reference_;
  throw_located_error(table.location->source(),
                      fmt::format("{} {}", join_key_path(table.key_path, key), predicate));
}

}  // namespace synctree
