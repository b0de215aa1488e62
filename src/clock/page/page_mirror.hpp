// The writer's own copy of the clock page. In System V shared memory, which cannot be truncated,
// readers can use it without a guard against SIGBUS. See journal/page-mirror.md.
#pragma once

#include <sys/types.h>

#include "clock/clock_page.hpp"

namespace synctree {

/// The segment ends with the last process that has it attached.
class PageMirror {
 public:
  /// The memory is private unless `is_shared`, or if the kernel has no segment left. Throws
  /// `std::system_error` without memory.
  explicit PageMirror(bool is_shared);
  PageMirror(const PageMirror&) = delete;
  PageMirror& operator=(const PageMirror&) = delete;
  /// Sends the readers back to the file.
  ~PageMirror();

  [[nodiscard]] ClockPage* get() const { return page_; }
  ClockPage& operator*() const { return *page_; }
  ClockPage* operator->() const { return page_; }

  /// Returns the value for `ClockRecord::mirror_key`.
  [[nodiscard]] std::uint64_t get_key() const { return key_; }
  /// From the next record on, the readers of the previous file no longer accept this mirror.
  void renew_key();

  /// Sends the readers of a dead writer's mirror back to the file. It may block for 265 ms.
  static void retire_mirror(std::uint64_t key);

 private:
  ClockPage* page_ = nullptr;
  std::uint64_t key_ = 0;
};

}  // namespace synctree
