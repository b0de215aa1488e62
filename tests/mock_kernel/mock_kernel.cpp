// A preloaded library that adds suspend, PHCs and a bond to the real kernel's clocks and sockets.
// An interface whose name ends in the digit N has /dev/ptpN. bond0 has that of its active port,
// and lo has /dev/ptp0.
#include <ctime>
// <linux/errqueue.h> needs timespec from <ctime>.
#include <linux/errqueue.h>
#include <linux/ethtool.h>
#include <linux/net_tstamp.h>
#include <linux/ptp_clock.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/timex.h>

#include <atomic>
#include <cstdarg>
#include <cstdlib>
#include <map>
#include <span>

#include "clock/page/oscillator_check.hpp"
#include "lab/device/host_calls.hpp"

namespace synctree {
namespace {

/// The file that MOCK_KERNEL_STATE names, which the test changes.
struct MockState {
  std::atomic<Duration> suspended_time;
  std::atomic<int> active_phc_index;  ///< This PHC stamps all packets.
  std::atomic<Duration> phc_offset;
  std::atomic<std::int64_t> frequency;      ///< As in `timex`.
  std::atomic<bool> has_lost_timestamping;  ///< SIOCGHWTSTAMP does not show it.
  std::atomic<bool> blocks_main_thread;     ///< In its wait for events.
  std::atomic<bool> is_main_thread_blocked;
  std::atomic<bool> has_lost_carrier;  ///< Packets still pass.
  std::atomic<int> timestamping_request_count;
  std::atomic<bool> keeps_receive_timestamping;  ///< Despite `has_lost_timestamping`.
  std::atomic<bool> blocks_workers;              ///< Between their polls.
  std::atomic<Duration> phc_offset_start;    ///< Packets before this system time lack `phc_offset`.
  std::atomic<Duration> next_phc_offset;     ///< If nonzero, the offset from the next Delay_Req on.
  std::atomic<bool> stamps_without_request;  ///< As if another program had enabled every PHC.
};

MockState& get_state() {
  static void* const kAddress =
      ::mmap(nullptr, sizeof(MockState), PROT_READ | PROT_WRITE, MAP_SHARED,
             SYNCTREE_HOST(open)(std::getenv("MOCK_KERNEL_STATE"), O_RDWR), 0);
  return *static_cast<MockState*>(kAddress);
}

std::map<clockid_t, int> phc_indices;
std::map<int, hwtstamp_config> timestamp_configs;  // By PHC index.

/// The CLOCK_REALTIME of this process's last adjustment. Until then, `frequency` has no effect.
std::optional<Duration> adjustment_time;

Duration compute_adjustment_gain(Duration realtime) {
  constexpr double kScaledPpmPerPpb = 65.536;
  const double elapsed_s = to_seconds(realtime - adjustment_time.value_or(realtime));
  return round_to_duration(static_cast<double>(get_state().frequency) / kScaledPpmPerPpb *
                           elapsed_s);
}

timespec to_phc_time(const timespec& realtime, int phc_index) {
  return to_timespec(to_duration(realtime) + (phc_index + 1) * 400ms +
                     get_state().phc_offset.load() +
                     compute_adjustment_gain(to_duration(realtime)));
}

int handle_interface_request(std::uint64_t command, const ifreq& request) {
  const std::string_view name = request.ifr_name == std::string_view("lo") ? "0" : request.ifr_name;
  const bool is_bond = name == "bond0";
  const int phc_index = is_bond ? get_state().active_phc_index.load() : name.back() - '0';
  if (command == SIOCETHTOOL) {
    *reinterpret_cast<ethtool_ts_info*>(request.ifr_data) = {
        .so_timestamping = SOF_TIMESTAMPING_TX_HARDWARE,
        .phc_index = phc_index,
        .rx_filters = 1U << HWTSTAMP_FILTER_ALL};
    return 0;
  }
  auto& config = *reinterpret_cast<hwtstamp_config*>(request.ifr_data);
  const int flags = is_bond ? HWTSTAMP_FLAG_BONDED_PHC_INDEX : 0;
  if (command == SIOCSHWTSTAMP) {
    if (config.flags != flags) return lab::fail_with_errno(EOPNOTSUPP);
    timestamp_configs[phc_index] = config;
    get_state().has_lost_timestamping = false;
    ++get_state().timestamping_request_count;
  }
  config = timestamp_configs[phc_index];
  config.flags = flags;
  return 0;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): libc's names are reserved.
SYNCTREE_INTERPOSE int clock_gettime(clockid_t clock_id, timespec* result) noexcept {
  if (const auto phc = phc_indices.find(clock_id); phc != phc_indices.end()) {
    *result = to_phc_time(to_timespec(read_posix_clock(CLOCK_REALTIME)), phc->second);
    return 0;
  }
  const int status = SYNCTREE_HOST(clock_gettime)(clock_id, result);
  if (clock_id == CLOCK_MONOTONIC || clock_id == CLOCK_MONOTONIC_RAW ||
      clock_id == CLOCK_MONOTONIC_COARSE) {
    *result = to_timespec(to_duration(*result) - get_state().suspended_time.load());
  }
  return status;
}

SYNCTREE_INTERPOSE int clock_adjtime(clockid_t clock_id, timex* request) noexcept {
  if (!phc_indices.contains(clock_id)) {
    return request->modes == 0 ? SYNCTREE_HOST(clock_adjtime)(clock_id, request)
                               : lab::fail_with_errno(EPERM);
  }
  MockState& state = get_state();
  if (request->modes != 0) {
    const Duration now = read_posix_clock(CLOCK_REALTIME);
    const Duration change =
        compute_adjustment_gain(now) + to_duration({request->time.tv_sec, request->time.tv_usec});
    // The test may set the offset at the same time.
    for (Duration offset{}; !state.phc_offset.compare_exchange_weak(offset, offset + change);) {
    }
    adjustment_time = now;
  }
  if ((request->modes & ADJ_FREQUENCY) != 0) state.frequency = request->freq;
  request->freq = state.frequency;
  return 0;
}

SYNCTREE_INTERPOSE int ppoll(pollfd* descriptors, nfds_t count, const timespec* timeout,
                             const sigset_t* mask) {
  while (get_state().blocks_main_thread && gettid() == getpid()) {
    get_state().is_main_thread_blocked = true;
    usleep(1000);
  }
  return SYNCTREE_HOST(ppoll)(descriptors, count, timeout, mask);
}

SYNCTREE_INTERPOSE int nanosleep(const timespec* duration, timespec* remainder) {
  while (get_state().blocks_workers && gettid() != getpid()) usleep(1000);
  return SYNCTREE_HOST(nanosleep)(duration, remainder);
}

SYNCTREE_INTERPOSE int open(const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const mode_t mode = (flags & O_CREAT) != 0 ? va_arg(arguments, mode_t) : 0;
  va_end(arguments);
  const std::string_view name = path;
  if (!name.starts_with("/dev/ptp")) return SYNCTREE_HOST(open)(path, flags, mode);
  const int descriptor = SYNCTREE_HOST(open)("/dev/null", flags);
  phc_indices[make_dynamic_clock_id(descriptor)] = name.back() - '0';
  return descriptor;
}

SYNCTREE_INTERPOSE int ioctl(int descriptor, unsigned long command, ...) noexcept {
  va_list arguments;
  va_start(arguments, command);
  void* const argument = va_arg(arguments, void*);
  va_end(arguments);
  if (command == PTP_CLOCK_GETCAPS) {
    static_cast<ptp_clock_caps*>(argument)->max_adj = 1'000'000;
    return 0;
  }
  if (command == SIOCGIFFLAGS && get_state().has_lost_carrier) {
    static_cast<ifreq*>(argument)->ifr_flags = IFF_UP;
    return 0;
  }
  if (command == SIOCETHTOOL || command == SIOCGHWTSTAMP || command == SIOCSHWTSTAMP) {
    return handle_interface_request(command, *static_cast<ifreq*>(argument));
  }
  return SYNCTREE_HOST(ioctl)(descriptor, command, argument);
}

SYNCTREE_INTERPOSE int setsockopt(int descriptor, int level, int name, const void* value,
                                  socklen_t size) noexcept {
  if (level != SOL_SOCKET || name != SO_TIMESTAMPING) {
    return SYNCTREE_HOST(setsockopt)(descriptor, level, name, value, size);
  }
  const int flags = *static_cast<const int*>(value) | SOF_TIMESTAMPING_SOFTWARE |
                    SOF_TIMESTAMPING_RX_SOFTWARE | SOF_TIMESTAMPING_TX_SOFTWARE;
  return SYNCTREE_HOST(setsockopt)(descriptor, level, name, &flags, sizeof flags);
}

SYNCTREE_INTERPOSE int recvmmsg(int descriptor, mmsghdr* messages, unsigned capacity, int flags,
                                timespec* timeout) {
  const int count = SYNCTREE_HOST(recvmmsg)(descriptor, messages, capacity, flags, timeout);
  const int phc_index = get_state().active_phc_index;
  const bool is_exempt = get_state().keeps_receive_timestamping && (flags & MSG_ERRQUEUE) == 0;
  if (count < 0 || (get_state().has_lost_timestamping && !is_exempt) ||
      (timestamp_configs[phc_index].tx_type != HWTSTAMP_TX_ON &&
       !get_state().stamps_without_request))
    return count;
  for (mmsghdr& message : std::span(messages, count)) {
    for (cmsghdr* control = CMSG_FIRSTHDR(&message.msg_hdr); control != nullptr;
         control = CMSG_NXTHDR(&message.msg_hdr, control)) {
      if (control->cmsg_level != SOL_SOCKET || control->cmsg_type != SCM_TIMESTAMPING) continue;
      auto& timestamps = *reinterpret_cast<scm_timestamping*>(CMSG_DATA(control));
      MockState& state = get_state();
      const bool is_request =
          (flags & MSG_ERRQUEUE) == 0 && message.msg_len > 0 &&
          (*static_cast<const std::uint8_t*>(message.msg_hdr.msg_iov->iov_base) & 0xFU) == 1;
      if (is_request && state.next_phc_offset.load() != 0s)
        state.phc_offset = state.next_phc_offset.load();
      timestamps.ts[2] = to_phc_time(timestamps.ts[0], phc_index);
      if (to_duration(timestamps.ts[0]) < state.phc_offset_start.load())
        timestamps.ts[2] = to_timespec(to_duration(timestamps.ts[2]) - state.phc_offset.load());
    }
  }
  return count;
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

}  // namespace synctree
