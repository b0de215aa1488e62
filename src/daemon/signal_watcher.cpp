#include "daemon/signal_watcher.hpp"

#include <sys/signalfd.h>

#include <csignal>

namespace synctree {

SignalWatcher::SignalWatcher(EventLoop& loop, std::function<void(int signal_number)> callback)
    : loop_(loop) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGHUP, SIGINT, SIGTERM}) sigaddset(&signals, signal_number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  descriptor_ = FileDescriptor(check_system_call(signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC),
                                                 "cannot create a signal descriptor"));
  loop_.watch_descriptor(descriptor_.get(), [this, callback = std::move(callback)] {
    signalfd_siginfo info{};
    if (read(descriptor_.get(), &info, sizeof info) > 0) callback(static_cast<int>(info.ssi_signo));
  });
}

}  // namespace synctree
