// The limits that a configuration declares for each kind of source.
#pragma once

#include "node/node_config.hpp"
#include "proof/source_limits.hpp"

namespace synctree {

[[nodiscard]] inline SourceLimits make_node_limits(const NodeConfig& config) {
  SourceLimits limits{.oscillator = config.oscillator,
                      .max_timestamp_error_ns = config.declared_timestamp_error_ns.value_or(
                          config.max_timestamp_error_ns)};
  limits.oscillator.max_wander_ppb =
      config.declared_wander_ppb.value_or(config.oscillator.max_wander_ppb);
  limits.driver = config.driver;
  limits.frequency_reference = config.frequency_reference;
  return limits;
}

/// For a grandmaster's reference and a local one.
[[nodiscard]] inline SourceLimits make_reference_limits(const NodeConfig& config) {
  SourceLimits limits = make_node_limits(config);
  limits.tai_offset_s = config.reference_timescale;
  limits.max_error_ns = config.max_reference_error_ns;
  limits.max_steering_ppb = config.max_steering_ppb;
  limits.allows_holdover = config.holdover_budget_ns.has_value();
  return limits;
}

[[nodiscard]] inline SourceLimits make_parent_limits(const NodeConfig& config,
                                                     const ParentConfig& parent) {
  SourceLimits limits = make_node_limits(config);
  limits.path = parent.path;
  limits.delay_asymmetry_ns = parent.delay_asymmetry_ns;
  limits.max_error_ns = parent.third_party.max_error_ns.value_or(0);
  limits.max_steering_ppb = parent.third_party.max_steering_ppb;
  limits.allows_holdover = parent.third_party.holdover_budget_ns.has_value();
  limits.holdover_budget_ns = parent.third_party.holdover_budget_ns;
  limits.no_synctree_ancestor = parent.third_party.no_synctree_ancestor;
  limits.tai_offset_s = parent.third_party.tai_offset_s;
  limits.remote_clock = parent.third_party.clock;
  return limits;
}

}  // namespace synctree
