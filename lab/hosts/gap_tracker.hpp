// Finds the datagrams of one sender that are missing or duplicated, by their sequence numbers.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <set>
#include <vector>

#include "core/time.hpp"

namespace synctree::lab {

class GapTracker {
 public:
  /// Returns false for a duplicate, and for a datagram that is too old to tell.
  [[nodiscard]] bool accept_sequence(std::uint64_t sequence) {
    if (sequence < next_sequence_) {
      requests_.erase(sequence);
      return missing_.erase(sequence) > 0;
    }
    const std::uint64_t oldest = sequence - std::min(sequence, kWindowSize);
    for (std::uint64_t gap = std::max(next_sequence_, oldest); gap < sequence; ++gap) {
      missing_.insert(gap);
      requests_[gap] = {};
    }
    missing_.erase(missing_.begin(), missing_.lower_bound(oldest));
    requests_.erase(requests_.begin(), requests_.lower_bound(oldest));
    next_sequence_ = sequence + 1;
    return true;
  }

  /// Call it only after a datagram has been accepted.
  [[nodiscard]] std::uint64_t get_newest_sequence() const { return next_sequence_ - 1; }

  /// Returns the sequence numbers to request at `now`.
  [[nodiscard]] std::vector<std::uint64_t> take_requests(MonotonicTime now) {
    std::vector<std::uint64_t> sequences;
    for (auto& [sequence, request] : requests_) {
      if (now < request.time) continue;
      sequences.push_back(sequence);
      request = {now + kRetryInterval, request.count + 1};
    }
    std::erase_if(requests_,
                  [](const auto& entry) { return entry.second.count == kMaxRequestCount; });
    return sequences;
  }

 private:
  /// Over a second of the busiest pair of hosts, at an MTU of 1,500.
  static constexpr std::uint64_t kWindowSize = 8192;
  static constexpr Duration kRetryInterval = 15ms;
  /// Limits the further load on a network that is losing datagrams to congestion.
  static constexpr int kMaxRequestCount = 3;

  struct Request {
    MonotonicTime time;
    int count = 0;
  };

  std::uint64_t next_sequence_ = 0;
  std::set<std::uint64_t> missing_;
  std::map<std::uint64_t, Request> requests_;
};

}  // namespace synctree::lab
