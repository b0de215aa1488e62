// The readers of a scenario file's sections and what they share. Private to this library.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <string_view>
#include <vector>

#include "lab/model/scenario.hpp"
#include "util/toml/toml_reader.hpp"

namespace synctree::lab {

// Within these limits every time fits in 64 bits and the phase keeps sub-nanosecond precision.
inline constexpr double kMaxTimeS = 30 * 86'400;
inline constexpr double kMaxPhaseNs = 1e14;
inline constexpr double kMaxDelayNs = 60e9;
inline constexpr double kMaxFrequencyPpb = 1e6;

inline constexpr NumberRange kTimeRange{0, kMaxTimeS};
inline constexpr NumberRange kPhaseRange{-kMaxPhaseNs, kMaxPhaseNs};
inline constexpr NumberRange kDelayRange{0, kMaxDelayNs};
inline constexpr NumberRange kProbabilityRange{0, 1};
inline constexpr NumberRange kSignedDelayRange{-kMaxDelayNs, kMaxDelayNs};
inline constexpr NumberRange kSignedFrequencyRange{-kMaxFrequencyPpb, kMaxFrequencyPpb};
inline constexpr NumberRange kFloorWindowRange{1, 1e6};

/// Reads `[low, high]`, or one number that stands for both.
[[nodiscard]] Interval read_interval(const TomlValue& value, NumberRange range);
[[nodiscard]] Interval get_interval(const TomlTable& table, std::string_view key,
                                    Interval default_value, NumberRange range);

/// Reads the name of one of `classes`, which the file defines as `[table_name.NAME]`.
template <typename Class>
[[nodiscard]] ClassIndex read_class_index(const TomlValue& value, const std::vector<Class>& classes,
                                          std::string_view table_name) {
  const std::string name = value.to_string();
  const auto match = std::ranges::find(classes, name, &Class::name);
  if (match == classes.end()) {
    value.throw_error(fmt::format("names an undefined {} class: {:?}", table_name, name));
  }
  return static_cast<ClassIndex>(match - classes.begin());
}

[[nodiscard]] std::optional<ClassIndex> find_burst_class(const TomlTable& table,
                                                         std::string_view key,
                                                         const Scenario& scenario);

/// Appends the class's traces to `scenario`.
[[nodiscard]] LinkClass read_link_class(const std::string& name, const TomlTable& table,
                                        Scenario& scenario);

// Each reader depends on the results of those above it.
void read_classes(const TomlTable& root, Scenario& scenario);
void read_nodes(const TomlTable& root, Scenario& scenario);
void read_events(const TomlTable& root, Scenario& scenario);

}  // namespace synctree::lab
