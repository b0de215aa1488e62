// The lowest measured delay of each second, for each direction of some links.
#pragma once

#include <map>
#include <utility>
#include <vector>

#include "lab/model/measured_delay.hpp"

namespace synctree::lab {

inline constexpr Duration kMaxIdleDuration = 10s;

/// Returns `nodes` and all their direct and indirect candidate parents, in ascending order.
[[nodiscard]] std::vector<NodeIndex> list_with_ancestors(const Scenario& scenario,
                                                         std::vector<NodeIndex> nodes);

/// Returns the delay of `packet` plus the limit on the error of its correction.
[[nodiscard]] double compute_max_delay_ns(const Scenario& scenario, const MeasuredDelay& packet);

class DelayRecord {
 public:
  /// Covers the links from `nodes` and their ancestors to their parents. `scenario` must outlive
  /// the record.
  DelayRecord(const Scenario& scenario, const std::vector<NodeIndex>& nodes);

  /// Returns false for a link that is not covered. Calls for different receivers may run
  /// concurrently.
  bool record_delay(const MeasuredDelay& packet);

  /// Element k covers the second that ends at k s. It is infinite if no packet arrived.
  ///
  /// A node must not be excused because it did not ask. So where two active nodes have exchanged
  /// nothing for `kMaxIdleDuration`, the path model supplies one packet a second.
  [[nodiscard]] std::vector<double> list_lowest_delays_ns(LinkIndex link, NodeIndex sender) const;

 private:
  const Scenario& scenario_;
  std::map<std::pair<NodeIndex, NodeIndex>, std::vector<double>> delays_ns_;  ///< By sender first.
};

}  // namespace synctree::lab
