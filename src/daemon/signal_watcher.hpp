// Delivers SIGHUP, SIGINT and SIGTERM through the event loop.
#pragma once

#include <functional>

#include "linux/loop/event_loop.hpp"
#include "util/file_descriptor.hpp"

namespace synctree {

/// Blocks the signals in the calling thread, so construct it before any other thread starts.
class SignalWatcher {
 public:
  SignalWatcher(EventLoop& loop, std::function<void(int signal_number)> callback);
  SignalWatcher(const SignalWatcher&) = delete;
  SignalWatcher& operator=(const SignalWatcher&) = delete;
  ~SignalWatcher() { loop_.unwatch_descriptor(descriptor_.get()); }

 private:
  EventLoop& loop_;
  FileDescriptor descriptor_;
};

}  // namespace synctree
