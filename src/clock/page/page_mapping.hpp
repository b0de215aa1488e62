// Maps a clock page file. It throws nothing and allocates nothing, so that libsynctree needs no
// C++ runtime.
#pragma once

#include <memory>

#include "clock/clock_page.hpp"

namespace synctree {

struct PageUnmapper {
  void operator()(const ClockPage* page) const;
};
using PageMapping = std::unique_ptr<const ClockPage, PageUnmapper>;
using WritablePageMapping = std::unique_ptr<ClockPage, PageUnmapper>;

/// Maps the page at `path`, and keeps no descriptor open. On failure, returns null and sets errno:
/// EBADMSG if the file is not a clock page, EPROTONOSUPPORT for another format version.
[[nodiscard]] PageMapping map_clock_page(const char* path);
[[nodiscard]] WritablePageMapping map_writable_clock_page(const char* path);

}  // namespace synctree
