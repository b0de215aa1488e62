#include "lab/model/burst_process.hpp"

#include <algorithm>
#include <cmath>

namespace synctree::lab {

BurstProcess::BurstProcess(const BurstParameters& parameters, std::uint64_t seed,
                           ScenarioTime origin, bool is_upstream)
    : seed_(seed), origin_(origin), is_upstream_(is_upstream), parameters_(parameters) {
  if (parameters.always_on) {
    period_ = {-kNever, kNever};
    period_index_ = 1;
  } else {
    period_ = {origin, origin + draw_period(0)};
  }
}

void BurstProcess::seek_period(ScenarioTime time) {
  while (time >= period_.end) period_ = {period_.end, period_.end + draw_period(++period_index_)};
  while (time < period_.start && period_index_ > 0) {
    period_ = {period_.start - draw_period(--period_index_), period_.start};
  }
}

bool BurstProcess::is_on(ScenarioTime time) {
  seek_period(time);
  const Duration alternation = parameters_.alternation;
  return period_index_ % 2 == 1 &&
         (alternation == 0s || (time / alternation % 2 != 0) == is_upstream_);
}

ScenarioTime BurstProcess::find_next_change(ScenarioTime time) {
  seek_period(time);
  const Duration alternation = parameters_.alternation;
  if (alternation == 0s) return period_.end;
  return std::min(period_.end, time - time % alternation + alternation);
}

double BurstProcess::draw_delay_ns(ScenarioTime time, RandomStream& random) {
  if (!is_on(time)) return 0;
  const Interval range_ns = parameters_.delay_ns;
  const Duration elapsed = std::max(time - std::max(period_.start, origin_), Duration{});
  switch (parameters_.shape) {
    case BurstShape::kPinned:
      return RandomStream(derive_seed(~seed_, period_index_)).draw_uniform(range_ns);
    case BurstShape::kGrowing:
      return range_ns.clamp(range_ns.low + parameters_.growth_ns_per_s * to_seconds(elapsed));
    case BurstShape::kSawtooth:
      return range_ns.low + range_ns.get_width() * to_seconds(elapsed % parameters_.shape_period) /
                                to_seconds(parameters_.shape_period);
    case BurstShape::kSteps: {
      const auto step_index = static_cast<std::uint64_t>(time / parameters_.shape_period);
      const std::uint64_t level = derive_seed(~seed_, step_index) % parameters_.level_count;
      return range_ns.low +
             range_ns.get_width() * static_cast<double>(level) / (parameters_.level_count - 1);
    }
    case BurstShape::kRandom:
      break;
  }
  return random.draw_uniform(range_ns);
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
