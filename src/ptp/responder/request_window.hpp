// Detects the copies of a client's Delay_Req in the short exchange.
#pragma once

#include <cstdint>
#include <limits>

#include "ptp/wire/source_status.hpp"

namespace synctree {

/// A client pairs the receive time of the first reply that arrives with the transmit time that is
/// reported for its sequenceId. So it must not accept two replies, and two must not be stamped.
enum class RequestOrder : std::uint8_t {
  kFirst,      ///< As `kNewest`, but the history starts with it, so it may be a copy.
  kNewest,     ///< Its reply may be stamped.
  kEarlier,    ///< Its reply must not be stamped.
  kDuplicate,  ///< It must not be answered.
};

class RequestWindow {
 public:
  /// `newest_time` is when the last `kNewest` request arrived.
  [[nodiscard]] RequestOrder add_request(MonotonicTime now, std::uint16_t sequence_id,
                                         MonotonicTime newest_time) {
    const auto lag = static_cast<std::uint16_t>(newest_id_ - sequence_id);
    if (received_mask_ == 0 || lag > kMaxLag) {
      const auto lead = static_cast<std::uint16_t>(-lag);
      const bool is_first = received_mask_ == 0 || lead > kMaxLag;
      received_mask_ = (lead < kMaskSize ? received_mask_ << lead : 0) | 1U;
      newest_id_ = sequence_id;
      return is_first ? RequestOrder::kFirst : RequestOrder::kNewest;
    }
    // The sender of a copy ignores this reply. A client whose restart went unnoticed needs it.
    if (now >= newest_time + kReplyTimeout) return RequestOrder::kEarlier;
    if (lag >= kMaskSize || (received_mask_ >> lag & 1U) != 0) return RequestOrder::kDuplicate;
    received_mask_ |= 1U << lag;
    return RequestOrder::kEarlier;
  }

 private:
  /// More than the requests that a client keeps.
  static constexpr std::uint16_t kMaxLag = 256;
  static constexpr int kMaskSize = std::numeric_limits<std::uint32_t>::digits;
  /// A client accepts no reply to an older request.
  static constexpr Duration kReplyTimeout = 2s;
  static_assert(kReplyTimeout > kLeaseDuration);

  std::uint32_t received_mask_ = 0;  ///< Bit n is set if `newest_id_` - n was received.
  std::uint16_t newest_id_ = 0;
};

}  // namespace synctree
