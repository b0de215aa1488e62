#include "clock/page/page_mirror.hpp"

#include <sys/mman.h>
#include <sys/shm.h>
#include <unistd.h>

#include <csignal>
#include <memory>
#include <random>
#include <system_error>
#include <thread>

#include "clock/page/mirror_mapping.hpp"
#include "clock/published_clock.hpp"

namespace synctree {

PageMirror::PageMirror(bool is_shared) {
  const int segment_id = is_shared ? shmget(IPC_PRIVATE, sizeof(ClockPage), 0644) : -1;
  void* address = MAP_FAILED;
  if (segment_id >= 0) {
    address = shmat(segment_id, nullptr, 0);
    shmctl(segment_id, IPC_RMID, nullptr);  // On Linux, others can still attach it.
  }
  if (address != MAP_FAILED) {
    key_ = std::uint64_t{std::random_device{}() | 1U} << 32U | static_cast<unsigned>(segment_id);
  } else {
    address = mmap(nullptr, sizeof(ClockPage), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS,
                   -1, 0);
  }
  if (address == MAP_FAILED)
    throw std::system_error(errno, std::generic_category(), "cannot map a copy of the clock page");
  page_ = std::construct_at(static_cast<ClockPage*>(address));
}

PageMirror::~PageMirror() {
  page_->records.retire();
  munmap(page_, sizeof(ClockPage));
}

void PageMirror::renew_key() {
  if (key_ != 0) key_ += std::uint64_t{2} << 32U;
}

void PageMirror::retire_mirror(std::uint64_t key) {
  ClockPage* const page = attach_mirror(key, geteuid(), 0);
  if (page == nullptr) return;
  // The file may be a copy of a running writer's page. But a creator also seems to run if it is a
  // zombie or of another PID namespace, so its mirror must expire before the file changes.
  shmid_ds status{};
  if (shmctl(get_segment_id(key), IPC_STAT, &status) == 0 && kill(status.shm_cpid, 0) != 0) {
    page->records.retire();
  } else {
    std::this_thread::sleep_for(kActivationDelay + kMaxMirrorAge);
  }
  shmdt(page);
}

}  // namespace synctree
