#include "lab/runner/lab_health.hpp"

#include <gmock/gmock.h>

#include "tests/lab_model/test_scenario.hpp"

namespace synctree::lab {
namespace {

using testing::HasSubstr;
using testing::Optional;

std::optional<std::string> find_void_reason(const LabHealth& health) {
  return describe_live_run(TestScenario{}.parse_text(), 4, health).void_reason;
}

TEST(LabHealth, BusyDaemonIsNotAnOverloadButBusyRadioHostIs) {
  const SchedulerUsage usage{.run_time = 4990ms, .wait_time = 10ms, .timeslice_count = 100};
  EXPECT_FALSE(is_overloaded(usage, 5s, false));
  EXPECT_TRUE(is_overloaded(usage, 5s, true));
}

TEST(LabHealth, OnlyLongOrContinuousWaitsAreAnOverload) {
  EXPECT_FALSE(is_overloaded({100ms, 3s, 500}, 5s, false));
  EXPECT_TRUE(is_overloaded({100ms, 3s, 20}, 5s, false));
  EXPECT_TRUE(is_overloaded({1s, 4s, 500}, 5s, false));
}

TEST(LabHealth, RunIsVoidOnlyPastALimit) {
  EXPECT_FALSE(find_void_reason({.sampling = {.record_count = 100, .max_lag = 900ms}}));
  EXPECT_THAT(find_void_reason({.sampling = {.max_lag = 2s}}), Optional(HasSubstr("2.0 s behind")));
  EXPECT_THAT(find_void_reason({.sampling = {.record_count = 100, .missed_record_count = 1}}),
              Optional(HasSubstr("missed 1 of 100")));
  EXPECT_EQ(find_void_reason({.load = {.overload = "starved"}}), "starved");
}

}  // namespace
}  // namespace synctree::lab
