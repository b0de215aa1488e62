// All traffic with one candidate parent: its grants, and the exchanges that yield samples.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "core/working_set.hpp"
#include "ptp/session/announce_filter.hpp"
#include "ptp/session/announce_record.hpp"
#include "ptp/session/exchange_matcher.hpp"
#include "ptp/session/loss_monitor.hpp"
#include "ptp/session/parent_config.hpp"
#include "ptp/session/parent_service.hpp"
#include "ptp/session/rate_gain_meter.hpp"
#include "ptp/session/replacement_schedule.hpp"
#include "ptp/session/sync_phase.hpp"

namespace synctree {

/// What the newest reply of either kind said about the parent's oscillator.
struct LinkReply {
  PortIdentity identity;
  LinkStatus status;
  MonotonicTime request_time;
  bool is_link_only = false;

  [[nodiscard]] MonotonicTime get_expiry() const { return request_time + kLeaseDuration; }
};

/// What the newest reply with time said, with its lifetimes on the local timer clock.
struct ParentReply {
  PortIdentity identity;
  SourceStatus status;
  MonotonicTime request_time;
  MonotonicTime chain_expiry;
  bool is_third_party = false;
  bool is_undeclared = false;  ///< A third party without the limits that a bound needs.
  bool is_descendant = false;  ///< A third party whose PATH_TRACE lists this node.
  TimeWarning warning = TimeWarning::kNone;

  [[nodiscard]] MonotonicTime get_edge_expiry() const { return request_time + kLeaseDuration; }
  [[nodiscard]] bool is_grandmaster() const { return status.grandmaster.steps_removed == 0; }
  /// Returns whether the parent is, or follows, a grandmaster that has lost its reference, and
  /// does not count as healthy.
  [[nodiscard]] bool has_grandmaster_in_holdover() const {
    const std::uint8_t clock_class = status.grandmaster.quality.clock_class;
    return (clock_class == kClassGrandmasterHoldover && !status.has_healthy_holdover) ||
           clock_class == kClassGrandmasterOutOfSpecification;
  }
  /// Returns whether the parent is in holdover, its own or its grandmaster's.
  [[nodiscard]] bool is_in_holdover() const {
    const std::uint8_t clock_class = status.grandmaster.quality.clock_class;
    return has_grandmaster_in_holdover() || clock_class == kClassRelayHoldover ||
           clock_class == kClassRelayOutOfSpecification;
  }
  /// Off its reference, a grandmaster or third party obeys limits only if they are declared for
  /// holdover.
  [[nodiscard]] bool has_lost_reference() const {
    return (is_third_party || is_grandmaster()) && status.served.max_steering_ppb == 0 &&
           status.grandmaster.quality.clock_class != kClassLockedGrandmaster;
  }
};

struct MessageResult {
  bool is_newest_reply = false;
  SampleList samples;  ///< They belong to the oscillator epoch of the newest reply.
};

class ParentSession {
 public:
  /// `session_id` distinguishes this session's timestamp tokens.
  ParentSession(ParentConfig config, std::unique_ptr<ParentService> service,
                std::uint32_t session_id, std::uint32_t random_seed,
                const LeapTable& leap_table = kBuiltInLeapTable);

  /// Sends the grant request and the Delay_Req that are due. Called once per `tick_period`.
  void send_requests(MonotonicTime now, Duration tick_period, const ServiceDemand& demand);
  /// Sends the Delay_Req that replaces a lost exchange, if it is due.
  void send_replacement(MonotonicTime now);
  /// Adopts `config` and returns true, unless it invalidates the grants or the samples.
  bool try_reconfigure(const ParentConfig& config);
  /// Makes the next `send_requests` send a Delay_Req.
  void request_probe() { request_credit_ = 1; }
  /// A server that is short of transmit timestamps gives an acquiring client more of them.
  void set_acquiring(bool is_acquiring) { is_acquiring_ = is_acquiring; }
  /// A parent counts as silent no sooner than it would at `rate_hz`, whatever the present rate.
  void set_base_rate(double rate_hz) { base_rate_hz_ = rate_hz; }
  /// States whether the node has a set from this parent, which may stem from an earlier process.
  void set_has_time(bool has_time) { has_time_ = has_time; }
  /// Discards unfinished exchanges, because the local oscillator may have jumped.
  void discard_exchanges() {
    matcher_ = {};
    gain_meter_ = {};
    unconfirmed_samples_.clear();
  }
  /// The next Delay_Req carries `claim`, if the parent then still serves only its link.
  void set_claim(const TimeClaim& claim) {
    claim_ = std::make_unique<TimeClaim>(claim);
    claim_sequence_id_.reset();
  }
  /// Returns whether `message` is the parent's objection to the last claim.
  [[nodiscard]] bool is_objection(const Message& message) const {
    return message.type == MessageType::kSignaling && !message.session &&
           message.objection_ns != Interval{} && message.sequence_id == claim_sequence_id_ &&
           is_link_only() && message.source_port == link_reply_->identity;
  }
  void cancel_grants() { service_->cancel_grants(); }

  [[nodiscard]] MessageResult handle_message(MonotonicTime now, const IncomingPacket& packet,
                                             const Message& message);
  /// Ignores the tokens of other sessions.
  [[nodiscard]] SampleList handle_timestamp(TimestampToken token, OscillatorTime transmit_time);

