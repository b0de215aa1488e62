#include "clock/page/truncation_guard.hpp"

#include <pthread.h>
#include <sys/mman.h>

#include <csignal>

namespace synctree {
namespace {

constexpr std::size_t kMaxGuardedPageCount = 1024;

std::array<std::atomic<ClockPage*>, kMaxGuardedPageCount> guarded_pages;
struct sigaction previous_action;

void replace_entry(ClockPage* old_page, ClockPage* new_page) {
  for (std::atomic<ClockPage*>& entry : guarded_pages) {
    ClockPage* expected = old_page;
    if (entry == expected && entry.compare_exchange_strong(expected, new_page)) return;
  }
}

bool map_zeros_over_guarded_page(const void* fault_address) {
  for (ClockPage* const page : guarded_pages) {
    if (page == nullptr || fault_address < page || fault_address >= page + 1) continue;
    return mmap(page, sizeof *page, PROT_READ | PROT_WRITE, MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS,
                -1, 0) != MAP_FAILED;
  }
  return false;
}

/// `operation` is SIG_BLOCK or SIG_UNBLOCK. Returns whether SIGBUS was blocked.
bool change_bus_error_mask(int operation) {
  sigset_t signals;
  sigset_t previous_signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGBUS);
  return pthread_sigmask(operation, &signals, &previous_signals) == 0 &&
         sigismember(&previous_signals, SIGBUS) == 1;
}

void handle_bus_error(int signal_number, siginfo_t* info, void* context) {
  if (info->si_code == BUS_ADRERR && map_zeros_over_guarded_page(info->si_addr)) return;
  const struct sigaction action = previous_action;
  const bool is_fault = info->si_code > 0;
  if (action.sa_handler == SIG_IGN && !is_fault) return;
  if (action.sa_handler == SIG_DFL || action.sa_handler == SIG_IGN) {
    sigaction(SIGBUS, &action, nullptr);
    raise(SIGBUS);
    return;
  }
  // This repeats what the kernel does for `action`. The return from this handler restores the mask.
  if ((action.sa_flags & SA_RESETHAND) != 0) previous_action.sa_handler = SIG_DFL;
  if ((action.sa_flags & SA_NODEFER) != 0) change_bus_error_mask(SIG_UNBLOCK);
  pthread_sigmask(SIG_BLOCK, &action.sa_mask, nullptr);
  if ((action.sa_flags & SA_SIGINFO) != 0) {
    action.sa_sigaction(signal_number, info, context);
  } else {
    action.sa_handler(signal_number);
  }
}

void install_handler() {
  struct sigaction action {};
  action.sa_sigaction = handle_bus_error;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK | SA_RESTART;
  sigaction(SIGBUS, &action, &previous_action);
}

}  // namespace

BusErrorScope::BusErrorScope() : was_blocked_(change_bus_error_mask(SIG_UNBLOCK)) {}

BusErrorScope::~BusErrorScope() {
  if (was_blocked_) change_bus_error_mask(SIG_BLOCK);
}

void guard_mapping(ClockPage* page) {
  static pthread_once_t once = PTHREAD_ONCE_INIT;
  pthread_once(&once, install_handler);
  replace_entry(nullptr, page);
}

void unguard_mapping(ClockPage* page) { replace_entry(page, nullptr); }

}  // namespace synctree
