#include "daemon/config/lock_feasibility.hpp"

#include <fmt/format.h>

#include "clock/published_clock.hpp"
#include "daemon/config/ethernet_config.hpp"

namespace synctree {
namespace {

constexpr Duration kMaxRecordAge = kActivationDelay + kPublicationInterval;

/// A lower limit on the bound, with the declarations that add up to it.
class LeastBound {
 public:
  void add_term(const std::string& name, double value_ns) {
    terms_.push_back(fmt::format("{} ({})", name, value_ns));
    sum_ns_ += value_ns;
  }

  [[nodiscard]] std::optional<std::string> describe_excess(double phase_budget_ns) const {
    if (sum_ns_ < phase_budget_ns) return std::nullopt;
    return fmt::format("phase_budget_ns ({}) is not above {}", phase_budget_ns,
                       fmt::join(terms_, " + "));
  }

 private:
  std::vector<std::string> terms_;
  double sum_ns_ = 0;
};

/// Adds the growth of the bound in `duration` at `rate_ppb`, which is the value of `key`.
void add_growth(LeastBound& bound, const char* key, double rate_ppb, Duration duration) {
  const double growth_ns = std::floor(rate_ppb * to_seconds(duration));
  if (growth_ns > 0) bound.add_term(fmt::format("{} for {} ms", key, duration / 1ms), growth_ns);
}

/// The time since the last measurement that a published bound includes.
struct BoundAge {
  int exchange_count = 0;  ///< Exchange periods before the update.
  Duration record_age;
};
constexpr BoundAge kLeastPeakAge{1, kActivationDelay};
/// A short exchange ends one period late.
constexpr BoundAge kTypicalPeakAge{2, kMaxRecordAge};

/// Returns the least bound on a path of `round_trip_ns`.
LeastBound compute_least_bound(const NodeConfig& node, std::size_t parent_index,
                               double round_trip_ns, BoundAge age) {
  const ParentConfig& parent = node.parents[parent_index];
  const std::string prefix = format_parent_table(node, parent, parent_index) + ".";
  LeastBound bound;
  // No delay is negative, so half the round trip limits the asymmetry too.
  using Term = std::pair<double, std::string>;
  const auto [asymmetry_ns, name] = std::min(
      {Term{parent.path.max_asymmetry_change_ns.value_or(HUGE_VAL), "max_asymmetry_change_ns"},
       Term{parent.path.max_asymmetry_ns.value_or(HUGE_VAL), "max_asymmetry_ns"},
       Term{round_trip_ns / 2, "min_round_trip_ns / 2"}});
  if (asymmetry_ns > 0 && std::isfinite(asymmetry_ns)) bound.add_term(prefix + name, asymmetry_ns);
  if (const auto error_ns = parent.third_party.max_error_ns) {
    bound.add_term(prefix + "third_party.max_error_ns", *error_ns);
  }
  bound.add_term("network.max_timestamp_error_ns", node.max_timestamp_error_ns);
  // A measured rate includes the wander, which can then change its sign.
  add_growth(bound, "2 x oscillator.max_wander_ppb", 2 * node.oscillator.max_wander_ppb,
             from_seconds(age.exchange_count / node.rate_hz) + age.record_age);
  return bound;
}

std::optional<std::string> check_parent(const NodeConfig& node, std::size_t index, BoundAge age) {
  const double round_trip_ns = node.parents[index].path.min_round_trip_ns.value_or(0);
  return compute_least_bound(node, index, round_trip_ns, age).describe_excess(node.phase_budget_ns);
}

/// Returns why a parent that passes `check_parent` may still give no steady lock.
std::optional<std::string> find_parent_warning(const NodeConfig& node, std::size_t index) {
  const PathLimits& path = node.parents[index].path;
  const std::string table = format_parent_table(node, node.parents[index], index);
  if (!path.max_asymmetry_ns && !path.max_asymmetry_change_ns && path.min_round_trip_ns) {
    return fmt::format(
        "{}.min_round_trip_ns has no effect without max_asymmetry_ns, so the node cannot "
        "lock to this parent unless the round trip is below {} ns",
        table, 2 * node.phase_budget_ns);
  }
  if (const auto cause = compute_least_bound(node, index, HUGE_VAL, kLeastPeakAge)
                             .describe_excess(node.phase_budget_ns)) {
    return fmt::format("the node cannot lock to {} unless the round trip is below {} ns: {}", table,
                       2 * node.phase_budget_ns, *cause);
  }
  if (const auto cause = check_parent(node, index, kTypicalPeakAge))
    return fmt::format("a lock to {} may end between updates: {}", table, *cause);
  return std::nullopt;
}

std::optional<std::string> check_reference(const DaemonConfig& config, Duration age) {
  const double max_error_ns = config.node.max_reference_error_ns;
  if (config.reference.source == ReferenceSource::kKernel &&
      max_error_ns <= 2 * kKernelErrorStepNs) {
    return fmt::format(
        "reference.max_error_ns ({}) is not above the kernel's error limit 1 s after an update "
        "({})",
        max_error_ns, 2 * kKernelErrorStepNs);
  }
  LeastBound bound;
  bound.add_term("reference.max_error_ns", max_error_ns);
  add_growth(bound, "oscillator.max_wander_ppb", config.node.oscillator.max_wander_ppb, age);
  if (config.node.role == Role::kGrandmaster)
    add_growth(bound, "reference.max_steering_ppb", config.node.max_steering_ppb, age);
  return bound.describe_excess(config.node.phase_budget_ns);
}

}  // namespace

LockFeasibility check_lock_feasibility(const DaemonConfig& config) {
  const NodeConfig& node = config.node;
  LockFeasibility result;
  if (node.role == Role::kGrandmaster) {
    if (const auto cause = check_reference(config, kActivationDelay))
      result.error = "the node cannot lock: " + *cause;
    if (const auto cause = check_reference(config, kMaxRecordAge))
      result.warnings.push_back("the lock may end between updates: " + *cause);
    return result;
  }
  std::vector<std::string> causes;
  for (std::size_t index = 0; index < node.parents.size(); ++index) {
    if (const auto cause = check_parent(node, index, kLeastPeakAge)) {
      causes.push_back(*cause);
      result.warnings.push_back(fmt::format("the node cannot lock to {}: {}",
                                            format_parent_table(node, node.parents[index], index),
                                            *cause));
    } else if (const auto warning = find_parent_warning(node, index)) {
      result.warnings.push_back(*warning);
    }
  }
  if (causes.size() < node.parents.size() ||
      (node.has_local_reference && !check_reference(config, kActivationDelay)))
    return result;
  return {.error = fmt::format("the node cannot lock: {}", fmt::join(causes, "; "))};
}

}  // namespace synctree
