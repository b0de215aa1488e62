// The interval between rounds of CANCEL to clients whose grants were lost.
#pragma once

#include <algorithm>
#include <chrono>

namespace synctree {

/// Doubles `interval`. The maximum lets a client return within 30 s of a partition's end.
constexpr std::chrono::nanoseconds compute_next_cancel_interval(std::chrono::nanoseconds interval) {
  constexpr std::chrono::seconds kMaxInterval{16};
  return std::min<std::chrono::nanoseconds>(2 * interval, kMaxInterval);
}

}  // namespace synctree
