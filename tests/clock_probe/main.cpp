// Usage, in the environment of a lab node: clock_probe PAGE_PATH END_TIME_S
// Prints "call time_s state error_ns bound_ns" for calls of libsynctree. The error is the true one,
// from the lab's model of the node's clocks.
#include <fmt/format.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <deque>
#include <thread>

#include "lab/device/host_calls.hpp"
#include "lab/device/node_clocks.hpp"
#include "synctree/synctree.h"

namespace synctree::lab {
namespace {

class ClockProbe {
 public:
  ClockProbe(const SharedState& state, NodeIndex node, const synctree_reader* reader)
      : state_(state),
        clocks_(state, node, state.load_description(node).oscillator),
        reader_(reader) {}

  [[nodiscard]] ScenarioTime read_true_time() const {
    timespec host_time{};
    syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &host_time);  // libc's function is simulated.
    return state_.convert_host_time(to_duration(host_time));
  }

  void probe_system_clock(synctree_system_clock clock, const char* name) {
    synctree_system_reading reading{};
    const ScenarioTime start_time = read_true_time();
    const synctree_result result = synctree_read_system_clock(reader_, clock, &reading);
    const double last_ns = compute_system_error_ns(read_true_time());
    const double first_ns = compute_system_error_ns(start_time);
    const Interval errors_ns{std::min(first_ns, last_ns), std::max(first_ns, last_ns)};
    print_row(name, result, reading, errors_ns.clamp(0));
  }

  void probe_timestamps() {
    const ScenarioTime now = read_true_time();
    timestamps_.emplace_back(now, clocks_.read_clock(ClockKind::kHardware, now));
    while (timestamps_.front().first < now - 1s) timestamps_.pop_front();
    for (const std::size_t index : {0UL, timestamps_.size() * 3 / 4, timestamps_.size() - 1}) {
      const auto [true_time, device_time] = timestamps_[index];
      synctree_timestamp timestamp{};
      const synctree_result result =
          synctree_convert_timestamp(reader_, device_time.count(), &timestamp);
      const ReferenceTime time{Duration{timestamp.time_ns}};
      print_row("timestamp", result, timestamp,
                to_nanoseconds(time - to_reference_time(true_time)));
    }
  }

 private:
  double compute_system_error_ns(ScenarioTime time) {
    const ReferenceTime clock_time{clocks_.read_clock(ClockKind::kSystem, time) + kUtcOffset};
    return to_nanoseconds(clock_time - to_reference_time(time));
  }

  void print_row(const char* name, synctree_result result, const auto& value,
                 double error_ns) const {
    fmt::print("{} {} {} {} {}\n", name, to_seconds(read_true_time()),
               result == SYNCTREE_OK ? synctree_get_state_name(value.state) : "failed", error_ns,
               value.bound_ns);
  }

  const SharedState& state_;
  NodeClocks clocks_;
  const synctree_reader* reader_;
  std::deque<std::pair<ScenarioTime, Duration>> timestamps_;
};

const char* get_variable(const char* name) {
  const char* const value = std::getenv(name);
  if (value == nullptr) throw std::runtime_error(fmt::format("{} is not set", name));
  return value;
}

void run_probe(const char* page_path, ScenarioTime end_time) {
  synctree_reader* reader = nullptr;
  if (const synctree_result result = synctree_open(page_path, &reader); result != SYNCTREE_OK) {
    throw std::runtime_error(synctree_describe_result(result));
  }
  const SharedState state{get_variable(kStatePathVariable)};
  ClockProbe probe(state, std::stoul(get_variable(kPrimaryNodeVariable)), reader);
  while (probe.read_true_time() < end_time) {
    probe.probe_system_clock(SYNCTREE_CLOCK_REALTIME, "realtime");
    probe.probe_system_clock(SYNCTREE_CLOCK_TAI, "tai");
    probe.probe_timestamps();
    std::this_thread::sleep_for(10ms);
  }
  synctree_close(reader);
}

}  // namespace
}  // namespace synctree::lab

int main(int argc, char** argv) try {
  if (argc != 3) throw std::runtime_error("expected the arguments PAGE_PATH END_TIME_S");
  synctree::lab::run_probe(argv[1], synctree::from_seconds(std::stod(argv[2])));
  return EXIT_SUCCESS;
} catch (const std::exception& error) {
  std::fprintf(stderr, "clock_probe: %s\n", error.what());
  return EXIT_FAILURE;
}
