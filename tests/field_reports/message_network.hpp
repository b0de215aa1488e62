// A test network whose traffic can be read and edited as messages.
#pragma once

#include <gtest/gtest.h>

#include "tests/node/test_network.hpp"
#include "tests/wire/sample_messages.hpp"

namespace synctree::test {

inline constexpr Duration kFirstLockTimeout = 90s;
inline constexpr Duration kRelockTimeout = 30s;

enum class ExchangeMode : std::uint8_t { kShort, kStandard, kThirdParty };

inline void PrintTo(ExchangeMode mode, std::ostream* stream) {
  *stream << std::array{"Short", "Standard", "ThirdParty"}.at(static_cast<std::size_t>(mode));
}

inline const auto kExchangeModes =
    testing::Values(ExchangeMode::kShort, ExchangeMode::kStandard, ExchangeMode::kThirdParty);

class MessageNetwork : public TestNetwork {
 public:
  /// With `kThirdParty`, requests lose their session TLV, so that servers send no extension.
  explicit MessageNetwork(ExchangeMode mode) {
    packet_filter = [this, mode](InFlightPacket& packet) {
      Message message;
      EXPECT_TRUE(decode_message(packet.payload, message));
      if (message.session) message.session->short_exchange &= mode == ExchangeMode::kShort;
      if (mode == ExchangeMode::kThirdParty) message.session.reset();
      // A third party needs this flag, and the hosts' references report no UTC offset.
      message.grandmaster.time_properties.current_utc_offset_valid |=
          message.type == MessageType::kAnnounce;
      const bool is_delivered = message_filter(packet, message);
      const std::size_t sent_size = packet.payload.size();
      packet.payload = samples::encode_bytes(message);
      packet.payload.resize(std::max(packet.payload.size(), sent_size));  // Restores the padding.
      return is_delivered;
    };
  }

  void inject_message(const Host& sender, const Host& receiver, Message message) {
    message.source_port = {sender.config.port.identity, 1};
    inject_packet({make_endpoint(sender.index), make_endpoint(receiver.index),
                   get_channel(message.type), samples::encode_bytes(message)});
  }

  [[nodiscard]] bool wait_for_lock(const Host& host, const Host& parent, Duration timeout) {
    return run_until([&] { return is_locked_to(host, parent); }, timeout);
  }

  /// Returns whether `host` is locked to `parent`, and within its bound, for all of `duration`.
  [[nodiscard]] testing::AssertionResult holds_lock(const Host& host, const Host& parent,
                                                    Duration duration = 10s) {
    const auto has_failed = [&] {
      return !is_locked_to(host, parent) ||
             std::abs(host.get_error_ns()) > host.read_page().bound_ns;
    };
    return testing::AssertionResult(!run_until(has_failed, duration))
           << to_string(host.get_status().reason) << ", error " << host.get_error_ns()
           << " ns, bound " << host.read_page().bound_ns << " ns";
  }

  /// Sees and may change each message that a node sends; returning false drops it.
  std::function<bool(InFlightPacket&, Message&)> message_filter = [](auto&, auto&) { return true; };

 private:
  static bool is_locked_to(const Host& host, const Host& parent) {
    return host.is_locked() && host.read_page().parent == parent.config.port.identity;
  }
};

/// A grandmaster, with index 0, on a network in each exchange mode.
class FieldReportTest : public testing::TestWithParam<ExchangeMode> {
 protected:
  Duration draw_duration(Duration limit) {
    return Duration{std::uniform_int_distribution<std::int64_t>(0, limit.count())(random_engine)};
  }

  std::mt19937_64 random_engine{1};
  MessageNetwork network{GetParam()};
  TestNetwork::Host& server = network.add_host(Role::kGrandmaster);
};

}  // namespace synctree::test
