// Shows how a node would do on a recorded link, and what to declare for it. See docs/replay.md.
#pragma once

#include "lab/replay/link_replay.hpp"
#include "lab/replay/path_suggestion.hpp"
#include "ptp/session/parent_config.hpp"

namespace synctree::lab {

struct ReplayOptions {
  std::string input_path;
  std::string capture_filter;
  PathLimits path;
  OscillatorLimits local_oscillator;
  OscillatorLimits parent_oscillator = ThirdPartyLimits{}.clock;
  double max_timestamp_error_ns = 50;  ///< At each end.
  double phase_budget_ns = 5000;
  std::optional<std::string> trace_path;
};

struct ReplayedDeclaration {
  std::string name;
  PathLimits path;
  ReplayResult result;
};

struct ReplayReport {
  Recording recording;
  double max_timestamp_error_ns = 0;       ///< At least the recording's resolution.
  std::optional<double> max_asymmetry_ns;  ///< If empty, the bounds leave out asymmetry.
  PathSuggestion suggestion;
  std::vector<ReplayedDeclaration> declarations;  ///< The first one is empty.
};

/// Throws `InputError`.
[[nodiscard]] ReplayReport replay_recording(const ReplayOptions& options);

[[nodiscard]] std::string format_replay_text(const ReplayReport& report);
[[nodiscard]] std::string format_replay_json(const ReplayReport& report);

}  // namespace synctree::lab
