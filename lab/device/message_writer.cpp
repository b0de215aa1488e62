#include "lab/device/message_writer.hpp"

#include <algorithm>
#include <cstring>

namespace synctree::lab {

MessageWriter::MessageWriter(msghdr& message)
    : message_(message),
      control_capacity_(message.msg_control != nullptr ? message.msg_controllen : 0) {
  message_.msg_controllen = 0;
  message_.msg_flags = 0;
}

std::size_t MessageWriter::write_payload(std::span<const std::uint8_t> payload) {
  std::size_t offset = 0;
  for (const iovec& buffer : std::span(message_.msg_iov, message_.msg_iovlen)) {
    const std::size_t size = std::min(buffer.iov_len, payload.size() - offset);
    std::ranges::copy(payload.subspan(offset, size), static_cast<std::uint8_t*>(buffer.iov_base));
    offset += size;
  }
  if (offset < payload.size()) message_.msg_flags |= MSG_TRUNC;
  return offset;
}

void MessageWriter::append_control_bytes(int level, int type, const void* data, std::size_t size) {
  if (message_.msg_controllen + CMSG_LEN(size) > control_capacity_) {
    message_.msg_flags |= MSG_CTRUNC;
    return;
  }
  auto* position = static_cast<std::uint8_t*>(message_.msg_control) + message_.msg_controllen;
  const cmsghdr header{.cmsg_len = CMSG_LEN(size), .cmsg_level = level, .cmsg_type = type};
  std::memcpy(position, &header, sizeof header);
  std::memcpy(position + CMSG_LEN(0), data, size);
  message_.msg_controllen = std::min(message_.msg_controllen + CMSG_SPACE(size), control_capacity_);
}

}  // namespace synctree::lab
