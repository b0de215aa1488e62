// Answers a NetSync Monitor probe with Delay_Resp, Sync and Follow_Up.
#pragma once

#include <array>

#include "clock/clock_record.hpp"
#include "core/rate_limiter.hpp"
#include "ptp/monitor/probe_port.hpp"
#include "ptp/monitor/response_tlv.hpp"

namespace synctree {

class ProbeResponder {
 public:
  /// Of the three messages together, signed. A probe of this size gets no more bytes than it has.
  static constexpr std::size_t kMaxAnswerSize = 368;
  static constexpr Duration kMinAnswerInterval = Duration{1s} / 64;
  /// Shorter probes share this interval, so a flood from a forged address gets almost nothing.
  static constexpr Duration kMinShortProbeInterval = 500ms;
  static constexpr int kMaxBurstCount = 8;

  /// Returns whether the limits allow the answer to a probe of `probe_size` bytes.
  [[nodiscard]] bool try_acquire_answer(MonotonicTime now, std::size_t probe_size);
  /// `receive_time` is that of `probe`, on the node's clock.
  void send_answer(const ProbePort& port, const Endpoint& source, const Message& probe,
                   ReferenceTime receive_time, const MonitorResponse& response);
  void handle_timestamp(TimestampToken token, ReferenceTime transmit_time);
  /// Sends no Follow_Up for the earlier answers.
  void discard_answers() { pending_answers_ = {}; }

 private:
  struct PendingAnswer {
    TimestampToken token = 0;
    ProbePort port;
    Endpoint destination;
    std::uint16_t sequence_id = 0;
  };

  RateLimiter limiter_;
  RateLimiter short_probe_limiter_;
  std::uint32_t answer_count_ = 0;
  std::array<PendingAnswer, std::size_t{2} * kMaxBurstCount> pending_answers_;
};

}  // namespace synctree
