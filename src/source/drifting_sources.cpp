#include "source/drifting_sources.hpp"

namespace synctree {
namespace {

bool has_disputed_rate(Source& source) {
  return source.get_bound().is_disagreeing() && source.get_candidate().is_available() &&
         source.get_estimate() &&
         source.get_estimate()->deviations.rate_ppb <= DriftArbiter::kMaxRateSigmaPpb;
}

bool has_drifted(const DriftArbiter& arbiter, const OscillatorLimits& limits, Source& source,
                 Source& other) {
  if (!has_disputed_rate(other)) return false;
  const GrandmasterData& chain = source.get_candidate().get_reply().status.grandmaster;
  const GrandmasterData& other_chain = other.get_candidate().get_reply().status.grandmaster;
  // A deeper source may know of the disagreement only from this node, and would lose sight of it.
  return other_chain.identity != chain.identity &&
         other_chain.steps_removed <= chain.steps_removed &&
         arbiter.has_drifted(source.get_estimate().value().estimate.rate_ppb,
                             other.get_estimate().value().estimate.rate_ppb, limits);
}

}  // namespace

void mark_drifting_sources(const DriftArbiter& arbiter, const OscillatorLimits& limits,
                           std::span<const std::unique_ptr<Source>> sources) {
  for (const auto& source : sources) {
    source->get_candidate().set_drifting(has_disputed_rate(*source) &&
                                         std::ranges::any_of(sources, [&](const auto& other) {
                                           return has_drifted(arbiter, limits, *source, *other);
                                         }));
  }
}

}  // namespace synctree
