#include "daemon/management_socket.hpp"

#include "daemon/control/unix_socket.hpp"
#include "ptp/management/responder.hpp"
#include "ptp/wire/codec.hpp"

namespace synctree {

ManagementSocket::ManagementSocket(EventLoop& loop, std::string path, const NodeRuntime& runtime,
                                   const NodeConfig& config)
    : loop_(loop),
      path_(std::move(path)),
      runtime_(runtime),
      config_(config),
      socket_(bind_unix_socket(SOCK_DGRAM, path_, "cannot create the management socket " + path_)) {
  loop_.watch_descriptor(socket_.get(), [this] { answer_request(); });
}

ManagementSocket::~ManagementSocket() {
  loop_.unwatch_descriptor(socket_.get());
  unlink(path_.c_str());
}

void ManagementSocket::answer_request() {
  MessageBuffer request;
  sockaddr_un source{};
  socklen_t source_size = sizeof source;
  auto* source_address = reinterpret_cast<sockaddr*>(&source);
  const ssize_t size =
      recvfrom(socket_.get(), request.data(), request.size(), 0, source_address, &source_size);
  if (size < 0) return;
  const auto response =
      answer_management_request(std::span(request).first(size), config_, runtime_.get_status());
  if (response.empty()) return;
  // A client that has exited, or does not read, loses its response.
  sendto(socket_.get(), response.data(), response.size(), MSG_NOSIGNAL, source_address,
         source_size);
}

}  // namespace synctree
