#include "lab/simulator/simulator.hpp"

#include <gtest/gtest.h>

#include <deque>

#include "lab/model/addressing.hpp"
#include "tests/lab_model/test_scenario.hpp"

namespace synctree::lab {
namespace {

/// With this setting and a default oscillator class, a node's oscillator reads true time.
constexpr const char* kExactClocks =
    "initial_offset_ns = 0\ntimestamp_noise_ns = 0\ntimestamp_quantum_ns = 1\n";

ScenarioTime to_scenario_time(OscillatorTime time) {
  return time.time_since_epoch() - kScenarioEpoch.time_since_epoch();
}

/// What one process was given, on its oscillator.
struct ProcessInput {
  struct Packet {
    NodeIndex sender;
    ScenarioTime receive_time;
    ScenarioTime delivery_time;
  };

  NodeStartup startup;
  std::vector<Packet> event_packets;
  std::vector<ScenarioTime> transmit_times;
  std::vector<ScenarioTime> timeout_times;
  std::vector<std::pair<ScenarioTime, Duration>> leases;
};

class RecordingProcess : public NodeProcess {
 public:
  RecordingProcess(const NodeConfig& config, NodeOutput& output, ProcessInput& input)
      : NodeProcess(config, input.startup, output), input_(input) {}

  void handle_packet(Instant now, const IncomingPacket& packet) override {
    if (packet.receive_time) {
      input_.event_packets.push_back({AddressPlan{}.to_node_index(packet.source.address),
                                      to_scenario_time(*packet.receive_time),
                                      to_scenario_time(now.oscillator)});
    }
    NodeProcess::handle_packet(now, packet);
  }
  void handle_timestamp(TimestampToken token, OscillatorTime transmit_time) override {
    input_.transmit_times.push_back(to_scenario_time(transmit_time));
    NodeProcess::handle_timestamp(token, transmit_time);
  }
  void handle_timeout(Instant now) override {
    EXPECT_GE(now.monotonic, get_next_timeout());
    input_.timeout_times.push_back(to_scenario_time(now.oscillator));
    NodeProcess::handle_timeout(now);
  }
  void set_reference_lease(Instant now, const ReferenceLease& lease) override {
    input_.leases.emplace_back(to_scenario_time(now.oscillator), lease.duration);
    NodeProcess::set_reference_lease(now, lease);
  }

