// What the daemon and the simulator do to a node whose oscillator was reset or jumped.
#pragma once

#include "node/node.hpp"

namespace synctree {

class ResetRecovery {
 public:
  /// Discards the node's time and tells its clients that its oscillator is discontinuous.
  void reset_node(Node& node, Instant now) {
    node.reset_clock(now);
    // A grandmaster's lease vouched for the oscillator as it was before the reset.
    node.set_reference_lease(now, {});
    cover_jump(node, now, 0);
  }

  /// Widens the node's bound by `max_jump_ns`, and tells its clients the same.
  void cover_jump(Node& node, Instant now, double max_jump_ns) {
    node.handle_oscillator_jump(now, max_jump_ns);
    timestamp_start_ = now.monotonic + kMaxTimestampLatency;
  }

  /// False while timestamps from before the reset may still be queued.
  [[nodiscard]] bool accepts_timestamps(MonotonicTime now) const { return now >= timestamp_start_; }

 private:
  static constexpr Duration kMaxTimestampLatency = 125ms;

  MonotonicTime timestamp_start_ = MonotonicTime::min();
};

}  // namespace synctree
