#include "lab/model/burst_process.hpp"

#include <algorithm>
#include <cmath>

#include "lab/model/random_stream.hpp"

namespace synctree::lab {

BurstProcess::BurstProcess(const BurstParameters& parameters, std::uint64_t seed,
                           ScenarioTime origin)
    : seed_(seed), parameters_(parameters) {
  if (parameters.always_on) {
    period_ = {-kNever, kNever};
    period_index_ = 1;
  } else {
    period_ = {origin, origin + draw_period(0)};
  }
}

bool BurstProcess::is_on(ScenarioTime time) {
  while (time >= period_.end) period_ = {period_.end, period_.end + draw_period(++period_index_)};
  while (time < period_.start && period_index_ > 0) {
    period_ = {period_.start - draw_period(--period_index_), period_.start};
  }
  return period_index_ % 2 == 1;
}

Duration BurstProcess::draw_period(std::uint64_t period_index) const {
  const PeriodDistribution& period =
      period_index % 2 == 1 ? parameters_.on_period : parameters_.off_period;
  RandomStream random(derive_seed(seed_, period_index));
  const double period_s = period.model == PeriodModel::kExponential
                              ? period.min_s + random.draw_exponential(period.mean_s)
                              : period.min_s * std::pow(1 - random.draw_unit(), -1 / period.shape);
  return from_seconds(std::min(period_s, period.max_s));
}

}  // namespace synctree::lab
