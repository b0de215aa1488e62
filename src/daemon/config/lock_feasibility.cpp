#include "daemon/config/lock_feasibility.hpp"

#include <fmt/format.h>

namespace synctree {
namespace {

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

LeastBound compute_least_bound(const NodeConfig& node, std::size_t parent_index) {
  const ParentConfig& parent = node.parents[parent_index];
  const PathLimits& path = parent.path;
  const std::string prefix = fmt::format("parent[{}].", parent_index);
  LeastBound bound;
  // No delay is negative, so half the round trip limits the asymmetry too.
  if (path.max_asymmetry_change_ns &&
      *path.max_asymmetry_change_ns < path.max_asymmetry_ns.value_or(HUGE_VAL)) {
    bound.add_term(prefix + "max_asymmetry_change_ns", *path.max_asymmetry_change_ns);
  } else if (path.min_round_trip_ns &&
             (!path.max_asymmetry_ns || *path.min_round_trip_ns / 2 < *path.max_asymmetry_ns)) {
    bound.add_term(prefix + "min_round_trip_ns / 2", *path.min_round_trip_ns / 2);
  } else if (path.max_asymmetry_ns) {
    bound.add_term(prefix + "max_asymmetry_ns", *path.max_asymmetry_ns);
  }
  if (const auto error_ns = parent.third_party.max_error_ns) {
    bound.add_term(prefix + "third_party.max_error_ns", *error_ns);
  }
  bound.add_term("network.max_timestamp_error_ns", node.max_timestamp_error_ns);
  return bound;
}

std::optional<std::string> check_reference(const DaemonConfig& config) {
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
  return bound.describe_excess(config.node.phase_budget_ns);
}

}  // namespace

LockFeasibility check_lock_feasibility(const DaemonConfig& config) {
  const NodeConfig& node = config.node;
  LockFeasibility result;
  if (node.role == Role::kGrandmaster) {
    if (const auto cause = check_reference(config))
      result.error = "the node cannot lock: " + *cause;
    return result;
  }
  std::vector<std::string> causes;
  for (std::size_t index = 0; index < node.parents.size(); ++index) {
    const PathLimits& path = node.parents[index].path;
    if (const auto cause = compute_least_bound(node, index).describe_excess(node.phase_budget_ns)) {
      causes.push_back(*cause);
      result.warnings.push_back(
          fmt::format("the node cannot lock to parent[{}]: {}", index, *cause));
    } else if (!path.max_asymmetry_ns && !path.max_asymmetry_change_ns && path.min_round_trip_ns) {
      result.warnings.push_back(fmt::format(
          "parent[{}].min_round_trip_ns has no effect without max_asymmetry_ns, so the node cannot "
          "lock to this parent unless the round trip is below {} ns",
          index, 2 * node.phase_budget_ns));
    }
  }
  if (causes.size() < node.parents.size() || (node.has_local_reference && !check_reference(config)))
    return result;
  return {.error = fmt::format("the node cannot lock: {}", fmt::join(causes, "; "))};
}

}  // namespace synctree
