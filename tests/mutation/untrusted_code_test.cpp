// The estimator and the selector may be arbitrarily wrong, and `bound` still holds.
#include <gtest/gtest.h>
#include <tbb/parallel_for.h>

#include <atomic>

#include "lab/model/random_stream.hpp"
#include "lab/scenario_file/scenario_file.hpp"
#include "lab/simulator/simulator.hpp"
#include "lab/sweep/generator.hpp"
#include "tests/bound/trial_count.hpp"
#include "tests/mutation/mutant.hpp"

namespace synctree::mutation {
namespace {

thread_local std::size_t call_count = 0;

/// Runs schedules of the sweep within limits.
void expect_bound_holds(std::string_view mutant) {
  get_selected_mutant() = mutant;
  const std::size_t schedule_count = get_trial_count(24);
  std::atomic<std::size_t> bounded_count = 0;
  tbb::parallel_for(std::size_t{0}, schedule_count, [&](std::size_t index) {
    call_count = 0;
    const lab::CheckResult result = lab::simulate_scenario(
        lab::parse_scenario(lab::generate_scenario(1, index, {.omits_operations = true}).text));
    for (const lab::Failure& failure : result.get_promise(lab::Promise::kBound).first_violations) {
      ADD_FAILURE() << "schedule " << index << " of seed 1: " << failure.detail;
    }
    if (call_count > 0 && result.metrics.bound_p50_ns) ++bounded_count;
  });
  EXPECT_GE(bounded_count, schedule_count / 3)
      << "too few schedules ran the mutant and had a radio with a bound";
  get_selected_mutant() = {};
}

TEST(UntrustedCodeTest, GarbageEstimator) { expect_bound_holds("garbage_estimator"); }

TEST(UntrustedCodeTest, GarbageSteering) { expect_bound_holds("garbage_steering"); }

TEST(UntrustedCodeTest, RandomSelector) { expect_bound_holds("random_selector"); }

}  // namespace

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
