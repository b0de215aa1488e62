#include "daemon/log_writer.hpp"

#include <poll.h>
#include <unistd.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "core/time.hpp"

namespace synctree {
namespace {

bool write_text(int descriptor, std::string_view text) {
  while (!text.empty()) {
    const ssize_t size = write(descriptor, text.data(), text.size());
    if (size >= 0) {
      text.remove_prefix(size);
    } else if (errno == EAGAIN || errno == EINTR) {
      pollfd request{descriptor, POLLOUT, 0};
      poll(&request, 1, -1);
    } else {
      return false;
    }
  }
  return true;
}

}  // namespace

struct LogWriter::Queue {
  std::mutex mutex;
  std::condition_variable changed;
  std::deque<std::string> lines;  ///< A line stays at the front until its write returns.
  std::uint64_t dropped_line_count = 0;
  bool is_closed = false;

  void write_lines(int descriptor) {
    std::unique_lock lock(mutex);
    while (true) {
      changed.wait(lock, [this] { return is_closed || !lines.empty(); });
      if (lines.empty()) return;
      const std::string_view line = lines.front();
      lock.unlock();
      const bool is_written = write_text(descriptor, line);
      lock.lock();
      lines.pop_front();
      if (!is_written) ++dropped_line_count;
    }
  }
};

LogWriter::LogWriter(int descriptor) : queue_(std::make_shared<Queue>()) {
  std::thread(&Queue::write_lines, queue_, descriptor).detach();
}

LogWriter::~LogWriter() {
  const std::scoped_lock lock(queue_->mutex);
  queue_->is_closed = true;
  queue_->changed.notify_one();
}

void LogWriter::enqueue_line(std::string line) {
  const std::scoped_lock lock(queue_->mutex);
  if (queue_->lines.size() == kMaxQueuedLineCount) {
    ++queue_->dropped_line_count;
    return;
  }
  queue_->lines.push_back(std::move(line));
  queue_->changed.notify_one();
}

// A timed wait takes a deadline on the kernel's clock, which a preloaded clock_gettime may hide.
void LogWriter::flush_lines() const {
  constexpr Duration kPollInterval = 2ms;
  for (Duration elapsed{}; elapsed < 1s; elapsed += kPollInterval) {
    if (const std::scoped_lock lock(queue_->mutex); queue_->lines.empty()) return;
    std::this_thread::sleep_for(kPollInterval);
  }
}

std::uint64_t LogWriter::get_dropped_line_count() const {
  const std::scoped_lock lock(queue_->mutex);
  return queue_->dropped_line_count;
}

}  // namespace synctree
