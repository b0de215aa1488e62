// The estimator, the selector and the rates may be arbitrarily wrong, and `bound` still holds.
#include <gtest/gtest.h>
#include <tbb/parallel_for.h>

#include <atomic>

#include "lab/scenario_file/scenario_file.hpp"
#include "lab/simulator/simulator.hpp"
#include "lab/sweep/generator.hpp"
#include "tests/bound/trial_count.hpp"
#include "tests/mutation/mutant.hpp"

namespace synctree::mutation {
namespace {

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

TEST(UntrustedCodeTest, RandomRates) { expect_bound_holds("random_rates"); }

}  // namespace
}  // namespace synctree::mutation
