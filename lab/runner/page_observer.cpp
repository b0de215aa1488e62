#include "lab/runner/page_observer.hpp"

#include "lab/model/host_clock.hpp"
#include "lab/model/timeline.hpp"
#include "lab/runner/true_time.hpp"

namespace synctree::lab {

PageObserver::PageObserver(const RunContext& context, NodeIndex node)
    : context_(context),
      node_(node),
      oscillator_(describe_oscillator(context.scenario, node)),
      power_cycle_times_(build_node_timeline(context.scenario, node).power_cycles),
      page_path_(context.directory.get_node_directory(node) / kClockPageName) {
  const ScenarioNode& entry = context.scenario.nodes[node];
  for (const ParentLink& parent : entry.parents) {
    const auto link_index = std::ranges::find(entry.links, parent.link) - entry.links.begin();
    parents_.push_back({&context.state.get_exchange_counts(node)[link_index], parent.node, 0});
  }
}

ScenarioTime PageObserver::sample_page(SamplingStatistics& statistics) {
  if (context_.peers.contains(node_)) return sample_peer_clock(statistics);
  ClockObservation sample{.power_cycle_count = power_cycle_count_};
  update_mapping(sample.power_cycle_count);
  const auto read_oscillator = [&] {
    sample.time = read_true_time(context_.state);
    return sample.oscillator_time = oscillator_.read_time(sample.time);
  };
  ClockSample page_sample;
  ReadStatus status = ReadStatus::kRetired;
  const bool is_steered = page_ && page_->oscillator.kind == OscillatorKind::kSteeredPhc;
  PhcSample phc;
  if (is_steered) {
    const auto read_phc = [&] {
      const OscillatorTime time = read_oscillator();
      const ClockSteering& steering = context_.state.get_clock_steering(node_);
      sample.phc_adjustment_ppb = steering.compute_applied_frequency_ppb(sample.time);
      return PhcTime{steering.compute_clock_value(sample.time, time)};
    };
    status = page_->read_steered_sample(read_phc, page_sample, phc);
  } else if (page_) {
    status = page_->records.read_sample(read_oscillator, page_sample);
  } else {
    read_oscillator();
  }
  // After a power cycle, the oscillator no longer matches the mapped page.
  if (power_cycle_count_ != sample.power_cycle_count) return sample.time;
  // The oscillator follows the schedule, even if the runner is late in removing the page.
  const bool is_removal_due = sample.power_cycle_count < power_cycle_times_.size() &&
                              sample.time >= power_cycle_times_[sample.power_cycle_count];

  report_exchanges();
  if (status == ReadStatus::kOk &&
      !page_->reset_detector.accepts_reading(
          compute_host_offset(sample.time, page_sample.oscillator_time), page_sample.record)) {
    // No reader sees the records between a reset and the next lock.
    reported_generation_ = page_sample.generation;
    has_record_gap_ = true;
  } else if (status == ReadStatus::kOk && !is_removal_due) {
    report_records(page_sample, statistics);
    sample.reading = page_sample.compute_reading();
    if (is_steered) {
      // The checker judges the physical clock, with the state and bound that a reader gets.
      sample.reading = phc.compute_reading(page_sample.record);
      sample.reading->time = ReferenceTime{phc.time.time_since_epoch()};
    }
  } else if (status == ReadStatus::kRetired) {
    page_.reset();
  }
  context_.checker.observe_sample(node_, sample);
  ++statistics.sample_count;
  return sample.time;
}

ScenarioTime PageObserver::sample_peer_clock(SamplingStatistics& statistics) {
  constexpr Duration kParentTimeout = 1s;
  const ScenarioTime time = read_true_time(context_.state);
  const OscillatorTime oscillator_time = oscillator_.read_time(time);
  const ClockSteering& steering = context_.state.get_clock_steering(node_);
  const ReferenceTime clock_time{steering.compute_clock_value(time, oscillator_time)};
  if (const std::optional<NodeIndex> parent = report_exchanges()) {
    peer_parent_ = to_clock_identity(*parent);
    peer_parent_expiry_ = time + kParentTimeout;
  }
  const ClockReading reading{.time = clock_time,
                             .bound_ns = std::numeric_limits<double>::infinity(),
                             .parent = time < peer_parent_expiry_ ? peer_parent_ : 0};
  context_.checker.observe_sample(node_, {time, oscillator_time, reading, power_cycle_count_});
  ++statistics.sample_count;
  return time;
}

void PageObserver::remove_page() {
  std::filesystem::remove(page_path_);
  ++power_cycle_count_;
}

void PageObserver::update_mapping(std::uint32_t power_cycle_count) {
  if (page_ && power_cycle_count == mapped_power_cycle_count_) return;
  page_.reset();
  page_ = map_clock_page(page_path_.c_str());
  if (!page_ && errno != ENOENT) check_system_call(-1, "cannot map " + page_path_);
  mapped_power_cycle_count_ = power_cycle_count;
  reported_generation_ = 0;
}

std::optional<NodeIndex> PageObserver::report_exchanges() {
  std::optional<NodeIndex> active_parent;
  for (ParentCounter& counter : parents_) {
    const std::uint32_t count = *counter.exchange_count;
    if (count == counter.reported_count) continue;
    context_.checker.observe_exchanges(node_, counter.parent, count - counter.reported_count);
    counter.reported_count = count;
    active_parent = counter.parent;
  }
  return active_parent;
}

void PageObserver::report_records(const ClockSample& sample, SamplingStatistics& statistics) {
  for (auto generation = reported_generation_ + 1; generation <= sample.generation; ++generation) {
    const std::optional<ClockRecord> record =
        generation == sample.generation ? sample.record : page_->records.read_record(generation);
    ++statistics.record_count;
    reported_generation_ = generation;
    if (!record) ++statistics.missed_record_count;
    const bool is_visible =
        record && (record->has_locked || !has_record_gap_ || generation == sample.generation);
    if (is_visible) context_.checker.observe_record(node_, *record, !has_record_gap_);
    has_record_gap_ = !is_visible;
  }
}

}  // namespace synctree::lab