  [[nodiscard]] const ParentConfig& get_config() const { return config_; }
  [[nodiscard]] bool can_use_short_exchange() const {
    return config_.short_exchange && !has_two_step_clock_;
  }
  [[nodiscard]] RateGainMeter& get_gain_meter() { return gain_meter_; }
  [[nodiscard]] const ParentService& get_service() const { return *service_; }
  [[nodiscard]] std::optional<Premises> take_signaled_premises() {
    return service_->take_premises();
  }
  [[nodiscard]] const AnnounceRecord& get_announce() const { return announce_; }
  [[nodiscard]] const std::optional<ParentReply>& get_reply() const { return reply_; }
  [[nodiscard]] const std::optional<LinkReply>& get_link_reply() const { return link_reply_; }
  /// Returns whether the newest reply had no time. `get_reply` is then empty or outdated.
  [[nodiscard]] bool is_link_only() const { return link_reply_ && link_reply_->is_link_only; }
  [[nodiscard]] std::uint64_t get_exchange_count() const { return exchange_count_; }
  /// Returns the key that authenticated the parent's last message, or 0.
  [[nodiscard]] std::uint32_t get_key_id() const { return key_id_; }
  [[nodiscard]] double get_rate_hz() const { return rate_hz_; }
  [[nodiscard]] double get_requested_rate_hz() const { return requested_rate_hz_; }
  [[nodiscard]] MonotonicTime get_replacement_time() const { return replacements_.get_due_time(); }
  [[nodiscard]] int get_unanswered_count() const { return losses_.get_unanswered_count(); }
  [[nodiscard]] bool is_silent() const {
    // On a late link, a rise of the rate looks like a silence, and each change of parent costs a
    // round trip of the lease. No server holds a request for longer than `kMaxRoundTrip`.
    const double delay_s = response_time_ > kMaxRoundTrip ? to_seconds(response_time_) : 0;
    return losses_.is_silent(std::max(rate_hz_ / base_rate_hz_, 1.0), rate_hz_ * delay_s);
  }
  void describe_working_set(WorkingSet& working_set) const;

 private:
  [[nodiscard]] bool owns_token(TimestampToken token) const;
  void send_request(MonotonicTime now);
  SampleList handle_announce(MonotonicTime now, const Message& message);
  /// Cancels the grants if signed replies keep arriving without an Announce.
  void restart_message_counters(MonotonicTime now);
  void handle_sync(MonotonicTime now, const Message& message,
                   std::optional<OscillatorTime> receive_time);
  MessageResult handle_reply(MonotonicTime now, const Message& message,
                             std::optional<OscillatorTime> receive_time);
  /// Returns whether a synctree parent's reply is too old for the request of `request_time`.
  [[nodiscard]] bool answers_earlier_session(const Message& message,
                                             MonotonicTime request_time) const;
  void store_reply(const Message& message, const std::optional<ParentReply>& reply);
  [[nodiscard]] ParentReply read_reply(MonotonicTime now, const Message& message,
                                       MonotonicTime request_time);
  void advance_slow_request(MonotonicTime now, Duration tick_period);
  /// Corrects `samples` for the known asymmetry, and returns those that are usable now.
  [[nodiscard]] SampleList admit_samples(SampleList samples);
  [[nodiscard]] bool has_usable_reply() const {
    return is_link_only() ||
           (reply_ && !reply_->has_lost_reference() && reply_->warning == TimeWarning::kNone);
  }
  [[nodiscard]] bool is_third_party() const { return reply_ && reply_->is_third_party; }
  void hold_samples(const SampleList& samples);
  /// Returns the held samples that the parent stamped until `end_time`.
  [[nodiscard]] SampleList release_samples(RemoteTime end_time);
  /// Measures `sample`, and returns it corrected for the known asymmetry.
  [[nodiscard]] Sample release_sample(Sample sample);

  std::unique_ptr<ParentService> service_;
  TimestampToken token_prefix_;
  double rate_hz_ = 0;
  double requested_rate_hz_ = 0;
  double base_rate_hz_ = HUGE_VAL;
  double request_credit_ = 1;
  Duration lease_age_{};      ///< Of the newest reply, until `align_requests` has used it.
  Duration response_time_{};  ///< Of the last reply; an upper limit on the round trip.
  LossMonitor losses_;
  std::uint16_t sequence_id_;
  std::uint16_t reply_sequence_id_ = 0;  ///< Of `link_reply_`.
  /// A transparent clock on the path corrects Follow_Up and Delay_Resp, which the short exchange
  /// lacks.
  bool has_two_step_clock_ = false;
  bool is_acquiring_ = false;
  bool has_time_ = true;
  std::uint64_t exchange_count_ = 0;
  std::uint32_t key_id_ = 0;
  MonotonicTime sync_expiry_ = MonotonicTime::min();
  std::unique_ptr<TimeClaim> claim_;
  std::optional<std::uint16_t> claim_sequence_id_;
  SyncPhase sync_phase_;
  ReplacementSchedule replacements_;
  std::optional<LinkReply> link_reply_;
  std::optional<ParentReply> reply_;
  ExchangeMatcher matcher_;
  RateGainMeter gain_meter_;
  ParentConfig config_;
  AnnounceFilter announce_filter_;
  AnnounceRecord announce_;
  /// Samples wait here until a later message shows that the parent was still on its reference: a
  /// third party's for an Announce, and a synctree parent's Sync for a reply.
  SampleList unconfirmed_samples_;
  RemoteTime
      epoch_start_time_;  ///< Of the earliest reply with the oscillator epoch of `link_reply_`.
  RemoteTime reply_receive_time_;  ///< Of `link_reply_`.
  RemoteTime confirmed_time_;      ///< The same, at the last Announce.
  /// When the first reply with the oscillator epoch of `link_reply_` arrived.
  MonotonicTime epoch_arrival_time_;
  std::optional<MonotonicTime> counter_restart_time_;  ///< Set while only Announce is missing.
};

}  // namespace synctree
