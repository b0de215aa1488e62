// Pairs the transmit and receive timestamps of each packet exchanged with one parent.
#pragma once

#include <array>
#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <optional>
#include <vector>

#include "core/sample.hpp"
#include "core/working_set.hpp"
#include "ptp/wire/message.hpp"

namespace synctree {

using SampleList = boost::container::small_vector<Sample, 2>;

/// Timestamps may be lost, repeated or reordered. Each packet yields at most one sample.
class ExchangeMatcher {
 public:
  /// Keeps at least `request_count` recent requests from now on.
  void reserve_requests(std::size_t request_count);
  /// Keeps more requests while replies are late, for as long as one could still carry a lease.
  void add_request(MonotonicTime now, std::uint16_t sequence_id);
  /// Returns when the request was sent, if it is recent and has no reply yet.
  [[nodiscard]] std::optional<MonotonicTime> find_unanswered_request(
      std::uint16_t sequence_id) const;

  [[nodiscard]] SampleList add_transmit_time(std::uint16_t sequence_id, OscillatorTime time);
  /// Adds the Delay_Resp or short-exchange Sync for an unanswered request.
  [[nodiscard]] SampleList add_reply(const Message& reply,
                                     std::optional<OscillatorTime> receive_time);
  /// Call for every reply. If a server of 0.6.0 has answered two copies of a request,
  /// the transmit time that it reports may be of either reply, and is not used.
  void check_repeated_reply(const Message& reply);
  /// Adds a periodic Sync or a Follow_Up, in either order.
  [[nodiscard]] SampleList add_sync(MonotonicTime now, const Message& message,
                                    std::optional<OscillatorTime> receive_time);

  /// Discards the parent's unpaired timestamps, because its oscillator may have jumped.
  void discard_remote_times();
  void describe_working_set(WorkingSet& working_set) const {
    working_set.add_range(this, &syncs_);
    working_set.add_elements(requests_);
  }

 private:
  struct PendingSample {
    OscillatorTime local_time;
    RemoteTime remote_time;  ///< Accumulates corrections until the timestamp is added.
    Duration residence_time{};
    bool has_local_time = false;
    bool has_remote_time = false;

    void add_local_time(OscillatorTime time, Duration correction, Direction direction,
                        SampleList& samples);
    /// `time` includes corrections whose magnitudes sum to `correction_magnitude`.
    void add_remote_time(RemoteTime time, Duration correction_magnitude, Direction direction,
                         SampleList& samples);
  };
  struct Request {
    MonotonicTime send_time;
    PendingSample upstream;
    PendingSample downstream;
    std::optional<std::uint16_t> sequence_id;
    std::uint32_t reply_generation = 0;
  };
  struct Sync {
    MonotonicTime expiry = MonotonicTime::min();
    PendingSample downstream;
    std::uint16_t sequence_id = 0;
  };

  /// The size of `requests_` is a power of two.
  [[nodiscard]] std::size_t to_index(std::uint16_t sequence_id) const {
    return sequence_id & (requests_.size() - 1);
  }
  [[nodiscard]] Request* find_request(std::uint16_t sequence_id);
  /// Keeps the newest requests that fit.
  void resize_requests(std::size_t request_count);

  std::size_t reserved_count_ = 8;
  MonotonicTime last_send_time_;
  MonotonicTime answered_send_time_ = MonotonicTime::min();  ///< Of the newest answered request.
  std::vector<Request> requests_{reserved_count_};
  std::array<Sync, 4> syncs_;
};

/// Returns when the server received the request that `reply` answers.
[[nodiscard]] RemoteTime get_request_receive_time(const Message& reply);

}  // namespace synctree
