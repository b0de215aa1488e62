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

void handle_bus_error(int signal_number, siginfo_t* info, void* context) {
  if (info->si_code == BUS_ADRERR && map_zeros_over_guarded_page(info->si_addr)) return;
  if (previous_action.sa_handler == SIG_DFL || previous_action.sa_handler == SIG_IGN) {
    sigaction(SIGBUS, &previous_action, nullptr);
    raise(SIGBUS);
  } else if ((previous_action.sa_flags & SA_SIGINFO) != 0) {
    previous_action.sa_sigaction(signal_number, info, context);
  } else {
    previous_action.sa_handler(signal_number);
  }
}

void install_handler() {
  struct sigaction action {};
  action.sa_sigaction = handle_bus_error;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK | SA_RESTART;
  sigaction(SIGBUS, &action, &previous_action);
}

}  // namespace

void guard_mapping(ClockPage* page) {
  static pthread_once_t once = PTHREAD_ONCE_INIT;
  pthread_once(&once, install_handler);
  replace_entry(nullptr, page);
}

void unguard_mapping(ClockPage* page) { replace_entry(page, nullptr); }

}  // namespace synctree
