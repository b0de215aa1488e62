// The file of a clock page, as its one writer holds it.
#pragma once

#include <filesystem>

#include "clock/page/page_appendix.hpp"
#include "clock/page/page_mapping.hpp"
#include "util/file_descriptor.hpp"

namespace synctree {

/// Once a page is mapped, its address never changes. Each function throws `std::runtime_error` on
/// failure.
class PageFile {
 public:
  /// Maps the page at `path`, if there is one. Throws if another daemon writes it, by any path.
  explicit PageFile(const std::filesystem::path& path);

  /// Null if the constructor found no page and none has been published.
  [[nodiscard]] ClockPage* get_page() const { return page_.get(); }
  /// Returns whether the constructor found the lock file of an earlier writer.
  [[nodiscard]] bool had_writer() const { return had_writer_; }
  /// Returns whether the path leads to the mapped page, at its full size.
  [[nodiscard]] bool is_published() const;

  /// Limits the file's lock to the page's bytes. That tells a reader without the kernel's boot id
  /// that a running daemon has found the page to be of this boot.
  void confirm_boot() const;

  /// Atomically puts a new file with `contents` at the path, maps it, and retires the previous one.
  void publish_contents(const ClockPage& contents);
  /// Maps private memory with `contents` in place of a damaged file, and retires that file.
  void detach_file(const ClockPage& contents);
  /// The data of `store_section`, which each new file receives too. These three do not throw.
  [[nodiscard]] const std::string& get_section(PageSection section) const {
    return appendix_.get_section(section);
  }
  void store_section(PageSection section, std::string data) {
    appendix_.store_section(file_, section, std::move(data));
  }
  /// Moves the file at `path`, in which release 0.7.0 kept the data of `section`, into the section.
  void import_section(PageSection section, const std::string& path);
  /// Updates the file's timestamps, which readers watch with inotify. It does not throw.
  void notify_monitors() const;

 private:
  void replace_mapping(void* address, FileDescriptor file);

  std::filesystem::path path_;
  bool had_writer_;
  FileDescriptor path_lock_;
  FileDescriptor file_;  ///< The file behind `page_`, if any.
  WritablePageMapping page_;
  PageAppendix appendix_;
};

}  // namespace synctree
