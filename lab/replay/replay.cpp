#include "lab/replay/replay.hpp"

#include <fmt/ostream.h>

#include <algorithm>
#include <system_error>

#include "util/file_writer.hpp"
#include "util/input_file.hpp"

namespace synctree::lab {
namespace {

std::vector<ReplayedDeclaration> list_declarations(const PathLimits& given,
                                                   const PathSuggestion& suggestion) {
  std::vector<ReplayedDeclaration> declarations;
  const auto add_declaration = [&](const char* name, std::optional<double> min_round_trip_ns,
                                   std::optional<double> floor_window_s) {
    if (!min_round_trip_ns && !floor_window_s) return;
    declarations.push_back({name,
                            {given.max_asymmetry_ns.value_or(0), min_round_trip_ns, floor_window_s,
                             given.max_correction_error_ppm}});
  };
  add_declaration("proven", suggestion.min_round_trip_ns, std::nullopt);
  add_declaration("surveyed", std::nullopt, suggestion.floor_window_s);
  if (suggestion.min_round_trip_ns && suggestion.floor_window_s) {
    add_declaration("both", suggestion.min_round_trip_ns, suggestion.floor_window_s);
  }
  add_declaration("given", given.min_round_trip_ns, given.floor_window_s);
  return declarations;
}

/// `trace` may be null.
void replay_declarations(const ReplayOptions& options, std::ostream* trace, ReplayReport& report) {
  const auto make_limits = [&](const PathLimits& path) {
    return LinkLimits{path, options.local_oscillator, options.parent_oscillator,
                      2 * report.max_timestamp_error_ns};
  };
  const auto replay_declaration = [&](ReplayedDeclaration declaration) {
    const auto write_reading = [&](const LinkReading& reading) {
      if (trace == nullptr) return;
      fmt::print(*trace, "{},{:.3f},{},{:.1f},{:.3f}\n", declaration.name, reading.elapsed_s,
                 reading.offset.count(), reading.bound_ns, reading.rate_ppb);
    };
    declaration.result = replay_link(report.recording, make_limits(declaration.path),
                                     options.phase_budget_ns, write_reading);
    report.declarations.push_back(std::move(declaration));
  };
  const PathLimits undeclared{.max_correction_error_ppm = options.path.max_correction_error_ppm};
  replay_declaration({"none", undeclared});
  report.suggestion = suggest_path_limits(report.recording, make_limits(undeclared));
  std::ranges::for_each(list_declarations(options.path, report.suggestion), replay_declaration);
}

}  // namespace

ReplayReport replay_recording(const ReplayOptions& options) {
  ReplayReport report{.recording = load_recording(options.input_path, options.capture_filter),
                      .max_asymmetry_ns = options.path.max_asymmetry_ns};
  report.max_timestamp_error_ns =
      std::max(options.max_timestamp_error_ns, to_nanoseconds(report.recording.resolution));
  if (!options.trace_path) {
    replay_declarations(options, nullptr, report);
    return report;
  }
  if (std::error_code error;
      std::filesystem::equivalent(*options.trace_path, options.input_path, error)) {
    throw InputError("--trace must not name the input file " + options.input_path);
  }
  try {
    stream_to_file(*options.trace_path, [&](std::ostream& trace) {
      trace << "declaration,elapsed_s,offset_ns,bound_ns,rate_ppb\n";
      replay_declarations(options, &trace, report);
    });
  } catch (const std::system_error& error) {
    throw InputError(fmt::format("--trace: {}", error.what()));
  }
  return report;
}

}  // namespace synctree::lab
