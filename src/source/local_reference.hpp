// A relay's or radio's own GNSS receiver: one more source beside its parents. While the node
// follows it, the node has no parent and is its own grandmaster.
#pragma once

#include "estimation/pulse_filter.hpp"
#include "node/node_config.hpp"
#include "node/node_status.hpp"
#include "source/lease_issuer.hpp"
#include "source/time_source.hpp"
#include "source/time_state.hpp"

namespace synctree {

struct ReferencePulse {
  OscillatorTime local_time;
  ReferenceTime time;
  double conversion_error_ns = 0;  ///< Of `local_time`; it adds to `max_reference_error_ns`.
  TimeProperties time_properties;
};

class LocalReference final : public TimeSource {
 public:
  static constexpr std::uint64_t kSourceKey = 0;

  /// `config` must outlive the reference.
  explicit LocalReference(const NodeConfig& config);

  /// Ignores a pulse that is stale, repeated or in the future, or has an impossible date.
  void add_pulse(Instant now, const ReferencePulse& pulse);
  /// Ends the reference's health until the next pulses.
  void report_loss() { expiry_ = MonotonicTime::min(); }
  /// Also ignores the pulses that may have been stamped before the jump.
  void discard_measurements() override {
    report_loss();
    pulse_start_ = MonotonicTime::max();
  }
  void reset_time() override { report_loss(); }
  void update_time(Instant now) override;
  [[nodiscard]] SourceLimits make_limits(const NodeConfig& config) const override;

  /// Returns for how long the reference has been a current truechimer's source of pulses.
  [[nodiscard]] Duration get_healthy_duration(MonotonicTime now) const {
    return bound_.is_current() && bound_.is_truechimer() ? now - healthy_start_ : Duration{};
  }
  [[nodiscard]] bool is_usable(MonotonicTime now) const;
  /// The next two need `is_usable`.
  [[nodiscard]] SourceEstimate compute_estimate(OscillatorTime now) const;
  /// Makes the node the root in `state` and `grandmaster`. `record` is the page's newest record.
  void describe_route(Instant now, const ClockRecord& record, GrandmasterData& grandmaster,
                      TimeState& state);

  [[nodiscard]] SourceBound& get_bound() override { return bound_; }
  [[nodiscard]] ReferenceStatus get_status(Instant now, const ClockReading& clock) const;

 private:
  const NodeConfig& config_;
  SourceBound bound_;
  std::optional<PulseFilter> filter_;
  TimeProperties time_properties_;
  MonotonicTime healthy_start_;
  MonotonicTime expiry_ = MonotonicTime::min();
  MonotonicTime drop_time_ = MonotonicTime::min();  ///< Of the last contradicting pulse.
  /// Earlier reports are ignored. The maximum from a jump until `update_time`.
  MonotonicTime pulse_start_ = MonotonicTime::min();
  MonotonicTime root_start_;  ///< The page has named this node as the root since then.
  LeaseIssuer lease_issuer_;
};

}  // namespace synctree
