// Fills a program's msghdr as recvmsg(2) would.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <span>

namespace synctree::lab {

/// Copies as much of `address` as fits into `buffer`, and sets `size` to its full size.
void copy_address(const auto& address, void* buffer, socklen_t& size) {
  std::memcpy(buffer, &address, std::min<std::size_t>(size, sizeof address));
  size = sizeof address;
}

class MessageWriter {
 public:
  explicit MessageWriter(msghdr& message);

  void write_address(const auto& address) {
    if (message_.msg_name != nullptr)
      copy_address(address, message_.msg_name, message_.msg_namelen);
  }
  /// Returns the number of bytes that fit, and sets MSG_TRUNC if that is not all.
  std::size_t write_payload(std::span<const std::uint8_t> payload);

  /// Sets MSG_CTRUNC if the control message does not fit.
  template <typename Value>
  void append_control(int level, int type, const Value& value) {
    append_control_bytes(level, type, &value, sizeof value);
  }

 private:
  void append_control_bytes(int level, int type, const void* data, std::size_t size);

  msghdr& message_;
  std::size_t control_capacity_;
};

}  // namespace synctree::lab
