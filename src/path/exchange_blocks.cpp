#include "path/exchange_blocks.hpp"

#include <algorithm>
#include <cmath>

namespace synctree {

ExchangeBlocks::RoundTrips ExchangeBlocks::add_exchange(const PerDirection<Sample>& samples,
                                                        const PathLimits& path,
                                                        const OscillatorLimits& limits) {
  if (exchanges_.size() == kBlockSizes.back()) clear();
  if (exchanges_.empty()) origin_ = samples[kUpstream];
  exchanges_.push_back(make_exchange(samples, origin_, path));
  for (std::vector<double>& gaps_ns : packet_gaps_ns_) gaps_ns.resize(exchanges_.size(), HUGE_VAL);

  RoundTrips round_trips;
  for (const std::size_t size : kBlockSizes) {
    if (exchanges_.size() % size != 0) break;
    const std::span<const Exchange> block = std::span(exchanges_).last(size);
    const RoundTrip& round_trip = round_trips.emplace_back(fit_round_trip(block, limits));
    for (const Direction direction : kDirections) {
      const auto compute_delay = [&](const Exchange& exchange) {
        return compute_delay_ns(exchange, direction, round_trip.rate_ppb);
      };
      const double line_ns = compute_delay(std::ranges::min(block, {}, compute_delay));
      const std::span<double> gaps_ns = std::span(packet_gaps_ns_[direction]).last(size);
      for (std::size_t index = 0; index < size; ++index) {
        gaps_ns[index] =
            std::min(gaps_ns[index], round_trip.gap_ns + (compute_delay(block[index]) - line_ns));
      }
    }
  }
  return round_trips;
}

}  // namespace synctree
