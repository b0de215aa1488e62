#include "page_set.hpp"

namespace audit {

std::int64_t read_clock_ns(clockid_t clock_id) {
  timespec now{};
  clock_gettime(clock_id, &now);
  return now.tv_sec * 1'000'000'000 + now.tv_nsec;
}

PageSet::PageSet(std::filesystem::path page_directory, std::vector<std::int32_t> node_indices)
    : page_directory_(std::move(page_directory)), node_indices_(std::move(node_indices)) {}

Reading PageSet::read_page(std::int32_t node_index) {
  auto& reader = readers_[node_index];
  if (!reader) {
    synctree_reader* opened = nullptr;
    synctree_open((page_directory_ / (std::to_string(node_index) + ".clock")).c_str(), &opened);
    reader.reset(opened);
  }
  synctree_reading value{};
  const std::int64_t before_ns = read_clock_ns(CLOCK_MONOTONIC_RAW);
  const synctree_result result = synctree_read(reader.get(), &value);
  const std::int64_t after_ns = read_clock_ns(CLOCK_MONOTONIC_RAW);
  if (result == SYNCTREE_ERROR_STALE_PAGE) reader.reset();
  return {.before_ns = before_ns,
          .after_ns = after_ns,
          .time_ns = value.time_ns,
          .bound_ns = value.bound_ns,
          .oscillator_ns = value.oscillator_ns,
          .parent = value.parent,
          .grandmaster = value.grandmaster,
          .node_index = node_index,
          .state = result == SYNCTREE_OK ? static_cast<std::int32_t>(value.state) : kReadFailed,
          .epoch = value.epoch,
          .utc_offset_s = value.utc_offset_s};
}

Reading PageSet::read_next_page() {
  return read_page(node_indices_[round_robin_count_++ % node_indices_.size()]);
}

}  // namespace audit
