// The local addresses and interfaces at which packets arrive, so that replies leave from them.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "linux/udp/packet_buffers.hpp"
#include "linux/udp/source_address_cache.hpp"

namespace synctree {

class LocalAddressTable {
 public:
  /// The kernel selects the source of replies to any further local address.
  static constexpr std::size_t kCapacity = 4096;

  /// Throws std::system_error if an interface of `config` does not exist.
  explicit LocalAddressTable(const RuntimeConfig& config);

  /// Has no effect unless `name` is configured.
  void replace_interface(const std::string& name, std::uint32_t index);

  /// Notes in `source` that its packet arrived at `local`. Returns false if that interface is not
  /// configured, because its timestamps may be from another PHC.
  [[nodiscard]] bool record_arrival(const LocalAddress& local, Endpoint& source);
  /// Returns where a packet to `destination` must leave, or nothing if the kernel selects that.
  [[nodiscard]] std::optional<LocalAddress> find_origin(const Endpoint& destination) const;
  /// Returns the source address of a packet to `destination`, or the wildcard address.
  [[nodiscard]] const IpAddress& find_address(const Endpoint& destination) const {
    return destination.local_address_index == 0
               ? bound_address_
               : addresses_.at(destination.local_address_index - 1);
  }
  /// Returns the packet information that makes a packet leave at `find_origin`.
  [[nodiscard]] std::optional<LocalAddress> select_packet_info(const Endpoint& destination) const;

 private:
  bool is_enabled_;
  IpAddress bound_address_;
  std::vector<std::string> interface_names_;
  std::vector<std::uint32_t> interface_indices_;  ///< Empty accepts every interface.
  std::vector<IpAddress> addresses_;              ///< By `Endpoint::local_address_index` - 1.
  std::map<IpAddress, std::uint16_t> address_indices_;
  mutable SourceAddressCache source_addresses_;
};

}  // namespace synctree
