#include "reader/boot_check.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include "clock/page/oscillator_check.hpp"

namespace synctree {
namespace {

bool has_file_system_type(const char* path, std::int64_t type) {
  struct statfs file_system {};
  return statfs(path, &file_system) == 0 && file_system.f_type == type;
}

/// See `PageFile::confirm_boot`.
bool has_running_writer(const char* path) {
  const int descriptor = open(path, O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  if (descriptor < 0) return false;
  struct flock lock {};
  lock.l_type = F_RDLCK;
  const bool has_result = fcntl(descriptor, F_OFD_GETLK, &lock) == 0;
  close(descriptor);
  return has_result && lock.l_type == F_WRLCK && lock.l_len != 0;
}

bool is_page_of_this_boot(const char* path, const ClockPage& page) {
  OscillatorIdentity current;
  const bool has_boot_id = read_boot_id(current);
  if (has_boot_id && current.boot_id == page.oscillator.boot_id) return true;
  // A container may mount its own file over the kernel's. No tmpfs outlasts a boot.
  const bool has_kernel_boot_id =
      has_boot_id && has_file_system_type(kBootIdPath, PROC_SUPER_MAGIC);
  return has_running_writer(path) ||
         (!has_kernel_boot_id && has_file_system_type(path, TMPFS_MAGIC));
}

}  // namespace

synctree_result check_page_origin(const char* path, const ClockPage& page) {
  if (!is_page_of_this_boot(path, page)) return SYNCTREE_ERROR_STALE_PAGE;
  OscillatorIdentity current;
  if (!read_namespace_offsets(current)) return SYNCTREE_ERROR_SYSTEM;
  // No time namespace changes CLOCK_REALTIME, so it shows the offset where /proc is not mounted.
  const bool has_same_offsets = has_file_system_type("/proc/self", PROC_SUPER_MAGIC)
                                    ? current.namespace_offsets == page.oscillator.namespace_offsets
                                    : read_exact_realtime_offset() == page.realtime_offset.load();
  return has_same_offsets ? SYNCTREE_OK : SYNCTREE_ERROR_TIME_NAMESPACE;
}

}  // namespace synctree
