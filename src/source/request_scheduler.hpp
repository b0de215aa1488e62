// Divides a node's exchange rate among its candidate parents.
#pragma once

#include "node/node_config.hpp"
#include "selection/candidate.hpp"
#include "source/rate_controller.hpp"

namespace synctree {

class RequestScheduler {
 public:
  /// Both arguments must outlive the scheduler.
  RequestScheduler(const NodeConfig& config, const CandidateList& sources)
      : config_(config), sources_(sources) {}

  /// Sends the requests that are due: at the full rate to `primary`, and to the rest as standbys.
  /// With `follows_reference`, the node is a standby client of `primary` too, at the full rate.
  void send_requests(MonotonicTime now, Duration tick_period, const Candidate& primary,
                     bool has_working_parent, bool follows_reference);
  void send_replacements(MonotonicTime now);
  /// Call at each decision, with the newest record of the clock page.
  void record_clock(Instant now, const ClockRecord& record);
  /// Records that an active client of this node stated a high need at `time`.
  void record_client_need(MonotonicTime time) {
    client_need_time_ = std::max(client_need_time_, time);
  }
  /// While it is set, the first two standbys get the base rate.
  void set_needs_standbys(bool needs_standbys) { needs_standbys_ = needs_standbys; }

  [[nodiscard]] MonotonicTime get_replacement_time() const { return replacement_time_; }
  /// Returns the highest rate of the last `send_requests`.
  [[nodiscard]] double get_max_rate_hz() const { return max_rate_hz_; }
  [[nodiscard]] RateNeed get_need() const { return controller_.get_need(); }

 private:
  [[nodiscard]] bool needs_standbys() const { return needs_standbys_ || controller_.is_starved(); }
  void update_controller(MonotonicTime now, const Candidate& primary, bool follows_reference);
  [[nodiscard]] std::optional<double> take_need_ratio(const Candidate& primary);
  [[nodiscard]] double compute_standby_rate(const Candidate& standby,
                                            const Candidate& primary) const;
  [[nodiscard]] bool is_acquiring(MonotonicTime now, const Candidate& source) const;
  /// Returns the least rate while the link is being learned, or else 0.
  [[nodiscard]] double compute_acquisition_rate(MonotonicTime now, const Candidate& source,
                                                bool needs_base_rate) const;
  void probe_standbys(MonotonicTime now, const Candidate& primary);

  const NodeConfig& config_;
  const CandidateList& sources_;
  double max_rate_hz_ = 0;
  bool is_locked_ = false;
  bool needs_standbys_ = false;
  MonotonicTime lock_time_ = MonotonicTime::min();          ///< Of the last decision with a lock.
  MonotonicTime free_running_time_ = MonotonicTime::min();  ///< Of the last one without a time.
  RateController controller_;
  std::optional<double> need_ratio_;  ///< The peak of the published clock since the last update.
  MonotonicTime client_need_time_ = MonotonicTime::min();
  MonotonicTime next_update_time_ = MonotonicTime::min();
  MonotonicTime next_probe_time_ = MonotonicTime::min();
  MonotonicTime replacement_time_ = MonotonicTime::max();  ///< The earliest of all sessions.
};

}  // namespace synctree
