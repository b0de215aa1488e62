// Matches an address against many networks in logarithmic time.
#pragma once

#include <span>
#include <utility>
#include <vector>

#include "ptp/wire/network_match.hpp"

namespace synctree {

class NetworkSet {
 public:
  explicit NetworkSet(std::span<const IpNetwork> networks = {}) {
    std::vector<Range> ranges;
    for (const IpNetwork& network : networks) {
      const AddressNumber number = to_address_number(network.address);
      const AddressNumber mask = compute_host_mask(network);
      ranges.emplace_back(number & ~mask, number | mask);
    }
    std::ranges::sort(ranges);
    for (const auto& [first, last] : ranges) {
      if (ranges_.empty() || (first > ranges_.back().second && first - ranges_.back().second > 1)) {
        ranges_.emplace_back(first, last);
      } else {
        ranges_.back().second = std::max(ranges_.back().second, last);
      }
    }
  }

  [[nodiscard]] bool contains(const IpAddress& address) const {
    const AddressNumber number = to_address_number(address);
    const auto range = std::ranges::lower_bound(ranges_, number, {}, &Range::second);
    return range != ranges_.end() && range->first <= number;
  }

 private:
  using Range = std::pair<AddressNumber, AddressNumber>;  ///< The first and the last address.

  std::vector<Range> ranges_;  ///< Sorted and disjoint.
};

}  // namespace synctree
