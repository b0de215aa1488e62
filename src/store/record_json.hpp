// Converts the records of record_fields.hpp to and from JSON values.
#pragma once

#include <nlohmann/json.hpp>

#include "store/record_fields.hpp"

template <typename Value>
struct nlohmann::adl_serializer<std::optional<Value>> {
  static void to_json(json& output, const std::optional<Value>& value) {
    output = value ? json(*value) : json();
  }
  static void from_json(const json& input, std::optional<Value>& value) {
    value = input.is_null() ? std::nullopt : std::optional{input.get<Value>()};
  }
};

template <typename Clock>
struct nlohmann::adl_serializer<std::chrono::time_point<Clock, synctree::Duration>> {
  using Time = std::chrono::time_point<Clock, synctree::Duration>;

  static void to_json(json& output, Time time) { output = time.time_since_epoch().count(); }
  static void from_json(const json& input, Time& time) {
    time = Time{synctree::Duration{input.get<std::int64_t>()}};
  }
};

namespace synctree {

/// Throws if `input` has a real number where `Value` has an integer. The library would cast it,
/// which is undefined outside the integer's range. A record checks its own members.
template <typename Value>
void check_integers(const nlohmann::json& input) {
  if constexpr (requires { typename Value::mapped_type; }) {
    for (const nlohmann::json& element : input)
      check_integers<typename Value::mapped_type>(element);
  } else if constexpr (requires(Value value) { value.has_value(); }) {
    check_integers<typename Value::value_type>(input);
  } else if constexpr (std::ranges::range<Value> && !std::is_same_v<Value, std::string>) {
    for (const nlohmann::json& element : input) check_integers<typename Value::value_type>(element);
  } else if constexpr (std::is_integral_v<Value> || std::is_enum_v<Value> ||
                       requires { typename Value::rep; }) {
    if (input.is_number_float())
      throw nlohmann::json::type_error::create(302, input.dump() + " must be an integer", &input);
  }
}

template <typename Value>
Value read_field(const nlohmann::json& input) {
  check_integers<Value>(input);
  return input.get<Value>();
}

void to_json(nlohmann::json& output, const Record auto& record) {
  visit_fields(record, [&](const char* name, const auto& field) { output[name] = field; });
}

/// Ignores unknown keys, and leaves the members of missing ones unchanged.
void from_json(const nlohmann::json& input, Record auto& record) {
  const auto& object = input.get_ref<const nlohmann::json::object_t&>();
  visit_fields(record, [&](const char* name, auto& field) {
    const auto entry = object.find(name);
    if (entry == object.end()) return;
    check_integers<std::remove_cvref_t<decltype(field)>>(entry->second);
    entry->second.get_to(field);
  });
}

inline void from_json(const nlohmann::json& input, SourceState& state) {
  const auto read_state = [&]<std::size_t kIndex>(std::in_place_index_t<kIndex>) {
    if (const auto entry = input.find(kSourceStateNames[kIndex]); entry != input.end())
      entry->get_to(state.emplace<kIndex>());
  };
  read_state(std::in_place_index<0>);
  read_state(std::in_place_index<1>);
  read_state(std::in_place_index<2>);
}

inline void from_json(const nlohmann::json& input, TimeSet& set) {
  set = input.get<TimeSetFields>().to_set();
}

}  // namespace synctree
