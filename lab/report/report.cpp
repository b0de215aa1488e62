#include "lab/report/report.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>

#include "lab/report/json_report.hpp"
#include "page_template.hpp"
#include "util/file_writer.hpp"

namespace synctree::lab {

void write_reports(const Scenario& scenario, const RunDescription& run, const CheckResult& result,
                   const std::filesystem::path& output_directory) {
  Json report = build_report(scenario, run, result);
  write_file(output_directory / "report.json", serialize_json(report, 2) + "\n");
  report["charts"] = build_chart_data(scenario, result);
  // Without "<", no text from the scenario can end the script element that holds the data.
  const std::string data = boost::replace_all_copy(serialize_json(report), "<", "\\u003c");
  write_file(output_directory / "report.html",
             boost::replace_first_copy(std::string(kPageTemplate), "REPORT_DATA", data));
}

const char* get_verdict(const RunDescription& run, const CheckResult& result) {
  if (run.void_reason) return "void";
  return result.has_violations() ? "fail" : "pass";
}

int get_exit_status(const RunDescription& run, const CheckResult& result) {
  if (run.void_reason) return kExitVoid;
  return result.has_violations() ? kExitViolation : kExitPass;
}

}  // namespace synctree::lab
