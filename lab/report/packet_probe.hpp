// Measures pktSelected2wayTE (ITU-T G.8260) as a test set at a radio's port would.
#pragma once

#include <optional>

#include "lab/checker/check_result.hpp"

namespace synctree::lab {

struct ProbeResult {
  std::size_t radio_count = 0;  ///< Those that had a complete selection window.
  std::optional<Extremum> max_abs_error_ns;
};

/// Sends packets of its own through the model of each radio's link to its preferred parent, after
/// the warm-up and while that parent is locked. They carry the parent's recorded time error. In a
/// large run it covers only the radios with the largest time errors.
[[nodiscard]] ProbeResult probe_radio_links(const Scenario& scenario, const CheckResult& result);

}  // namespace synctree::lab
