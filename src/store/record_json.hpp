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

void to_json(nlohmann::json& output, const Record auto& record) {
  visit_fields(record, [&](const char* name, const auto& field) { output[name] = field; });
}

/// Ignores unknown keys, and leaves the members of missing ones unchanged.
void from_json(const nlohmann::json& input, Record auto& record) {
  const auto& object = input.get_ref<const nlohmann::json::object_t&>();
  visit_fields(record, [&](const char* name, auto& field) {
    if (const auto entry = object.find(name); entry != object.end()) entry->second.get_to(field);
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
