// The physical output stage: steers the PHC to the published clock. See journal/phc-steering.md.
#pragma once

#include <limits>
#include <optional>
#include <system_error>

#include "clock/adjustment_history.hpp"
#include "clock/adjustment_log.hpp"
#include "clock/clock_commitment.hpp"

namespace synctree {

class PhcDevice {
 public:
  /// The kernel's unit of frequency is 2^-16 ppm.
  static constexpr double kFrequencyUnitPpb = 1000.0 / 65536;

  virtual ~PhcDevice() = default;
  [[nodiscard]] virtual PhcTime read_time() = 0;
  [[nodiscard]] virtual double read_adjustment_ppb() = 0;
  /// `adjustment_ppb` is a multiple of `kFrequencyUnitPpb`. Both changes throw std::system_error if
  /// the driver fails, which leaves the PHC as it was.
  virtual void set_adjustment(double adjustment_ppb) = 0;
  virtual void step_time(Duration step) = 0;
};

struct PhcLimits {
  double max_adjustment_ppb = std::numeric_limits<double>::infinity();
  double resolution_ppb = 0;      ///< Limit on the driver's rounding of an adjustment.
  Duration adjustment_latency{};  ///< Typical duration of one adjustment and one read.
  AdjustmentLifetime lifetime = AdjustmentLifetime::kLasting;
};

/// What the node must be told after an update.
struct SteeringResult {
  bool has_stepped = false;  ///< Raw time has the driver's error of that step.
  double max_jump_ns = 0;    ///< If positive, raw time may have jumped by up to this much.
  std::error_code error;     ///< Why the PHC does not have the frequency that it needs.
};

class PhcSteering {
 public:
  static constexpr Duration kUpdateInterval = to_period(-4);
  /// An Ethernet link takes longer than this to go down and up again.
  static constexpr Duration kMinLinkFlapDuration = 250ms;
  // An adjustment takes effect at an unknown instant between two clock reads. Over any T seconds,
  // the resulting errors add up to at most one burst plus one for each `kErrorRefillS` in T, or
  // else a jump is reported. The node's timestamp error and wander limits must include these two.
  static constexpr double kErrorBurstNs = 4;  ///< The least burst.
  static constexpr double kErrorRefillS = 32;
  [[nodiscard]] static double compute_error_burst_ns(const PhcLimits& limits);

  /// `published` is always the newest record of the page that holds `log`. Afterwards, the log's
  /// newest segment has the jump error of any adjustment that a previous process did not log.
  PhcSteering(PhcDevice& device, AdjustmentWriter log, const OscillatorLimits& oscillator,
              const ClockRecord& published, const PhcLimits& limits = {});

  /// Returns whether `candidate` may be published. The first lock has to wait until the PHC has
  /// reached it, because the PHC may not step afterwards.
  [[nodiscard]] bool accept_record(const ClockRecord& published, const ClockRecord& candidate);

  /// Call every `kUpdateInterval`.
  SteeringResult update(const ClockRecord& published);
  /// Reports a link change since the last update. A driver clears the adjustment shortly before or
  /// after it reports that, so the neighbouring update intervals are covered too.
  void invalidate_adjustment() { is_adjustment_uncertain_ = true; }
  /// Ends any slew, which the PHC would otherwise continue after the process exits.
  void hold_frequency(const ClockRecord& published);
  /// As `ClockPublisher::commit_output`.
  void commit_output(ClockCommitment& commitment);
  /// Keeps to any commitment of the process that wrote `published`. Call it before `update`.
  void resume_commitments(const ClockRecord& published);

 private:
  [[nodiscard]] PhcSample read_sample() const;
  [[nodiscard]] double compute_adjustment_ppb(const ClockRecord& target, const PhcSample& sample);
  SteeringResult apply_adjustment(const ClockRecord& published, double adjustment_ppb,
                                  Duration step);
  /// Returns the segment of an adjustment that took effect between `earliest` and `latest`.
  [[nodiscard]] PhcSegment build_segment(const ClockRecord& published, double adjustment_ppb,
                                         PhcTime earliest, PhcTime latest);

  PhcDevice& device_;
  AdjustmentWriter log_;
  AdjustmentHistory history_;
  OscillatorLimits oscillator_;
  std::optional<ClockRecord> first_lock_;  ///< The newest record offered as the first lock.
  AdjustmentLifetime lifetime_;
  double max_adjustment_ppb_;
  double error_burst_ns_;
  double error_allowance_ns_;
  bool is_adjustment_uncertain_ = false;
  Duration uncertain_duration_{};  ///< For this long after the last update, a clearing can follow.
  double uncovered_error_ns_ = 0;  ///< Of a clearing in the interval before the last update.
  bool was_coarse_ = false;
  int settling_update_count_ = 0;  ///< Updates left until timestamps are used again.
  std::optional<double> requested_adjustment_ppb_;  ///< At the last update.
  CommitmentList commitments_;
};

}  // namespace synctree
