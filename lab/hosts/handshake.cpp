#include "lab/hosts/handshake.hpp"

#include <fmt/format.h>
#include <netinet/in.h>
#include <openssl/sha.h>

#include <algorithm>
#include <cstring>
#include <list>
#include <thread>

#include "lab/model/byte_archive.hpp"
#include "linux/posix_clock.hpp"
#include "util/input_file.hpp"

namespace synctree::lab {
namespace {

constexpr Duration kPollInterval = 10ms;
constexpr Duration kRetryInterval = 200ms;
/// A connection that sends no `Hello` for this long is not from a host.
constexpr Duration kHelloTimeout = 10s;

/// Its layout must never change, so that different builds can refuse each other.
struct Hello {
  std::array<char, 12> magic{"synctreelab"};
  HostIndex host_index = 0;
  RunIdentity identity{};
  std::uint32_t capacity = 0;
};

/// Returns a closed descriptor, and sets errno, if `address` is not available.
FileDescriptor bind_socket(const HostAddress& address) {
  FileDescriptor socket(check_system_call(
      ::socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
      "cannot create a TCP socket"));
  const int is_enabled = 1;
  check_system_call(
      ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled),
      "SO_REUSEADDR");
  if (::bind(socket.get(), address.get_address(), address.size) < 0) return {};
  return socket;
}

/// Each host connects to those with a lower index.
class Handshake {
 public:
  Handshake(const std::vector<HostAddress>& hosts, HostIndex own_index, const RunIdentity& identity,
            std::uint32_t capacity)
      : hosts_(hosts),
        hello_{.host_index = own_index, .identity = identity, .capacity = capacity},
        listener_(bind_socket(hosts[own_index])),
        connections_(hosts.size()),
        capacities_(hosts.size(), capacity) {
    if (!listener_.is_open() || ::listen(listener_.get(), kMaxHostCount) < 0) {
      throw InputError(fmt::format("--host-index {}: cannot listen on {}: {}", own_index,
                                   hosts[own_index].text, std::strerror(errno)));
    }
  }

  ConnectedHosts connect_hosts(Duration timeout) {
    const MonotonicTime deadline = read_monotonic_time() + timeout;
    // A refusal waits for the other hosts too, so that each of them sees the difference.
    while (!list_missing_hosts().empty() && read_monotonic_time() < deadline) {
      open_connections();
      pending_.remove_if([this](Attempt& attempt) { return advance_attempt(attempt); });
      std::this_thread::sleep_for(kPollInterval);
    }
    if (!refusal_.empty()) throw InputError(refusal_);
    if (const std::vector<std::string> missing = list_missing_hosts(); !missing.empty()) {
      throw std::runtime_error(fmt::format("{} did not connect within {:g} s",
                                           fmt::join(missing, ", "), to_seconds(timeout)));
    }
    return {std::move(connections_), std::move(capacities_)};
  }

 private:
  struct Attempt {
    Connection connection;
    std::optional<HostIndex> called_host;  ///< Absent for an accepted connection.
    MonotonicTime start_time = read_monotonic_time();
  };

  [[nodiscard]] std::vector<std::string> list_missing_hosts() const {
    std::vector<std::string> names;
    for (HostIndex index = 0; index < hosts_.size(); ++index) {
      if (index != hello_.host_index && !connections_[index].is_open()) {
        names.push_back(describe_host(hosts_, index));
      }
    }
    return names;
  }

  void open_connections() {
    while (pending_.size() < 2 * kMaxHostCount) {
      const int socket = ::accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
      if (socket < 0) break;
      add_attempt(FileDescriptor(socket), std::nullopt);
    }
    HostAddress source = hosts_[hello_.host_index];
    static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
    reinterpret_cast<sockaddr_in&>(source.storage).sin_port = 0;
    for (HostIndex index = 0; index < hello_.host_index; ++index) {
      if (connections_[index].is_open() ||
          std::ranges::count(pending_, index, &Attempt::called_host) > 0) {
        continue;
      }
      FileDescriptor socket = bind_socket(source);
      check_system_call(socket.get(), "cannot bind to the address of " + source.text);
      // A failure shows as a closed connection.
      std::ignore = ::connect(socket.get(), hosts_[index].get_address(), hosts_[index].size);
      add_attempt(std::move(socket), index);
    }
  }

  void add_attempt(FileDescriptor socket, std::optional<HostIndex> called_host) {
    pending_.push_back({Connection(std::move(socket)), called_host});
    pending_.back().connection.queue_frame(FrameType::kHello, serialize_values(hello_));
  }

  /// Returns whether `attempt` has ended.
  bool advance_attempt(Attempt& attempt) {
    Connection& connection = attempt.connection;
    connection.send_bytes();
    connection.receive_bytes();
    const std::optional<Frame> frame = connection.take_frame();
    if (!frame) {
      const Duration age = read_monotonic_time() - attempt.start_time;
      return age > (connection.is_open() ? kHelloTimeout : kRetryInterval);
    }
    if (frame->type != FrameType::kHello || frame->payload.size() != sizeof(Hello)) return true;
    const auto hello = deserialize_value<Hello>(frame->payload);
    // TCP connects a socket to itself if the kernel happens to choose the called port.
    if (hello.magic != hello_.magic ||
        (attempt.called_host && hello.host_index == hello_.host_index))
      return true;
    connection.send_bytes();
    accept_host(hello, std::move(connection));
    return true;
  }

  void accept_host(const Hello& hello, Connection connection) {
    const HostIndex index = hello.host_index;
    if (index >= hosts_.size()) {
      refusal_ = fmt::format("host {} has a longer --hosts than this host", index);
      return;
    }
    const auto refuse_if = [&](bool condition, std::string_view difference) {
      if (condition) refusal_ = fmt::format("{} {}", describe_host(hosts_, index), difference);
    };
    refuse_if(hello.identity.options != hello_.identity.options,
              "has other --hosts, --trace or --peers than this host");
    refuse_if(hello.identity.scenario != hello_.identity.scenario,
              "has a different scenario than this host");
    refuse_if(hello.identity.build != hello_.identity.build,
              "has a different build of the lab or of synctreed than this host");
    // A host that was restarted meanwhile replaces its connection.
    if (index == hello_.host_index) return;
    connections_[index] = std::move(connection);
    capacities_[index] = hello.capacity;
  }

  const std::vector<HostAddress>& hosts_;
  Hello hello_;
  FileDescriptor listener_;
  std::vector<Connection> connections_;
  std::vector<std::uint32_t> capacities_;
  std::list<Attempt> pending_;
  std::string refusal_;
};

}  // namespace

Digest compute_digest(std::string_view bytes) {
  Digest digest{};
  ::SHA256(reinterpret_cast<const std::uint8_t*>(bytes.data()), bytes.size(), digest.data());
  return digest;
}

ConnectedHosts connect_hosts(const std::vector<HostAddress>& hosts, HostIndex own_index,
                             const RunIdentity& identity, std::uint32_t capacity,
                             Duration timeout) {
  return Handshake(hosts, own_index, identity, capacity).connect_hosts(timeout);
}

}  // namespace synctree::lab
