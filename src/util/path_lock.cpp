#include "util/path_lock.hpp"

#include <fmt/format.h>
#include <sys/file.h>

namespace synctree {

std::filesystem::path resolve_path(const std::filesystem::path& path) {
  constexpr int kMaxLinkCount = 40;  // The limit of the kernel's path resolution.
  std::error_code error;
  std::filesystem::path resolved = absolute(path, error);
  // weakly_canonical stops at a link whose target does not exist yet.
  for (int link_count = 0; link_count < kMaxLinkCount; ++link_count) {
    resolved = weakly_canonical(resolved, error);
    if (error) break;
    const std::filesystem::path target = read_symlink(resolved, error);
    if (error) return resolved;
    resolved = resolved.parent_path() / target;
  }
  return path;
}

FileDescriptor lock_path(const std::filesystem::path& resolved_path, std::string_view description) {
  constexpr mode_t kMode = 0600;  // Any process that can open the file can hold the lock.
  const std::string name = fmt::format("{} {}", description, resolved_path.string());
  const std::string failure_message = "cannot create " + name;
  const std::string lock_file_path = get_lock_file_path(resolved_path);
  FileDescriptor lock(check_system_call(
      open(lock_file_path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | O_NONBLOCK, kMode),
      failure_message));
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    throw std::runtime_error(name + " is in use by another daemon");
  }
  return lock;
}

void renew_path_lock(FileDescriptor& lock, const std::filesystem::path& resolved_path,
                     std::string_view description) {
  if (is_same_file(lock, get_lock_file_path(resolved_path))) return;
  lock = {};
  lock = lock_path(resolved_path, description);
}

}  // namespace synctree
