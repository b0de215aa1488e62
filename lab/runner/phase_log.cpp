#include "lab/runner/phase_log.hpp"

#include <fstream>

#include "linux/posix_clock.hpp"

namespace synctree::lab {

void PhaseLog::end_phase(std::string name) { readings_.push_back(read_counters(std::move(name))); }

void PhaseLog::end_phase_at_start(std::string name) {
  end_phase(std::move(name));
  start_time_ = readings_.back().time;
}

std::vector<HostPhase> PhaseLog::list_phases() const {
  std::vector<HostPhase> phases;
  for (std::size_t index = 1; index < readings_.size(); ++index) {
    const Reading& start = readings_[index - 1];
    const Reading& end = readings_[index];
    std::array<double, 8> increases_s{};
    std::ranges::transform(end.cpu_times_s, start.cpu_times_s, increases_s.begin(), std::minus{});
    const auto [user, nice, system, idle, io_wait, irq, soft_irq, steal] = increases_s;
    phases.push_back({end.name,
                      {start.time - start_time_, end.time - start_time_},
                      {user + nice, system, irq + soft_irq, io_wait, steal, idle}});
  }
  return phases;
}

PhaseLog::Reading PhaseLog::read_counters(std::string name) {
  Reading reading{std::move(name), read_monotonic_time(), {}};
  std::ifstream file("/proc/stat");
  file.ignore(sizeof "cpu");
  for (double& time_s : reading.cpu_times_s) {
    file >> time_s;
    time_s /= static_cast<double>(::sysconf(_SC_CLK_TCK));
  }
  return reading;
}

}  // namespace synctree::lab
