// Gives one process the right to replace a file.
#pragma once

#include <filesystem>
#include <string_view>

#include "util/file_descriptor.hpp"

namespace synctree {

/// Returns one spelling for all paths to a file, which need not exist. Follows symbolic links.
[[nodiscard]] std::filesystem::path resolve_path(const std::filesystem::path& path);

[[nodiscard]] inline std::string get_lock_file_path(const std::filesystem::path& resolved_path) {
  return resolved_path.string() + ".lock";
}

/// Returns a descriptor that holds an exclusive lock on the lock file of `resolved_path`. Throws
/// std::system_error if it cannot create that file, and std::runtime_error if the lock is held.
/// `description` names the kind of file in the message.
[[nodiscard]] FileDescriptor lock_path(const std::filesystem::path& resolved_path,
                                       std::string_view description);

/// Replaces `lock` with the result of `lock_path`, unless it still refers to the lock file. `lock`
/// is closed if that throws.
void renew_path_lock(FileDescriptor& lock, const std::filesystem::path& resolved_path,
                     std::string_view description);

}  // namespace synctree
