// Groups a link's exchanges into nested blocks, and measures the round trip of each block.
#pragma once

#include <boost/container/static_vector.hpp>
#include <vector>

#include "path/round_trip.hpp"

namespace synctree {

inline constexpr std::array<std::size_t, 5> kBlockSizes{1, 4, 16, 64, 256};

class ExchangeBlocks {
 public:
  using RoundTrips = boost::container::static_vector<RoundTrip, kBlockSizes.size()>;

  /// Returns the round trips of the blocks that end with this exchange, the smallest block first.
  /// `limits` are those of the link's rate.
  [[nodiscard]] RoundTrips add_exchange(const PerDirection<Sample>& samples, const PathLimits& path,
                                        const OscillatorLimits& limits);
  void clear() {
    exchanges_.clear();
    for (std::vector<double>& gaps_ns : packet_gaps_ns_) gaps_ns.clear();
  }

  /// Returns how many exchanges the largest block has so far.
  [[nodiscard]] std::size_t get_exchange_count() const { return exchanges_.size(); }
  /// Returns the packet gaps of those exchanges. A packet's gap is that of a block, plus the
  /// packet's distance from the block's line, in the block for which this sum is lowest.
  [[nodiscard]] std::span<const double> get_packet_gaps_ns(Direction direction) const {
    return packet_gaps_ns_[direction];
  }

 private:
  Sample origin_;
  std::vector<Exchange> exchanges_;
  PerDirection<std::vector<double>> packet_gaps_ns_;
};

}  // namespace synctree
