#include "lab/runner/page_observer.hpp"

#include <fcntl.h>

#include "lab/model/host_clock.hpp"
#include "lab/model/timeline.hpp"
#include "lab/shared_state/true_time.hpp"
#include "neighbor/neighbor_section.hpp"

namespace synctree::lab {

PageObserver::PageObserver(const RunContext& context, NodeIndex node)
    : context_(context),
      node_(node),
      numbering_(context.scenario, node),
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
  const std::scoped_lock lock(mutex_);
  if (context_.peers.contains(node_)) return sample_peer_clock(statistics);
  ClockObservation sample{.power_cycle_count = power_cycle_count_ + replacement_count_};
  if (!page_) map_page();
  if (page_) forecast_ = page_->forecasts.load_forecast().value_or(OffsetForecast{});
  const auto read_oscillator = [&] {
    sample.time = read_true_time(context_.state);
    return sample.oscillator_time = oscillator_.read_time(sample.time);
  };
  const auto neighbors = page_file_.is_open() ? std::make_unique<NeighborSection>() : nullptr;
  if (neighbors) std::ignore = neighbors->read_file(page_file_.get());
  PageSample page_sample;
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
  clearable_ppb_ = phc.segment.get_clearable_ppb();
  if (status == ReadStatus::kRetired && page_) {
    page_.reset();
    is_file_replaced_ = false;
  }

  // The oscillator follows the schedule, even if the runner is late in removing the page.
  if (sample.time >= get_power_cycle_time()) {
    take_final_sample(statistics);
  } else if (status == ReadStatus::kOk && report_records(sample.time, page_sample, statistics)) {
    sample.reading = page_sample.compute_reading();
    if (is_steered) {
      // The checker judges the physical clock, with the state and bound that a reader gets.
      sample.reading = page_sample.phc.emplace(phc).compute_reading(page_sample.record);
      sample.reading->time = ReferenceTime{phc.time.time_since_epoch()};
    }
    page_sample.jump_error_ns = check_oscillator(sample.time, page_sample).max_jump_ns;
    page_sample.record.widen_reading(page_sample.jump_error_ns, *sample.reading);
    if (neighbors)
      context_.checker.observe_neighbors(node_, sample, page_sample, neighbors->get_records());
  }
  report_sample(sample, statistics);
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
  report_sent_packets(time);
  if (has_ethernet_ports_) {
    context_.checker.observe_class_claim(node_, counters_.received_claim_end_time);
  }
  context_.checker.observe_sample(node_, {time, oscillator_time, reading, power_cycle_count_});
  ++statistics.sample_count;
  return time;
}

void PageObserver::prefetch_inputs() {
  const std::scoped_lock lock(mutex_);
  if (page_) {
    prefetch_object(page_->oscillator);
    page_->records.prefetch_record(reported_generation_);
    page_->records.prefetch_record(reported_generation_ + 1);
  }
  prefetch_object(counters_.sent_count);
  if (!parents_.empty()) prefetch_object(*parents_.front().exchange_count);
  WorkingSet working_set;
  context_.checker.describe_working_set(node_, working_set);
  for (const LineRange range : working_set.get_ranges()) range.prefetch_lines();
}

void PageObserver::remove_page(SamplingStatistics& statistics) {
  const std::scoped_lock lock(mutex_);
  if (!page_ || page_->records.is_retired()) map_page();
  take_final_sample(statistics);
  std::filesystem::remove(page_path_);
  page_.reset();
  ++power_cycle_count_;
  is_file_replaced_ = false;
  reported_generation_ = 0;
}

void PageObserver::record_file_replacement() {
  const std::scoped_lock lock(mutex_);
  is_file_replaced_ = true;
}

void PageObserver::follow_file_replacement(SamplingStatistics& statistics) {
  if (const std::scoped_lock lock(mutex_); !is_file_replaced_) return;
  sample_page(statistics);  // Reports the last records, and drops the page if it is retired.
  const std::scoped_lock lock(mutex_);
  if (!std::exchange(is_file_replaced_, false)) return;
  map_page();
  ++replacement_count_;
  // The earlier records of a restored copy were checked when they were new.
  reported_generation_ =
      page_ ? std::max<std::uint64_t>(page_->records.get_generation(), 1) - 1 : 0;
  has_record_gap_ = reported_generation_ > 0;
}

