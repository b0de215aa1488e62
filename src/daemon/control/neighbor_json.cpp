#include "daemon/control/neighbor_json.hpp"

#include <nlohmann/json.hpp>

#include "core/text_format.hpp"
#include "neighbor/neighbor_record.hpp"

namespace synctree {
namespace {

Assurance get_assurance(const synctree_neighbor& neighbor) {
  if ((neighbor.flags & SYNCTREE_FLAG_PROVEN) != 0) return Assurance::kProven;
  return (neighbor.flags & SYNCTREE_FLAG_SURVEYED) != 0 ? Assurance::kSurveyed
                                                        : Assurance::kUnknown;
}

}  // namespace

Json encode_neighbors(std::span<const synctree_neighbor> neighbors) {
  Json result = Json::array();
  for (const synctree_neighbor& neighbor : neighbors) {
    const auto select_if_bounded = [&](const auto& value) {
      return neighbor.bound_ns != SYNCTREE_UNBOUNDED ? Json(value) : Json();
    };
    result.push_back(
        {{"name", std::string(std::begin(neighbor.name))},
         {"identity", neighbor.identity != 0 ? Json(format_identity(neighbor.identity)) : Json()},
         {"condition", to_string(static_cast<NeighborCondition>(neighbor.condition))},
         {"bound_ns", select_if_bounded(neighbor.bound_ns)},
         {"min_offset_ns", select_if_bounded(neighbor.min_offset_ns)},
         {"max_offset_ns", select_if_bounded(neighbor.max_offset_ns)},
         {"epoch", select_if_bounded(neighbor.epoch)},
         {"assurance", select_if_bounded(to_string(get_assurance(neighbor)))},
         {"common_relay", select_if_bounded((neighbor.flags & SYNCTREE_FLAG_COMMON_RELAY) != 0)}});
  }
  return result;
}

}  // namespace synctree
