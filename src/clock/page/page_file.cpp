#include "clock/page/page_file.hpp"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <cstring>
#include <fstream>

#include "clock/page/truncation_guard.hpp"
#include "util/file_writer.hpp"
#include "util/input_file.hpp"
#include "util/path_lock.hpp"

namespace synctree {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kDescription = "clock page";
static_assert(sizeof(ClockPage) <= PageAppendix::kOffset);

[[noreturn]] void throw_page_error(std::string_view action, const fs::path& path) {
  const int error = errno;
  throw fmt::system_error(error, "cannot {} clock page {}", action, path.string());
}

bool has_appendix(const fs::path& path) {
  PageAppendix appendix;
  appendix.load_sections(open_file(path, O_RDONLY));
  return !appendix.get_section(PageSection::kCheckpoint).empty();
}

/// Returns whether `path` is absent, or a page that is possibly truncated or zeroed.
bool is_replaceable(const fs::path& path) {
  if (!fs::exists(path)) return true;
  if (!fs::is_regular_file(path)) return false;
  std::remove_const_t<decltype(kClockPageMagic)> magic{};
  std::ifstream{path, std::ios::binary}.read(magic.data(), magic.size());
  return magic == kClockPageMagic ||
         (magic == decltype(magic){} && fs::file_size(path) <= sizeof(ClockPage)) ||
         has_appendix(path);
}

/// The lock on the file itself also excludes a writer that uses a hard link or a bind mount. Any
/// reader can take a read lock, so only a write lock counts as another daemon.
FileDescriptor open_locked_file(const fs::path& path) {
  FileDescriptor file = open_file(path, O_RDWR);
  struct flock lock {};
  lock.l_type = F_WRLCK;
  if (fcntl(file.get(), F_OFD_SETLK, &lock) != 0 && fcntl(file.get(), F_OFD_GETLK, &lock) == 0 &&
      lock.l_type == F_WRLCK) {
    throw std::runtime_error(
        fmt::format("clock page {} is in use by another daemon", path.string()));
  }
  return file;
}

/// `descriptor` is -1 for private memory.
void* map_memory(int descriptor, const fs::path& path) {
  void* const address =
      mmap(nullptr, sizeof(ClockPage), PROT_READ | PROT_WRITE,
           descriptor < 0 ? MAP_PRIVATE | MAP_ANONYMOUS : MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) throw_page_error("map", path);
  return address;
}

}  // namespace

PageFile::PageFile(const fs::path& path)
    : path_(resolve_path(path)),
      had_writer_(access(get_lock_file_path(path_).c_str(), F_OK) == 0),
      path_lock_(lock_path(path_, kDescription)),
      page_(map_writable_clock_page(path_.c_str())) {
  if (page_) {
    file_ = open_locked_file(path_);
    appendix_.load_sections(file_);
  } else if (errno != ENOENT && errno != EBADMSG && errno != EPROTONOSUPPORT) {
    throw_page_error("open", path_);
  }
}

bool PageFile::is_published() const {
  std::error_code error;
  return is_same_file(file_, path_) && fs::file_size(path_, error) >= sizeof(ClockPage);
}

void PageFile::confirm_boot() const {
  struct flock lock {};
  lock.l_type = F_UNLCK;
  lock.l_start = sizeof(ClockPage);
  fcntl(file_.get(), F_OFD_SETLK, &lock);
}

void PageFile::publish_contents(const ClockPage& contents) {
  renew_path_lock(path_lock_, path_, kDescription);
  if (!is_replaceable(path_)) {
    throw std::runtime_error(fmt::format(
        "{} exists and is not a clock page; remove it or use another path", path_.string()));
  }
  const fs::path temporary_path = path_.string() + ".new";
  write_file(temporary_path, {reinterpret_cast<const char*>(&contents), sizeof contents});
  fs::permissions(temporary_path, fs::perms::owner_read | fs::perms::owner_write |
                                      fs::perms::group_read | fs::perms::others_read);
  FileDescriptor file = open_locked_file(temporary_path);
  appendix_.copy_sections(file);
  // A crash after the rename must not leave readers on a page that nobody will update.
  if (is_same_file(file_, path_)) page_->records.retire();
  if (std::error_code error; !page_ && fs::file_size(path_, error) < sizeof(ClockPage)) {
    // Readers may still map a truncated page whose newest record is intact.
    const decltype(kClockPageMagic) erased_magic{};
    std::fstream{path_}.write(erased_magic.data(), erased_magic.size());
  }
  fs::rename(temporary_path, path_);
  void* const address = map_memory(file.get(), path_);
  replace_mapping(address, std::move(file));
  confirm_boot();
}

void PageFile::detach_file(const ClockPage& contents) {
  void* const address = map_memory(-1, path_);
  std::memcpy(address, &contents, sizeof contents);
  replace_mapping(address, {});
}

void PageFile::import_section(PageSection section, const std::string& path) try {
  if (access(path.c_str(), F_OK) != 0) return;
  reject_special_file(path);
  // The line end distinguishes an empty file from none.
  store_section(section, read_input_file(path, PageAppendix::kSlotSize / 2) + '\n');
  unlink(path.c_str());
} catch (const InputError&) {
  return;  // Release 0.7.0 ignored such a file too.
}

void PageFile::notify_monitors() const { futimens(file_.get(), nullptr); }

void PageFile::replace_mapping(void* address, FileDescriptor file) {
  if (page_) {
    page_->records.retire();
    constexpr std::size_t kSize = sizeof(ClockPage);
    if (mremap(address, kSize, kSize, MREMAP_MAYMOVE | MREMAP_FIXED, page_.get()) == MAP_FAILED) {
      throw_page_error("map", path_);
    }
  } else {
    page_.reset(static_cast<ClockPage*>(address));
    guard_mapping(page_.get());
  }
  if (file_.is_open()) {
    // This also restores the size of a truncated file, for readers without a SIGBUS handler.
    ClockPage retired;
    std::memcpy(static_cast<void*>(&retired), page_.get(), sizeof retired);
    retired.records.retire();
    std::ignore = pwrite(file_.get(), &retired, sizeof retired, 0);
  }
  file_ = std::move(file);
}

}  // namespace synctree