void PageObserver::map_page() {
  PageMapping page = map_clock_page(page_path_.c_str());
  if (!page && errno != ENOENT) check_system_call(-1, "cannot map " + page_path_);
  page_ = std::move(page);
  if (page_ && !context_.scenario.nodes[node_].neighbors.empty())
    page_file_ = FileDescriptor(open(page_path_.c_str(), O_RDONLY | O_CLOEXEC));
  // A daemon that restores a deleted page continues its records in the new file.
  const auto record = page_ && reported_generation_ > 0
                          ? page_->records.read_record(reported_generation_)
                          : std::nullopt;
  if (!record || record->activation_time != reported_activation_time_) reported_generation_ = 0;
}

ScenarioTime PageObserver::get_power_cycle_time() const {
  return power_cycle_count_ < power_cycle_times_.size() ? power_cycle_times_[power_cycle_count_]
                                                        : kNever;
}

void PageObserver::take_final_sample(SamplingStatistics& statistics) {
  const ScenarioTime time = get_power_cycle_time() - 1ns;
  if (!page_ || time <= last_sample_time_) return;
  ClockObservation sample{time, oscillator_.read_time(time), std::nullopt,
                          power_cycle_count_ + replacement_count_};
  // The process can commit further records between `time` and its SIGKILL.
  for (auto generation = page_->records.get_generation();
       generation > 0 && generation >= reported_generation_; --generation) {
    const std::optional<ClockRecord> record = page_->records.read_record(generation);
    if (!record) {
      statistics.missed_record_count += generation - reported_generation_;
      break;
    }
    if (record->activation_time > sample.oscillator_time) continue;
    const ClockSample page_sample{sample.oscillator_time, generation, *record};
    // The past time of a steered PHC is not stored.
    if (report_records(time, page_sample, statistics) &&
        page_->oscillator.kind != OscillatorKind::kSteeredPhc) {
      sample.reading = page_sample.compute_reading();
    }
    break;
  }
  report_sample(sample, statistics);
}

void PageObserver::report_sample(ClockObservation& sample, SamplingStatistics& statistics) {
  if (auto& reading = sample.reading) {
    reading->weighted_standbys = numbering_.convert_mask(reading->weighted_standbys, sample.time);
  }
  report_exchanges();
  report_sent_packets(sample.time);
  if (has_ethernet_ports_)
    context_.checker.observe_class_claim(node_, counters_.sent_claim_end_time);
  context_.checker.observe_sample(node_, sample);
  last_sample_time_ = sample.time;
  ++statistics.sample_count;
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

void PageObserver::report_sent_packets(ScenarioTime time) {
  const std::uint64_t previous_count = std::exchange(last_sent_count_, counters_.sent_count.load());
  if (time > context_.scenario.warmup)
    context_.checker.observe_sent_packets(node_, last_sent_count_ - previous_count);
}

OscillatorCheck PageObserver::check_oscillator(ScenarioTime time, const ClockSample& sample) const {
  return check_reading(page_->reset_detector, forecast_,
                       compute_host_offset(time, sample.oscillator_time), sample, clearable_ppb_);
}

bool PageObserver::report_records(ScenarioTime time, const ClockSample& sample,
                                  SamplingStatistics& statistics) {
  if (check_oscillator(time, sample).is_reset) {
    // No reader sees the records between a reset and the next lock.
    reported_generation_ = sample.generation;
    reported_activation_time_ = sample.record.activation_time;
    has_record_gap_ = true;
    return false;
  }
  for (auto generation = reported_generation_ + 1; generation <= sample.generation; ++generation) {
    std::optional<ClockRecord> record =
        generation == sample.generation ? sample.record : page_->records.read_record(generation);
    ++statistics.record_count;
    reported_generation_ = generation;
    if (record) {
      reported_activation_time_ = record->activation_time;
      record->weighted_standbys = numbering_.convert_mask(record->weighted_standbys, time);
    } else {
      ++statistics.missed_record_count;
    }
    const bool is_visible =
        record && (record->has_locked || !has_record_gap_ || generation == sample.generation);
    if (is_visible) context_.checker.observe_record(node_, *record, !has_record_gap_);
    has_record_gap_ = !is_visible;
  }
  return true;
}

}  // namespace synctree::lab
