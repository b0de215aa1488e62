#include "linux/udp/source_address_cache.hpp"

#include "linux/posix_clock.hpp"
#include "util/file_descriptor.hpp"

namespace synctree {
namespace {

constexpr std::size_t kCapacity = 65'536;
constexpr Duration kMinLifetime = 1s;
constexpr Duration kMaxLifetime = 10s;
/// Limits the refreshes to a few percent of a core.
constexpr Duration kRefreshPeriod = 1ms;

/// Sends nothing. An `interface_index` of 0 allows every route. Empty if there is no route.
std::optional<IpAddress> find_source_address(const IpAddress& destination,
                                             std::uint32_t interface_index) {
  const FileDescriptor socket(::socket(AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  SocketAddress address = SocketAddress::create(AF_INET6, {destination}, Channel::kEvent);
  socklen_t size = address.get_size();
  if (::setsockopt(socket.get(), SOL_SOCKET, SO_BINDTOIFINDEX, &interface_index,
                   sizeof interface_index) != 0 ||
      ::connect(socket.get(), &address.generic, size) != 0 ||
      ::getsockname(socket.get(), &address.generic, &size) != 0) {
    return std::nullopt;
  }
  return address.get_ip_address();
}

}  // namespace

bool SourceAddressCache::should_omit_address(const LocalAddress& origin,
                                             const IpAddress& destination) {
  if (entries_.size() == kCapacity) entries_.clear();  // Clients that have left remain until then.
  Entry& entry = entries_[{destination, origin}];
  const MonotonicTime now = read_monotonic_time();
  if (now >= entry.expiry) {
    last_expiry_ =
        std::clamp(last_expiry_ + kRefreshPeriod, now + kMinLifetime, now + kMaxLifetime);
    entry = {last_expiry_,
             find_source_address(destination, 0) != origin.address &&
                 find_source_address(destination, origin.interface_index) == origin.address};
  }
  return entry.omits_address;
}

}  // namespace synctree
