// The packet sockets of one G.8275.1 port.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>

#include "core/frame.hpp"
#include "linux/runtime_config.hpp"
#include "util/file_descriptor.hpp"

namespace synctree {

inline constexpr std::size_t kEthernetHeaderSize = 14;

/// Transmit timestamps count against a socket's receive buffer. So a second socket sends, and a
/// flood of frames cannot displace them.
class FrameSocket {
 public:
  /// Needs CAP_NET_RAW. Throws an exception that names the interface and the cause.
  FrameSocket(const std::string& interface_name, TimestampMode timestamp_mode);

  /// Returns false if the kernel refuses the frame.
  bool send_frame(const MacAddress& destination, std::span<const std::uint8_t> payload,
                  bool requests_timestamp);
  /// Returns whether the interface still has the index and the MAC address of these sockets.
  [[nodiscard]] bool is_current(const std::string& interface_name) const;

  [[nodiscard]] int get_receive_descriptor() const { return receive_socket_.get(); }
  /// Its error queue returns each stamped frame with its timestamp.
  [[nodiscard]] int get_transmit_descriptor() const { return transmit_socket_.get(); }

 private:
  std::uint32_t interface_index_;
  MacAddress address_;
  FileDescriptor receive_socket_;
  FileDescriptor transmit_socket_;
};

}  // namespace synctree
