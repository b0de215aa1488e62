// Runs a node's link bound and estimator on a recording.
#pragma once

#include <functional>
#include <optional>

#include "core/limits.hpp"
#include "lab/replay/recording.hpp"

namespace synctree::lab {

/// What a node knows just before an exchange ends, when its bound is widest.
struct LinkReading {
  double elapsed_s = 0;
  Duration offset{};  ///< The estimate of the parent's clock minus the local clock.
  double bound_ns = 0;
  double rate_ppb = 0;
};

/// The figures from the first time at which the bound is within the phase budget.
struct LockSummary {
  double first_lock_s = 0;
  double locked_ratio = 0;
  double bound_p50_ns = 0;
  double bound_p99_ns = 0;
};

struct ReplayResult {
  std::optional<LockSummary> lock;
  /// How often the timestamps contradicted the limits or refuted a floor.
  std::uint32_t contradiction_count = 0;
};

using ReadingObserver = std::function<void(const LinkReading&)>;

[[nodiscard]] ReplayResult replay_link(const Recording& recording, const LinkLimits& limits,
                                       double phase_budget_ns,
                                       const ReadingObserver& observe_reading);

}  // namespace synctree::lab
