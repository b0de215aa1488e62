#include "daemon/fast_path_manager.hpp"

#include <linux/capability.h>
#include <sys/syscall.h>

#include <nlohmann/json.hpp>

#include "daemon/event_log.hpp"
#include "linux/udp/fast_path.hpp"

namespace synctree {
namespace {

constexpr Duration kAttachmentCheckInterval = 5s;

/// Removes them from the calling thread for good, and so from the threads that it starts.
void drop_capabilities(std::initializer_list<unsigned> capabilities) {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  check_system_call(::syscall(SYS_capget, &header, sets.data()), "capget");
  for (const unsigned capability : capabilities) {
    auto& [effective, permitted, inheritable] = sets.at(CAP_TO_INDEX(capability));
    for (std::uint32_t* set : {&effective, &permitted, &inheritable})
      *set &= ~CAP_TO_MASK(capability);
  }
  check_system_call(::syscall(SYS_capset, &header, sets.data()), "capset");
}

}  // namespace

FastPathManager::FastPathManager(EventLoop& loop, const DaemonConfig& config)
    : config_(config.runtime), timer_(loop, [this] { fast_path_->restore_attachment(); }) {
  const bool is_required = config_.fast_path == FastPathMode::kRequired;
  std::string refusal;
  if (config.node.role != Role::kRadio) {
    const auto obstacle = find_fast_path_obstacle(config_);
    if (obstacle && is_required)
      throw std::runtime_error("server.fast_path is true, but " + *obstacle);
    supports_filter_ = !obstacle;
  }
  try {
    if (supports_filter_ && config_.fast_path != FastPathMode::kOff)
      fast_path_ = std::make_unique<FastPath>(config_);
  } catch (const std::system_error& error) {
    if (is_required) throw;
    refusal = error.what();
  }
  drop_capabilities({CAP_BPF});
  // An Ethernet port opens new sockets at a reload, and when its interface is created again.
  if (config.node.ethernet_ports.empty()) drop_capabilities({CAP_NET_RAW});
  if (!refusal.empty()) log_event(LogLevel::kWarning, "fast_path_refused", {{"cause", refusal}});
}

FastPathManager::~FastPathManager() = default;

void FastPathManager::take_over_filter() {
  if (fast_path_) {
    fast_path_->restore_attachment();
    timer_.set_period(kAttachmentCheckInterval);
  } else if (supports_filter_) {
    remove_request_filter(config_);
  }
}

}  // namespace synctree
