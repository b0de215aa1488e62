#include "lab/model/node_description.hpp"

#include <gtest/gtest.h>

#include "lab/model/node_configuration.hpp"
#include "tests/lab_model/test_scenario.hpp"

namespace synctree::lab {
namespace {

Scenario make_scenario() {
  return TestScenario{
      .events = R"(
    { at_s = 10, action = "frequency_step", nodes = ["first"], step_ppb = 40 },
    { at_s = 20, action = "partition", nodes = ["first"], duration_s = 10 },
    { at_s = 40, action = "shift_delay", nodes = ["first"], down_ns = 900 },
    { at_s = 50, action = "set_link", nodes = ["first"], link = "lossy" })",
      .oscillator = "offset_ppb = 900\nwhite_fm_ppb = 1\ndeclared.max_offset_ppb = 1000",
      .link = "floor_ns = [10, 9000]\ndeclared = { max_asymmetry_ns = 30, floor_window_s = 10 }",
      .first_relay = R"(, burst_up = "queue", max_clients = 7)",
      .tables = "[link.lossy]\nloss = 0.5\n[burst.queue]\ndelay_ns = [0, 1000]"}
      .parse_text();
}

void expect_same_transits(Path path, Path expected_path) {
  for (ScenarioTime time = 0s; time < 100s; time += 1s) {
    EXPECT_EQ(path.draw_transit(time, PacketClass::kTiming).delays,
              expected_path.draw_transit(time, PacketClass::kTiming).delays);
  }
}

TEST(NodeDescription, DeserializedModelsGiveTheSameResults) {
  const NodeDescription expected = describe_node(make_scenario(), kFirstRelayNode);
  const NodeDescription actual = deserialize_node(serialize_node(expected)).value();
  EXPECT_EQ(actual.node, kFirstRelayNode);
  EXPECT_EQ(Oscillator(actual.oscillator).stamp_packet(99s),
            Oscillator(expected.oscillator).stamp_packet(99s));
  ASSERT_EQ(actual.incoming_paths.size(), 3);
  for (std::size_t index = 0; index < 3; ++index) {
    EXPECT_EQ(actual.incoming_paths[index].sender, expected.incoming_paths[index].sender);
    expect_same_transits(Path(actual.incoming_paths[index]), Path(expected.incoming_paths[index]));
  }
}

TEST(NodeDescription, RejectsAWrongSizeOrVersion) {
  std::vector<std::uint8_t> bytes = serialize_node(describe_node(make_scenario(), kFirstRelayNode));
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(deserialize_node(std::span(bytes).first(size)));
  }
  bytes.push_back(0);
  EXPECT_FALSE(deserialize_node(bytes));
  bytes.pop_back();
  ++bytes[0];
  EXPECT_FALSE(deserialize_node(bytes));
}

TEST(NodeConfiguration, HoldsTheDeclaredLimitsAndParentsInOrder) {
  const Scenario scenario = make_scenario();
  const AddressPlan addresses;
  const NodeConfig config = make_node_config(scenario, kFirstRelayNode, addresses);
  EXPECT_EQ(find_node(scenario, config.port.identity), kFirstRelayNode);
  EXPECT_EQ(config.rate_hz, 32);
  EXPECT_EQ(config.oscillator.max_offset_ppb, 1000);
  EXPECT_EQ(config.server.max_clients, 7);
  ASSERT_EQ(config.parents.size(), 2);
  EXPECT_EQ(config.parents[0].name, "gm");
  EXPECT_EQ(addresses.to_node_index(config.parents[1].endpoint.address), kSecondRelayNode);
  EXPECT_EQ(config.parents[1].path.max_asymmetry_ns, 30);
  EXPECT_EQ(config.parents[1].path.min_round_trip_ns, std::nullopt);
  EXPECT_EQ(config.parents[1].delay_asymmetry_ns, 0);
}

}  // namespace
}  // namespace synctree::lab
