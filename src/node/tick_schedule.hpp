// The times at which a node decides its state and sends its requests.
#pragma once

#include <algorithm>
#include <random>

#include "core/phase_walk.hpp"
#include "core/time.hpp"

namespace synctree {

/// Each tick follows a grid by a random delay. A fixed period would beat with the frame of
/// a TDD link or a grant cycle, and miss its open slot for minutes. See journal/request-dither.md.
class TickSchedule {
 public:
  TickSchedule() = default;
  /// The random phase of the grid spreads the requests of nodes that start together.
  TickSchedule(MonotonicTime now, Duration period, std::uint32_t random_seed)
      : random_engine_(random_seed), grid_time_(now + draw_delay(period)), tick_time_(grid_time_) {}

  void advance_tick(MonotonicTime now, Duration period) {
    const auto draw = [this](Duration max) { return draw_delay(max); };
    const Duration grid_step = period + draw_phase_step(period, draw);
    // A late wake-up keeps the mean rate; the ticks that a pause missed are skipped.
    grid_time_ = std::max(grid_time_ + grid_step, now - abs(dither_) + period / 4);
    dither_ = advance_dither(dither_, period, draw);
    tick_time_ = grid_time_ + abs(dither_);
  }

  [[nodiscard]] MonotonicTime get_tick_time() const { return tick_time_; }

 private:
  Duration draw_delay(Duration max_delay) {
    return Duration{
        std::uniform_int_distribution<Duration::rep>{0, max_delay.count()}(random_engine_)};
  }

  std::minstd_rand random_engine_;
  MonotonicTime grid_time_;
  MonotonicTime tick_time_;
  Duration dither_{};
};

}  // namespace synctree
