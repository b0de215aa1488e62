// A four-node scenario that tests complete with classes and events.
#pragma once

#include <fmt/format.h>

#include <string>

#include "lab/scenario_file/scenario_file.hpp"

namespace synctree::lab {

inline constexpr NodeIndex kGrandmasterNode = 0;
inline constexpr NodeIndex kFirstRelayNode = 1;
inline constexpr NodeIndex kSecondRelayNode = 2;
inline constexpr NodeIndex kRadioNode = 3;

/// Each member is TOML text.
struct TestScenario {
  std::string settings;
  std::string events;
  std::string reference;   ///< The body of the grandmaster's oscillator class.
  std::string oscillator;  ///< The body of the other nodes' oscillator class.
  std::string link = "floor_ns = [50000, 50000]";
  std::string grandmaster;  ///< More keys of that node, each after a comma.
  std::string first_relay;
  std::string second_relay;
  std::string tables;

  [[nodiscard]] std::string format_text() const {
    return fmt::format(R"(duration_s = 1000
{}
event = [{}]
node = [
  {{ name = "gm", role = "grandmaster", oscillator = "reference" {} }},
  {{ name = "first", role = "relay", oscillator = "local", link = "wire", parents = ["gm", "second"] {} }},
  {{ name = "second", role = "relay", oscillator = "local", link = "wire", parents = ["gm", "first"] {} }},
  {{ name = "radio", role = "radio", oscillator = "local", link = "wire", parents = ["first", "second"], count = 1 }},
]
[oscillator.reference]
{}
[oscillator.local]
{}
[link.wire]
{}
{}
)",
                       settings, events, grandmaster, first_relay, second_relay, reference,
                       oscillator, link, tables);
  }

  [[nodiscard]] Scenario parse_text() const { return parse_scenario(format_text()); }
};

}  // namespace synctree::lab
