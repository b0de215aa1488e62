// One client of the load generator: it sends requests and checks each reply.
#pragma once

#include "load_config.hpp"
#include "load_result.hpp"

namespace synctree::bench {

/// The state that the clients of one thread share. All times are on CLOCK_REALTIME, which the
/// server shares, so that its timestamps can be checked against causality.
struct LoadContext {
  LoadConfig config;
  Duration start_time{};
  Duration raw_offset{};  ///< CLOCK_MONOTONIC_RAW minus CLOCK_REALTIME.
  LoadResult result;
};

[[nodiscard]] inline bool is_causal(Duration earliest, Duration timestamp, Duration latest) {
  // Covers the time error of a relay that is locked through software timestamps.
  constexpr Duration kTolerance = 100us;
  return earliest - kTolerance <= timestamp && timestamp <= latest + kTolerance;
}

class LoadClient {
 public:
  virtual ~LoadClient() = default;
  virtual void start_round(int round, Duration now) = 0;
  virtual void handle_packet(const IncomingPacket& packet, Duration receive_time) = 0;
  virtual void add_to_result() const = 0;

 protected:
  /// A reply may answer one of this many recent requests.
  static constexpr std::size_t kWindowSize = 64;
};

}  // namespace synctree::bench
