#include "linux/udp/local_address_table.hpp"

#include "linux/network_interface.hpp"

namespace synctree {

LocalAddressTable::LocalAddressTable(const RuntimeConfig& config)
    : is_enabled_(needs_packet_info(config)),
      bound_address_(config.bind_endpoint.address),
      interface_names_(config.list_interface_names()) {
  for (const std::string& name : interface_names_) {
    interface_indices_.push_back(find_interface_index(name));
  }
}

void LocalAddressTable::replace_interface(const std::string& name, std::uint32_t index) {
  const auto entry = std::ranges::find(interface_names_, name);
  if (entry != interface_names_.end()) interface_indices_[entry - interface_names_.begin()] = index;
}

bool LocalAddressTable::record_arrival(const LocalAddress& local, Endpoint& source) {
  if (!interface_indices_.empty()) {
    if (std::ranges::count(interface_indices_, local.interface_index) == 0) return false;
    source.interface_index = local.interface_index;
  }
  auto entry = address_indices_.find(local.address);
  if (entry == address_indices_.end()) {
    if (addresses_.size() == kCapacity) return true;
    addresses_.push_back(local.address);
    entry = address_indices_.emplace(local.address, addresses_.size()).first;
  }
  source.local_address_index = entry->second;
  return true;
}

std::optional<LocalAddress> LocalAddressTable::find_origin(const Endpoint& destination) const {
  if (!is_enabled_ && destination.interface_index == 0) return std::nullopt;
  LocalAddress origin{find_address(destination), destination.interface_index};
  if (origin.interface_index == 0 && !interface_indices_.empty()) {
    origin.interface_index = interface_indices_.front();
  }
  if (origin.address == IpAddress{} && get_address_family(destination.address) == AF_INET)
    origin.address = kIpv4AnyAddress;
  return origin;
}

std::optional<LocalAddress> LocalAddressTable::select_packet_info(
    const Endpoint& destination) const {
  std::optional<LocalAddress> origin = find_origin(destination);
  if (origin && interface_indices_.size() > 1 && destination.local_address_index != 0 &&
      get_address_family(destination.address) == AF_INET6 && !is_link_local(destination.address) &&
      source_addresses_.should_omit_address(*origin, destination.address)) {
    origin->address = {};
  }
  return origin;
}

}  // namespace synctree
