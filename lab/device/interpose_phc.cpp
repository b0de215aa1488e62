// Replaces /dev/ptpN and its sysfs driver link. A program can never open a PHC of the host.
#include <fcntl.h>
#include <unistd.h>

#include <cstdarg>
#include <string>
#include <string_view>

#include "lab/device/descriptor_table.hpp"
#include "lab/device/device.hpp"
#include "lab/device/host_calls.hpp"

namespace synctree::lab {

SYNCTREE_INTERPOSE int open(const char* path, int flags, ...) {
  constexpr std::string_view kPhcPrefix = "/dev/ptp";
  if (!std::string_view(path).starts_with(kPhcPrefix)) {
    va_list arguments;
    va_start(arguments, flags);
    const bool has_mode = (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE;
    const mode_t mode = has_mode ? va_arg(arguments, mode_t) : 0;
    va_end(arguments);
    return SYNCTREE_HOST(open)(path, flags, mode);
  }
  SimulatedNode* node = get_device().find_named_node(kPhcPrefix, path);
  if (node == nullptr) return fail_with_errno(ENOENT);
  const int descriptor = SYNCTREE_HOST(open)("/dev/null", flags & (O_ACCMODE | O_CLOEXEC));
  if (descriptor < 0) return descriptor;
  return phc_table.add_entry(descriptor, std::make_unique<PhcDescriptor>(PhcDescriptor{*node}));
}

SYNCTREE_INTERPOSE int open64(const char* path, int flags, ...) __attribute__((alias("open")));

// Programs built with _FORTIFY_SOURCE call the `_2` variants.
SYNCTREE_INTERPOSE int __open_2(const char* path, int flags) { return lab::open(path, flags); }

SYNCTREE_INTERPOSE int __open64_2(const char* path, int flags) { return lab::open(path, flags); }

SYNCTREE_INTERPOSE ssize_t readlink(const char* path, char* buffer, std::size_t size) noexcept {
  const std::string_view name = path;
  if (!name.starts_with("/sys/class/ptp/") || !name.ends_with("/driver")) {
    return SYNCTREE_HOST(readlink)(path, buffer, size);
  }
  const std::string target = std::string("../drivers/") + get_device().get_nic().driver_name;
  return static_cast<ssize_t>(target.copy(buffer, size));
}

}  // namespace synctree::lab
