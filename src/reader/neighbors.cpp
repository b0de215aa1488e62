// The bounds to a radio's neighbours. They are outside the mapped page, so this keeps its file
// open.
#include <fcntl.h>
#include <unistd.h>

#include "neighbor/neighbor_section.hpp"
#include "reader/reader.hpp"

struct synctree_neighbor_reader {  // NOLINT(readability-identifier-naming): the C API names it.
  synctree_reader* clock = nullptr;
  int file_descriptor = -1;
};

synctree_result synctree_open_neighbors(const char* page_path, synctree_neighbor_reader** reader) {
  if (reader == nullptr) return SYNCTREE_ERROR_INVALID_ARGUMENT;
  *reader = nullptr;
  if (page_path == nullptr) page_path = SYNCTREE_DEFAULT_PAGE_PATH;
  // In this order, the page is stale if the file is replaced between the two calls.
  synctree_reader* clock = nullptr;
  if (const synctree_result result = synctree_open(page_path, &clock); result != SYNCTREE_OK)
    return result;
  const int descriptor = open(page_path, O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  void* const memory = descriptor < 0 ? nullptr : std::malloc(sizeof(synctree_neighbor_reader));
  if (memory == nullptr) {
    const int error = errno;
    if (descriptor >= 0) close(descriptor);
    synctree_close(clock);
    errno = error;
    return SYNCTREE_ERROR_SYSTEM;
  }
  *reader = new (memory) synctree_neighbor_reader{clock, descriptor};
  return SYNCTREE_OK;
}

synctree_result synctree_read_neighbors(const synctree_neighbor_reader* reader,
                                        synctree_neighbor* neighbors, uint32_t capacity,
                                        uint32_t* count) {
  if (reader == nullptr || count == nullptr || (neighbors == nullptr && capacity > 0))
    return SYNCTREE_ERROR_INVALID_ARGUMENT;
  // A record holds only from its arrival on, so the clock is read after it.
  synctree::NeighborSection section;
  const int error = errno;
  const bool is_intact = section.read_file(reader->file_descriptor);
  errno = error;
  synctree::PageSample sample;
  if (const synctree_result result = read_sample(*reader->clock, sample); result != SYNCTREE_OK)
    return result;
  if (!is_intact) return SYNCTREE_ERROR_UNAVAILABLE;
  *count = static_cast<uint32_t>(section.record_count);
  for (uint32_t index = 0; index < std::min(*count, capacity); ++index)
    neighbors[index] = convert_neighbor(section.buffer[index], sample);
  return SYNCTREE_OK;
}

void synctree_close_neighbors(synctree_neighbor_reader* reader) {
  if (reader == nullptr) return;
  synctree_close(reader->clock);
  close(reader->file_descriptor);
  std::free(reader);
}

const char* synctree_get_neighbor_condition_name(synctree_neighbor_condition condition) {
  return condition <= SYNCTREE_NEIGHBOR_EXPIRED
             ? to_string(static_cast<synctree::NeighborCondition>(condition))
             : "unknown";
}
