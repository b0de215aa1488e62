#include "daemon/metrics/neighbor_status.hpp"

#include <nlohmann/json.hpp>

#include "clock/page/page_writer.hpp"
#include "daemon/control/neighbor_json.hpp"
#include "neighbor/neighbor_section.hpp"

namespace synctree {

Json encode_neighbors(PageWriter& writer, clockid_t clock_id) {
  const std::string& data = writer.get_file().get_section(PageSection::kNeighbors);
  std::vector<synctree_neighbor> neighbors(data.size() / sizeof(NeighborRecord));
  PageSample sample;
  if (neighbors.empty() ||
      PageReader{writer.get_page(), clock_id}.read_sample(sample) != SYNCTREE_OK)
    sample.record = {};
  for (std::size_t index = 0; index < neighbors.size(); ++index) {
    NeighborRecord record;
    std::memcpy(static_cast<void*>(&record), &data[index * sizeof record], sizeof record);
    neighbors[index] = convert_neighbor(record, sample);
  }
  return encode_neighbors(neighbors);
}

}  // namespace synctree