 private:
  ProcessInput& input_;
};

/// By node, then by start.
using Recording = std::vector<std::deque<ProcessInput>>;

Recording record_simulation(TestScenario text) {
  text.settings += std::string("\n") + kExactClocks;
  text.link += "\ndeclared = { max_asymmetry_ns = 10, min_round_trip_ns = 100000 }";
  Scenario scenario = text.parse_text();
  scenario.duration = 60s;
  Recording recording(scenario.nodes.size());
  const auto create_process = [&](NodeIndex node, const NodeConfig& config,
                                  const NodeStartup& startup, NodeOutput& output) {
    return std::make_unique<RecordingProcess>(config, output,
                                              recording[node].emplace_back(ProcessInput{startup}));
  };
  EXPECT_FALSE(simulate_scenario(scenario, {.process_factory = create_process}).has_violations());
  return recording;
}

std::ptrdiff_t count_within(const std::vector<ScenarioTime>& times, TimeSpan span) {
  return std::ranges::count_if(times, [span](ScenarioTime time) { return span.contains(time); });
}

TEST(Simulator, StampsPacketsAtTheExactLinkDelayAndDeliversThemWithinTwoWindows) {
  const Recording recording = record_simulation({});
  const auto& packets = recording[kGrandmasterNode].at(0).event_packets;
  EXPECT_GT(packets.size(), 3000);
  for (const ProcessInput::Packet& packet : packets) {
    ASSERT_TRUE(std::ranges::binary_search(recording[packet.sender][0].transmit_times,
                                           packet.receive_time - 50us));
    ASSERT_TRUE((TimeSpan{0s, 8ms}.contains(packet.delivery_time - packet.receive_time)));
  }
}

TEST(Simulator, ReloadRemovesAndAddsAParent) {
  const Recording recording = record_simulation({.events = R"(
    { at_s = 20, action = "reconfigure", nodes = ["radio-0"], peers = ["first"], remove = true, duration_s = 20 })"});
  ASSERT_EQ(recording[kRadioNode].size(), 1);
  std::vector<ScenarioTime> times;
  for (const ProcessInput::Packet& packet : recording[kRadioNode][0].event_packets) {
    if (packet.sender == kFirstRelayNode) times.push_back(packet.receive_time);
  }
  EXPECT_GT(count_within(times, {0s, 20s}), 0);
  EXPECT_EQ(count_within(times, {21s, 40s}), 0);
  EXPECT_GT(count_within(times, {40s, 60s}), 0);
}

NodeStartup restart_radio_after(const std::string& event_keys) {
  const std::string events = fmt::format(R"({{ {}, nodes = ["radio-0"] }},
    {{ at_s = 40, action = "crash", nodes = ["radio-0"], duration_s = 2, orderly = true }})",
                                         event_keys);
  return record_simulation({.events = events})[kRadioNode].at(1).startup;
}

TEST(Simulator, StartLacksOnlyTheDeletedFile) {
  for (const std::string file : {"state", "checkpoint", "page"}) {
    const NodeStartup startup = restart_radio_after(
        fmt::format("at_s = 41, action = 'delete_files', files = ['{}']", file));
    EXPECT_EQ(startup.saved_state.evidence.has_value(), file != "state");
    EXPECT_EQ(startup.checkpoint.has_value(), file != "page");  // The page holds it.
    EXPECT_EQ(startup.previous_record.value_or(ClockRecord{}).has_locked, file != "page");
  }
}

TEST(Simulator, RunningProcessRecreatesItsPageAndCheckpointFile) {
  const NodeStartup startup =
      restart_radio_after("at_s = 37, action = 'delete_files', files = ['checkpoint', 'page']");
  EXPECT_TRUE(startup.checkpoint);
  EXPECT_TRUE(startup.previous_record.value().has_locked);
}

TEST(Simulator, RestoredStateFileIsACopyUnlessItIsASnapshot) {
  for (const bool is_snapshot : {false, true}) {
    const NodeStartup startup = restart_radio_after(fmt::format(
        "at_s = 41, action = 'restore_files', files = ['state'], backup_s = 20, snapshot = {}",
        is_snapshot));
    EXPECT_EQ(startup.saved_state.is_copy, !is_snapshot);
  }
}

TEST(Simulator, StartGetsTheRestoredPage) {
  const NodeStartup startup =
      restart_radio_after("at_s = 41, action = 'restore_files', files = ['page'], backup_s = 20");
  EXPECT_NEAR(to_seconds(to_scenario_time(startup.previous_record.value().activation_time)), 20,
              0.2);
}

TEST(Simulator, RadioReceivesPacketsOnlyAtItsTimeouts) {
  const ProcessInput radio = record_simulation({})[kRadioNode].at(0);
  EXPECT_GT(radio.event_packets.size(), 300);
  for (const ProcessInput::Packet& packet : radio.event_packets) {
    ASSERT_TRUE(std::ranges::binary_search(radio.timeout_times, packet.delivery_time));
  }
}

TEST(Simulator, CrashKeepsThePageUnlessThePowerIsCycled) {
  const auto processes = record_simulation({.events = R"(
    { at_s = 40, action = "crash", nodes = ["first"], duration_s = 1 },
    { at_s = 50, action = "crash", nodes = ["first"], duration_s = 1, power_cycle = true })"})
      [kFirstRelayNode];
  ASSERT_EQ(processes.size(), 3);
  EXPECT_FALSE(processes[0].startup.previous_record);
  EXPECT_TRUE(processes[1].startup.previous_record.value_or(ClockRecord{}).has_locked);
  EXPECT_FALSE(processes[2].startup.previous_record);
  EXPECT_NE(processes[0].startup.random_seed, processes[1].startup.random_seed);
  EXPECT_LT(processes[0].timeout_times.back(), 40s);
  EXPECT_EQ(to_scenario_time(processes[1].startup.now.oscillator), 41s);
  EXPECT_GT(processes[1].event_packets.at(0).receive_time, 41s);
}

TEST(Simulator, DiskStateSelectsTheFrequencyHintOfTheRestart) {
  const auto processes = record_simulation(
      {.events = R"(
    { at_s = 30, action = "crash", nodes = ["first"], duration_s = 1 },
    { at_s = 50, action = "crash", nodes = ["first"], duration_s = 1, power_cycle = true },
    { at_s = 52, action = "crash", nodes = ["first"], duration_s = 1, disk = "corrupt" },
    { at_s = 54, action = "crash", nodes = ["first"], duration_s = 1, disk = "stale" },
    { at_s = 56, action = "crash", nodes = ["first"], duration_s = 1, disk = "empty" })",
       .oscillator = "offset_ppb = 1000\ndeclared = { max_offset_ppb = 2000, max_drift_ppb_per_s = "
                     "1, max_wander_ppb = 1 }"})[kFirstRelayNode];
  ASSERT_EQ(processes.size(), 6);
  const auto get_hint_ppb = [&](int index) {
    return processes[index].startup.saved_state.frequency_ppb;
  };
  const double expected_ppb =
      to_nanoseconds(31s - to_scenario_time(processes[1].startup.now.oscillator)) / 31;
  EXPECT_EQ(get_hint_ppb(0), 0);
  EXPECT_NEAR(get_hint_ppb(1), expected_ppb, 5);
  EXPECT_NEAR(get_hint_ppb(2), expected_ppb, 5);
  EXPECT_NE(get_hint_ppb(2), get_hint_ppb(1));
  EXPECT_EQ(get_hint_ppb(3), 0);
  EXPECT_EQ(get_hint_ppb(4), get_hint_ppb(1));
  EXPECT_EQ(get_hint_ppb(5), 0);
}

TEST(Simulator, PausedProcessResumesWithTheOldestPacketsThatFitItsSocketBuffer) {
  const ProcessInput radio =
      record_simulation(
          {.settings = "short_exchange = false\nradio_rate_hz = 128",
           .events = R"({ at_s = 40, action = "pause", nodes = ["radio-0"], duration_s = 10 })",
           .link = "floor_ns = 50000\nduplicate = 1"})[kRadioNode]
          .at(0);
  EXPECT_EQ(count_within(radio.timeout_times, {40s, 50s}), 0);
  std::vector<ScenarioTime> receive_times;
  for (const ProcessInput::Packet& packet : radio.event_packets) {
    if (packet.delivery_time == 50s) receive_times.push_back(packet.receive_time);
  }
  // Each Sync shares the buffer of 256 packets with its Follow_Up.
  EXPECT_NEAR(static_cast<double>(receive_times.size()), 128, 8);
  EXPECT_EQ(count_within(receive_times, {41s}), 0);
}

TEST(Simulator, GrandmasterIsToldOfTheLossAtOnceAndOfTheReturnAfterTheSlew) {
  const auto leases =
      record_simulation(
          {.events =
               R"({ at_s = 40.5, action = "reference_loss", nodes = ["gm"], step_ppb = 200, duration_s = 10 })"})
          [kGrandmasterNode]
              .at(0)
              .leases;
  std::vector<ScenarioTime> change_times;
  for (const auto& [time, duration] : leases) {
    if ((duration > 0s) == (change_times.size() % 2 == 0)) change_times.push_back(time);
  }
  EXPECT_EQ(change_times, (std::vector<ScenarioTime>{0s, 40'500ms, 52'500ms}));
}

TEST(Simulator, LosesTheConfiguredShareOfTransmitTimestamps) {
  const ProcessInput grandmaster =
      record_simulation({.settings = "transmit_timestamp_loss = 0.25"})[kGrandmasterNode].at(0);
  EXPECT_NEAR(static_cast<double>(grandmaster.transmit_times.size()) /
                  static_cast<double>(grandmaster.event_packets.size()),
              0.75, 0.03);
}

}  // namespace
}  // namespace synctree::lab
