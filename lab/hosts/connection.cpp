#include "lab/hosts/connection.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>

namespace synctree::lab {
namespace {

constexpr std::size_t kMaxPayloadSize = 256 << 20;
constexpr std::size_t kReceiveSize = 512 << 10;

struct FrameHeader {
  FrameType type;
  std::uint32_t payload_size;
};

}  // namespace

Connection::Connection(FileDescriptor socket) : socket_(std::move(socket)) {
  const int is_enabled = 1;
  check_system_call(
      ::setsockopt(socket_.get(), IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof is_enabled),
      "TCP_NODELAY");
}

std::size_t Connection::read_segment_size() const {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket_.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return info.tcpi_snd_mss;
}

void Connection::queue_frame(FrameType type, std::span<const std::uint8_t> payload) {
  if (!is_open()) return;
  const FrameHeader header{type, static_cast<std::uint32_t>(payload.size())};
  const std::size_t offset = output_.size();
  output_.resize(offset + sizeof header);
  std::memcpy(&output_[offset], &header, sizeof header);
  output_.insert(output_.end(), payload.begin(), payload.end());
}

bool Connection::send_bytes() {
  if (get_unsent_size() == 0) return false;
  const ssize_t size = ::send(socket_.get(), &output_[sent_size_], get_unsent_size(), MSG_NOSIGNAL);
  if (size >= 0) {
    sent_size_ += size;
  } else if (errno != EAGAIN) {
    sent_size_ = output_.size();
  }
  if (sent_size_ >= get_unsent_size()) {
    output_.erase(output_.begin(),
                  output_.begin() + static_cast<std::ptrdiff_t>(std::exchange(sent_size_, 0)));
  }
  return true;
}

bool Connection::receive_bytes() {
  if (!is_open()) return false;
  if (input_start_ > 0) {
    input_end_ -= input_start_;
    std::memmove(input_.data(), input_.data() + std::exchange(input_start_, 0), input_end_);
  }
  if (input_.size() < input_end_ + kReceiveSize) input_.resize(input_end_ + kReceiveSize);
  const ssize_t size = ::recv(socket_.get(), &input_[input_end_], kReceiveSize, 0);
  if (size > 0) {
    input_end_ += size;
  } else if (size == 0 || errno != EAGAIN) {
    socket_ = {};
  }
  return size > 0;
}

std::optional<Frame> Connection::take_frame() {
  FrameHeader header{};
  const auto bytes = std::span(input_).subspan(input_start_, input_end_ - input_start_);
  if (bytes.size() < sizeof header) return std::nullopt;
  std::memcpy(&header, bytes.data(), sizeof header);
  if (header.payload_size > kMaxPayloadSize) socket_ = {};
  if (bytes.size() - sizeof header < header.payload_size) return std::nullopt;
  input_start_ += sizeof header + header.payload_size;
  return Frame{header.type, bytes.subspan(sizeof header, header.payload_size)};
}

}  // namespace synctree::lab
