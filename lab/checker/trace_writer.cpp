#include "lab/checker/trace_writer.hpp"

#include <fmt/format.h>

#include <cmath>
#include <queue>
#include <system_error>

#include "util/file_writer.hpp"

namespace synctree::lab {
namespace {

constexpr std::size_t kBlockRowCount = 512;

bool is_earlier(const TraceRow& left, const TraceRow& right) {
  return std::tie(left.time, left.node) < std::tie(right.time, right.node);
}

std::streamsize get_byte_count(const std::vector<TraceRow>& rows) {
  return static_cast<std::streamsize>(rows.size() * sizeof(TraceRow));
}

/// Node names have no character that CSV must quote.
std::string format_row(const Scenario& scenario, const TraceRow& row) {
  return fmt::format(
      "{},{},{},{},{},{},{}\n", to_reference_time(row.time).time_since_epoch().count(),
      get_node_name(scenario, row.node), row.published_time.time_since_epoch().count(),
      std::isfinite(row.bound_ns) ? fmt::format("{:.0f}", std::ceil(row.bound_ns)) : "",
      to_string(row.status.state.value_or(ClockState::kFreeRunning)),
      get_node_name(scenario, row.status.parent), get_node_name(scenario, row.status.grandmaster));
}

}  // namespace

TraceWriter::TraceWriter(const Scenario& scenario, std::filesystem::path path,
                         std::size_t run_row_count)
    : scenario_(scenario), path_(std::move(path)), run_row_count_(run_row_count) {
  const std::string spill_path = path_.string() + ".unsorted";
  spill_file_.open(spill_path, std::ios::in | std::ios::out | std::ios::trunc | std::ios::binary);
  if (!spill_file_) throw fmt::system_error(errno, "cannot create {}", spill_path);
  std::filesystem::remove(spill_path);
}

void TraceWriter::add_row(const TraceRow& row) {
  std::vector<TraceRow>& rows = buffers_.local();
  rows.push_back(row);
  if (rows.size() >= run_row_count_) spill_rows(rows);
}

void TraceWriter::spill_rows(std::vector<TraceRow>& rows) {
  if (rows.empty()) return;
  std::ranges::sort(rows, is_earlier);
  const std::scoped_lock lock(spill_mutex_);
  runs_.push_back({.offset = spill_file_.tellp(), .unread_row_count = rows.size()});
  spill_file_.write(reinterpret_cast<const char*>(rows.data()), get_byte_count(rows));
  rows.clear();
}

void TraceWriter::read_block(SortedRun& run) {
  run.block.resize(std::min(kBlockRowCount, run.unread_row_count));
  spill_file_.seekg(run.offset);
  spill_file_.read(reinterpret_cast<char*>(run.block.data()), get_byte_count(run.block));
  if (!spill_file_) throw fmt::system_error(EIO, "cannot store the rows of {}", path_.string());
  run.offset += get_byte_count(run.block);
  run.unread_row_count -= run.block.size();
  std::ranges::reverse(run.block);
}

void TraceWriter::visit_rows(const std::function<void(const std::vector<TraceRow>&)>& visit) {
  for (std::vector<TraceRow>& rows : buffers_) spill_rows(rows);
  for (SortedRun run : runs_) {
    while (run.unread_row_count > 0) {
      read_block(run);
      visit(run.block);
    }
  }
}

void TraceWriter::write_file() {
  for (std::vector<TraceRow>& rows : buffers_) spill_rows(rows);
  const auto is_later = [](const SortedRun* left, const SortedRun* right) {
    return is_earlier(right->block.back(), left->block.back());
  };
  std::priority_queue<SortedRun*, std::vector<SortedRun*>, decltype(is_later)> queue(is_later);
  for (SortedRun& run : runs_) {
    read_block(run);
    queue.push(&run);
  }
  stream_to_file(path_, [&](std::ostream& file) {
    file << "true_time_ns,node,time_ns,bound_ns,state,parent,grandmaster\n";
    while (file && !queue.empty()) {
      SortedRun& run = *queue.top();
      queue.pop();
      file << format_row(scenario_, run.block.back());
      run.block.pop_back();
      if (run.block.empty() && run.unread_row_count > 0) read_block(run);
      if (!run.block.empty()) queue.push(&run);
    }
  });
}

}  // namespace synctree::lab
