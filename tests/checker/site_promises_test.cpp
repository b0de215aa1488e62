// Simulated site nodes, sound and deliberately broken, with vendor radios on their G.8275.1 ports.
#include <gmock/gmock.h>

#include "lab/simulator/simulator.hpp"
#include "ptp/wire/codec.hpp"
#include "tests/checker/broken_node.hpp"
#include "tests/checker/scripted_network.hpp"

namespace synctree::lab {
namespace {

using testing::ElementsAre;
using testing::Key;
using Payload = std::vector<std::uint8_t>;

constexpr std::size_t kClockClassOffset = 48;
constexpr std::string_view kIsolation =
    R"({ at_s = 60, action = "partition", nodes = ["relay-?"], peers = ["radio"] })";

CheckResult simulate_site(std::string_view events, const Defect& defect = {}) {
  const Scenario scenario = make_test_scenario(
      events, {"phase_budget_ns=600", R"(vendor_radios={count=2,oscillator="ocxo",link="fibre"})"});
  return simulate_scenario(scenario, {.process_factory = break_node(kRadio, defect)});
}

bool is_announce(const Payload& payload) { return (payload.front() & 0x0FU) == 0xB; }

Defect make_class_6_defect(int announce_stride) {
  return {.corrupt_frame = [announce_stride, count = 0](Payload& payload) mutable {
    if (is_announce(payload) && ++count % announce_stride == 0) payload[kClockClassOffset] = 6;
  }};
}

TEST(SitePromises, VendorRadiosFollowTheirSiteAndAreNoRadiosInTheMetrics) {
  const CheckResult result = simulate_site("");
  EXPECT_EQ(count_violations(result), Counts{});
  const VendorTotals& vendor = result.metrics.vendor_radios;
  EXPECT_NEAR(vendor.observed_s, 2 * 180, 1);
  EXPECT_EQ(vendor.usable_s, vendor.observed_s);
  EXPECT_LT(vendor.max_abs_error_ns.value().value, 300);
  EXPECT_EQ(result.metrics.locked_ratio, 1);
  EXPECT_EQ(result.metrics.never_locked_radio_count, 0);
}

TEST(SitePromises, HoldThroughKillsPausesAndPowerCycles) {
  const CheckResult result = simulate_site(
      R"({ at_s = 30, action = "crash", nodes = ["radio"], duration_s = 0.1 },
         { at_s = 50, action = "crash", nodes = ["*radio*"], duration_s = 0.1, power_cycle = true },
         { at_s = 90, action = "pause", nodes = ["radio"], duration_s = 90 })");
  EXPECT_EQ(count_violations(result), Counts{});
  const VendorTotals& vendor = result.metrics.vendor_radios;
  EXPECT_LT(vendor.traceable_s, vendor.observed_s - 2 * 90);
  EXPECT_LT(vendor.usable_s, vendor.traceable_s) << "a rebooted radio has class 6 before its step";
}

TEST(SitePromises, KeepingClass6OverTheBudgetViolatesAnnouncedClass) {
  EXPECT_EQ(count_violations(simulate_site(kIsolation)), Counts{});
  EXPECT_THAT(count_violations(simulate_site(kIsolation, make_class_6_defect(1))),
              ElementsAre(Key("announced_class")));
}

TEST(SitePromises, OccasionalClass6OnOnePortViolatesAnnouncedClass) {
  EXPECT_THAT(count_violations(simulate_site(kIsolation, make_class_6_defect(8))),
              ElementsAre(Key("announced_class")));
}

TEST(SitePromises, OneSyncAtEachStartViolatesEarlyService) {
  const Defect defect{.act_at_start = [](const NodeConfig& /*config*/, NodeOutput& output) {
    MessageBuffer buffer;
    output.send_frame({.payload = encode_message({.type = MessageType::kSync}, buffer)});
  }};
  const char* restart = R"({ at_s = 100, action = "crash", nodes = ["radio"], duration_s = 0.1 })";
  EXPECT_EQ(count_violations(simulate_site(restart, defect)), (Counts{{"early_service", 2}}));
}

TEST(SitePromises, WrongServedTimeShowsInTheVendorError) {
  const Defect defect{.corrupt_frame = [](Payload& payload) {
    Message message;
    ASSERT_TRUE(decode_message(payload, message));
    message.timestamp += 3us;
    MessageBuffer buffer;
    const std::span<std::uint8_t> encoded = encode_message(message, buffer);
    payload.assign(encoded.begin(), encoded.end());
  }};
  const VendorTotals vendor = simulate_site("", defect).metrics.vendor_radios;
  EXPECT_NEAR(vendor.max_traceable_error_ns.value().value, 3000, 300);
  EXPECT_EQ(vendor.usable_s, 0);
}

}  // namespace
}  // namespace synctree::lab
