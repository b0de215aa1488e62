// Replaces the requests that describe a network interface and its PHC.
#include <linux/ethtool.h>
#include <linux/net_tstamp.h>
#include <linux/ptp_clock.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>

#include <cstdarg>
#include <cstring>

#include "lab/device/address_translation.hpp"
#include "lab/device/descriptor_table.hpp"
#include "lab/device/device.hpp"
#include "lab/device/host_calls.hpp"

namespace synctree::lab {
namespace {

int read_cross_timestamps(NodeClocks& clocks, ptp_sys_offset_extended& request) {
  if (request.n_samples > PTP_MAX_SAMPLES) return fail_with_errno(EINVAL);
  const Device& device = get_device();
  const auto convert_time = [](Duration time) {
    return ptp_clock_time{.sec = time / 1s,
                          .nsec = static_cast<std::uint32_t>((time % 1s).count())};
  };
  for (auto& times : std::span{request.ts, request.n_samples}) {
    times[0] = convert_time(device.read_process_clock(ClockKind::kSystem));
    times[1] = convert_time(clocks.read_clock(ClockKind::kHardware, device.read_true_time()));
    times[2] = convert_time(device.read_process_clock(ClockKind::kSystem));
  }
  return 0;
}

int handle_phc_request(NodeClocks& clocks, unsigned long request, void* argument) {
  if (request == PTP_SYS_OFFSET_EXTENDED) {
    return read_cross_timestamps(clocks, *static_cast<ptp_sys_offset_extended*>(argument));
  }
  if (request != PTP_CLOCK_GETCAPS && request != PTP_CLOCK_GETCAPS2) {
    return fail_with_errno(EOPNOTSUPP);
  }
  *static_cast<ptp_clock_caps*>(argument) = {.max_adj = get_device().get_nic().max_adjustment_ppb};
  return 0;
}

int handle_ethtool_request(NodeIndex node, void* argument) {
  std::uint32_t command = 0;
  std::memcpy(&command, argument, sizeof command);
  if (command != ETHTOOL_GET_TS_INFO) return fail_with_errno(EOPNOTSUPP);
  *static_cast<ethtool_ts_info*>(argument) = {
      .cmd = command,
      .so_timestamping = SOF_TIMESTAMPING_TX_HARDWARE | SOF_TIMESTAMPING_RX_HARDWARE |
                         SOF_TIMESTAMPING_RAW_HARDWARE | SOF_TIMESTAMPING_TX_SOFTWARE |
                         SOF_TIMESTAMPING_RX_SOFTWARE | SOF_TIMESTAMPING_SOFTWARE,
      .phc_index = static_cast<int>(node),
      .tx_types = 1U << HWTSTAMP_TX_OFF | 1U << HWTSTAMP_TX_ON,
      .rx_filters = 1U << HWTSTAMP_FILTER_NONE | 1U << HWTSTAMP_FILTER_ALL};
  return 0;
}

int get_interface_index(const char* name, NodeIndex owner) {
  const auto peer = parse_node_name(kLinkInterfacePrefix, {name, ::strnlen(name, IFNAMSIZ)});
  return peer ? to_link_interface_index(*peer) : to_interface_index(owner);
}

int handle_interface_request(const SimulatedNode& owner, unsigned long request, ifreq& argument) {
  const NodeIndex node = owner.index;
  switch (request) {
    case SIOCETHTOOL:
      return handle_ethtool_request(node, argument.ifr_data);
    case SIOCGHWTSTAMP:
    case SIOCSHWTSTAMP: {
      // The interface always stamps every packet.
      const hwtstamp_config config{.tx_type = HWTSTAMP_TX_ON, .rx_filter = HWTSTAMP_FILTER_ALL};
      std::memcpy(argument.ifr_data, &config, sizeof config);
      return 0;
    }
    case SIOCGIFINDEX:
      argument.ifr_ifindex = get_interface_index(argument.ifr_name, node);
      return 0;
    case SIOCGIFFLAGS:
      argument.ifr_flags =
          owner.clocks.has_carrier(get_device().read_true_time()) ? IFF_UP | IFF_RUNNING : IFF_UP;
      return 0;
    default:
      argument.ifr_hwaddr = {ARPHRD_ETHER};
      std::ranges::copy(to_mac_address(node), argument.ifr_hwaddr.sa_data);
      return 0;
  }
}

bool is_interface_request(unsigned long request) {
  return request == SIOCETHTOOL || request == SIOCGHWTSTAMP || request == SIOCSHWTSTAMP ||
         request == SIOCGIFINDEX || request == SIOCGIFFLAGS || request == SIOCGIFHWADDR;
}

const SimulatedNode* find_interface(const char* name) {
  const std::string_view text{name, ::strnlen(name, IFNAMSIZ)};
  if (parse_node_name(kLinkInterfacePrefix, text)) return get_device().get_primary_node();
  return get_device().find_named_node(kInterfacePrefix, text);
}

}  // namespace

SYNCTREE_INTERPOSE int ioctl(int descriptor, unsigned long request, ...) noexcept {
  va_list arguments;
  va_start(arguments, request);
  void* argument = va_arg(arguments, void*);
  va_end(arguments);

  if (const PhcDescriptor* phc = phc_table.find_entry(descriptor)) {
    return handle_phc_request(phc->node.clocks, request, argument);
  }
  // These return the host's receive time of the last packet.
  if (request == SIOCGSTAMP || request == SIOCGSTAMPNS) return fail_with_errno(EOPNOTSUPP);
  if (is_interface_request(request)) {
    auto& interface = *static_cast<ifreq*>(argument);
    if (const SimulatedNode* node = find_interface(interface.ifr_name)) {
      return handle_interface_request(*node, request, interface);
    }
  }
  return SYNCTREE_HOST(ioctl)(descriptor, request, argument);
}

SYNCTREE_INTERPOSE unsigned if_nametoindex(const char* name) noexcept {
  const SimulatedNode* node = find_interface(name);
  return node != nullptr ? get_interface_index(name, node->index)
                         : SYNCTREE_HOST(if_nametoindex)(name);
}

}  // namespace synctree::lab
