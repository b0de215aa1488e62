// Without a grandmaster, roots that list no path to each other align their estimates through their
// common clients. It narrows no set. See journal/root-alignment.md.
#pragma once

#include <memory>
#include <optional>
#include <span>

#include "core/holdover_offset.hpp"
#include "source/source.hpp"

namespace synctree {

/// Returns the radius of `active`, which may be null, if that holds over without a grandmaster and
/// about as well as the node's `set`. Otherwise returns 0. Such a radius grows without any queue.
[[nodiscard]] double compute_holdover_radius_ns(const Candidate* active, const TimeSet& set);

class RootAlignment {
 public:
  /// Takes the median offset of this relay's clients.
  void set_client_offset(const std::optional<HoldoverOffset>& offset) { client_offset_ = offset; }

  /// Returns the offset to report to `parent`. The `active` parent gets that of this relay's
  /// clients, and a standby on a lower root gets that of `active`, which may be null.
  [[nodiscard]] std::optional<HoldoverOffset> find_offset(
      std::span<const std::unique_ptr<Source>> sources, const Candidate* active,
      const Candidate& parent) const;

  /// Returns the change of the held rate that steers a relay with `label` and `set` toward its
  /// clients' root. Call it for each estimate; `is_root` is false while a source steers.
  [[nodiscard]] double update_rate_ppb(MonotonicTime now, bool is_root, const Label& label,
                                       const TimeSet& set);

 private:
  std::optional<HoldoverOffset> client_offset_;
  MonotonicTime update_time_;
  double proportional_ppb_ = 0;  ///< The part of the held rate that ends with the offset.
};

}  // namespace synctree
