// Runs the physical output stage on a Linux PHC.
#pragma once

#include <atomic>
#include <ctime>
#include <functional>

#include "clock/page/page_writer.hpp"
#include "clock/phc_steering.hpp"
#include "linux/loop/event_loop.hpp"
#include "linux/phc/link_monitor.hpp"
#include "linux/phc/oscillator.hpp"
#include "node/node_config.hpp"

namespace synctree {

/// Times a few adjustments that keep the frequency of the PHC, which is open for writing.
[[nodiscard]] PhcLimits measure_phc_limits(const Oscillator& phc, const RuntimeConfig& config);

/// Returns `config` with limits that also cover the errors of rebuilding raw time.
[[nodiscard]] NodeConfig add_steering_errors(NodeConfig config, const PhcLimits& limits);

/// Removes an adjustment that an earlier program left in `phc`, because the driver could otherwise
/// remove it unnoticed. Calls `discard_time` first, and only if there is one.
void clear_leftover_adjustment(const Oscillator& phc, const std::function<void()>& discard_time,
                               const WarningCallback& report_warning);

class PhcOutput final : private PhcDevice, public ClockPublisher {
 public:
  using ResultCallback = std::function<void(const SteeringResult&)>;

  struct Settings {
    const Oscillator& phc;  ///< Open for writing.
    std::vector<std::string> interface_names;
    OscillatorLimits oscillator;
    PhcLimits limits;
  };

  PhcOutput(EventLoop& loop, PageWriter& page, const Settings& settings,
            ResultCallback report_result, WarningCallback report_warning);
  ~PhcOutput() override;

  [[nodiscard]] bool publish_record(const ClockRecord& record) override;
  void commit_output(ClockCommitment& commitment) override { steering_.commit_output(commitment); }
  void resume_commitments() { steering_.resume_commitments(page_.get_record()); }
  /// Returns whether readers see `record` as locked at `now`, which follows the last adjustment.
  [[nodiscard]] bool is_locked(const ClockRecord& record, OscillatorTime now) const;
  /// Returns whether the driver may have cleared the adjustment since `update_steering`.
  /// Thread-safe.
  [[nodiscard]] bool may_have_lost_adjustment() const;
  /// A timer also calls it.
  void update_steering();

 private:
  PhcTime read_time() override;
  double read_adjustment_ppb() override;
  void set_adjustment(double adjustment_ppb) override;
  void step_time(Duration step) override;

  clockid_t clock_id_;
  PageWriter& page_;
  PhcSteering steering_;
  ResultCallback report_result_;
  WarningCallback report_warning_;
  /// Empty unless a link change may clear the adjustment.
  std::optional<LinkMonitor> links_;
  // At the last update whose result the node has.
  std::atomic<std::size_t> link_state_hash_ = 0;
  std::atomic<MonotonicTime> update_time_ = read_monotonic_time();
  int failure_count_ = 0;  ///< Of consecutive updates.
  Timer timer_;
};

}  // namespace synctree
