// Writes lines to a descriptor that may block, without ever blocking the caller.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

namespace synctree {

/// Thread-safe. The writing thread inherits the signal mask of the constructor's caller.
class LogWriter {
 public:
  /// A line that finds this many lines waiting is dropped.
  static constexpr std::size_t kMaxQueuedLineCount = 256;

  explicit LogWriter(int descriptor);
  LogWriter(const LogWriter&) = delete;
  LogWriter& operator=(const LogWriter&) = delete;
  /// Does not wait: the thread ends by itself once it has written the queued lines.
  ~LogWriter();

  void enqueue_line(std::string line);
  /// Waits up to 1 s until the queued lines are written.
  void flush_lines() const;
  /// Includes the lines whose write failed.
  [[nodiscard]] std::uint64_t get_dropped_line_count() const;

 private:
  struct Queue;
  std::shared_ptr<Queue> queue_;
};

}  // namespace synctree
