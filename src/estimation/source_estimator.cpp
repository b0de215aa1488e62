#include "estimation/source_estimator.hpp"

namespace synctree {

void SourceEstimator::add_sample(const Sample& sample) {
  if (sample.direction == kDownstream) {
    link_.add_downstream_sample(sample.remote_time, sample.local_time);
  } else {
    link_.add_upstream_sample(sample.local_time, sample.remote_time);
  }
}

TimeEstimate SourceEstimator::compute_estimate(const LinkSet& link_set, const TimeEstimate& parent,
                                               bool is_parent_steered) {
  LinkEstimate link = link_set.compute_midpoint();
  if (std::optional<LinkMap> map = link_.compute_map(link.anchor)) {
    if (is_parent_steered) map = damper_.damp_map(*map, link_.compute_bandwidth());
    link = link_set.clamp(map->estimate, map->rate_ppb);
  }
  return {link.anchor, parent.extrapolate(OscillatorTime{link.time.time_since_epoch()}).time,
          link.rate_ppb + parent.rate_ppb + link.rate_ppb * parent.rate_ppb * 1e-9};
}

}  // namespace synctree
