#include "lab/simulator/simulated_page.hpp"

#include <cstring>
#include <utility>

#include "clock/published_clock.hpp"
#include "lab/model/host_clock.hpp"

namespace synctree::lab {
namespace {

/// One read falls at a random time within each period.
constexpr Duration kSamplePeriod = Duration{1s} / 16;

}  // namespace

PageContents::PageContents(const PageContents& other)
    : monitor(other.monitor),
      reported_generation(other.records.get_generation()),
      neighbors(other.neighbors) {
  // As a copy of the file does, this copies the atomic members as bytes.
  std::memcpy(static_cast<void*>(&reset_detector), &other.reset_detector, sizeof reset_detector);
  std::memcpy(static_cast<void*>(&records), &other.records, sizeof records);
}

SimulatedPage::SimulatedPage(const SimulationContext& context, NodeIndex node)
    : checker_(context.checker),
      node_(node),
      thresholds_(select_jump_thresholds(context.scenario.nodes[node].role, false)),
      has_neighbors_(!context.scenario.nodes[node].neighbors.empty()),
      random_(context.scenario.derive_node_seed(node, "sample")) {
  for (const ScenarioEvent& event : context.scenario.list_events(context.scenario.nodes[node])) {
    if (event.action == EventAction::kLinkFlap && event.span.start > 0s)
      reset_sample_times_.insert(event.span.start - 1ns);
  }
  schedule_sample();
}

std::optional<ClockRecord> SimulatedPage::open_page(ScenarioTime time, OscillatorTime now) {
  if (const std::unique_ptr<PageFile> file = std::move(replacement_)) {
    page_.reset();
    ++replacement_count_;
    if (file->contents && file->boot_count == boot_count_) page_.emplace(*file->contents);
  }
  if (!page_) page_.emplace();
  page_->monitor = {thresholds_, page_->monitor.get_forecast(), page_->monitor.get_lost_clock(),
                    page_->monitor.get_lost_time()};
  unreported_jump_ns_ = 0;
  const OscillatorCheck check = check_oscillator(time, now);
  if (check.is_reset || !page_->reset_detector.accepts_record(page_->get_newest_record())) {
    ClockRecord record{.activation_time = now + kActivationDelay,
                       .epoch = page_->get_newest_record().epoch + 1};
    record.base_time = ReferenceTime{record.activation_time.time_since_epoch()};
    std::ignore = publish_record(record, now);
  } else {
    unreported_jump_ns_ = check.max_jump_ns;
  }
  if (page_->records.get_generation() == 0) return std::nullopt;
  return page_->get_newest_record();
}

void SimulatedPage::remove_page() {
  page_.reset();
  checkpoint_.reset();
  replacement_.reset();
  ++boot_count_;
}

bool SimulatedPage::publish_record(const ClockRecord& record, OscillatorTime now) {
  if (!page_ || !page_->monitor.accepts_record(record)) return false;
  page_->reset_detector.confirm_record(page_->get_newest_record());
  if (!page_->records.publish_record(record, [now] { return now; })) return false;
  page_->monitor.count_publication(record);
  page_->unreported_records.push_back(record);
  if (!page_->reset_detector.accepts_record(record)) page_->unreported_records.clear();
  return true;
}

void SimulatedPage::report_records(std::uint64_t active_generation) {
  if (!page_) return;
  std::vector<ClockRecord>& records = page_->unreported_records;
  std::uint64_t generation = page_->records.get_generation() + 1 - records.size();
  auto record = records.begin();
  for (; generation <= active_generation; ++generation) {
    checker_.observe_record(node_, *record++, generation == page_->reported_generation + 1,
                            generation == page_->jump_generation ? page_->jump_ns : 0);
    page_->reported_generation = generation;
  }
  records.erase(records.begin(), record);
}

OscillatorCheck SimulatedPage::check_oscillator(ScenarioTime time, OscillatorTime now) {
  if (!page_) return {};
  const HostOffset offset = compute_host_offset(time, now);
  const ClockRecord& record = page_->get_newest_record();
  OscillatorCheck check =
      page_->monitor.update_offset(offset, record, page_->reset_detector.is_jump(offset));
  page_->reset_detector.update_offset(offset, record, check.is_reset);
  if (check.max_jump_ns > 0) {
    const std::uint64_t generation = page_->records.get_generation() + 1;
    if (std::exchange(page_->jump_generation, generation) != generation) page_->jump_ns = 0;
    page_->jump_ns += check.max_jump_ns;
  }
  check.max_jump_ns += std::exchange(unreported_jump_ns_, 0);
  return check;
}

std::optional<PageSample> SimulatedPage::read_sample(ScenarioTime time, OscillatorTime now) const {
  PageSample sample;
  if (!page_ || page_->records.read_sample([now] { return now; }, sample) != ReadStatus::kOk) {
    return std::nullopt;
  }
  const OffsetForecast& forecast = page_->monitor.get_forecast();
  const HostOffset offset = compute_host_offset(time, now);
  const OscillatorCheck check = check_reading(page_->reset_detector, forecast, offset, sample);
  sample.jump_error_ns = check.max_jump_ns;
  if (check.is_reset) return std::nullopt;
  return sample;
}

void SimulatedPage::take_samples(ScenarioTime end_time, Oscillator& oscillator) {
  while (true) {
    const ScenarioTime time = std::min(sample_time_, *reset_sample_times_.begin());
    if (time >= end_time) return;
    take_sample(time, oscillator);
    reset_sample_times_.erase(time);
    if (time == sample_time_) schedule_sample();
  }
}

void SimulatedPage::take_sample(ScenarioTime time, Oscillator& oscillator) {
  const OscillatorTime now = oscillator.read_time(time);
  ClockObservation observation{time, now, std::nullopt, boot_count_ + replacement_count_};
  if (const auto sample = read_sample(time, now)) {
    const PageContents& page = page_.value();
    if (page.guard.check_read(page.monitor.get_forecast(), compute_host_offset(time, now),
                              sample->record) == JumpGuard::Verdict::kReject) {
      observation.rejected_reading = sample->compute_reading();
    } else {
      report_records(sample->generation);
      observation.reading = sample->compute_reading();
      if (has_neighbors_) checker_.observe_neighbors(node_, observation, *sample, page.neighbors);
    }
  }
  is_rejecting_reads_ = observation.rejected_reading.has_value();
  checker_.observe_sample(node_, observation);
}

void SimulatedPage::describe_working_set(WorkingSet& working_set) const {
  working_set.add_range(this, &checkpoint_);
  if (page_ && page_->unreported_records.capacity() > 0) {
    const ClockRecord* const record = page_->unreported_records.data();
    working_set.add_range(record, record + 1);
  }
}

void SimulatedPage::schedule_sample() {
  sample_time_ = period_end_ +
                 Duration{static_cast<Duration::rep>(random_.draw_bits() % kSamplePeriod.count())};
  period_end_ += kSamplePeriod;
}

}  // namespace synctree::lab
