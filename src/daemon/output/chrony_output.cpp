#include "daemon/output/chrony_output.hpp"

#include <nlohmann/json.hpp>

#include "core/leap_second.hpp"
#include "daemon/event_log.hpp"
#include "daemon/output/system_clock_status.hpp"

namespace synctree {
namespace {

constexpr Duration kSampleInterval = 250ms;

/// Returns whether a UTC offset may belong to the other side of a leap second.
bool is_near_midnight(Duration utc_time) {
  return (utc_time + kMaxUtcReportAge) % 24h < 2 * kMaxUtcReportAge;
}

}  // namespace

std::optional<ChronySample> make_chrony_sample(Duration system_time, const ClockReading& reading,
                                               const ClockRecord& record) {
  const TimeProperties properties =
      apply_leap_second(record.time_properties, record.base_time, reading.time);
  const Duration utc_time =
      reading.time.time_since_epoch() - std::chrono::seconds(properties.current_utc_offset);
  if (reading.bound_ns > record.phase_budget_ns || !properties.current_utc_offset_valid ||
      is_near_midnight(utc_time)) {
    return std::nullopt;
  }
  ChronySample sample{.system_time = {system_time / 1s, system_time % 1s / 1us},
                      .offset_s = to_seconds(utc_time - system_time)};
  if (properties.leap61) sample.leap_indicator = 1;
  if (properties.leap59) sample.leap_indicator = 2;
  return sample;
}

std::optional<ChronySample> make_chrony_sample(Duration system_time, const PageSample& sample) {
  const ClockReading reading = sample.record.compute_reading(sample.oscillator_time);
  return make_chrony_sample(system_time, sample.cover_jump(reading), sample.record);
}

ChronyOutput::ChronyOutput(EventLoop& loop, NodeRuntime& runtime, std::string socket_path)
    : runtime_(runtime),
      socket_path_(std::move(socket_path)),
      socket_(create_unix_socket(SOCK_DGRAM | SOCK_NONBLOCK)),
      timer_(loop, [this] { send_sample(); }) {
  timer_.set_period(kSampleInterval);
}

void ChronyOutput::send_sample() {
  const std::optional<SystemClockBracket> clocks = measure_system_clock(runtime_);
  if (!clocks) return;
  const auto sample = make_chrony_sample(clocks->get_midpoint(), clocks->sample);
  if (!sample) return;
  const ssize_t size = sendto(socket_.get(), &*sample, sizeof *sample, 0,
                              UnixAddress(socket_path_).get(), UnixAddress::kSize);
  const int error_number = size < 0 ? errno : 0;
  if (std::exchange(last_error_number_, error_number) == error_number) return;
  if (error_number == 0) {
    log_event(LogLevel::kInfo, "chrony_output_resumed", {{"path", socket_path_}});
  } else {
    log_event(LogLevel::kWarning, "chrony_output_failed",
              {{"path", socket_path_}, {"error", std::generic_category().message(error_number)}});
  }
}

}  // namespace synctree
