#include "daemon/config_reloader.hpp"

#include <fmt/format.h>

#include <thread>

namespace synctree {
namespace {

// Shorter than the timeout of synctreectl, so that a reload that it reports as failed has no
// effect.
constexpr Duration kReadTimeout = 4s;
constexpr Duration kPollInterval = 5ms;

std::future<DaemonConfig> make_failure(const std::string& message) {
  std::promise<DaemonConfig> promise;
  promise.set_exception(std::make_exception_ptr(std::runtime_error(message)));
  return promise.get_future();
}

}  // namespace

ConfigReloader::ConfigReloader(EventLoop& loop, std::string path)
    : path_(std::move(path)), timer_(loop, [this] { complete_requests(); }) {}

void ConfigReloader::request_config(Callback callback) {
  std::packaged_task<DaemonConfig()> task([path = path_] {
    reject_special_file(path);
    return load_config(path);
  });
  std::future<DaemonConfig> config = task.get_future();
  try {
    std::thread(std::move(task)).detach();
  } catch (const std::system_error& error) {
    config = make_failure(fmt::format("{}: cannot start a thread: {}", path_, error.what()));
  }
  requests_.push_back(
      {std::move(config), read_monotonic_time() + kReadTimeout, std::move(callback)});
  if (requests_.size() == 1) timer_.set_period(kPollInterval);
}

void ConfigReloader::complete_requests() {
  for (; !requests_.empty(); requests_.pop_front()) {
    Request& request = requests_.front();
    if (request.config.wait_for(0s) != std::future_status::ready) {
      if (read_monotonic_time() < request.deadline) return;
      request.config = make_failure(
          fmt::format("{}: cannot read the file within {} s", path_, to_seconds(kReadTimeout)));
    }
    request.callback(std::move(request.config));
  }
  timer_.cancel();
}

}  // namespace synctree
