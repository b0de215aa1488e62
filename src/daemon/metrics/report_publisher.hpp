// Keeps a node's report to its parents current.
#pragma once

#include <boost/circular_buffer.hpp>
#include <map>

#include "daemon/config/daemon_config.hpp"
#include "node/node_status.hpp"
#include "telemetry/report_outbox.hpp"

namespace synctree {

inline constexpr Duration kReportInterval = 1s;

/// It does no I/O and reads no clock.
class ReportPublisher {
 public:
  /// `first_generation` must differ between starts.
  explicit ReportPublisher(std::uint32_t first_generation) : generation_(first_generation) {}

  /// The node's port takes the sections from here.
  [[nodiscard]] ReportOutbox& get_outbox() { return outbox_; }
  /// Call it every `kReportInterval`, and after a change of the state or the configuration.
  /// The keys of `alarms` are the names of the raised alarms.
  void update_report(MonotonicTime now, const DaemonConfig& config, const NodeStatus& status,
                     const RuntimeCounters& counters,
                     const std::map<std::string, std::string>& alarms);

 private:
  struct LinkHistory {
    ParentConfig config;
    MonotonicTime start_time;
    SourceCondition condition = SourceCondition::kNoResponse;
    MonotonicTime condition_time;
    /// What the link's section shows that must not wait for its next turn.
    std::array<bool, 5> survey_flags{};
    boost::circular_buffer<float> offsets_ns;     ///< One a second, while the link is usable.
    boost::circular_buffer<float> min_bounds_ns;  ///< One a minute.
  };
  struct CounterSample {
    std::uint64_t parent_change_count = 0;
    std::uint64_t authentication_failure_count = 0;
    std::uint64_t requested_timestamp_count = 0;
    std::uint64_t matched_timestamp_count = 0;
    std::uint64_t missing_ethernet_timestamp_count = 0;
  };

  void adopt_config(MonotonicTime now, const DaemonConfig& config);
  /// Returns whether `survey_flags` has changed.
  static bool record_link(MonotonicTime now, const ParentStatus& parent, bool is_new_second,
                          LinkHistory& link);
  [[nodiscard]] std::uint32_t compute_counter_alarms() const;
  [[nodiscard]] ReportedState describe_state(MonotonicTime now, const NodeStatus& status) const;
  void post_details(MonotonicTime now, const DaemonConfig& config, const NodeStatus& status);

  ReportOutbox outbox_;
  std::uint32_t generation_;
  std::string digest_;
  std::int64_t edit_time_ms_ = 0;
  std::vector<LinkHistory> links_;
  boost::circular_buffer<CounterSample> counter_samples_{11};  ///< One a minute.
  MonotonicTime next_second_time_ = MonotonicTime::min();
  MonotonicTime next_minute_time_ = MonotonicTime::min();
  MonotonicTime next_detail_time_ = MonotonicTime::min();
};

}  // namespace synctree
