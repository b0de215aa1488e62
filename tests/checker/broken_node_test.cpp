// For each promise, a simulated network with one deliberately broken node violates it.
#include "tests/checker/broken_node.hpp"

#include <gmock/gmock.h>

#include "lab/simulator/simulator.hpp"
#include "ptp/wire/codec.hpp"
#include "tests/checker/scripted_network.hpp"

namespace synctree::lab {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::Key;

constexpr std::string_view kGrandmastersCrash =
    R"({ at_s = 100, action = "crash", nodes = ["gm-?"] })";

/// An oscillator is within half a second of true time.
bool is_after(OscillatorTime time, ScenarioTime limit) {
  return time.time_since_epoch() > to_reference_time(limit).time_since_epoch();
}

/// Also checks that the same scenario passes without the defect.
Counts simulate_defect(NodeIndex node, const Defect& defect, std::string_view events = "") {
  const Scenario scenario = make_test_scenario(events);
  EXPECT_EQ(count_violations(simulate_scenario(scenario)), Counts{});
  return count_violations(
      simulate_scenario(scenario, {.process_factory = break_node(node, defect)}));
}

Defect make_step_defect(Duration step) {
  return {[step](ClockRecord& record) {
    if (!is_after(record.activation_time, 100s)) return;
    record.base_time += step;
    record.error_ns = record.error_ns.shift(-to_nanoseconds(step));
  }};
}

TEST(BrokenNode, SteppingBackViolatesMonotonic) {
  EXPECT_THAT(simulate_defect(kRadio, make_step_defect(-4ns)), ElementsAre(Key("monotonic")));
}

TEST(BrokenNode, SteppingForwardViolatesSlew) {
  EXPECT_THAT(simulate_defect(kRadio, make_step_defect(20ns)), ElementsAre(Key("slew")));
}

TEST(BrokenNode, ClaimingNoUncertaintyViolatesBound) {
  const Defect defect{[](ClockRecord& record) {
    record.base_time += 100ns;
    record.error_ns = {};
  }};
  EXPECT_THAT(simulate_defect(kRadio, defect), ElementsAre(Key("bound")));
}

TEST(BrokenNode, LockingOverTheBudgetViolatesAccuracy) {
  const Defect defect{[](ClockRecord& record) {
    record.base_time += 6us;
    record.error_ns = record.error_ns.shift(-6000);
    record.phase_budget_ns += 6000;
  }};
  EXPECT_THAT(simulate_defect(kRadio, defect), ElementsAre(Key("accuracy")));
}

TEST(BrokenNode, FollowingItsOwnChildViolatesLoop) {
  const Defect defect{[](ClockRecord& record) {
    if (is_after(record.activation_time, 150s)) record.parent = to_clock_identity(kRelayB);
  }};
  EXPECT_THAT(
      simulate_defect(kRelayA, defect, R"({ at_s = 100, action = "crash", nodes = ["gm-b"] })"),
      Contains(Key("loop")));
}

TEST(BrokenNode, IgnoringTheLeaseViolatesTraceability) {
  const Defect defect{[](ClockRecord& record) { record.lock_expiry = OscillatorTime::max(); }};
  EXPECT_THAT(simulate_defect(kRadio, defect, kGrandmastersCrash),
              ElementsAre(Key("traceability")));
}

TEST(BrokenNode, PublishingAParentThatIsNotOnTheWireViolatesTraceability) {
  const Defect defect{[](ClockRecord& record) { record.parent = record.grandmaster; }};
  EXPECT_THAT(simulate_defect(kRadio, defect), ElementsAre(Key("traceability")));
}

Defect make_packet_dropping_defect(ScenarioTime start) {
  return {.filter_packet = [start](Instant now, const IncomingPacket& /*packet*/) {
    return !is_after(now.oscillator, start);
  }};
}

TEST(BrokenNode, DroppingEveryPacketViolatesAvailability) {
  EXPECT_EQ(simulate_defect(kRadio, make_packet_dropping_defect(-1s)),
            (Counts{{"availability", 1}}));
}

TEST(BrokenNode, DroppingPacketsAfterItsLockViolatesRelock) {
  EXPECT_EQ(simulate_defect(kRadio, make_packet_dropping_defect(100s)), (Counts{{"relock", 1}}));
}

TEST(BrokenNode, GrantingAtEachStartViolatesEarlyService) {
  const Defect defect{.act_at_start = [](const NodeConfig& config, NodeOutput& output) {
    Message grant{.type = MessageType::kSignaling};
    grant.negotiations.push_back({.action = NegotiationAction::kGrant, .duration_s = 60});
    MessagePort(config.port, output).send_message(AddressPlan{}.make_endpoint(kRadio), grant);
  }};
  const char* restart =
      R"({ at_s = 100, action = "crash", nodes = ["relay-b"], duration_s = 0.1 })";
  EXPECT_EQ(simulate_defect(kRelayB, defect, restart), (Counts{{"early_service", 2}}));
}

using Payload = std::vector<std::uint8_t>;

/// Applies `leak` to the first link-only reply of a relay, and returns the violations.
Counts simulate_leak(const std::function<void(Payload&)>& leak) {
  bool has_leaked = false;
  return simulate_defect(
      kRelayB, {.corrupt_payload = [&](Payload& payload) {
        Message message;
        if (decode_message(payload, message) && message.link && !std::exchange(has_leaked, true))
          leak(payload);
      }});
}

std::function<void(Payload&)> edit_message(const std::function<void(Message&)>& edit) {
  return [edit](Payload& payload) {
    Message message;
    ASSERT_TRUE(decode_message(payload, message));
    edit(message);
    MessageBuffer buffer;
    const std::span<std::uint8_t> encoded = encode_message(message, buffer);
    payload.assign(encoded.begin(), encoded.end());
  };
}

TEST(BrokenNode, LeakingTimeThroughOneLinkOnlyReplyViolatesEarlyService) {
  EXPECT_EQ(simulate_leak(edit_message([](Message& /*message*/) {})), Counts{});
  const std::map<std::string, std::function<void(Payload&)>> leaks{
      {"standard timestamp",
       edit_message([](Message& message) { message.timestamp = to_reference_time(1s); })},
      {"status item", edit_message([](Message& message) {
         message.link.reset();
         message.status.emplace();
       })},
      {"Announce",
       edit_message([](Message& message) { message = {.type = MessageType::kAnnounce}; })},
      {"correctionField", [](Payload& payload) { payload.at(13) = 1; }},
      {"messageTypeSpecific", [](Payload& payload) { payload.at(19) = 1; }},
      {"padding", [](Payload& payload) { payload.back() = 1; }}};
  for (const auto& [name, leak] : leaks)
    EXPECT_EQ(simulate_leak(leak), (Counts{{"early_service", 1}})) << name;
}

/// The textbook servo: it takes the path delay as the mean of both directions, and low-pass filters
/// the offsets. It uses the real node's timestamps and frequency, and replaces only its phase.
class AveragingServo {
 public:
  Defect make_defect() {
    return {.corrupt_record =
                [this](ClockRecord& record) {
                  record_ = record;
                  record.base_time -= round_to_duration(offset_ns_);
                },
            .filter_packet =
                [this](Instant /*now*/, const IncomingPacket& packet) {
                  handle_reply(packet);
                  return true;
                },
            .observe_sent_packet =
                [this](const OutgoingPacket& packet) {
                  if (packet.destination == parent_ && packet.token != 0) {
                    request_token_ = packet.token;
                  }
                },
            .observe_timestamp =
                [this](TimestampToken token, OscillatorTime time) {
                  if (token == request_token_) request_transmit_time_ = time;
                }};
  }

