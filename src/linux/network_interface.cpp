#include "linux/network_interface.hpp"

#include <fmt/format.h>
#include <linux/ethtool.h>
#include <linux/net_tstamp.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <stdexcept>

#include "util/file_descriptor.hpp"

namespace synctree {
namespace {

// The filters that cover both Sync and Delay_Req over UDP, narrowest first. All but the first
// also cover Ethernet.
constexpr std::array kReceiveFilters{HWTSTAMP_FILTER_PTP_V2_L4_EVENT, HWTSTAMP_FILTER_PTP_V2_EVENT,
                                     HWTSTAMP_FILTER_ALL};

using FilterList = std::span<const hwtstamp_rx_filters>;

bool covers_event_messages(const hwtstamp_config& config, FilterList filters) {
  return config.tx_type == HWTSTAMP_TX_ON && std::ranges::count(filters, config.rx_filter) > 0;
}

/// Returns as ioctl(2) does.
int send_request(const std::string& interface_name, unsigned command, ifreq& request) {
  static const FileDescriptor kSocket(
      check_system_call(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"));
  interface_name.copy(request.ifr_name, IFNAMSIZ - 1);
  return ::ioctl(kSocket.get(), command, &request);
}

int call_driver(const std::string& interface_name, unsigned command, void* argument) {
  ifreq request{};
  request.ifr_data = static_cast<char*>(argument);
  return send_request(interface_name, command, request);
}

PhcAttachment enable_interface_timestamps(const std::string& name, bool repeats_request,
                                          bool needs_frames = false) {
  const FilterList filters = FilterList(kReceiveFilters).subspan(needs_frames ? 1 : 0);
  ethtool_ts_info capabilities{.cmd = ETHTOOL_GET_TS_INFO};
  const auto query_description = fmt::format("cannot query interface '{}'", name);
  check_system_call(call_driver(name, SIOCETHTOOL, &capabilities), query_description);
  const auto filter = std::ranges::find_if(
      filters, [&](int value) { return (capabilities.rx_filters >> value & 1U) != 0; });
  if (capabilities.phc_index < 0 || filter == filters.end() ||
      (capabilities.so_timestamping & SOF_TIMESTAMPING_TX_HARDWARE) == 0) {
    throw std::runtime_error(
        fmt::format("interface '{}' has no hardware timestamps for PTP over {}; a bond has them "
                    "only while it has one active port",
                    name, needs_frames ? "Ethernet" : "UDP"));
  }

  hwtstamp_config config{};
  const bool is_enabled =
      call_driver(name, SIOCGHWTSTAMP, &config) == 0 && covers_event_messages(config, filters);
  if (!is_enabled || repeats_request) {
    // A bond reports HWTSTAMP_FLAG_BONDED_PHC_INDEX, and requires it in a change.
    if (!is_enabled)
      config = {.flags = config.flags, .tx_type = HWTSTAMP_TX_ON, .rx_filter = *filter};
    if (call_driver(name, SIOCSHWTSTAMP, &config) < 0) {
      const int error_number = errno;
      throw fmt::system_error(error_number, "cannot enable hardware timestamps on interface '{}'{}",
                              name, error_number == EPERM ? " (needs CAP_NET_ADMIN)" : "");
    }
  }
  return {capabilities.phc_index, (config.flags & HWTSTAMP_FLAG_BONDED_PHC_INDEX) != 0};
}

}  // namespace

std::uint32_t find_interface_index(const std::string& interface_name) {
  const std::uint32_t index = ::if_nametoindex(interface_name.c_str());
  if (index == 0) throw fmt::system_error(errno, "cannot find interface '{}'", interface_name);
  return index;
}

int find_link_type(const std::string& interface_name) {
  ifreq request{};
  if (send_request(interface_name, SIOCGIFHWADDR, request) < 0) return -1;
  return request.ifr_hwaddr.sa_family;
}

std::optional<MacAddress> find_ethernet_address(const std::string& interface_name) {
  ifreq request{};
  if (send_request(interface_name, SIOCGIFHWADDR, request) < 0 ||
      request.ifr_hwaddr.sa_family != ARPHRD_ETHER) {
    return std::nullopt;
  }
  MacAddress address;
  std::memcpy(address.data(), std::data(request.ifr_hwaddr.sa_data), address.size());
  return address;
}

bool has_carrier(const std::string& interface_name) {
  ifreq request{};
  return send_request(interface_name, SIOCGIFFLAGS, request) == 0 &&
         (request.ifr_flags & IFF_RUNNING) != 0;
}

int find_phc_index(const std::string& interface_name) {
  ethtool_ts_info capabilities{.cmd = ETHTOOL_GET_TS_INFO};
  return call_driver(interface_name, SIOCETHTOOL, &capabilities) < 0 ? -1 : capabilities.phc_index;
}

PhcAttachment enable_hardware_timestamps(std::span<const std::string> interface_names,
                                         bool repeats_request) {
  PhcAttachment result;
  for (const std::string& name : interface_names) {
    const PhcAttachment attachment = enable_interface_timestamps(name, repeats_request);
    if (result.phc_index >= 0 && attachment.phc_index != result.phc_index) {
      throw std::runtime_error(fmt::format(
          "interfaces must share one PHC, but '{}' has /dev/ptp{} and '{}' has /dev/ptp{}",
          interface_names.front(), result.phc_index, name, attachment.phc_index));
    }
    result = {attachment.phc_index, result.is_bonded || attachment.is_bonded};
  }
  return result;
}

PhcAttachment enable_frame_timestamps(const std::string& interface_name,
                                      const std::string& node_interface_name) {
  const int phc_index = find_phc_index(interface_name);
  const int node_phc_index = find_phc_index(node_interface_name);
  if (phc_index >= 0 && node_phc_index >= 0 && phc_index != node_phc_index) {
    throw std::runtime_error(fmt::format(
        "ethernet_port '{}' has /dev/ptp{}, but must share /dev/ptp{} with network.interface '{}'",
        interface_name, phc_index, node_phc_index, node_interface_name));
  }
  return enable_interface_timestamps(interface_name, /*repeats_request=*/false,
                                     /*needs_frames=*/true);
}

}  // namespace synctree
