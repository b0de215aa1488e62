#include "daemon/control/control_client.hpp"

#include <sys/socket.h>

#include <array>
#include <nlohmann/json.hpp>

#include "daemon/control/unix_socket.hpp"
#include "util/input_file.hpp"

namespace synctree {
namespace {

std::string receive_line(int descriptor, const std::string& path) {
  std::string line;
  std::array<char, 16384> buffer{};
  while (!line.ends_with('\n')) {
    const ssize_t size = recv(descriptor, buffer.data(), buffer.size(), 0);
    if (size > 0) {
      line.append(buffer.data(), size);
    } else if (const int error_number = size == 0 ? ECONNRESET : errno; error_number != EINTR) {
      throw std::system_error(error_number == EAGAIN ? ETIMEDOUT : error_number,
                              std::generic_category(), "no reply from synctreed at " + path);
    }
  }
  return line;
}

}  // namespace

ControlClient::ControlClient(std::string socket_path, Duration timeout)
    : socket_path_(std::move(socket_path)), timeout_(timeout) {}

Json ControlClient::send_request(const std::string& command, Json arguments) const {
  arguments["version"] = kControlProtocolVersion;
  arguments["command"] = command;
  const std::string request = arguments.dump() + '\n';
  const FileDescriptor connection =
      connect_unix_socket(socket_path_, timeout_, "cannot connect to synctreed at " + socket_path_);
  check_system_call(send(connection.get(), request.data(), request.size(), MSG_NOSIGNAL),
                    "cannot send to synctreed at " + socket_path_);

  Json reply = Json::parse(receive_line(connection.get(), socket_path_), nullptr, false);
  if (reply.contains("result")) return std::move(reply["result"]);
  if (reply.contains("invalid_config")) throw InputError(reply["error"].get<std::string>());
  throw ControlError(reply.contains("error") ? reply["error"].get<std::string>()
                                             : "invalid reply from " + socket_path_);
}

Json ControlClient::send_request(const std::string& command) const {
  return send_request(command, Json::object());
}

}  // namespace synctree