 private:
  static constexpr double kFilterGain = 1.0 / 64;

  void handle_reply(const IncomingPacket& packet) {
    Message message;
    if (packet.source != parent_ || !record_.has_locked ||
        !decode_message(packet.payload, message)) {
      return;
    }
    if (message.type == MessageType::kSync) {
      sync_receive_times_[message.sequence_id] = *packet.receive_time;
    }
    if (message.type == MessageType::kFollowUp &&
        sync_receive_times_.contains(message.sequence_id)) {
      down_delay_ =
          record_.compute_time(sync_receive_times_[message.sequence_id]) - message.timestamp;
    }
    if (message.type == MessageType::kDelayResp && down_delay_) {
      const Duration up_delay = message.timestamp - record_.compute_time(request_transmit_time_);
      offset_ns_ += kFilterGain * (to_nanoseconds(*down_delay_ - up_delay) / 2 - offset_ns_);
    }
  }

  Endpoint parent_ = AddressPlan{}.make_endpoint(kRelayA);
  ClockRecord record_;
  TimestampToken request_token_ = 0;
  OscillatorTime request_transmit_time_;
  std::map<std::uint16_t, OscillatorTime> sync_receive_times_;
  std::optional<Duration> down_delay_;
  double offset_ns_ = 0;
};

double measure_worst_error_ns(std::string_view events, const Defect& defect) {
  const Scenario scenario = make_test_scenario(events, {"short_exchange=false", "warmup_s=90"});
  return simulate_scenario(scenario, {.process_factory = break_node(kRadio, defect)})
      .metrics.max_abs_error_ns.value()
      .value;
}

TEST(BrokenNode, AveragingDelaysTurnsOneWayBurstsIntoTimeError) {
  const char* bursts =
      R"({ at_s = 0, action = "set_burst", nodes = ["relay-?"], burst_down = "cross" })";
  EXPECT_LT(measure_worst_error_ns("", AveragingServo().make_defect()), 200);
  EXPECT_LT(measure_worst_error_ns(bursts, {}), 200);
  // A burst adds 1 ms on average to one direction, and the servo converges toward half of it.
  const double error_ns = measure_worst_error_ns(bursts, AveragingServo().make_defect());
  RecordProperty("averaging_error_ns", static_cast<int>(error_ns));
  EXPECT_GT(error_ns, 200'000);
}

TEST(BrokenNode, ClaimingAnExactRateViolatesFrequency) {
  const Defect defect{[](ClockRecord& record) {
    record.slow_rate_ppb = {record.rate_ppb, record.rate_ppb};
    record.max_wander_ppb = 0;
  }};
  EXPECT_THAT(simulate_defect(kRadio, defect), Contains(Key("frequency")));
}

TEST(BrokenNode, WideFrequencyBoundLowersOnlyTheTransmitRatio) {
  const Defect defect{[](ClockRecord& record) { record.max_wander_ppb += 100; }};
  const Scenario scenario = make_test_scenario();
  EXPECT_GT(simulate_scenario(scenario).metrics.transmit_ratio, 0.9);
  const Metrics metrics =
      simulate_scenario(scenario, {.process_factory = break_node(kRadio, defect)}).metrics;
  EXPECT_GT(metrics.usable_ratio, 0.9);
  EXPECT_EQ(metrics.transmit_ratio, 0);
}

}  // namespace
}  // namespace synctree::lab
