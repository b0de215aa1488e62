// The client side of the control socket. A connection carries one request line,
// {"version": 1, "command": NAME, ...}, and one reply, {"result": ...} or {"error": TEXT}.
#pragma once

#include <stdexcept>
#include <string>

#include "core/time.hpp"
#include "util/json.hpp"

namespace synctree {

inline constexpr int kControlProtocolVersion = 1;

/// The daemon rejected a request, or its reply is invalid.
class ControlError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

class ControlClient {
 public:
  /// `timeout` limits each blocking system call.
  ControlClient(std::string socket_path, Duration timeout);

  /// Blocks until the reply arrives and returns its result. `arguments` is an object or null.
  /// Throws `ControlError`, `InputError` if the daemon rejects its configuration file, or
  /// std::system_error if the daemon is absent or does not answer.
  Json send_request(const std::string& command, Json arguments) const;
  Json send_request(const std::string& command) const;
  [[nodiscard]] const std::string& get_socket_path() const { return socket_path_; }

 private:
  std::string socket_path_;
  Duration timeout_;
};

}  // namespace synctree
