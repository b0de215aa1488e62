#include <fmt/ranges.h>

#include <boost/algorithm/string/case_conv.hpp>

#include "lab/model/declared_limits.hpp"
#include "lab/report/report.hpp"

namespace synctree::lab {
namespace {

constexpr std::size_t kMaxPrintedViolations = 3;

std::string format_value(std::optional<double> value, int precision) {
  return value ? fmt::format("{:.{}f}", *value, precision) : "none";
}

std::string format_extremum(const Scenario& scenario, const std::optional<Extremum>& extremum,
                            int precision) {
  if (!extremum) return "none";
  if (extremum->value == 0) return "0";
  return fmt::format("{:.{}f} ({} at {:.1f} s)", extremum->value, precision,
                     get_node_name(scenario, extremum->node), to_seconds(extremum->time));
}

std::string format_metrics(const Scenario& scenario, const Metrics& metrics) {
  const std::initializer_list<std::pair<const char*, std::string>> rows{
      {"max_abs_error_ns", format_extremum(scenario, metrics.max_abs_error_ns, 0)},
      {"max_any_node_error_ns", format_extremum(scenario, metrics.max_any_node_error_ns, 0)},
      {"bound_p50_ns", format_value(metrics.bound_p50_ns, 0)},
      {"bound_p99_ns", format_value(metrics.bound_p99_ns, 0)},
      {"max_bound_ns", format_extremum(scenario, metrics.max_bound_ns, 0)},
      {"min_bound_slack_ns", format_extremum(scenario, metrics.min_bound_slack_ns, 0)},
      {"locked_ratio", format_value(metrics.locked_ratio, 6)},
      {"usable_ratio", format_value(metrics.usable_ratio, 6)},
      {"transmit_ratio", format_value(metrics.transmit_ratio, 6)},
      {"exchange_ratio", format_value(metrics.exchange_ratio, 4)},
      {"max_frequency_error_ppb", format_extremum(scenario, metrics.max_frequency_error_ppb, 1)},
      {"all_locked_s", format_extremum(scenario, metrics.all_locked_s, 1)},
      {"all_stably_locked_s", format_extremum(scenario, metrics.all_stably_locked_s, 1)},
      {"all_transmitting_s", format_extremum(scenario, metrics.all_transmitting_s, 1)},
      {"max_relock_s", format_extremum(scenario, metrics.max_relock_s, 2)},
      {"max_restart_lock_s", format_extremum(scenario, metrics.max_restart_lock_s, 2)},
      {"max_parent_changes", format_extremum(scenario, metrics.max_parent_changes, 0)}};
  std::string text;
  for (const auto& [key, value] : rows) text += fmt::format("  {:<24} {}\n", key, value);
  if (!metrics.max_relative_bound_ns) return text;
  return text + fmt::format(
                    "  relative_bound_p99_ns    {}\n  max_relative_bound_ns    {}\n  "
                    "max_relative_error_ns    {}\n",
                    format_value(metrics.relative_bound_p99_ns, 0),
                    format_extremum(scenario, metrics.max_relative_bound_ns, 0),
                    format_extremum(scenario, metrics.max_relative_error_ns, 0));
}

std::string format_vendor_metrics(const Scenario& scenario, const VendorTotals& vendor) {
  if (vendor.observed_s == 0) return "";
  return fmt::format(
      "{} vendor radios, which the figures above leave out:\n  vendor_max_abs_error_ns  {}\n"
      "  vendor_traceable_ratio   {}\n  vendor_usable_ratio      {}\n",
      scenario.count_vendor_radios(), format_extremum(scenario, vendor.max_abs_error_ns, 0),
      format_value(vendor.compute_ratio(vendor.traceable_s), 6),
      format_value(vendor.compute_ratio(vendor.usable_s), 6));
}

std::string format_promises(const Scenario& scenario, const CheckResult& result) {
  std::string text;
  for (std::size_t index = 0; index < kPromiseCount; ++index) {
    const PromiseResult& promise = result.promises.at(index);
    if (promise.violation_count == 0 && promise.excused_count == 0) continue;
    text += fmt::format("{}: {} violations, {} excused\n", kPromiseNames.at(index),
                        promise.violation_count, promise.excused_count);
    const std::size_t count = std::min(kMaxPrintedViolations, promise.first_violations.size());
    for (const Failure& failure : std::span(promise.first_violations).first(count)) {
      text += fmt::format("  {}\n", format_failure(scenario, failure));
    }
    if (const auto verdict = format_detectability(scenario, result, static_cast<Promise>(index))) {
      text += fmt::format("  {}\n", *verdict);
    }
  }
  return text;
}

}  // namespace

std::string format_failure(const Scenario& scenario, const Failure& failure) {
  return fmt::format("{} at {:.3f} s, {}: {}", kPromiseNames.at(to_index(failure.promise)),
                     to_seconds(failure.time), get_node_name(scenario, failure.node),
                     failure.detail);
}

std::optional<std::string> format_detectability(const Scenario& scenario, const CheckResult& result,
                                                Promise promise) {
  const std::optional<Detectability> highest = result.find_detectability(promise);
  for (const DetectabilityVerdict& verdict : result.detectability_verdicts) {
    if (verdict.promise != promise || verdict.detectability != highest) continue;
    std::string text =
        fmt::format("{} {} until {:.3f} s, {}", to_string(verdict.detectability),
                    kPromiseNames.at(to_index(promise)), to_seconds(verdict.last_time),
                    get_node_name(scenario, verdict.node));
    if (verdict.contradiction_time != kNever) {
      text += fmt::format(": infeasible from {:.3f} s", to_seconds(verdict.contradiction_time));
    }
    return text;
  }
  return std::nullopt;
}

std::vector<std::string> list_warnings(const Scenario& scenario, const CheckResult& result) {
  std::vector<std::string> warnings;
  const auto skipped_count = std::ranges::count_if(
      scenario.events, [&](const auto& event) { return event.span.start >= result.end_time; });
  if (skipped_count > 0) {
    warnings.push_back(
        fmt::format("the run ended before {} of {} events", skipped_count, scenario.events.size()));
  }
  if (result.metrics.never_locked_radio_count > 0) {
    warnings.push_back(fmt::format("{} of {} radios never locked",
                                   result.metrics.never_locked_radio_count,
                                   scenario.count_nodes(Role::kRadio)));
  }
  return warnings;
}

std::string format_summary(const Scenario& scenario, const RunDescription& run,
                           const CheckResult& result) {
  std::string text =
      fmt::format("{} {}: {} relays, {} radios, {:.0f} s, seed {}\n", run.mode, scenario.name,
                  scenario.count_nodes(Role::kRelay), scenario.count_nodes(Role::kRadio),
                  to_seconds(result.end_time), scenario.seed);
  text += format_metrics(scenario, result.metrics);
  text += format_vendor_metrics(scenario, result.metrics.vendor_radios);
  if (result.end_time <= scenario.warmup) {
    text += fmt::format("no metric samples: the run ends within warmup_s = {:g}\n",
                        to_seconds(scenario.warmup));
  }
  text += format_promises(scenario, result);
  for (const BrokenLimit& limit : find_broken_limits(scenario)) {
    text += fmt::format("broken limit: {} = {:g}, but the scenario reaches {:g} ({})\n", limit.key,
                        limit.declared_value, limit.worst_value, limit.cause);
  }
  std::string reason = "a promise was violated";
  if (!result.has_violations()) {
    const std::vector<std::string> warnings = list_warnings(scenario, result);
    reason = fmt::format("every promise held{}{}", warnings.empty() ? "" : ", but ",
                         fmt::join(warnings, ", and "));
  }
  return text + fmt::format("{}: {}\n", boost::to_upper_copy<std::string>(get_verdict(run, result)),
                            run.void_reason.value_or(reason));
}

}  // namespace synctree::lab
