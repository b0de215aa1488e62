// The load that the generator offers.
#pragma once

#include <boost/endian/conversion.hpp>
#include <cstdint>

#include "linux/udp/socket_address.hpp"
#include "ptp/wire/message_port.hpp"

namespace synctree::bench {

inline constexpr std::int8_t kExchangeLogInterval = -4;
/// In each round, every active client starts one exchange, at its own random phase.
inline constexpr Duration kRoundDuration = to_period(kExchangeLogInterval);
inline constexpr int kRoundsPerSecond = 16;

enum class Protocol : std::uint8_t { kStandardExchange, kShortExchange, kSptp, kInterleavedNtp };

struct LoadConfig {
  Endpoint server;
  PortConfig port;
  std::uint32_t first_address = 0;  ///< IPv4 address of client 0, in host byte order.
  std::uint32_t client_count = 0;
  /// Of `client_count`: standby during the warm-up, then active at once, as if their parent failed.
  std::uint32_t standby_count = 0;
  /// Grant requests per second from further addresses, after the warm-up.
  std::uint32_t flood_rate_hz = 0;
  Protocol protocol = Protocol::kStandardExchange;
  /// Each request gets a new phase, so its interval is from 0 to 2 periods, like that of ptp4l.
  bool random_intervals = false;
  std::uint32_t thread_count = 1;
  int warmup_s = 3;
  int duration_s = 5;
  std::uint64_t seed = 1;

  [[nodiscard]] IpAddress get_client_address(std::uint32_t client_index) const {
    IpAddress address = kIpv4AnyAddress;
    boost::endian::store_big_u32(&address[kIpv4MappedPrefix.size()], first_address + client_index);
    return address;
  }
  [[nodiscard]] bool uses_short_exchange() const { return protocol == Protocol::kShortExchange; }
  [[nodiscard]] int get_first_measured_round() const { return warmup_s * kRoundsPerSecond; }
  [[nodiscard]] int get_measured_round_count() const { return duration_s * kRoundsPerSecond; }
  [[nodiscard]] bool is_measured(std::int64_t round) const {
    const std::int64_t index = round - get_first_measured_round();
    return index >= 0 && index < get_measured_round_count();
  }
};

}  // namespace synctree::bench
