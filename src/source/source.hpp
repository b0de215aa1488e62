// One candidate parent. Its session's samples go to the bound and to the estimator side by side.
#pragma once

#include <memory>
#include <tuple>

#include "estimation/fusion.hpp"
#include "estimation/source_estimator.hpp"
#include "estimation/steering.hpp"
#include "node/node_config.hpp"
#include "node/node_status.hpp"
#include "node/saved_state.hpp"
#include "selection/candidate.hpp"
#include "source/sample_archive.hpp"
#include "source/time_source.hpp"

namespace synctree {

class Source final : public TimeSource {
 public:
  Source(ParentSession session, const NodeConfig& config);

  /// Adopts `config` and returns true, unless it invalidates the measurements.
  bool try_reconfigure(const ParentConfig& config);
  /// Returns true if `message` was the newest reply to a request.
  bool handle_message(MonotonicTime now, const IncomingPacket& packet, const Message& message);
  void handle_timestamp(TimestampToken token, OscillatorTime transmit_time);
  /// Composes the newest reply with the link.
  void update_time(Instant now) override;
  /// Asks a parent that serves only its link to check the node's `time`.
  void claim_time(Instant now, const TimeSet& time, const std::optional<TimeSet>& checkpoint);
  /// Returns whether a reply is missing, or has shown a fault that `update_time` has not seen.
  [[nodiscard]] bool has_urgent_input() const;
  void discard_measurements() override;
  [[nodiscard]] SourceLimits make_limits(const NodeConfig& config) const override;

  /// These take and give the survey and the calibrations.
  void restore_measurements(const SavedState& state);
  void export_measurements(SavedState& state) const;
  /// `samples` must be on the present local oscillator, and predate no edit of a limit.
  void restore_samples(const LinkSamples& samples) {
    stored_samples_ = std::make_unique<LinkSamples>(samples);
  }
  [[nodiscard]] std::optional<LinkSamples> export_samples() const;
  void discard_samples() {
    archive_.clear();
    stored_samples_.reset();
  }

  [[nodiscard]] ParentSession& get_session() { return session_; }
  [[nodiscard]] SourceBound& get_bound() override { return bound_; }
  [[nodiscard]] Candidate& get_candidate() { return candidate_; }
  [[nodiscard]] FusionOffset& get_fusion_offset() { return fusion_offset_; }
  /// Empty while the link or the source has no set.
  [[nodiscard]] const std::optional<SourceEstimate>& get_estimate() const { return estimate_; }
  [[nodiscard]] ParentStatus get_status(Instant now, const ClockReading& clock) const;
  /// Adds what a tick reads and, if a reply is expected, what its handling reads.
  void describe_working_set(bool decides, WorkingSet& working_set) const;

 private:
  /// Another parent or other limits need a new link.
  struct LinkKey {
    PortIdentity identity;
    LinkLimits limits;
    std::uint32_t max_steering_ppb = 0;

    friend bool operator==(const LinkKey&, const LinkKey&) = default;
  };

  /// The link's breaks and refutations, and the parent's withdrawals, wider set, draining,
  /// revocations and grandmaster.
  using FaultState = std::tuple<std::uint32_t, std::uint32_t, std::uint8_t, bool, bool,
                                std::uint8_t, EditTime, ClockIdentity>;

  [[nodiscard]] FaultState get_fault_state() const;
  /// Returns whether `premises` revoke the source. `radius_ns` is that of the set served with them.
  bool process_premises(const Premises& premises, double radius_ns = 0);
  /// Returns the `Sample::steering_error_ns` of the parent's timestamp `remote_time`.
  [[nodiscard]] double compute_steering_error_ns(RemoteTime remote_time) const;
  void prepare_link();
  void add_samples(const SampleList& samples);
  /// Returns the present link's `LinkSamples`, without samples.
  [[nodiscard]] LinkSamples describe_link() const;
  void apply_stored_samples();

  Candidate candidate_{session_, bound_};
  bool has_new_reply_ = false;
  bool has_only_unconfirmed_replies_ = false;  ///< Since the link's phase was last discarded.
  std::uint32_t oscillator_epoch_ = 0;
  FaultState fault_state_;  ///< At the last `update_time` with a new reply.
  OscillatorLimits local_limits_;
  double max_timestamp_error_ns_;
  std::optional<SourceEstimate> estimate_;
  FusionOffset fusion_offset_;
  /// The two timestamps of the last packet in each direction, for `ParentStatus::delays_ns`.
  PerDirection<std::pair<OscillatorTime, RemoteTime>> last_timestamps_;
  std::optional<LinkKey> link_key_;
  SampleArchive archive_;
  std::unique_ptr<LinkSamples>
      stored_samples_;  ///< Of the previous process, until the first reply.
  ParentSession session_;
  SourceBound bound_;
  std::optional<SourceEstimator> estimator_;
  /// Of the last reply whose samples were added, if it has a `confirmed_radius_ns`.
  std::optional<ServedTime> previous_served_;
  MonotonicTime next_claim_time_ = MonotonicTime::min();
};

}  // namespace synctree
