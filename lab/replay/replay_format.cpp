// The text and JSON forms of a `ReplayReport`.
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "lab/replay/replay.hpp"
#include "path/floor_survey.hpp"
#include "util/json.hpp"

namespace synctree::lab {
namespace {

constexpr std::string_view kRowFormat = "{:<11} {:>12} {:>12} {:>12} {:>12} {:>14}\n";

std::string format_suggestion(const ReplayReport& report) {
  const PathSuggestion& suggestion = report.suggestion;
  std::string text = "\nDeclare for this parent:\n";
  text += report.max_asymmetry_ns
              ? fmt::format("  max_asymmetry_ns = {}  # As given; timestamps cannot show it.\n",
                            *report.max_asymmetry_ns)
              : "  # max_asymmetry_ns: timestamps cannot show it. Add it to the bounds below.\n";
  if (suggestion.min_round_trip_ns) {
    text += fmt::format("  min_round_trip_ns = {:.0f}\n", *suggestion.min_round_trip_ns);
  } else if (report.recording.exchanges.size() < kSurveyExchangeCount) {
    text +=
        fmt::format("  # min_round_trip_ns: a survey needs {} exchanges.\n", kSurveyExchangeCount);
  } else {
    text += "  # min_round_trip_ns: jitter and timestamp errors leave no limit above 0.\n";
  }
  text += suggestion.floor_window_s
              ? fmt::format("  floor_window_s = {}  # Only if the route can change.\n",
                            *suggestion.floor_window_s)
              : "  # floor_window_s: the recording is too short, or rarely near its lowest round "
                "trip.\n";
  return text;
}

std::string format_row(const ReplayedDeclaration& declaration) {
  const auto& [lock, contradiction_count] = declaration.result;
  if (!lock) {
    return fmt::format(kRowFormat, declaration.name, "never", "-", "-", "-", contradiction_count);
  }
  return fmt::format(kRowFormat, declaration.name, fmt::format("{:.1f}", lock->first_lock_s),
                     fmt::format("{:.4f}", lock->locked_ratio), std::ceil(lock->bound_p50_ns),
                     std::ceil(lock->bound_p99_ns), contradiction_count);
}

Json to_json_number(std::optional<double> value) { return value ? Json(*value) : Json(); }

Json build_declaration_json(const ReplayedDeclaration& declaration) {
  const std::optional<LockSummary>& lock = declaration.result.lock;
  const auto get_figure = [&](double LockSummary::*figure) {
    return lock ? Json((*lock).*figure) : Json();
  };
  return {{"first_lock_s", get_figure(&LockSummary::first_lock_s)},
          {"locked_ratio", get_figure(&LockSummary::locked_ratio)},
          {"bound_p50_ns", get_figure(&LockSummary::bound_p50_ns)},
          {"bound_p99_ns", get_figure(&LockSummary::bound_p99_ns)},
          {"contradiction_count", declaration.result.contradiction_count}};
}

}  // namespace

std::string format_replay_text(const ReplayReport& report) {
  const Recording& recording = report.recording;
  std::string text = fmt::format(
      "{} exchanges in {:.1f} s, at {:.3g} Hz, with timestamp errors of up to {} ns\nRound trip: "
      "lowest {:.0f} ns, median {} ns\n",
      recording.exchanges.size(), recording.get_duration_s(),
      1 / to_seconds(recording.exchange_period), report.max_timestamp_error_ns,
      report.suggestion.lowest_round_trip_ns, recording.median_round_trip.count());
  text += format_suggestion(report) + '\n';
  text += fmt::format(kRowFormat, "declaration", "first_lock_s", "locked_ratio", "bound_p50_ns",
                      "bound_p99_ns", "contradictions");
  bool is_contradicted = false;
  for (const ReplayedDeclaration& declaration : report.declarations) {
    text += format_row(declaration);
    is_contradicted |= declaration.result.contradiction_count > 0;
  }
  if (is_contradicted) {
    text +=
        "\nA row with a contradiction has no valid bound: a limit is too tight, a route "
        "became\nshorter, or a clock was stepped or steered.\n";
  }
  return text;
}

std::string format_replay_json(const ReplayReport& report) {
  const Recording& recording = report.recording;
  Json json{{"exchange_count", recording.exchanges.size()},
            {"duration_s", recording.get_duration_s()},
            {"rate_hz", 1 / to_seconds(recording.exchange_period)},
            {"max_timestamp_error_ns", report.max_timestamp_error_ns},
            {"lowest_round_trip_ns", report.suggestion.lowest_round_trip_ns},
            {"median_round_trip_ns", recording.median_round_trip.count()},
            {"max_asymmetry_ns", to_json_number(report.max_asymmetry_ns)},
            {"min_round_trip_ns", to_json_number(report.suggestion.min_round_trip_ns)},
            {"floor_window_s", to_json_number(report.suggestion.floor_window_s)}};
  for (const ReplayedDeclaration& declaration : report.declarations) {
    json["declarations"][declaration.name] = build_declaration_json(declaration);
  }
  return serialize_json(json, 2) + '\n';
}

}  // namespace synctree::lab
