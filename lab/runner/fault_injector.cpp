#include "lab/runner/fault_injector.hpp"

#include <csignal>

#include "lab/model/gnss_receiver.hpp"
#include "lab/model/oscillator.hpp"
#include "lab/runner/daemon_config_writer.hpp"
#include "lab/runner/frequency_reporter.hpp"
#include "lab/shared_state/true_time.hpp"
#include "util/file_writer.hpp"

namespace synctree::lab {
namespace {

/// At one time, all nodes crash before any is waited for or restarted.
std::vector<Transition> list_transitions_by_type(const RunContext& context) {
  const Scenario& scenario = context.scenario;
  std::vector<Transition> transitions;
  for (const NodeIndex node : context.nodes) {
    std::ranges::copy(list_transitions(scenario, node), std::back_inserter(transitions));
  }
  std::erase_if(transitions,
                [&](const Transition& item) { return item.time >= scenario.duration; });
  std::ranges::stable_sort(transitions, {}, [](const Transition& item) {
    return std::pair{item.time, item.type};
  });
  return transitions;
}

LeaseRenewer::PulseSource make_pulse_source(const RunContext& context, NodeIndex node) {
  return [context, node,
          oscillator = Oscillator(describe_oscillator(context.scenario, node))]() mutable {
    const ScenarioTime time = std::max(read_true_time(context.state), ScenarioTime{});
    return PulseReport{.clock_time = oscillator.read_time(time).time_since_epoch(),
                       .true_time = read_gnss_time(context.scenario, node, time).time_since_epoch(),
                       .is_phc = true,
                       .utc_offset_s = kUtcOffset / 1s};
  };
}

}  // namespace

FaultInjector::FaultInjector(const RunContext& context, ProcessTable& processes,
                             PageSampler& sampler)
    : context_(context),
      processes_(processes),
      sampler_(sampler),
      transitions_(list_transitions_by_type(context)),
      disks_(context.directory, transitions_) {
  for (const NodeIndex node : context.nodes) {
    const ScenarioNode& entry = context.scenario.nodes[node];
    if (entry.frequency_reference)
      frequency_reporters_.push_back(start_frequency_reporter(context, node));
    if (entry.role != Role::kGrandmaster && !entry.gnss_error_ns) continue;
    const auto read_pulse_delay = [context] {
      return compute_pulse_delay(std::max(read_true_time(context.state), ScenarioTime{}));
    };
    lease_renewers_.try_emplace(
        node, context.directory.get_node_directory(node) / kControlSocketName, read_pulse_delay,
        entry.gnss_error_ns ? make_pulse_source(context, node) : nullptr);
  }
}

void FaultInjector::spawn_initial_nodes() {
  // A process that is stopped before it reaches the device would delay the start forever.
  while (get_next_transition_time() <= ScenarioTime{} &&
         transitions_[next_index_].type != TransitionType::kPause) {
    apply_transition(transitions_[next_index_++], {});
  }
}

void FaultInjector::apply_due_transitions() {
  for (ScenarioTime now = read_true_time(context_.state); get_next_transition_time() <= now;
       now = read_true_time(context_.state)) {
    max_lag_ = std::max(max_lag_, now - get_next_transition_time());
    apply_transition(transitions_[next_index_++], now);
  }
  disks_.save_snapshots();
}

ScenarioTime FaultInjector::get_next_transition_time() const {
  return next_index_ < transitions_.size() ? transitions_[next_index_].time : kNever;
}

void FaultInjector::report_first_services() {
  for (const NodeIndex node : context_.nodes) report_first_service(node);
}

void FaultInjector::apply_transition(const Transition& transition, ScenarioTime now) {
  const NodeIndex node = transition.node;
  const auto record_event = [&](LifecycleEvent event) {
    context_.checker.record_lifecycle_event(node, now, event);
  };
  switch (transition.type) {
    case TransitionType::kCrash:
      processes_.signal_node(node, transition.is_orderly ? SIGTERM : SIGKILL);
      return record_event(LifecycleEvent::kCrashed);
    case TransitionType::kPowerCycle:
      processes_.reap_node(node);
      context_.state.get_clock_steering(node).reset_clock(now);
      sampler_.remove_page(node);
      return disks_.remove_volatile_files(node);
    case TransitionType::kReferenceLost:
      lease_renewers_.at(node).set_reference(false);
      return record_event(LifecycleEvent::kReferenceLost);
    case TransitionType::kReferenceRestored:
      lease_renewers_.at(node).set_reference(true);
      return record_event(LifecycleEvent::kReferenceRestored);
    case TransitionType::kStart:
      start_node(transition);
      return record_event(LifecycleEvent::kStarted);
    case TransitionType::kResume:
      processes_.signal_node(node, SIGCONT);
      return record_event(LifecycleEvent::kResumed);
    case TransitionType::kPause:
      processes_.signal_node(node, SIGSTOP);
      return record_event(LifecycleEvent::kPaused);
    case TransitionType::kBackUpFiles:
      return disks_.back_up_files(node, context_.scenario.events[transition.event_index],
                                  transition.event_index);
    case TransitionType::kReplaceFiles:
      return replace_files(transition);
    case TransitionType::kReload:
      write_edited_config(transition);
      return processes_.signal_node(node, SIGHUP);
  }
}

void FaultInjector::start_node(const Transition& transition) {
  const NodeIndex node = transition.node;
  processes_.reap_node(node);
  report_first_service(node);
  disks_.prepare_disk(node, transition.disk);
  write_edited_config(transition);
  sampler_.follow_file_replacement(node);
  processes_.start_node(node);
  if (lease_renewers_.contains(node)) lease_renewers_.at(node).resend_state();
}

void FaultInjector::write_edited_config(const Transition& transition) {
  const Scenario& scenario = context_.scenario;
  const NodeIndex node = transition.node;
  if (std::ranges::none_of(scenario.nodes[node].events, [&](std::uint32_t index) {
        return scenario.events[index].action == EventAction::kReconfigure;
      })) {
    return;
  }
  if (transition.type == TransitionType::kStart) start_times_[node] = transition.time;
  // The daemon may still be reading the file for an earlier signal.
  const std::filesystem::path path = context_.directory.get_node_directory(node) / kConfigFileName;
  const std::filesystem::path new_path = path.string() + ".new";
  write_file(new_path, format_daemon_config(
                           scenario, node, context_.state.get_run_settings().addresses,
                           context_.peers, context_.servers, start_times_[node], transition.time));
  rename(new_path, path);
}

void FaultInjector::replace_files(const Transition& transition) {
  const ScenarioEvent& event = context_.scenario.events[transition.event_index];
  processes_.reap_node(transition.node);
  if (std::ranges::count(event.files, NodeFile::kPage) > 0) {
    sampler_.record_file_replacement(transition.node);
  }
  disks_.replace_files(transition.node, event, transition.event_index);
}

void FaultInjector::report_first_service(NodeIndex node) {
  if (!context_.scenario.nodes[node].serves_after_lock() || context_.peers.contains(node)) return;
  const ScenarioTime time =
      context_.state.get_wire_counters(node).first_service_time.exchange(kNever);
  if (time < context_.scenario.duration) {
    context_.checker.record_lifecycle_event(node, time, LifecycleEvent::kFirstService);
  }
}

}  // namespace synctree::lab
