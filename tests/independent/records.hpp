// The binary records of the reader, in host byte order. audit/records.py mirrors these layouts.
#pragma once

#include <cstdint>
#include <filesystem>
#include <fstream>
#include <type_traits>

namespace audit {

inline constexpr std::int32_t kReadFailed = -1;

/// One call of synctree_read, between two readings of CLOCK_MONOTONIC_RAW.
struct Reading {
  std::int64_t before_ns = 0;
  std::int64_t after_ns = 0;
  std::int64_t time_ns = 0;
  std::int64_t bound_ns = 0;
  std::int64_t oscillator_ns = 0;
  std::uint64_t parent = 0;
  std::uint64_t grandmaster = 0;
  std::int32_t node_index = 0;
  std::int32_t state = kReadFailed;
  std::uint32_t epoch = 0;
  std::int32_t utc_offset_s = 0;
};

/// The datagram that readers exchange.
struct Message {
  Reading sent;                 ///< Read before the datagram was sent.
  std::int64_t request_ns = 0;  ///< The requester's CLOCK_MONOTONIC_RAW, echoed in the reply.
  std::int64_t system_ns = 0;   ///< The sender's CLOCK_REALTIME.
  std::uint32_t host_index = 0;
  std::uint32_t is_reply = 0;
};

struct Arrival {
  Message message;
  Reading received;  ///< Read after the datagram arrived.
};

template <typename Record>
class RecordFile {
  static_assert(std::has_unique_object_representations_v<Record>, "Record must have no padding");

 public:
  explicit RecordFile(const std::filesystem::path& path) : stream_(path, std::ios::binary) {
    if (!stream_) throw std::runtime_error("cannot create " + path.string());
    stream_.exceptions(std::ios::failbit | std::ios::badbit);
  }

  void append_record(const Record& record) {
    stream_.write(reinterpret_cast<const char*>(&record), sizeof record);
  }

  void flush_records() { stream_.flush(); }

 private:
  std::ofstream stream_;
};

}  // namespace audit
