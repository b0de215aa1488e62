#include "lab/simulator/host.hpp"

#include <algorithm>
#include <utility>

#include "lab/model/config_edits.hpp"
#include "lab/model/frequency_reference.hpp"
#include "lab/model/gnss_receiver.hpp"
#include "lab/simulator/simulated_keys.hpp"

namespace synctree::lab {
namespace {

/// The delay from a timeout until the process runs: timer slack and scheduling.
constexpr Interval kWakeLatencyNs{10e3, 100e3};
/// A host runs at least this often, so that its samples are taken and its queue stays bounded.
constexpr Duration kMaxIdleTime = 250ms;
/// A server usually runs again within this time.
constexpr Duration kServerPrefetchHorizon = 8ms;
/// As with the feeder, a lease ends this long after the next pulse was due.
constexpr Duration kLeaseMargin = 1s;
/// As with the feeder of a frequency reference.
constexpr Duration kFrequencyReportInterval = 500ms;
/// As in the daemon's `StateSaver` and `HealthMonitor`.
constexpr Duration kFirstSaveDelay = 10ms;
constexpr Duration kPageCheckInterval = 1s;
constexpr TimeProperties kGnssTimeProperties{.current_utc_offset_valid = true,
                                             .time_traceable = true,
                                             .frequency_traceable = true,
                                             .time_source = kTimeSourceGnss};

}  // namespace

Host::Host(const SimulationContext& context, NodeIndex node, Outbox& outbox, Prefetcher& prefetcher)
    : context_(context),
      prefetcher_(prefetcher),
      node_(node),
      role_(context.scenario.nodes[node].role),
      is_logged_(context.log.is_enabled(node)),
      has_receiver_(context.scenario.nodes[node].gnss_error_ns.has_value()),
      random_(context.scenario.derive_node_seed(node, "host")),
      transitions_(list_transitions(context.scenario, node)),
      oscillator_(describe_oscillator(context.scenario, node)),
      port_(context, node, oscillator_, outbox, prefetcher),
      page_(context, node) {
  if (context.scenario.nodes[node].frequency_reference) {
    reported_spans_ = describe_oscillator(context.scenario, node).reported_spans;
    frequency_report_time_ = {};
  }
  std::ranges::reverse(transitions_);
  if (!transitions_.empty()) transition_time_ = transitions_.back().time;
  if (context.scenario.nodes[node].has_ethernet_ports())
    site_ports_ = std::make_unique<SitePorts>(context, node, oscillator_);
}

void Host::update_working_set() {
  working_set_ = {};
  if (!is_runnable()) return;
  const Node& node = process_->get_node();
  const Duration horizon = role_ == Role::kRadio ? kMaxIdleTime : kServerPrefetchHorizon;
  const bool is_sample_due = page_.get_sample_time() < time_ + horizon;
  const std::uint32_t key =
      2 * node.compute_working_set_key(now_.monotonic + horizon) + (is_sample_due ? 1 : 0);
  working_set_ = working_sets_.find_ranges(time_, key, [&](WorkingSet& working_set) {
    working_set.add_range(this, &page_);
    page_.describe_working_set(working_set);
    if (is_sample_due) context_.checker.describe_working_set(node_, working_set);
    working_set.add_object(*process_);
    node.describe_working_set(now_.monotonic + horizon, working_set);
    if (role_ == Role::kRadio) port_.describe_busiest_route(working_set);
  });
}

ScenarioTime Host::run_window(TimeSpan window) {
  if (find_next_arrival_time() <= window.start) wake_time_ = window.start;
  while (std::min(wake_time_, transition_time_) < window.end) {
    advance_time(std::min(wake_time_, transition_time_));
    prefetcher_.load_portion();
    apply_transitions();
    if (is_runnable()) {
      run_process();
    } else if (is_paused_) {
      port_.drop_overflow(time_);
    } else {
      discard_input();
    }
    prefetcher_.load_portion();
    schedule_wake_up();
  }
  return std::min({wake_time_, transition_time_, find_next_arrival_time()});
}

void Host::finish_run(ScenarioTime end_time) {
  page_.take_samples(end_time, oscillator_);
  context_.checker.observe_sent_packets(node_, sent_packet_count_);
  if (site_ports_) site_ports_->finish_run(end_time);
  process_.reset();
}

ScenarioTime Host::find_next_arrival_time() const {
  return role_ != Role::kRadio && is_runnable() ? port_.find_next_arrival_time() : kNever;
}

void Host::advance_time(ScenarioTime time) {
  page_.take_samples(time, oscillator_);
  // The checker must see the last records of a page before it is removed or replaced.
  if (time > time_ && time == transition_time_ &&
      std::ranges::any_of(transitions_, [&](const Transition& transition) {
        return transition.time == time &&
               (transition.type == TransitionType::kPowerCycle ||
                (transition.type == TransitionType::kStart && page_check_time_ != kNever));
      })) {
    page_.take_sample(time - 1ns, oscillator_);
  }
  if (site_ports_) site_ports_->advance_time(time);
  time_ = time;
  now_ = oscillator_.read_clocks(time);
}

void Host::apply_transitions() {
  while (transition_time_ <= time_) {
    apply_transition(transitions_.back());
    transitions_.pop_back();
    transition_time_ = transitions_.empty() ? kNever : transitions_.back().time;
  }
}

void Host::apply_transition(const Transition& transition) {
  switch (transition.type) {
    case TransitionType::kBackUpFiles:
      backups_.emplace(transition.event_index,
                       FileBackup{disk_.get_file(), page_.get_checkpoint(), page_.copy_file()});
      return;
    case TransitionType::kReplaceFiles:
      return replace_files(transition.event_index);
    case TransitionType::kReload:
      is_reload_due_ = true;
      return;
    case TransitionType::kStart:
      lease_renewal_time_ = time_;
      record_lifecycle_event(LifecycleEvent::kStarted, "started");
      disk_.apply_disk_state(transition.disk);
      return start_process();
    case TransitionType::kCrash:
      stop_process(transition.is_orderly);
      return record_lifecycle_event(LifecycleEvent::kCrashed, "crashed");
    case TransitionType::kPowerCycle:
      return page_.remove_page();
    case TransitionType::kPause:
      is_paused_ = true;
      return record_lifecycle_event(LifecycleEvent::kPaused, "paused");
    case TransitionType::kResume:
      is_paused_ = false;
      // A daemon handles its queued packets and its timeouts before its control socket.
      lease_renewal_time_ = time_ + 1ns;
      return record_lifecycle_event(LifecycleEvent::kResumed, "resumed");
    case TransitionType::kReferenceLost:
      has_reference_ = false;
      lease_renewal_time_ = time_;
      return record_lifecycle_event(LifecycleEvent::kReferenceLost, "reference_lost");
    case TransitionType::kReferenceRestored:
      has_reference_ = true;
      lease_renewal_time_ = time_;
      return record_lifecycle_event(LifecycleEvent::kReferenceRestored, "reference_restored");
  }
}

void Host::record_lifecycle_event(LifecycleEvent event, const char* description) {
  context_.checker.record_lifecycle_event(node_, time_, event);
  if (is_logged_) context_.log.add_line(time_, node_, description);
}

void Host::start_process() {
  discard_input();
  has_served_ = false;
  port_.get_service_detector() = {};
  start_time_ = time_;
  save_time_ = time_ + kFirstSaveDelay;
  page_check_time_ = kNever;
  reset_recovery_ = {};
  const NodeConfig config = load_config();
  const SavedState stored_state = disk_.load_state(config.oscillator);
  const NodeStartup startup{.now = now_,
                            .random_seed = random_.draw_bits(),
                            .previous_record = page_.open_page(time_, now_.oscillator),
                            .saved_state = stored_state.restrict_to(declarations_),
                            .checkpoint = page_.get_checkpoint()};
  save_schedule_ = SaveSchedule{stored_state};
  process_ = context_.process_factory ? context_.process_factory(node_, config, startup, *this)
                                      : std::make_unique<NodeProcess>(config, startup, *this);
}

void Host::stop_process(bool is_orderly) {
  if (is_orderly) {
    check_oscillator();
    process_->get_node().cancel_grants();
    update_state_file();
  }
  process_.reset();
  is_paused_ = is_reload_due_ = false;
}

NodeConfig Host::load_config() {
  NodeConfig config = make_edited_config(context_.scenario, node_, start_time_, time_);
  use_link_keys(AddressPlan{}.make_endpoint(node_).address, config);
  const std::vector<ParentLink>& parents = context_.scenario.nodes[node_].parents;
  has_all_parents_ = config.parents.size() == parents.size();
  parent_indices_.clear();
  for (const ParentConfig& parent : config.parents) {
    const NodeIndex node = kSimulatedAddresses.to_node_index(parent.endpoint.address);
    parent_indices_.push_back(std::ranges::find(parents, node, &ParentLink::node) -
                              parents.begin());
  }
  port_.get_ethernet_links().add_ports(config);
  declarations_ = make_declarations(config, context_.scenario.nodes[node_].name);
  return config;
}

void Host::reload_config() {
  if (is_logged_) context_.log.add_line(time_, node_, "reloaded");
  process_->get_node().reconfigure(now_, load_config());
  update_state_file();
}

void Host::replace_files(std::uint32_t event_index) {
  const ScenarioEvent& event = context_.scenario.events[event_index];
  if (is_logged_) context_.log.add_line(time_, node_, to_string(event.action));
  const FileBackup& backup = backups_[event_index];
  for (const NodeFile file : event.files) {
    if (file == NodeFile::kState) {
      disk_.replace_file(backup.state, event.is_snapshot);
    } else if (file == NodeFile::kPage) {
      // The page's file holds the checkpoint, so `kCheckpoint` names no file.
      page_.store_checkpoint(backup.checkpoint);
      page_.replace_file(backup.page);
      page_check_time_ = time_ + kPageCheckInterval - (time_ - start_time_) % kPageCheckInterval;
    }
  }
  backups_.erase(event_index);
}

void Host::check_oscillator() {
  const OscillatorCheck check = page_.check_oscillator(time_, now_.oscillator);
  if (check.is_reset) {
    if (is_logged_) context_.log.add_line(time_, node_, "oscillator_reset");
    reset_recovery_.reset_node(process_->get_node(), now_);
    save_time_ = time_;  // The daemon saves new evidence at once.
  } else if (check.max_jump_ns > 0) {
    if (is_logged_) context_.log.add_line(time_, node_, "oscillator_jump");
    reset_recovery_.cover_jump(process_->get_node(), now_, check.max_jump_ns);
  }
}

void Host::discard_input() {
  port_.discard_input(time_);
  if (site_ports_) site_ports_->discard_input(time_);
}

void Host::run_process() {
  check_oscillator();
  if (!reset_recovery_.accepts_timestamps(now_.monotonic)) discard_input();
  if ((role_ == Role::kGrandmaster || has_receiver_) && time_ >= lease_renewal_time_)
    renew_reference_lease();
  if (site_ports_) site_ports_->deliver_input(time_, now_, process_->get_node());
  if (time_ >= frequency_report_time_) report_frequency_reference();
  port_.deliver_input(time_, now_, *process_);
  prefetcher_.load_portion();
  if (now_.monotonic >= process_->get_next_timeout()) process_->handle_timeout(now_);
  if (std::exchange(is_reload_due_, false)) reload_config();
  if (time_ >= save_time_) update_state_file();
  if (time_ >= page_check_time_) {
    page_.restore_file();
    page_check_time_ = kNever;
  }

  if (!is_logged_ || time_ < status_log_time_) return;
  const Duration interval = context_.log.get_status_interval();
  if (interval == 0s) return;
  context_.log.add_status(time_, node_, process_->get_node().get_status(now_));
  status_log_time_ = time_ - time_ % interval + interval;
}

void Host::renew_reference_lease() {
  if (has_receiver_ && has_reference_) {
    process_->get_node().add_reference_pulse(
        now_, {.local_time = now_.oscillator,
               .time = read_gnss_time(context_.scenario, node_, time_),
               .time_properties = kGnssTimeProperties});
  }
  const Duration pulse_delay = compute_pulse_delay(time_);
  process_->set_reference_lease(now_, {.duration = has_reference_ ? pulse_delay + kLeaseMargin : 0s,
                                       .time_properties = kGnssTimeProperties,
                                       .confirmed_duration = pulse_delay,
                                       .measurement_time = now_.monotonic});
  lease_renewal_time_ = time_ + pulse_delay;
}

void Host::report_frequency_reference() {
  frequency_report_time_ = time_ + kFrequencyReportInterval;
  if (const auto start = find_presence_start(reported_spans_, time_))
    process_->get_node().add_frequency_report(
        now_, {oscillator_.read_monotonic_time(*start), now_.monotonic});
}

void Host::update_state_file() {
  save_time_ = time_ + SaveSchedule::kPollInterval;
  ExportedState exported = process_->get_node().export_state(now_);
  exported.state.declarations = declarations_;
  const std::optional<SavedState> state =
      save_schedule_.select_state(now_.monotonic, std::move(exported));
  if (!state) return;
  disk_.save_state(*state);
  save_schedule_.record_result(true);
}

void Host::schedule_wake_up() {
  MonotonicTime timeout = now_.monotonic + kMaxIdleTime;
  if (is_runnable()) timeout = std::clamp(process_->get_next_timeout(), now_.monotonic, timeout);
  wake_time_ = time_ + oscillator_.to_true_duration(time_, timeout - now_.monotonic);
  if (role_ != Role::kRadio && is_runnable()) {
    wake_time_ = std::clamp(port_.find_next_timestamp_time(), time_, wake_time_);
  }
  if (site_ports_ && is_runnable()) {
    wake_time_ = std::clamp(site_ports_->find_next_timestamp_time(), time_, wake_time_);
  }
  wake_time_ += round_to_duration(random_.draw_uniform(kWakeLatencyNs));
}

void Host::record_first_service() {
  has_served_ = true;
  if (page_.is_rejecting_reads()) page_.take_sample(time_, oscillator_);
  record_lifecycle_event(LifecycleEvent::kFirstService, "first_service");
}

void Host::send_frame(const OutgoingFrame& frame) {
  if (const auto packet = port_.get_ethernet_links().convert_frame(frame))
    return send_packet(*packet);
  if (!has_served_ && is_service_packet(frame.payload)) record_first_service();
  if (time_ >= context_.scenario.warmup) ++sent_packet_count_;
  site_ports_->send_frame(time_, frame);
}

void Host::send_packet(const OutgoingPacket& packet) {
  if (role_ == Role::kRelay && !has_served_ &&
      port_.get_service_detector().is_service(
          kSimulatedAddresses.to_node_index(packet.destination.address), packet.payload)) {
    record_first_service();
  }
  if (time_ >= context_.scenario.warmup) ++sent_packet_count_;
  prefetcher_.load_portion();
  port_.send_packet(time_, packet);
}

bool Host::publish_record(const ClockRecord& record) {
  prefetcher_.load_portion();
  if (has_all_parents_) return page_.publish_record(record, now_.oscillator);
  // The checker numbers the parents as the scenario does.
  ClockRecord renumbered = record;
  renumbered.weighted_standbys = 0;
  for (std::size_t index = 0; index < parent_indices_.size(); ++index)
    renumbered.weighted_standbys |= (record.weighted_standbys >> index & 1U)
                                    << parent_indices_[index];
  return page_.publish_record(renumbered, now_.oscillator);
}

void Host::report_event(const NodeEvent& event) {
  if (is_logged_) context_.log.add_event(time_, node_, event);
}

}  // namespace synctree::lab
