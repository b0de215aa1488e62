// Writes trace.csv in time order, with an external merge sort that bounds the memory.
#pragma once

#include <tbb/enumerable_thread_specific.h>

#include <filesystem>
#include <fstream>
#include <functional>
#include <mutex>
#include <vector>

#include "lab/checker/status_log.hpp"

namespace synctree::lab {

struct TraceRow {
  ScenarioTime time{};
  ReferenceTime published_time;
  double bound_ns = 0;
  NodeIndex node = 0;
  PublishedStatus status;
};

class TraceWriter {
 public:
  /// Each thread buffers `run_row_count` rows, then spills them to an unlinked file beside `path`.
  TraceWriter(const Scenario& scenario, std::filesystem::path path,
              std::size_t run_row_count = std::size_t{1} << 18);

  /// Thread-safe.
  void add_row(const TraceRow& row);
  /// Throws `std::system_error` if this or any earlier write failed.
  void write_file();
  /// Passes a copy of every row to `visit`, in blocks. Throws as `write_file` does.
  void visit_rows(const std::function<void(const std::vector<TraceRow>&)>& visit);

 private:
  /// A sorted sequence of rows in the spill file.
  struct SortedRun {
    std::streamoff offset = 0;
    std::size_t unread_row_count = 0;
    std::vector<TraceRow> block;  ///< Rows that were read and not yet merged, last first.
  };

  void spill_rows(std::vector<TraceRow>& rows);
  void read_block(SortedRun& run);

  const Scenario& scenario_;
  std::filesystem::path path_;
  std::size_t run_row_count_;
  tbb::enumerable_thread_specific<std::vector<TraceRow>> buffers_;
  std::mutex spill_mutex_;
  std::fstream spill_file_;
  std::vector<SortedRun> runs_;
};

}  // namespace synctree::lab
