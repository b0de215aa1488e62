// Runs many radios in one event loop, on the daemon's node and socket code. The arguments are the
// paths of their synctreed configurations. Each line of standard input is one, and starts that
// radio.
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>

#include <array>
#include <list>
#include <map>
#include <vector>

#include "daemon/config/daemon_config.hpp"
#include "daemon/daemon.hpp"
#include "lab/radio_host/hosted_radio.hpp"
#include "lab/runner/process_plan.hpp"
#include "util/file_descriptor.hpp"

namespace synctree::lab {
namespace {

/// 500 radios then share each wake-up 80 ways. See journal/live-capacity.md.
constexpr double kWakeUpsPerTick = 6;
constexpr double kMinTickRateHz = 16;

class RadioHost {
 public:
  /// Reads no clock, so that it runs before the scenario starts, and not in its busiest second.
  explicit RadioHost(std::span<char*> arguments) {
    for (const std::string path : arguments) {
      if (path == kSendReportsOption) {
        sends_reports_ = true;
      } else if (path == kSkipCheckpointsOption) {
        stores_checkpoints_ = false;
      } else {
        configs_.emplace(path, load_config(path));
      }
    }
    if (!configs_.empty() && !configs_.begin()->second.metrics_endpoint) {
      Arena::reserve_arenas(configs_.size());
    }
  }

  /// Returns at the end of standard input.
  void run_radios() {
    loop_.watch_descriptor(STDIN_FILENO, [this] { read_config_paths(); });
    loop_.run();
  }

 private:
  void read_config_paths() {
    std::array<char, 1024> buffer{};
    const ssize_t size = check_system_call(::read(STDIN_FILENO, buffer.data(), buffer.size()),
                                           "cannot read standard input");
    if (size == 0) loop_.stop();
    for (const char character : std::span(buffer).first(size)) {
      if (character != '\n') {
        partial_line_ += character;
        continue;
      }
      const std::string path = std::exchange(partial_line_, {});
      if (DaemonConfig& config = configs_.at(path); config.metrics_endpoint) {
        daemons_.emplace_back(loop_, path);
      } else {
        loop_.set_min_wake_interval(
            from_seconds(1 / (kWakeUpsPerTick * std::max(config.node.rate_hz, kMinTickRateHz))));
        config.runtime.stores_checkpoint = stores_checkpoints_;
        radios_.emplace_back(loop_, config, sends_reports_);
        timer_.set_deadline(read_monotonic_time());
      }
    }
  }

  void run_due_radios() {
    const MonotonicTime now = read_monotonic_time();
    MonotonicTime next_deadline = MonotonicTime::max();
    for (HostedRadio& radio : radios_) {
      if (radio.get_next_deadline() <= now) radio.dispatch_timers(now);
      next_deadline = std::min(next_deadline, radio.get_next_deadline());
    }
    timer_.set_deadline(next_deadline);
  }

  bool sends_reports_ = false;
  bool stores_checkpoints_ = true;
  std::map<std::string, DaemonConfig> configs_;
  EventLoop loop_;
  Timer timer_{loop_, [this] { run_due_radios(); }};
  std::vector<HostedRadio> radios_;
  std::list<Daemon> daemons_;  ///< Radios that also have the operator interfaces.
  std::string partial_line_;
};

/// Each radio holds at least four descriptors, and the usual soft limit is 1,024.
void raise_descriptor_limit() {
  rlimit limit{};
  check_system_call(::getrlimit(RLIMIT_NOFILE, &limit), "getrlimit");
  limit.rlim_cur = limit.rlim_max;
  check_system_call(::setrlimit(RLIMIT_NOFILE, &limit), "setrlimit");
}

}  // namespace
}  // namespace synctree::lab

// A page file reserves 128 KiB against a full file system, which is 4 GB for 30,000 radios.
extern "C" int fallocate(int /*descriptor*/, int /*mode*/, off_t /*offset*/, off_t /*size*/) {
  return 0;
}

int main(int argument_count, char** arguments) try {
  synctree::lab::raise_descriptor_limit();
  synctree::lab::RadioHost(std::span(arguments, argument_count).subspan(1)).run_radios();
  return EXIT_SUCCESS;
} catch (const std::exception& error) {
  fmt::print(stderr, "synctree-radio-host: {}\n", error.what());
  return EXIT_FAILURE;
}
