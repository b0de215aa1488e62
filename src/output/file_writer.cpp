#include "output/file_writer.hpp"

#include <fmt/format.h>

#include <cerrno>
#include <fstream>

namespace synctree {

void write_file(const std::filesystem::path& path, std::string_view contents) {
  stream_to_file(path, [&](std::ostream& file) { file << contents; });
}

void stream_to_file(const std::filesystem::path& path,
                    const std::function<void(std::ostream&)>& write_contents) {
  std::ofstream file(path, std::ios::binary);
  if (file) write_contents(file);
  file.close();
  if (!file) throw fmt::system_error(errno, "cannot write {}", path.string());
}

}  // namespace synctree
