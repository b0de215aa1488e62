#include "tests/mutation/mutant.hpp"

#include <array>
#include <cmath>

#include "lab/model/random_stream.hpp"

namespace synctree::mutation {

TimeEstimate corrupt_estimate(const TimeEstimate& estimate) {
  ++call_count;
  lab::RandomStream random(estimate.anchor.time_since_epoch().count());
  const auto draw_error = [&] {
    return random.draw_symmetric(std::pow(10, random.draw_uniform({0, 18})));
  };
  const std::array times{estimate.time + round_to_duration(draw_error()), ReferenceTime{},
                         ReferenceTime::min(), ReferenceTime::max()};
  const std::array rates_ppb{estimate.rate_ppb + draw_error(), std::nan(""), HUGE_VAL, -HUGE_VAL,
                             1e300};
  return {estimate.anchor + round_to_duration(draw_error()),
          times.at(random.draw_bits() % times.size()),
          rates_ppb.at(random.draw_bits() % rates_ppb.size())};
}

std::size_t draw_index(MonotonicTime now, std::size_t count) {
  ++call_count;
  return lab::RandomStream(now.time_since_epoch() / 3s).draw_bits() % count;
}

}  // namespace synctree::mutation
