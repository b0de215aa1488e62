// A TCP connection between two hosts, which carries typed frames.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "util/file_descriptor.hpp"

namespace synctree::lab {

enum class FrameType : std::uint32_t {
  kHello,      ///< `Hello`, the first frame in each direction.
  kKeepAlive,  ///< Empty.
  kPackets,    ///< A block of `BundleCodec`, in `PacketChannel`.
  kStatus,     ///< `Gateway::Status`, in `PacketChannel`.
  kResend,     ///< Sequence numbers of lost datagrams, in `PacketChannel`.
  kReady,      ///< Empty, to the first host: every process waits for the start.
  kStart,      ///< Empty, from the first host: scenario time 0.
  kRecords,    ///< To the first host: a chunk of the checker's records.
  kSummary,    ///< To the first host, after the records: `HostSummary`.
  kExit,       ///< `RunExit`, the last frame.
};

struct Frame {
  FrameType type;
  std::span<const std::uint8_t> payload;
};

/// No method blocks.
class Connection {
 public:
  Connection() = default;
  /// `socket` is non-blocking, and may still be connecting.
  explicit Connection(FileDescriptor socket);

  /// False after the end of the stream, an error or an oversized frame.
  [[nodiscard]] bool is_open() const { return socket_.is_open(); }
  [[nodiscard]] int get_descriptor() const { return socket_.get(); }
  [[nodiscard]] std::size_t get_unsent_size() const { return output_.size() - sent_size_; }
  /// Returns the payload size that fits the path MTU; 0 if the connection is closed.
  [[nodiscard]] std::size_t read_segment_size() const;

  void queue_frame(FrameType type, std::span<const std::uint8_t> payload = {});
  /// Returns whether any bytes were queued. An error discards them, and shows in `receive_bytes`.
  bool send_bytes();
  /// Returns whether any bytes arrived. Invalidates the payloads of earlier frames.
  bool receive_bytes();
  /// Returns the next complete frame, also after the connection has closed.
  [[nodiscard]] std::optional<Frame> take_frame();

 private:
  FileDescriptor socket_;
  std::vector<std::uint8_t> output_;
  std::size_t sent_size_ = 0;
  std::vector<std::uint8_t> input_;  ///< Its frames are from `input_start_` to `input_end_`.
  std::size_t input_start_ = 0;
  std::size_t input_end_ = 0;
};

}  // namespace synctree::lab
