// Keeps the datagrams recently sent to one host, and decides which to retransmit.
// See journal/nation-live.md.
#pragma once

#include <cstdint>
#include <deque>
#include <span>
#include <vector>

#include "lab/hosts/crossing_statistics.hpp"

namespace synctree::lab {

class SendHistory {
 public:
  [[nodiscard]] std::uint64_t get_next_sequence() const {
    return first_sequence_ + datagrams_.size();
  }

  /// Records `bytes` as sent at `now`, with the sequence number `get_next_sequence()`.
  void add_datagram(std::vector<std::uint8_t> bytes, MonotonicTime now) {
    for (; !datagrams_.empty() && now - datagrams_.front().send_time > kRetentionTime;
         ++first_sequence_) {
      datagrams_.pop_front();
    }
    datagrams_.push_back({std::move(bytes), now, get_next_sequence() + 1});
  }

  /// Returns the datagram `sequence` for a receiver that has `newest_sequence`. The result is empty
  /// if a copy is still in flight, or if the path has a queue, which a copy would lengthen.
  [[nodiscard]] std::span<const std::uint8_t> take_retransmission(std::uint64_t sequence,
                                                                  std::uint64_t newest_sequence,
                                                                  MonotonicTime now) {
    if (sequence < first_sequence_ || sequence >= newest_sequence ||
        newest_sequence >= get_next_sequence()) {
      return {};
    }
    Datagram& datagram = datagrams_[sequence - first_sequence_];
    const Duration round_trip = now - datagrams_[newest_sequence - first_sequence_].send_time;
    if (newest_sequence < datagram.following_sequence || round_trip > kMaxTailLatency) return {};
    datagram.following_sequence = get_next_sequence();
    return datagram.bytes;
  }

 private:
  /// A later packet is of no use to its node.
  static constexpr Duration kRetentionTime = 250ms;

  struct Datagram {
    std::vector<std::uint8_t> bytes;
    MonotonicTime send_time;
    std::uint64_t following_sequence = 0;  ///< Of the first datagram after the last transmission.
  };

  std::deque<Datagram> datagrams_;
  std::uint64_t first_sequence_ = 0;
};

}  // namespace synctree::lab
