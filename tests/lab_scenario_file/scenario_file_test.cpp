#include "lab/scenario_file/scenario_file.hpp"

#include <gmock/gmock.h>

#include "lab/model/declared_limits.hpp"
#include "lab/model/node_description.hpp"
#include "tests/lab_model/test_scenario.hpp"

namespace synctree::lab {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr const char* kCarrierPath = SYNCTREE_SCENARIO_DIRECTORY "/carrier.toml";

Scenario parse_beside_examples(std::string_view text) {
  return parse_scenario(text, SYNCTREE_SCENARIO_DIRECTORY "/derived.toml");
}

void expect_text_error(const std::string& text, const std::string& expected_message,
                       const std::vector<std::string>& overrides = {}) {
  EXPECT_THAT([&] { return parse_scenario(text, "bad.toml", overrides); },
              ThrowsMessage<InputError>(HasSubstr(expected_message)));
}

void expect_error(const TestScenario& scenario, const std::string& expected_message) {
  expect_text_error(scenario.format_text(), expected_message);
}

/// Returns the default scenario with the first `old_text` replaced.
std::string replace_text(std::string_view old_text, std::string_view new_text) {
  std::string text = TestScenario{}.format_text();
  return text.replace(text.find(old_text), old_text.size(), new_text);
}

TEST(ScenarioFile, ExpandsTheCarrierNetwork) {
  const Scenario scenario = load_scenario(kCarrierPath);
  EXPECT_EQ(scenario.name, "carrier");
  EXPECT_EQ(scenario.count_nodes(Role::kGrandmaster), 2);
  EXPECT_EQ(scenario.count_nodes(Role::kRelay), 400);
  EXPECT_EQ(scenario.count_nodes(Role::kRadio), 30'000);
  EXPECT_EQ(scenario.match_nodes({"radio-8-14-*"}).size(), 802);
  EXPECT_THAT(find_broken_limits(scenario), testing::IsEmpty());
}

TEST(ScenarioFile, AppliesTheDefaults) {
  const Scenario scenario = TestScenario{}.parse_text();
  EXPECT_EQ(scenario.radio_rate_hz, 16);
  EXPECT_EQ(scenario.relay_rate_hz, 32);
  EXPECT_EQ(scenario.timestamping, Timestamping::kHardware);
  EXPECT_EQ(scenario.timestamp_quantum_ns, 8);
  EXPECT_EQ(scenario.timestamp_noise_ns, 4);
  EXPECT_EQ(scenario.initial_offset_ns, (Interval{-5e8, 5e8}));
  EXPECT_EQ(scenario.nodes[kFirstRelayNode].max_clients, 4096);
  EXPECT_TRUE(scenario.nodes[kRadioNode].lock_required);
}

TEST(ScenarioFile, RadioScaleRoundsCountsUpAndOnlyRaisesMaxClients) {
  const std::string text = replace_text("count = 1", "count = 100");
  for (const auto& [scale, radio_count, max_clients] :
       {std::tuple{0.07, 7U, 4096U}, {0.071, 8U, 4096U}, {0.0, 0U, 4096U}, {2.5, 250U, 10'240U}}) {
    const Scenario scenario =
        parse_scenario(text, "a.toml", {fmt::format("radio_scale={}", scale)});
    EXPECT_EQ(scenario.count_nodes(Role::kRadio), radio_count);
    EXPECT_EQ(scenario.nodes[kFirstRelayNode].max_clients, max_clients);
  }
}

TEST(ScenarioFile, RadioScaleChangesNoDrawOfARemainingNode) {
  const auto describe_radio = [](const std::string& assignment) {
    const Scenario scenario = load_scenario(kCarrierPath, {assignment});
    const NodeDescription radio =
        describe_node(scenario, scenario.match_nodes({"radio-8-14-3"}).at(0));
    return std::pair(radio.oscillator.parameters.noise_seed, radio.incoming_paths.at(0).floor_ns);
  };
  EXPECT_EQ(describe_radio("radio_scale=0.01"), describe_radio("radio_scale=0.1"));
}

TEST(ScenarioFile, EventMayNameARadioThatRadioScaleRemoved) {
  TestScenario scenario{.settings = "radio_scale = 0",
                        .events = R"({ at_s = 1, action = "pause", nodes = ["radio-0"] })"};
  EXPECT_THAT(scenario.parse_text().events.at(0).nodes, testing::IsEmpty());
  scenario.events = R"({ at_s = 1, action = "pause", nodes = ["radio-1"] })";
  expect_error(scenario, "bad.toml:3: event[0].nodes[0] matches no node");
}

TEST(ScenarioFile, FirstOfTwoMutualParentsDefinesTheirLink) {
  const Scenario scenario =
      parse_scenario(replace_text(R"(link = "wire")", R"(link = "other")") + "[link.other]");
  const LinkIndex link = scenario.nodes[kFirstRelayNode].parents[1].link;
  EXPECT_EQ(scenario.nodes[kSecondRelayNode].parents[1].link, link);
  EXPECT_EQ(scenario.links[link].client, kFirstRelayNode);
  EXPECT_EQ(scenario.link_classes[scenario.links[link].link_class].name, "other");
  EXPECT_EQ(scenario.find_link(kRadioNode, kGrandmasterNode), std::nullopt);
}

TEST(ScenarioFile, ExtendsReplacesKeysAndWholeClasses) {
  const Scenario scenario = parse_beside_examples(R"(extends = "carrier-chaos.toml"
seed = 9
event = [{ at_s = 7, action = "pause", nodes = ["gm-a"] }, { at_s = 3, action = "crash", nodes = ["gm-?"] }]
[link.access]
floor_ns = [5, 6]
[link.extra])");
  EXPECT_EQ(scenario.seed, 9);
  EXPECT_EQ(scenario.duration, 560s);
  EXPECT_EQ(scenario.warmup, 180s);
  ASSERT_EQ(scenario.events.size(), 2);
  EXPECT_THAT(scenario.events[0].nodes, testing::ElementsAre(0, 1));
  ASSERT_EQ(scenario.link_classes.size(), 4);
  EXPECT_EQ(scenario.link_classes[0].floor_ns, (Interval{5, 6}));
  EXPECT_EQ(scenario.link_classes[0].declared.max_asymmetry_ns, std::nullopt);
}

TEST(ScenarioFile, OverridesTakeTomlValuesAndUnquotedWords) {
  const Scenario scenario = parse_scenario(TestScenario{}.format_text(), "a.toml",
                                           {"seed=4", "seed=5", "timestamping=kernel",
                                            "initial_offset_ns=[-1, 2e3]", "short_exchange=false"});
  EXPECT_EQ(scenario.seed, 5);
  EXPECT_EQ(scenario.timestamping, Timestamping::kKernel);
  EXPECT_EQ(scenario.initial_offset_ns, (Interval{-1, 2000}));
  EXPECT_FALSE(scenario.short_exchange);
}

TEST(ScenarioFile, ReadsAByteOrderMarkAndCrlf) {
  std::string text = "\xEF\xBB\xBF";
  for (const char character : TestScenario{}.format_text()) {
    text += character == '\n' ? "\r\n" : std::string(1, character);
  }
  EXPECT_EQ(parse_scenario(text).nodes.size(), 4);
}

TEST(ScenarioFileErrors, UnknownKeysAtEveryDepth) {
  expect_error({.settings = "speed = 1"}, "bad.toml:2: unknown key speed");
  expect_error({.first_relay = ", size = 1"}, "bad.toml:6: unknown key node[1].size");
  expect_error({.oscillator = "declared = { max_ppb = 1 }"},
               "bad.toml:13: unknown key oscillator.local.declared.max_ppb");
  expect_error({.link = R"(jitter_up = { model = "exponential", mean_ns = 1, load = 0.5 })"},
               "bad.toml:15: unknown key link.wire.jitter_up.load");
  expect_error({.events = R"({ at_s = 1, action = "pause", nodes = ["gm"], disk = "empty" })"},
               "bad.toml:3: unknown key event[0].disk");
}

TEST(ScenarioFileErrors, Settings) {
  expect_text_error(replace_text("duration_s = 1000", ""), "duration_s");
  expect_text_error(replace_text("1000", "nan"), "bad.toml:1: duration_s");
  expect_error({.settings = "seed = -1"}, "bad.toml:2: seed");
  expect_error({.settings = "radio_rate_hz = 0"}, "bad.toml:2: radio_rate_hz");
  expect_error({.settings = "timestamping = 'soft'"}, R"(must be one of "hardware", "kernel")");
  expect_error({.settings = "radio_scale = 1e6"}, "the limit is 1000000");
  expect_error({.settings = "extends = 'absent.toml'"}, "bad.toml:2: extends cannot be loaded");
  expect_error({.settings = "seed ="}, "bad.toml:2");
}

TEST(ScenarioFileErrors, Classes) {
  expect_error({.link = "floor_ns = [2, 1]"},
               "bad.toml:15: link.wire.floor_ns must have low <= high");
  expect_error({.link = "floor_ns = [1]"}, "link.wire.floor_ns must be [low, high]");
  expect_error({.link = "asymmetry_ns = [0, 5]"}, "a delay is negative");
  expect_error({.link = "loss = 1.5"}, "bad.toml:15: link.wire.loss");
  expect_error({.link = R"(jitter_up = { model = "fifo", switches = 1, frame_ns = 1, load = 1 })"},
               "link.wire.jitter_up.load");
  expect_error({.oscillator = "wobble_ppb = 1"}, "oscillator.local.wobble_period_s");
  expect_error({.tables = "[burst.b]\ndelay_ns = 1\non_s = { model = 'exponential', mean = 1 }"},
               "burst.b.off_s");
}

TEST(ScenarioFileErrors, Nodes) {
  const std::string parents = R"(["gm", "second"])";
  expect_text_error(replace_text(parents, "['absent']"),
                    "bad.toml:6: node[1].parents[0] names an undefined node");
  expect_text_error(replace_text(parents, "['first']"), "names the node itself");
  expect_text_error(replace_text(parents, "['radio-0']"), "names a radio");
  expect_text_error(replace_text(parents, "['gm', 'gm']"), "parents[1] names a parent twice");
  expect_text_error(replace_text(parents, "[]"), "must name at least one node");
  expect_text_error(replace_text(R"("relay")", "'grandmaster', gnss_error_ns = 1"),
                    "is not allowed for a grandmaster");
  expect_text_error(replace_text(R"("first")", "'gm'"), "node[1].name duplicates");
  expect_text_error(replace_text(R"("first")", "'../first'"), "node[1].name must be");
  expect_text_error(replace_text(R"("wire")", "'absent'"), "names an undefined link class");
}

TEST(ScenarioFileErrors, Events) {
  expect_error({.events = "{ at_s = 1, action = 'stop', nodes = ['gm'] }"},
               R"(must be one of "crash", "pause")");
  expect_error({.events = "{ at_s = -1, action = 'pause', nodes = ['gm'] }"}, "event[0].at_s");
  expect_error({.events = "{ at_s = 1, action = 'phase_step', nodes = ['gm'] }"},
               "event[0].step_ns");
  expect_error({.events = "{ at_s = 1, action = 'reconfigure', nodes = ['first'], remove = true }"},
               R"(leaves "first" no parent at 1 s)");
  expect_error({.events = "{ at_s = 1, action = 'delete_files', nodes = ['gm'], files = [] }"},
               "event[0].files");
  expect_error({.events = "{ at_s = 1, action = 'restore_files', nodes = ['gm'], files = ['page'], "
                          "backup_s = 2 }"},
               "event[0].backup_s");
  expect_error({.events = "{ at_s = 1, action = 'reference_loss', nodes = ['*'] }"},
               "must match only grandmasters");
}

TEST(ScenarioFileErrors, Overrides) {
  const std::string text = TestScenario{}.format_text();
  expect_text_error(text, "--set must be KEY=VALUE", {"seed"});
  expect_text_error(text, "--set must be KEY=VALUE", {"link.wire.loss=1"});
  expect_text_error(text, "unknown key speed", {"speed=1"});
  expect_text_error(text, "--set seed:1: seed", {"seed=many"});
}

TEST(ScenarioFile, AsymmetryLimitNeedsAWindowOrARoundTrip) {
  TestScenario scenario{.link = "declared.max_asymmetry_ns = 30"};
  expect_error(scenario, "declared.max_asymmetry_ns needs floor_window_s or min_round_trip_ns");
  scenario.settings = "commissioned = true";
  EXPECT_NO_THROW(std::ignore = scenario.parse_text());
}

TEST(ScenarioFile, RejectsInvalidLinkModels) {
  expect_error({.link = "floor_ns = 9\nasymmetry_ns = 5\nshared_asymmetry_ns = 5"},
               "asymmetry_ns plus shared_asymmetry_ns reaches 10");
  expect_error({.link = "ecmp_ns = [1, 2, 3, 4, 5, 6, 7, 8]"}, "limit of 7 further routes");
  expect_error({.link = "jitter_up = { model = 'trace', file = '/dev/null', rate_hz = 1 }"},
               "jitter_up.file cannot be loaded: /dev/null: cannot read the file: not a regular");
  expect_error({.link = "jitter_up = { model = 'fifo', switches = 1, load = 0, frame_ns = [] }"},
               "frame_ns must have shares that sum to 1, got 0");
  expect_error({.tables = "[burst.queue]\ndelay_ns = 1\nshape = 'sawtooth'"}, "queue.period_s");
  expect_error({.first_relay = ", third_party = true"}, "third_party requires role");
  expect_error({.oscillator = "square_wander_ppb = 1"}, "square_wander_period_s must be >= 0.001");
}

}  // namespace
}  // namespace synctree::lab
