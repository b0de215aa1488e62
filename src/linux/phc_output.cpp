#include "linux/phc_output.hpp"

#include <sys/timex.h>

#include "linux/posix_clock.hpp"

namespace synctree {

NodeConfig add_steering_errors(NodeConfig config, double phc_resolution_ppb) {
  config.oscillator.max_wander_ppb += phc_resolution_ppb + PhcSteering::kErrorRatePpb;
  config.max_timestamp_error_ns += PhcSteering::kErrorBurstNs;
  return config;
}

PhcOutput::PhcOutput(EventLoop& loop, clockid_t clock_id, PageWriter& page,
                     const OscillatorLimits& oscillator, ResultCallback callback)
    : clock_id_(clock_id),
      page_(page),
      steering_(*this, page.get_adjustment_log(), oscillator, page.get_record()),
      timer_(loop, [this, callback = std::move(callback)] {
        callback(steering_.update(page_.get_record()));
      }) {
  timer_.set_period(PhcSteering::kUpdateInterval);
}

PhcOutput::~PhcOutput() {
  try {
    steering_.hold_frequency(page_.get_record());
  } catch (const std::system_error&) {
    // The device is gone, so no slew is left to end.
  }
}

bool PhcOutput::publish_record(const ClockRecord& record) {
  return steering_.accept_record(page_.get_record(), record) && page_.publish_record(record);
}

PhcTime PhcOutput::read_time() { return PhcTime{read_clock(clock_id_)}; }

double PhcOutput::read_adjustment_ppb() {
  timex query{};
  check_system_call(clock_adjtime(clock_id_, &query), "cannot read the PHC's frequency");
  return static_cast<double>(query.freq) * kFrequencyUnitPpb;
}

void PhcOutput::set_adjustment(double adjustment_ppb) {
  timex request{.modes = ADJ_FREQUENCY, .freq = std::lrint(adjustment_ppb / kFrequencyUnitPpb)};
  check_system_call(clock_adjtime(clock_id_, &request), "cannot set the PHC's frequency");
}

void PhcOutput::step_time(Duration step) {
  const timespec offset = to_timespec(step);
  timex request{.modes = ADJ_SETOFFSET | ADJ_NANO, .time = {offset.tv_sec, offset.tv_nsec}};
  check_system_call(clock_adjtime(clock_id_, &request), "cannot step the PHC");
}

}  // namespace synctree
