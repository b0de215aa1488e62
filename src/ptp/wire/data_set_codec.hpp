// The fields that management messages and the answer to a NetSync Monitor probe share.
#pragma once

#include <algorithm>
#include <cmath>

#include "ptp/wire/layout.hpp"

namespace synctree::layout {

[[nodiscard]] inline std::int64_t to_time_interval(double interval_ns) {
  // A TimeInterval holds nanoseconds times 2^16, up to about 39 hours.
  constexpr double kMaxTimeIntervalNs = 1.4e14;
  return std::llrint(
      std::ldexp(std::clamp(interval_ns, -kMaxTimeIntervalNs, kMaxTimeIntervalNs), 16));
}

inline void write_time_interval(ByteWriter& writer, double interval_ns) {
  writer.write(to_time_interval(interval_ns));
}

inline void write_parent_data_set(ByteWriter& writer, PortIdentity parent_port,
                                  const GrandmasterData& grandmaster) {
  constexpr std::uint16_t kUnknownVariance = 0xFFFF;
  constexpr std::int32_t kUnknownPhaseChangeRate = INT32_MAX;
  write_port_identity(writer, parent_port);
  writer.write<std::uint16_t>(0);  // parentStats: the next two fields are not computed.
  writer.write(kUnknownVariance);
  writer.write(kUnknownPhaseChangeRate);
  write_clock_attributes(writer, grandmaster);
}

inline void write_time_properties(ByteWriter& writer, const TimeProperties& properties) {
  writer.write(properties.current_utc_offset);
  writer.write(pack_time_flags(properties));
  writer.write(properties.time_source);
}

}  // namespace synctree::layout
