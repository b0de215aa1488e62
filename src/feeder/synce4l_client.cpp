#include "feeder/synce4l_client.hpp"

#include <fmt/format.h>

#include <array>
#include <cstring>

#include "daemon/control/unix_socket.hpp"

namespace synctree {
namespace {

enum class ItemType : std::uint16_t { kDeviceName = 1, kError = 3, kQualityLevel = 4, kEnd = 8 };

/// In host byte order. A request and its reply are each one write of such items.
struct ItemHeader {
  ItemType type{};
  std::uint16_t length = 0;
};

constexpr std::size_t kMaxReplySize = 256;

std::string encode_item(ItemType type, const std::string& value = {}) {
  const ItemHeader header{type, static_cast<std::uint16_t>(value.size())};
  return std::string(reinterpret_cast<const char*>(&header), sizeof header) + value;
}

std::uint8_t decode_quality_level(std::string_view reply) {
  for (ItemHeader header; reply.size() >= sizeof header; reply.remove_prefix(header.length)) {
    std::memcpy(static_cast<void*>(&header), reply.data(), sizeof header);
    reply.remove_prefix(sizeof header);
    if (header.length > reply.size() || header.type == ItemType::kEnd) break;
    if (header.type == ItemType::kError)
      throw std::runtime_error(fmt::format("synce4l answers {:?}", reply.substr(0, header.length)));
    if (header.type == ItemType::kQualityLevel && header.length == 1)
      return static_cast<std::uint8_t>(reply.front());
  }
  throw std::runtime_error("the reply of synce4l has no quality level");
}

}  // namespace

std::uint8_t query_quality_level(const std::string& socket_path, const std::string& device_name,
                                 Duration timeout) {
  const std::string description = "cannot query synce4l at " + socket_path;
  const FileDescriptor connection = connect_unix_socket(socket_path, timeout, description);
  const std::string request = encode_item(ItemType::kDeviceName, device_name) +
                              encode_item(ItemType::kQualityLevel) + encode_item(ItemType::kEnd);
  check_system_call(send(connection.get(), request.data(), request.size(), MSG_NOSIGNAL),
                    description);
  std::array<char, kMaxReplySize> reply{};
  const auto size =
      check_system_call(recv(connection.get(), reply.data(), reply.size(), 0), description);
  return decode_quality_level({reply.data(), static_cast<std::size_t>(size)});
}

}  // namespace synctree
