#include "clock/page/mirror_mapping.hpp"

#include <sys/mman.h>
#include <sys/shm.h>

#include <cerrno>

namespace synctree {
namespace {

/// A user namespace shows every user that it does not map as this one.
constexpr uid_t kOverflowUserId = 65534;

bool has_mirror_attributes(int segment_id, uid_t owner) {
  shmid_ds status{};
  return shmctl(segment_id, IPC_STAT, &status) == 0 && status.shm_perm.cuid == owner &&
         status.shm_segsz == sizeof(ClockPage);
}

}  // namespace

// In another IPC namespace, or after the writer's exit, the identifier names any segment or none.
ClockPage* attach_mirror(std::uint64_t key, uid_t owner, int flags) {
  const int segment_id = get_segment_id(key);
  // Under mlockall, attaching another program's segment would fault in all of it.
  if (key == 0 || owner == kOverflowUserId || !has_mirror_attributes(segment_id, owner))
    return nullptr;
  void* const address = shmat(segment_id, nullptr, flags);
  if (address == MAP_FAILED) return nullptr;
  auto* const page = static_cast<ClockPage*>(address);
  // The identifier may have been reused since the first check.
  if (has_mirror_attributes(segment_id, owner) &&
      page->records.get_newest_record().mirror_key == key) {
    return page;
  }
  shmdt(address);
  return nullptr;
}

MirrorMapping::MirrorMapping(uid_t owner) : owner_(owner) {
  void* const address =
      mmap(nullptr, sizeof(ClockPage), PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address != MAP_FAILED) page_ = static_cast<ClockPage*>(address);
}

MirrorMapping::~MirrorMapping() {
  if (page_ != nullptr) munmap(page_, sizeof(ClockPage));
}

// A read in another thread may span the replacement. Both mirrors continue the history of one file,
// so that is like an update of the page.
void MirrorMapping::follow_sample(const ClockSample& sample) const {
  constexpr std::uint64_t kRecordsPerAttempt = 64;
  const std::uint64_t key = sample.record.mirror_key;
  const std::uint64_t attempt_id = key + sample.generation / kRecordsPerAttempt;
  if (page_ == nullptr || key == attached_key_.load() || attempt_id == attempt_id_.load() ||
      attempt_id == attempt_id_.exchange(attempt_id))
    return;
  const int error = errno;
  if (ClockPage* const page = attach_mirror(key, owner_, SHM_RDONLY)) {
    constexpr std::size_t kSize = sizeof(ClockPage);
    if (mremap(page, kSize, kSize, MREMAP_MAYMOVE | MREMAP_FIXED, page_) != MAP_FAILED) {
      attached_key_ = key;
    } else {
      shmdt(page);
    }
  }
  errno = error;
}

}  // namespace synctree
