// Reads the clock pages of one host through libsynctree.
#pragma once

#include <synctree/synctree.h>

#include <ctime>
#include <map>
#include <memory>
#include <vector>

#include "records.hpp"

namespace audit {

[[nodiscard]] std::int64_t read_clock_ns(clockid_t clock_id);

/// The page of node N is `page_directory`/N.clock. It need not exist yet.
class PageSet {
 public:
  PageSet(std::filesystem::path page_directory, std::vector<std::int32_t> node_indices);

  [[nodiscard]] Reading read_page(std::int32_t node_index);

  /// Reads the pages in round-robin order.
  [[nodiscard]] Reading read_next_page();

 private:
  struct ReaderCloser {
    void operator()(synctree_reader* reader) const { synctree_close(reader); }
  };

  std::filesystem::path page_directory_;
  std::vector<std::int32_t> node_indices_;
  std::map<std::int32_t, std::unique_ptr<synctree_reader, ReaderCloser>> readers_;
  std::size_t round_robin_count_ = 0;
};

}  // namespace audit
