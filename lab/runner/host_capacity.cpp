#include "lab/runner/host_capacity.hpp"

#include <atomic>
#include <thread>

#include "lab/model/oscillator.hpp"
#include "lab/runner/process_plan.hpp"
#include "linux/posix_clock.hpp"

namespace synctree::lab {
namespace {

/// Covers several periods of a hypervisor's CPU limit.
constexpr Duration kMeasurementDuration = 1s;
constexpr int kReadsPerUnit = 1000;

}  // namespace

std::uint32_t measure_host_capacity(const Scenario& scenario, std::size_t host_count) {
  Duration load{};
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    load += estimate_node_load(scenario, node);
  }
  if (to_seconds(load) < host_count) return 1;

  const MonotonicTime deadline = read_monotonic_time() + kMeasurementDuration;
  std::atomic<std::uint32_t> unit_count = 1;
  std::vector<std::jthread> threads(read_host_resources().core_count);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      Oscillator oscillator(describe_oscillator(scenario, 0));
      for (; read_monotonic_time() < deadline; ++unit_count) {
        for (int index = 0; index < kReadsPerUnit; ++index) {
          std::ignore = oscillator.stamp_packet(index * 1ms);
        }
      }
    });
  }
  threads.clear();
  return unit_count;
}

}  // namespace synctree::lab
