// A catalogue of single links for the estimator's benchmark and tests.
#pragma once

#include <span>
#include <string_view>

#include "lab/model/scenario.hpp"

namespace synctree::bench {

/// Each text is a fragment of a scenario file, or the name of a class in link_classes.hpp.
struct LinkCase {
  std::string_view name;
  std::string_view link;
  std::string_view client = "tcxo";
  std::string_view server = "ocxo";
  std::string_view bursts = R"(, burst_down = "cross", burst_up = "cross")";
  /// Starts at 200 s and lasts `event_s`.
  std::string_view event;
  double event_s = 100;
  double rate_hz = 16;
  double duration_s = 420;
  double warmup_s = 150;
};

[[nodiscard]] std::span<const LinkCase> get_link_cases();

/// Throws `std::out_of_range` for an unknown `name`.
[[nodiscard]] LinkCase find_link_case(std::string_view name);

/// Returns a scenario whose only link is that of `link_case`.
[[nodiscard]] lab::Scenario make_scenario(const LinkCase& link_case);

}  // namespace synctree::bench
