#include "util/input_file.hpp"

#include <fmt/format.h>

#include <array>
#include <cerrno>
#include <cstdio>
#include <filesystem>
#include <memory>
#include <system_error>

namespace synctree {
namespace {

[[noreturn]] void throw_read_error(const std::string& path) {
  throw InputError(
      fmt::format("{}: cannot read the file: {}", path, std::generic_category().message(errno)));
}

}  // namespace

std::string read_input_file(const std::string& path, std::size_t max_size) {
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(std::fopen(path.c_str(), "rbe"),
                                                             &std::fclose);
  if (!file) throw_read_error(path);
  std::string contents;
  std::array<char, 4096> buffer{};
  while (const std::size_t size = std::fread(buffer.data(), 1, buffer.size(), file.get())) {
    contents.append(buffer.data(), size);
    if (contents.size() > max_size) {
      throw InputError(fmt::format("{}: the file exceeds the limit of {} bytes", path, max_size));
    }
  }
  if (std::ferror(file.get()) != 0) throw_read_error(path);
  return contents;
}

void reject_special_file(const std::string& path) {
  if (std::error_code error; std::filesystem::is_other(path, error)) {
    throw InputError(path + ": cannot read the file: not a regular file");
  }
}

}  // namespace synctree
