#include "daemon/chrony_output.hpp"

#include <nlohmann/json.hpp>

#include "daemon/event_log.hpp"
#include "daemon/system_timescale.hpp"
#include "linux/posix_clock.hpp"

namespace synctree {
namespace {

constexpr Duration kSampleInterval = 250ms;
// The narrowest of this many measurements is used, which excludes one that was preempted.
constexpr int kMeasurementCount = 3;

}  // namespace

std::optional<ChronySample> make_chrony_sample(Duration system_time, const ClockReading& reading,
                                               const TimeProperties& properties) {
  const Duration utc_time =
      reading.time.time_since_epoch() - std::chrono::seconds(properties.current_utc_offset);
  if (reading.state != ClockState::kLocked || !properties.current_utc_offset_valid ||
      is_near_midnight(utc_time)) {
    return std::nullopt;
  }
  ChronySample sample{.system_time = {system_time / 1s, system_time % 1s / 1us},
                      .offset_s = to_seconds(utc_time - system_time)};
  if (properties.leap61) sample.leap_indicator = 1;
  if (properties.leap59) sample.leap_indicator = 2;
  return sample;
}

ChronyOutput::ChronyOutput(EventLoop& loop, const NodeRuntime& runtime, std::string socket_path)
    : runtime_(runtime),
      socket_path_(std::move(socket_path)),
      socket_(create_unix_socket(SOCK_DGRAM | SOCK_NONBLOCK)),
      timer_(loop, [this] { send_sample(); }) {
  timer_.set_period(kSampleInterval);
}

std::optional<ChronySample> ChronyOutput::measure_system_clock() const {
  std::optional<ChronySample> best_sample;
  Duration min_width = Duration::max();
  for (int index = 0; index < kMeasurementCount; ++index) {
    const Duration start_time = read_clock(CLOCK_REALTIME);
    const ClockSample clock = runtime_.read_clock_sample();
    const Duration width = std::chrono::abs(read_clock(CLOCK_REALTIME) - start_time);
    if (width >= min_width) continue;
    min_width = width;
    best_sample = make_chrony_sample(start_time + width / 2, clock.compute_reading(),
                                     clock.record.time_properties);
  }
  return best_sample;
}

void ChronyOutput::send_sample() {
  const auto sample = measure_system_clock();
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
