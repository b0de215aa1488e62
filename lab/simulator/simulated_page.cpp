#include "lab/simulator/simulated_page.hpp"

namespace synctree::lab {
namespace {

/// One read falls at a random time within each period.
constexpr Duration kSamplePeriod = Duration{1s} / 16;

}  // namespace

SimulatedPage::SimulatedPage(const SimulationContext& context, NodeIndex node)
    : checker_(context.checker),
      node_(node),
      random_(context.scenario.derive_node_seed(node, "sample")) {
  schedule_sample();
}

std::optional<ClockRecord> SimulatedPage::open_page() {
  if (!records_) records_.emplace();
  const std::uint64_t generation = records_->get_generation();
  return generation == 0 ? std::nullopt : records_->read_record(generation);
}

void SimulatedPage::remove_page() {
  records_.reset();
  checkpoint_.reset();
  ++power_cycle_count_;
}

bool SimulatedPage::publish_record(const ClockRecord& record, OscillatorTime now) {
  if (!records_ || !records_->publish_record(record, [now] { return now; })) return false;
  checker_.observe_record(node_, record);
  return true;
}

std::optional<ClockSample> SimulatedPage::read_sample(OscillatorTime now) const {
  ClockSample sample;
  if (!records_ || records_->read_sample([now] { return now; }, sample) != ReadStatus::kOk) {
    return std::nullopt;
  }
  return sample;
}

void SimulatedPage::take_samples(ScenarioTime end_time, Oscillator& oscillator) {
  for (; sample_time_ < end_time; schedule_sample()) {
    const OscillatorTime now = oscillator.read_time(sample_time_);
    std::optional<ClockReading> reading;
    if (const auto sample = read_sample(now)) reading = sample->compute_reading();
    checker_.observe_sample(node_, {sample_time_, now, reading, power_cycle_count_});
  }
}

void SimulatedPage::schedule_sample() {
  sample_time_ = period_end_ +
                 Duration{static_cast<Duration::rep>(random_.draw_bits() % kSamplePeriod.count())};
  period_end_ += kSamplePeriod;
}

}  // namespace synctree::lab
