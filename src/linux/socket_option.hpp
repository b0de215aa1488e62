// setsockopt with error checking.
#pragma once

#include <sys/socket.h>

#include "linux/file_descriptor.hpp"

namespace synctree {

/// Throws std::system_error with `description` on failure.
template <typename Value>
void set_socket_option(int socket, int level, int option, const Value& value,
                       std::string_view description) {
  check_system_call(::setsockopt(socket, level, option, &value, sizeof(value)), description);
}

}  // namespace synctree
