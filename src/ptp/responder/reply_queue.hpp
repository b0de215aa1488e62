// Short-exchange replies that wait for their dithered departure time.
#pragma once

#include <cstdint>
#include <functional>
#include <queue>
#include <vector>

#include "ptp/responder/sync_token.hpp"

namespace synctree {

struct PendingReply {
  MonotonicTime due_time;
  OscillatorTime receive_time;
  Duration correction{};  ///< The correctionField of the request.
  SyncToken token;
  bool may_be_stamped = false;

  friend bool operator>(const PendingReply& left, const PendingReply& right) {
    return left.due_time > right.due_time;
  }
};

using ReplyQueue = std::priority_queue<PendingReply, std::vector<PendingReply>, std::greater<>>;

}  // namespace synctree
