// Classes of timestamp and message faults that other PTP implementations have had in the field.
#include <set>

#include "ptp/wire/layout.hpp"
#include "ptp/wire/version_1_adapter.hpp"
#include "tests/field_reports/message_network.hpp"

namespace synctree::test {
namespace {

using samples::Bytes;
using MessageFaults = FieldReportTest;
INSTANTIATE_TEST_SUITE_P(, MessageFaults, kExchangeModes, testing::PrintToStringParamName());

// A lost sample treated as fatal: https://github.com/nxp-archive/openil_linuxptp/issues/37
TEST_P(MessageFaults, LostLateAndReorderedTransmitTimestampsCostOnlyTheirSamples) {
  const auto& client = network.add_host(Role::kRadio, {0});
  network.message_filter = [&](InFlightPacket& packet, const Message&) {
    packet.timestamp_delay = draw_duration(200ms);
    if (random_engine() % 3 == 0) packet.timestamp_delay.reset();
    return true;
  };
  network.run_for(kFirstLockTimeout);
  const std::uint64_t initial_count = client.get_status().active_exchange_count;
  EXPECT_TRUE(network.holds_lock(client, server, 100s));
  EXPECT_NEAR(client.get_status().active_exchange_count - initial_count, 1600, 1);
  EXPECT_EQ(client.get_status().parents.at(0).oscillator_fault_count, 0);
}

// Version octet and hardware: https://github.com/raspberrypi/linux/issues/5947
TEST_P(MessageFaults, MixedMinorVersionsLockAndEachAppearsInEveryMessage) {
  auto& client = network.add_host(Role::kRelay, {0});
  for (const std::uint8_t server_version : {0, 1}) {
    server.config.port.minor_version = server_version;
    client.config.port.minor_version = 1 - server_version;
    server.start_node();
    client.start_node();
    std::set<MessageType> types;
    network.message_filter = [&](const InFlightPacket& packet, const Message& message) {
      const auto& sender = packet.source == make_endpoint(0) ? server : client;
      EXPECT_EQ(packet.payload[1], sender.config.port.minor_version == 1 ? 0x12 : 0x02);
      types.insert(message.type);
      return true;
    };
    network.run_for(kFirstLockTimeout);
    EXPECT_TRUE(network.holds_lock(client, server));
    EXPECT_EQ(types.size(), GetParam() == ExchangeMode::kShort ? 5 : 6);
  }
}

// Timescale handling: https://github.com/pendulum-project/statime/issues/851
using TimescaleFlags = testing::TestWithParam<std::tuple<bool, bool>>;
INSTANTIATE_TEST_SUITE_P(, TimescaleFlags, testing::Combine(testing::Bool(), testing::Bool()));

TEST_P(TimescaleFlags, RadioHasTaiAndTheUtcOffsetAcrossFailover) {
  const TimeProperties announced{.current_utc_offset = 37,
                                 .current_utc_offset_valid = std::get<0>(GetParam()),
                                 .ptp_timescale = std::get<1>(GetParam())};
  MessageNetwork network(ExchangeMode::kShort);
  auto& third_party = network.add_host(Role::kGrandmaster);
  const auto& alternate = network.add_host(Role::kGrandmaster);
  auto& relay = network.add_host(Role::kRelay, {0, 1});
  if (!announced.current_utc_offset_valid) {
    relay.config.parents.at(0).third_party.tai_offset_s =
        announced.ptp_timescale ? kTaiTimescale : kUtcTimescale;
    relay.start_node();
  }
  auto& radio = network.add_host(Role::kRadio, {2});
  network.message_filter = [&](const InFlightPacket& packet, Message& message) {
    if (packet.destination == make_endpoint(0)) message.session.reset();
    if (packet.source != make_endpoint(0)) return true;
    message.grandmaster.time_properties = announced;
    if (!announced.ptp_timescale) message.timestamp -= 37s;
    return true;
  };
  network.run_for(kFirstLockTimeout);
  ASSERT_TRUE(network.holds_lock(relay, third_party));
  ASSERT_TRUE(network.holds_lock(radio, relay));
  TimeProperties expected = announced;
  expected.ptp_timescale = true;
  EXPECT_EQ(radio.record->time_properties, expected);

  radio.start_node();
  EXPECT_FALSE(network.run_until([&] { return radio.record->time_properties != expected; }, 5s));

  third_party.node.reset();
  network.run_for(kRelockTimeout);
  EXPECT_TRUE(network.holds_lock(radio, relay));
  EXPECT_EQ(radio.record->time_properties, alternate.record->time_properties);
}

Bytes make_tlv(std::uint16_t type, std::size_t value_size) {
  Bytes bytes(layout::kTlvHeaderSize + value_size, 0xAB);
  ByteWriter writer(bytes);
  layout::append_tlv(writer, type, value_size);
  return bytes;
}

// Extension handling: https://github.com/pendulum-project/statime/issues/127
TEST(ExtensionFaults, RelayRepeatsPropagatedTlvsUpToTheMtuAndNoOthers) {
  MessageNetwork network(ExchangeMode::kShort);
  network.add_host(Role::kGrandmaster);
  const auto& relay = network.add_host(Role::kRelay, {0});
  const auto& client = network.add_host(Role::kRelay, {1});
  Bytes appended_tlv;
  Bytes repeated_tlvs;
  constexpr std::size_t kRelayAnnounceSize =
      64 + layout::kTlvHeaderSize + 2 * sizeof(ClockIdentity);
  network.packet_filter = [&](InFlightPacket& packet) {
    if (MessageType{packet.payload[0]} != MessageType::kAnnounce) return true;
    if (packet.source == make_endpoint(0)) {
      std::ranges::copy(appended_tlv, std::back_inserter(packet.payload));
      layout::set_message_length(packet.payload);
    } else if (packet.payload.size() >= kRelayAnnounceSize) {
      repeated_tlvs.assign(packet.payload.begin() + kRelayAnnounceSize, packet.payload.end());
    }
    return true;
  };
  network.run_for(kFirstLockTimeout);
  constexpr std::size_t kMaxValueSize =
      kMaxMessageSize - kRelayAnnounceSize - layout::kTlvHeaderSize;
  for (const std::size_t value_size : {std::size_t{16}, kMaxValueSize, kMaxValueSize + 2}) {
    for (const std::uint16_t type : {0x0009, 0x0003, 0x4000, 0x8000, 0x7FFF, 0x3FFF}) {
      appended_tlv = make_tlv(type, value_size);
      ASSERT_TRUE(network.holds_lock(client, relay, 3s));
      const bool is_repeated =
          (type == 0x0009 || type == 0x4000 || type == 0x7FFF) && value_size <= kMaxValueSize;
      EXPECT_EQ(repeated_tlvs, is_repeated ? appended_tlv : Bytes{}) << type << ", " << value_size;
    }
  }
}

// Parser memory safety: https://github.com/zephyrproject-rtos/zephyr/issues/113352
// Each input has an allocation of its exact size, so AddressSanitizer reports any overread.
TEST(TruncationFaults, EveryTruncatedPacketIsCountedAndDropped) {
  TestNetwork network;
  const auto& relay = network.add_host(Role::kRelay, {1});
  std::size_t packet_count = 0;
  for (const auto& [name, message] : samples::make_messages()) {
    for (Bytes bytes = samples::encode_bytes(message); !bytes.empty(); ++packet_count) {
      bytes.pop_back();
      network.inject_packet({make_endpoint(1), make_endpoint(0), get_channel(message.type), bytes});
    }
  }
  network.run_for(1s);
  EXPECT_EQ(relay.get_status().port.malformed_count, packet_count);
}

std::size_t get_first_tlv_offset(const Message& message) {
  if (message.type == MessageType::kManagement) return 48;
  return samples::encode_bytes({.type = message.type}).size();
}

/// Returns whether a TLV of `type` is still well-formed when shortened from `full_size` to
/// `value_size` bytes.
bool allows_shorter_value(std::uint16_t type, std::size_t full_size, std::size_t value_size) {
  if (type == layout::kPathTraceTlv) return value_size % sizeof(ClockIdentity) == 0;
  if (type == layout::kExtensionTlv) {  // Only the reply item, which version 1 ends earlier.
    return full_size == layout::kExtensionHeaderSize + layout::kReplySize &&
           value_size == layout::kExtensionHeaderSize + layout::version_1::kReplySize;
  }
  return value_size % 2 == 0 && (type == layout::kFirstPropagatedTlv ||
                                 (type == layout::kManagementTlv && value_size >= 2));
}

TEST(TruncationFaults, EveryTlvIsCheckedAtEveryConsistentLength) {
  for (const auto& [name, message] : samples::make_messages()) {
    const Bytes bytes = samples::encode_bytes(message);
    ByteReader tlvs(std::span{bytes}.subspan(get_first_tlv_offset(message)));
    while (tlvs.get_remaining_size() > 0) {
      const auto type = tlvs.read<std::uint16_t>();
      const auto value = tlvs.read_bytes(tlvs.read<std::uint16_t>());
      for (std::size_t size = 0; size < value.size(); ++size) {
        Bytes truncated(bytes.data(), value.data() + size);
        ByteWriter{std::span{truncated}.last(size + 2)}.write(static_cast<std::uint16_t>(size));
        layout::set_message_length(truncated);
        Message decoded;
        EXPECT_EQ(decode_message(truncated, decoded),
                  allows_shorter_value(type, value.size(), size))
            << name << ", TLV type " << type << ", size " << size;
      }
    }
  }
}

}  // namespace
}  // namespace synctree::test
