#include "clock/page/page_mapping.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cerrno>
#include <cstddef>

#include "clock/page/truncation_guard.hpp"

namespace synctree {
namespace {

/// Returns 0 if `descriptor` is a complete page of this format version, or else an errno value.
int validate_page_file(int descriptor) {
  ClockPage page;
  const ssize_t size = pread(descriptor, &page, sizeof page, 0);
  if (size < 0) return errno;
  if (size < ssize_t{offsetof(ClockPage, oscillator)} || page.magic != kClockPageMagic) {
    return EBADMSG;
  }
  if (page.version != kClockPageVersion) return EPROTONOSUPPORT;
  return size == ssize_t{sizeof page} && page.oscillator.device_path.back() == '\0' ? 0 : EBADMSG;
}

ClockPage* map_page_file(const char* path, int access_mode, int protection) {
  // O_NONBLOCK: opening a FIFO must fail validation instead of blocking.
  const int descriptor = open(path, access_mode | O_CLOEXEC | O_NONBLOCK);
  if (descriptor < 0) return nullptr;
  void* address = MAP_FAILED;
  int error = validate_page_file(descriptor);
  if (error == 0) {
    address = mmap(nullptr, sizeof(ClockPage), protection, MAP_SHARED, descriptor, 0);
    error = errno;
  }
  close(descriptor);
  errno = error;
  if (address == MAP_FAILED) return nullptr;
  guard_mapping(static_cast<ClockPage*>(address));
  return static_cast<ClockPage*>(address);
}

}  // namespace

void PageUnmapper::operator()(const ClockPage* page) const {
  unguard_mapping(const_cast<ClockPage*>(page));
  munmap(const_cast<ClockPage*>(page), sizeof(ClockPage));
}

PageMapping map_clock_page(const char* path) {
  return PageMapping{map_page_file(path, O_RDONLY, PROT_READ)};
}

WritablePageMapping map_writable_clock_page(const char* path) {
  return WritablePageMapping{map_page_file(path, O_RDWR, PROT_READ | PROT_WRITE)};
}

}  // namespace synctree
