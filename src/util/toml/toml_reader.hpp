// Strict TOML reading. Every error names the file, line and key:
//   synctreed.toml:14: parent[1].max_asymmetry_ns must be >= 0, got -40
#pragma once

#include <concepts>
#include <cstddef>
#include <cstdint>
#include <initializer_list>
#include <limits>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "util/input_file.hpp"

namespace synctree {

/// Inclusive limits on a number.
struct NumberRange {
  double min = std::numeric_limits<double>::lowest();
  double max = std::numeric_limits<double>::max();
};

class TomlTable;

/// A view of one value, valid while its document is unchanged. A conversion throws `InputError`
/// if the value has another type or is out of range.
class TomlValue {
 public:
  [[nodiscard]] bool is_array() const;
  [[nodiscard]] bool is_table() const;
  [[nodiscard]] bool is_string() const;
  [[nodiscard]] bool is_boolean() const;

  /// Accepts an integer or a finite float.
  [[nodiscard]] double to_number(NumberRange range = {}) const;
  /// `range` is narrowed to the values of `Integer`.
  template <std::integral Integer = std::int64_t>
  [[nodiscard]] Integer to_integer(NumberRange range = {}) const {
    using Limits = std::numeric_limits<Integer>;
    return static_cast<Integer>(
        to_int64({std::max(range.min, static_cast<double>(Limits::min())),
                  std::min(range.max, static_cast<double>(Limits::max()))}));
  }
  [[nodiscard]] bool to_boolean() const;
  [[nodiscard]] std::string to_string() const;
  [[nodiscard]] std::vector<TomlValue> to_array() const;
  [[nodiscard]] TomlTable to_table() const;

  /// Returns the member of `choices` that this string names.
  template <typename Choice>
  [[nodiscard]] Choice to_choice(
      std::initializer_list<std::pair<std::string_view, Choice>> choices) const {
    std::vector<std::string_view> names;
    for (const auto& choice : choices) names.push_back(choice.first);
    return std::data(choices)[find_choice_index(names)].second;
  }

  /// Returns the index of this string in `names`.
  [[nodiscard]] std::size_t find_choice_index(const std::vector<std::string_view>& names) const;

  /// Returns the name of the file that defines this value.
  [[nodiscard]] std::string get_source_name() const;

  /// Throws `InputError` with the text "FILE:LINE: KEY `predicate`".
  [[noreturn]] void throw_error(std::string_view predicate) const;

 private:
  friend class TomlDocument;
  friend class TomlTable;
  struct Reference;

  explicit TomlValue(Reference reference);
  [[nodiscard]] std::int64_t to_int64(NumberRange range) const;
  [[noreturn]] void throw_type_error(std::string_view expected_type) const;

  std::shared_ptr<const Reference> reference_;
};

/// Reads a value of `Enum`, from 0 to `last_value`, by the name that `to_string` gives it.
template <typename Enum>
[[nodiscard]] Enum read_enum(const TomlValue& value, Enum last_value) {
  std::vector<std::string_view> names;
  for (int index = 0; index <= static_cast<int>(last_value); ++index) {
    names.emplace_back(to_string(static_cast<Enum>(index)));
  }
  return static_cast<Enum>(value.find_choice_index(names));
}

/// A view of one table. Each lookup marks its key as known, see `reject_unknown_keys`.
class TomlTable {
 public:
  [[nodiscard]] std::optional<TomlValue> find_value(std::string_view key) const;
  /// Throws `InputError` if `key` is absent.
  [[nodiscard]] TomlValue get_value(std::string_view key) const;
  /// Returns every key with its value, sorted by key.
  [[nodiscard]] std::vector<std::pair<std::string, TomlValue>> list_entries() const;

  [[nodiscard]] double get_number(std::string_view key, double default_value,
                                  NumberRange range = {}) const;
  template <std::integral Integer>
  [[nodiscard]] Integer get_integer(std::string_view key, Integer default_value,
                                    NumberRange range = {}) const {
    const auto value = find_value(key);
    return value ? value->to_integer<Integer>(range) : default_value;
  }
  [[nodiscard]] bool get_boolean(std::string_view key, bool default_value) const;
  [[nodiscard]] std::string get_string(std::string_view key, std::string_view default_value) const;
  [[nodiscard]] std::optional<double> find_number(std::string_view key,
                                                  NumberRange range = {}) const;
  /// Returns an empty array if `key` is absent.
  [[nodiscard]] std::vector<TomlValue> get_array(std::string_view key) const;
  /// Returns an empty table if `key` is absent.
  [[nodiscard]] TomlTable get_table(std::string_view key) const;

  /// Throws `InputError` with the text "FILE:LINE: TABLE.`key` `predicate`". `key` may be absent.
  [[noreturn]] void throw_error(std::string_view key, std::string_view predicate) const;

 private:
  friend class TomlValue;
  explicit TomlTable(TomlValue value) : value_(std::move(value)) {}

  TomlValue value_;
};

class TomlDocument {
 public:
  /// Throws `InputError` if the file is unreadable, larger than `max_size` bytes or not TOML.
  [[nodiscard]] static TomlDocument load_file(const std::string& path, std::size_t max_size);
  /// `source_name` stands for the file name in errors.
  [[nodiscard]] static TomlDocument parse_text(std::string_view text, std::string_view source_name);

  TomlDocument(TomlDocument&& other) noexcept;
  TomlDocument& operator=(TomlDocument&& other) noexcept;
  ~TomlDocument();

  /// Replaces keys with those of `overrides`; values keep their file and line. Tables are merged
  /// key by key for `merge_depth` levels below the root, and replaced whole below that.
  void apply_overrides(TomlDocument overrides, int merge_depth);

  [[nodiscard]] TomlTable get_root() const;
  /// Returns the keys and values as TOML, whatever the order, comments and spacing of the source.
  [[nodiscard]] std::string format_text() const;
  /// Throws `InputError` for a key, at any depth, that no lookup has asked for. Call it last.
  void reject_unknown_keys() const;

 private:
  struct Contents;
  explicit TomlDocument(std::unique_ptr<Contents> contents);

  std::unique_ptr<Contents> contents_;
};

}  // namespace synctree
