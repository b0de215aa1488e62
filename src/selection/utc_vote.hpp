// Chooses the UTC data that a node publishes from that of its parents.
#pragma once

#include "selection/candidate.hpp"

namespace synctree {

[[nodiscard]] TimeProperties vote_on_time_properties(const ParentReply& active,
                                                     const CandidateList& candidates, Role role);

}  // namespace synctree
