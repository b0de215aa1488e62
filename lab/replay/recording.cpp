#include "lab/replay/recording.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>

#include "lab/replay/capture_reader.hpp"
#include "lab/replay/csv_reader.hpp"
#include "util/input_file.hpp"
#include "util/quantile.hpp"

namespace synctree::lab {
namespace {

constexpr std::size_t kMinExchangeCount = 16;

std::vector<RecordedExchange> read_exchanges(const std::string& path, const std::string& filter) {
  for (const char* extension : {".pcap", ".pcapng", ".cap"}) {
    if (boost::iends_with(path, extension)) return read_capture(path, filter);
  }
  if (!filter.empty()) {
    throw InputError("--filter needs a .pcap, .pcapng or .cap file, got " + path);
  }
  return read_timestamp_csv(path);
}

/// A repeated packet would count twice in the survey's statistics.
bool have_common_packet(const RecordedExchange& left, const RecordedExchange& right) {
  return left[kDownstream].local_time == right[kDownstream].local_time ||
         left[kUpstream].local_time == right[kUpstream].local_time;
}

/// Returns the parent's frequency relative to the client's, minus 1. It is the median over pairs of
/// samples an eighth of the recording apart, so that queues and steps barely affect it.
double estimate_frequency_offset(const std::vector<RecordedExchange>& exchanges) {
  const std::size_t distance = exchanges.size() / 8;
  std::vector<double> offsets;
  for (std::size_t index = 0; index + distance < exchanges.size(); ++index) {
    for (const Sample& first : exchanges[index]) {
      const Sample& second = exchanges[index + distance][first.direction];
      const Duration interval = std::max(second.local_time - first.local_time, 1ns);
      offsets.push_back(to_seconds(second.remote_time - first.remote_time) / to_seconds(interval) -
                        1);
    }
  }
  // No oscillator is this far off, so a larger value comes from wrong timestamps.
  constexpr double kMaxOffset = 2e-3;
  const double offset = compute_quantile(std::move(offsets), 0.5);
  return std::abs(offset) <= kMaxOffset ? offset : 0;
}

Duration compute_round_trip(const RecordedExchange& exchange, double frequency_offset) {
  const auto& [down, up] = exchange;
  const Duration turnaround = up.local_time - down.local_time;
  return (up.remote_time - down.remote_time) - turnaround -
         round_to_duration(to_nanoseconds(turnaround) * frequency_offset);
}

template <typename Time>
Duration find_resolution(const std::vector<RecordedExchange>& exchanges, Time Sample::*clock) {
  Duration resolution = 1ms;
  for (const RecordedExchange& exchange : exchanges) {
    for (const Sample& sample : exchange) {
      while ((sample.*clock).time_since_epoch() % resolution != 0ns) resolution /= 10;
    }
  }
  return resolution;
}

}  // namespace

Recording load_recording(const std::string& path, const std::string& capture_filter) {
  Recording recording{read_exchanges(path, capture_filter)};
  std::vector<RecordedExchange>& exchanges = recording.exchanges;
  std::ranges::stable_sort(exchanges, {}, get_end_time);
  exchanges.erase(std::unique(exchanges.begin(), exchanges.end(), have_common_packet),
                  exchanges.end());
  if (exchanges.size() < kMinExchangeCount) {
    throw InputError(fmt::format("{}: the file has {} complete exchanges; replay needs at least {}",
                                 path, exchanges.size(), kMinExchangeCount));
  }
  const double frequency_offset = estimate_frequency_offset(exchanges);
  std::vector<Duration> periods;
  std::vector<Duration> round_trips;
  for (std::size_t index = 0; index < exchanges.size(); ++index) {
    round_trips.push_back(compute_round_trip(exchanges[index], frequency_offset));
    if (index == 0) continue;
    periods.push_back(get_end_time(exchanges[index]) - get_end_time(exchanges[index - 1]));
  }
  recording.exchange_period = std::max(compute_quantile(std::move(periods), 0.5), 1ns);
  recording.median_round_trip = compute_quantile(std::move(round_trips), 0.5);
  recording.resolution = std::max(find_resolution(exchanges, &Sample::local_time),
                                  find_resolution(exchanges, &Sample::remote_time));
  if (recording.median_round_trip <= 0ns) {
    throw InputError(
        fmt::format("{}: the median round trip (t2 - t1) + (t4 - t3) is {} ns; t1 and t4 must be "
                    "the parent's timestamps, and a capture must be taken at the client",
                    path, recording.median_round_trip.count()));
  }
  return recording;
}

}  // namespace synctree::lab
