// Counts the packets of one sending host that did not arrive, from the counts in its statuses.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "lab/model/scenario_time.hpp"

namespace synctree::lab {

class LossTracker {
 public:
  void record_packet() { ++received_count_; }

  /// `sent_count` is the number of packets that the sender had sent by `status_time`.
  void record_status(ScenarioTime status_time, std::uint64_t sent_count) {
    lost_count_ = sent_count - std::min(sent_count, received_count_);
    const auto balance = static_cast<std::int64_t>(lost_count_ - received_count_);
    const std::int64_t change = balance - std::exchange(balance_, balance);
    if (excess_loss_count_ == 0) outage_start_time_ = status_time;
    excess_loss_count_ = std::max<std::int64_t>(excess_loss_count_ + change, 0);
    if (change > 0)
      max_outage_duration_ = std::max(max_outage_duration_, status_time - outage_start_time_);
  }

  [[nodiscard]] std::uint64_t get_received_count() const { return received_count_; }
  /// Until the newest status.
  [[nodiscard]] std::uint64_t get_lost_count() const { return lost_count_; }
  /// Returns the longest time in which most packets were lost. Small ones may still arrive.
  [[nodiscard]] Duration get_max_outage_duration() const { return max_outage_duration_; }

 private:
  std::uint64_t received_count_ = 0;
  std::uint64_t lost_count_ = 0;
  std::int64_t balance_ = 0;            ///< Lost less received packets, at the newest status.
  std::int64_t excess_loss_count_ = 0;  ///< The same since `outage_start_time_`, or 0.
  ScenarioTime outage_start_time_{};
  Duration max_outage_duration_{};
};

}  // namespace synctree::lab
