#include "linux/network_interface.hpp"

#include <fmt/format.h>
#include <linux/ethtool.h>
#include <linux/net_tstamp.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <stdexcept>

#include "util/file_descriptor.hpp"

namespace synctree {
namespace {

// The filters that cover both Sync and Delay_Req over UDP, narrowest first.
constexpr std::array kReceiveFilters{HWTSTAMP_FILTER_PTP_V2_L4_EVENT, HWTSTAMP_FILTER_PTP_V2_EVENT,
                                     HWTSTAMP_FILTER_ALL};

bool covers_event_messages(const hwtstamp_config& config) {
  return config.tx_type == HWTSTAMP_TX_ON &&
         std::ranges::count(kReceiveFilters, config.rx_filter) > 0;
}

}  // namespace

int enable_hardware_timestamps(const std::string& interface_name) {
  const FileDescriptor socket(
      check_system_call(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"));
  const auto call_driver = [&](unsigned command, void* argument) {
    ifreq request{};
    interface_name.copy(request.ifr_name, IFNAMSIZ - 1);
    request.ifr_data = static_cast<char*>(argument);
    return ::ioctl(socket.get(), command, &request);
  };

  ethtool_ts_info capabilities{.cmd = ETHTOOL_GET_TS_INFO};
  const auto query_description = fmt::format("cannot query interface '{}'", interface_name);
  check_system_call(call_driver(SIOCETHTOOL, &capabilities), query_description);
  const auto* const filter = std::ranges::find_if(
      kReceiveFilters, [&](int value) { return (capabilities.rx_filters >> value & 1U) != 0; });
  if (capabilities.phc_index < 0 || filter == kReceiveFilters.end() ||
      (capabilities.so_timestamping & SOF_TIMESTAMPING_TX_HARDWARE) == 0) {
    throw std::runtime_error(
        fmt::format("interface '{}' has no hardware timestamps for PTP over UDP", interface_name));
  }

  hwtstamp_config config{};
  if (call_driver(SIOCGHWTSTAMP, &config) < 0 || !covers_event_messages(config)) {
    config = {.tx_type = HWTSTAMP_TX_ON, .rx_filter = *filter};
    const auto description =
        fmt::format("cannot enable hardware timestamps on interface '{}' (needs CAP_NET_ADMIN)",
                    interface_name);
    check_system_call(call_driver(SIOCSHWTSTAMP, &config), description);
  }
  return capabilities.phc_index;
}

}  // namespace synctree
