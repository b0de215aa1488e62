#include "linux/phc/oscillator.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/ptp_clock.h>
#include <sys/ioctl.h>

#include "clock/page/oscillator_check.hpp"
#include "linux/posix_clock.hpp"

namespace synctree {

Oscillator::Oscillator(const RuntimeConfig& config, Role role) {
  if (config.timestamp_mode == TimestampMode::kHardware) {
    attachment_ = enable_hardware_timestamps(config.list_interface_names());
    device_path_ = fmt::format("/dev/ptp{}", attachment_.phc_index);
    const std::string description = "cannot open " + device_path_;
    const int access_mode = config.steer_phc ? O_RDWR : O_RDONLY;
    phc_ = FileDescriptor(
        check_system_call(::open(device_path_.c_str(), access_mode | O_CLOEXEC), description));
    clock_id_ = make_dynamic_clock_id(phc_.get());
    ptp_clock_caps capabilities{};
    check_system_call(::ioctl(phc_.get(), PTP_CLOCK_GETCAPS, &capabilities), "PTP_CLOCK_GETCAPS");
    max_adjustment_ppb_ = capabilities.max_adj;
    driver_traits_ = find_driver_traits(attachment_.phc_index, max_adjustment_ppb_);
  } else {
    clock_id_ = role == Role::kGrandmaster ? CLOCK_MONOTONIC : CLOCK_MONOTONIC_RAW;
    converter_ = std::make_unique<RealtimeConverter>();
    prepare_conversion();
  }
}

OscillatorTime Oscillator::read_device_time() const {
  return OscillatorTime{read_clock(clock_id_)};
}

OscillatorTime Oscillator::read_time() const {
  if (adjustment_log_ == nullptr) return read_device_time();
  return adjustment_log_->get_newest_segment().compute_raw_time(PhcTime{read_clock(clock_id_)});
}

Instant Oscillator::read_instant() const { return {read_time(), read_monotonic_time()}; }

void Oscillator::prepare_conversion() {
  if (clock_id_ == CLOCK_MONOTONIC_RAW) {
    converter_->add_sample(read_cross_timestamp());
  } else if (clock_id_ == CLOCK_MONOTONIC) {
    const Duration now = read_clock(clock_id_);
    converter_->add_sample({now + read_realtime_offset(), OscillatorTime{now}});
  }
}

}  // namespace synctree
