#include "clock/page/lost_time_codec.hpp"

namespace synctree {
namespace {

struct Contents {
  LostTime time;
  std::uint64_t checksum = 0;
};

std::uint64_t compute_checksum(LostClock clock, const LostTime& time) {
  return compute_field_checksum(clock.host_time, time.record.compute_checksum(0),
                                time.forecast.compute_checksum(), time.clearable_ppb);
}

}  // namespace

std::string encode_lost_time(LostClock clock, const LostTime& time) {
  const Contents contents{time, compute_checksum(clock, time)};
  return {reinterpret_cast<const char*>(&contents), sizeof contents};
}

std::optional<LostTime> decode_lost_time(const std::string& data, LostClock clock) {
  Contents contents;
  if (data.copy(reinterpret_cast<char*>(&contents), sizeof contents) != sizeof contents ||
      contents.checksum != compute_checksum(clock, contents.time)) {
    return std::nullopt;
  }
  return contents.time;
}

}  // namespace synctree
