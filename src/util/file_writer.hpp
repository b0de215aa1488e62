// Writes whole files. Each function throws std::system_error, naming the path, on failure.
#pragma once

#include <filesystem>
#include <functional>
#include <ostream>
#include <string_view>

namespace synctree {

void write_file(const std::filesystem::path& path, std::string_view contents);

/// Blocks until the contents are on the disk. A power cut leaves the old or the new file, complete.
void replace_file_durably(const std::filesystem::path& path, std::string_view contents);
/// Likewise, for contents that depend on the new file. `make_contents` takes its temporary path.
void generate_file_durably(
    const std::filesystem::path& path,
    const std::function<std::string(const std::filesystem::path&)>& make_contents);

/// Reuses the blocks of the existing file, so it can succeed on a full disk. It is not atomic.
void overwrite_file_durably(const std::filesystem::path& path, std::string_view contents);

/// For contents that do not fit in memory.
void stream_to_file(const std::filesystem::path& path,
                    const std::function<void(std::ostream&)>& write_contents);

}  // namespace synctree
