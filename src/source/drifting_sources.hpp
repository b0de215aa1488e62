// Marks the parents that a node should leave while two grandmasters drift apart.
#pragma once

#include <memory>
#include <span>

#include "estimation/drift_arbiter.hpp"
#include "source/source.hpp"

namespace synctree {

/// Updates `Candidate::is_drifting` of each of `sources`. The node's bound covers both sides of a
/// disagreement, whichever it follows.
void mark_drifting_sources(const DriftArbiter& arbiter, const OscillatorLimits& limits,
                           std::span<const std::unique_ptr<Source>> sources);

}  // namespace synctree
